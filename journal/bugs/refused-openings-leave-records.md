# Each opening that is refused for its signature leaves an empty record for good, which no limit counts

- State: fixed
- Harm: minor
- Found by: a developer, following a lead from reading
- Test: `an_invalid_opening_leaves_no_record` in `crates/consensus/tests/protocol/listing.rs`

**How it showed.** After the refusal the replicas still held a record with no state. A peer can repeat that against a node which leaves the check of `funding_created` to the cluster. Memory and disk then grow slowly, and no answer changes.

**Cause.** A replica flushes an opening before it is checked, which makes the record. Dropping the tail removes nothing, since records keep their places for good.

**Tried.** Removing a record changes the image's lists, the summaries and the checkpoints. Having each replica check before its flush would take five checks for one.

**Fix.** An opening first goes only to the replica that checks and signs it, which stores nothing. That costs an opening one more round trip, and no more arithmetic. An invalid one needs no veto either. An opening that is over a limit still leaves a veto while a replica is away, since an earlier writer may have admitted it.
