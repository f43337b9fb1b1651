# Real machines that returned among whole images dropped their last update, and its revoked commitment was published

- State: fixed
- Harm: revoked state
- Found by: a review, before any release had it
- Test: `a_saved_tail_outlasts_its_rejoin_beside_images_that_no_proof_has_tripped` in `crates/quorum/tests/protocol/forks.rs`

**How it showed.** The power failed while a saved update was a tail on all five. Five images served, with no proof, and the real machines returned one at a time. A close then signed the revoked state.

**Cause.** Each rejoined beside three trusted peers that lacked the tail, and so [dropped it](../lone-tails.md).

**Fix.** A store keeps its tails if its witness found it whole, another has stood in for it, and all five incarnations have changed since it ran.

**Cost.** One image among sound replicas sees the same bytes, so [its unsaved step can come back](unvetoed-step-comes-back.md), as it already could in a blackout.

**What stays.** A real disk that comes without its own witness looks like any backup, and drops the tail. That is within the limit for whole images with no proof. The peer's secret then stops the channel.
