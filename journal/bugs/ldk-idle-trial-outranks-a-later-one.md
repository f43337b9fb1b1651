# After a payment on images that were taken with the power off, an LDK node's key can go back to an older value

- State: open
- Harm: lost data
- Found by: an independent tester of the connectors
- Test: `a_later_trial_that_has_acted_has_the_last_word_too` in `crates/ldk/src/store/log_tests.rs`

**How it showed.** Since the images were taken, the real history had only written keys. The node took one payment on the images, and wrote one of those keys again. On the real disks it started with no refusal, and had the older value.

**Cause.** Both histories are [trials](../ldk-images.md#two-histories-of-the-store). `Log::load` grafts an idle one first, so that goes on top though it is the earlier.

**Tried.** Nothing yet. Left to try: order two trials by their marks, whichever has acted.
