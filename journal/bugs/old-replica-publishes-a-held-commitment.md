# On whole images, one replica of 0.5.0 sent the revoked commitment that the other four held for a proof

- State: fixed
- Harm: revoked state
- Found by: a tester of the fixes
- Test: `a_replica_of_0_5_0_gets_no_look_at_a_frozen_channel_whose_commitment_waits` in `crates/consensus/tests/protocol/held_closes.rs`

**How it showed.** The images were taken during an upgrade. The peer's close was mined and then undone by a reorg, and our commitment went out 7 s into the wait.

**Cause.** [A spent channel is frozen at once](spent-channel-takes-steps.md), and a fact then holds our commitment. Release 0.5.0 gets the certificate, and is never shown that fact.

**Fix.** It sends only after a trusted look, which its peers refuse during the wait, as they do for [a doubt](../ldk-images.md#doubts). The model of doubts has that rule, and was not extended to this case.

**Not covered.** Two peers that did not vote, and have yet to copy the record, still answer. So would [two more replicas of 0.5.0](old-majority-takes-no-doubt.md).
