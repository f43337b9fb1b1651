# Each opening that is refused for its signature leaves an empty record for good, which no limit counts

- State: open
- Harm: minor
- Found by: a developer, following a lead from reading
- Test: `an_invalid_opening_leaves_no_record` in `crates/quorum/tests/protocol/listing.rs`

**How it showed.** After the refusal the replicas still held a record with no state. A peer can repeat that against a node which leaves the check of `funding_created` to the cluster. Memory and disk then grow slowly, and no answer changes.

**Cause.** A replica flushes an opening before it is checked, which makes the record. Dropping the tail removes nothing, since records keep their places for good.

**Tried.** No fix was built. Removing a record changes the image's lists, the summaries and the checkpoints. Checking an opening before its flush needs another exchange with the writer.
