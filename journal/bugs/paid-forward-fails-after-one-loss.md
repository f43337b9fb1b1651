# A saved preimage reached the onward channel on one replica only, so after its loss a paid forward was told as failed

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the core and the store
- Test: `nor_do_two_that_lack_its_forward` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** A zone had missed a forward, and made the majority that saved its preimage on the incoming channel. The third replica was lost. The onward channel then closed, and its read listed the paid HTLC as failed.

**Cause.** [The three that save a preimage](shared-preimage-on-one-disk.md) had to agree only on the channels that had received its hash.

**Fix.** They also agree on the node's channels that have offered it.

**Cost.** The save waits while replicas that have missed the forward are needed for its majority.
