# An opening that is refused for a limit leaves a record for good if a replica is away

- State: open
- Harm: minor
- Found by: a developer
- Test: `an_opening_over_a_limit_leaves_no_record_while_a_replica_is_away` in `crates/quorum/tests/protocol/admission.rs`

**How it showed.** One replica is cut off, and an opening is refused for too short a delay. Once that replica is back, all five hold a record of the channel. Each such refusal takes a little memory and disk.

**Cause.** An earlier writer may have admitted the opening on the absent replica, so the refusal flushes a veto. That makes a record, and [records are never removed](refused-openings-leave-records.md).
