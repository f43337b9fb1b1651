# An LDK node that stopped just after a funding's broadcast panicked at every start, or closed the whole batch

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_node_starts_after_a_funding_that_its_manager_has_not_sent` in `crates/ldk/tests/node/openings.rs`

**How it showed.** After a kill within 100 ms of the broadcast, and six blocks, every start ended in "Funding transaction broadcast by the local client before it should have". If the funding was a batch's, the standby force-closed all its channels with no event.

**Cause.** The funding left while the saved manager still waited for its first monitor. LDK asserts that such a channel is unconfirmed, and does not write those of a batch at all.

**Fix.** `may_broadcast` waits for a manager from after LDK's broadcast. And a start has LDK collect its finished writes before any block, so a store that 0.7.0 left in that state starts again.

**Cost.** A funding waits for one more commit.
