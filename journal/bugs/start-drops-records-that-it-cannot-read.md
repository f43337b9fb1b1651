# A start deleted a sound file of records whose index failed to read for 3 s, so three such starts ended the cluster

- State: fixed
- Harm: lost data
- Found by: a tester
- Test: `a_start_waits_for_records_whose_index_cannot_be_read…` in `crates/store/tests/store/read_errors.rs`

**How it showed.** Three replicas restarted while the last block of a file of records gave `EIO`. With reads well again, three stores were lost.

**Cause.** [The history](long-read-errors-lose-rows.md) keeps a file whose index it cannot read, but the records dropped theirs.

**Fix.** Without its index nothing of the file can be used, so the start waits, as for a file of which nothing can be read. A running store still drops it, since it has the records in memory.

**Cost.** A real bad sector in such an index no longer mends itself. The operator deletes the file that the log names, or a pool moves the replica.

**Why not take the file back later,** as the history does. By then the store has begun a new log as a lost one, and that file's records would be older than changes that it has dropped.
