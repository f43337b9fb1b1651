# `ldk_routing` could wait in vain for an announcement

- State: fixed
- Harm: minor
- Found by: CI
- Test: `a_channel_is_announced_at_the_first_block_after_a_late_signature` in `crates/ldk/tests/node/openings.rs`

**How it showed.** On an overloaded machine the rig waited 120 s for its channels to be announced. A signature that is 8 s late gives the same error. What delayed the one in CI was not seen.

**Cause.** LDK asks for the signature once for each block. The rig allows itself one extra block, and mined it after 5 s by the clock, whether or not the signature had come.

**Fix.** The rig still mines one extra block, but only once `Guard::awaits_announcement_signature` is false.
