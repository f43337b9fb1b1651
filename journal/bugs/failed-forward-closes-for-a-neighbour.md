# A neighbour's preimage closes a channel for a failed HTLC, if the node had forwarded that HTLC

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `nor_for_one_whose_forward_has_failed` in `crates/claims/tests/chain/crossings.rs`

**How it showed.** Paris's forward failed, and Paris signed the refund. The first node saved the retry's preimage, and the cluster closed Paris's channel and claimed the 500,000 sat.

**Cause.** [A neighbour's preimage](neighbours-preimage-closes-channel.md) counts as the node's own if the node has offered that hash. An offer in a commitment whose revocation came as a fact passed for one.

**Fix.** Only an offer in an unrevoked commitment counts, or one that is new.

That fix has gone with its cause: [a preimage now stays with its node](../outcomes.md#a-preimage-stays-with-its-node).
