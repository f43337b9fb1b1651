# While the LDK guard held a `channel_reestablish` back, the node hung up on that peer every two minutes

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_close_that_waits_for_the_chain_holds_up_no_other_channel` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** A cooperative close waited for the cluster, and the peer's other channels were cut off at every second timer tick. The test of that wait had reconnected without a word.

**Cause.** LDK hangs up on a peer whose greeting it has not had for two ticks, and the handler was keeping that greeting from it.

**Fix.** The handler drops that order for a channel that it is holding back.

**What is left.** A peer that runs LDK hangs up for the same reason, since it lacks our greeting. With the greeting its timer for the close would run, and it would close by force. So the manual says that such a peer reconnects.
