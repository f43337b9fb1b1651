# On full disks LDK's `OutputSweeper` hung the node, and an adopted channel's forward was lost

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `the_sweepers_write_does_not_wait_and_no_commit_overtakes_it` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** Another channel's close reached six blocks, and the node handled no more events. It never closed the incoming channel, and the payer took back 2,000,000 sat.

**Cause.** The sweeper writes on the thread that also handles `BumpTransaction`, and on full disks a write waits.

**Fix.** Its write joins the log and returns at once. The log keeps its order, so the event that gave it an output stays in the store until the write is there too.
Failing every write on full disks would end the nodes that take a failed write for fatal, and a disk that lags can count as full for a moment.

**Cost.** The sweeper's state goes in an entry whatever its size, ahead of the next commit. The node's other keys still wait, so it must not write them on that thread.
