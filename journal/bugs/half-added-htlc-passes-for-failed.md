# An HTLC that is still being added passes for failed, so another node's preimage sets it no deadline

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `each_node_saves_the_preimage_of_its_own_part` in `crates/claims/tests/chain/crossings.rs`

**How it showed.** Another node saved the preimage between the two steps that added an HTLC of 500,000 sat. It expired with no close. No release had this bug.

**Cause.** The [fix for failed HTLCs](neighbours-preimage-closes-channel.md) made late any HTLC that the peer's newest commitment lacked. Nothing undid that when the next one listed it.

**Fix.** Those HTLCs are kept apart from the ones that came late, and judged anew at each change of the channel.

That fix has gone with its cause: [a preimage now stays with its node](../outcomes.md#a-preimage-stays-with-its-node).
