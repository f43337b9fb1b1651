# An opening that is refused for a limit leaves a record for good if a replica is away

- State: limit
- Harm: minor
- Found by: a developer
- Test: `openings_over_a_limit_leave_at_most_1024_records_while_a_replica_is_away` in `crates/consensus/tests/protocol/admission.rs`

**How it showed.** One replica is cut off, and an opening is refused for too short a delay. Once that replica is back, all five hold a record of the channel. Each such refusal takes a little memory and disk.

**Cause.** An earlier writer may have admitted the opening on the absent replica, so the refusal flushes a veto. That makes a record, and [records are never removed](refused-openings-leave-records.md).

**Why it stays.** The four that answer see the same bytes whether or not the fifth holds that opening. A later writer that finds it there must adopt it, since it may be saved, unless a majority has stored something against it.
So a refusal that stores nothing cannot be final. Deleting the veto once all five are back would let an old disk bring the opening back.
One mark could void all earlier openings, but only after three replicas had compared every channel, or it would void a saved one. That is a new safety rule, and was not built.

**The bound.** A writer leaves at most 1,024 such records in one run, about 400 KB. After that it refuses those openings as overloaded, which says nothing of an earlier try, until all five answer. There was no bound before.
