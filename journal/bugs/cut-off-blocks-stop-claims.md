# If `getblock` failed by a closed connection, no cheat was answered

- State: fixed
- Harm: late penalty
- Found by: a tester of the chain logic
- Test: `where_every_node_fails_a_cheat_is_punished_in_time_or_else_raises_an_alarm` in `crates/claims/tests/chain/failing_calls.rs`

**How it showed.** A proxy cut off each block. All five replicas stayed at their height, and sent no penalty in 3 blocks and 105 s.

**Cause.** A cut-off reply counted as a node that is away, after which no block was skipped.

**Fix.** A block is skipped once the node has answered for its tip and failed at the block for a second, whatever the error (`claims/src/tracker/follower.rs`). An outage no longer counts towards that second, and a call that hangs does.

**Cost.** None.
