# While the cluster could not see the chain, a cooperative close stopped all payments with that peer

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_close_that_waits_for_the_chain_holds_up_no_other_channel` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** The node hung up at every reconnect, and 2 to 5 of 20 payments over another channel arrived. After 3 minutes the close could turn into a forced one.

**Cause.** The guard hangs up on a close that has to wait, so that neither end's timer runs. With a majority up, the peer was let in again each time.

**Fix.** After the one hang-up, the channel handler holds back that channel's `channel_reestablish` in both directions until the signature is there. Both ends take it for disconnected, and the other channels go on.
