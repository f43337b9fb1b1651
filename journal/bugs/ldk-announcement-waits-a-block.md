# An LDK channel whose six blocks came at once could be announced a block late for no reason

- State: fixed
- Harm: minor
- Found by: a developer, in the check of a test that had been loosened
- Test: `a_short_wait_leaves_the_next_channel_the_rest_of_the_allowance` in `crates/ldk/src/signing/announcing.rs`

**How it showed.** By reading. The rig had been changed to mine up to ten more blocks for an announcement.

**Cause.** The guard blocks LDK for these signatures for 0.5 s in every 10. It counted all the time since the first wait, so a channel that came a second later got no wait at all.

**Fix.** Only the time spent waiting counts. The rig mines one more block at most, since a busy machine can miss the 0.5 s.
