# After a run on images, an LDK node's older value could replace a newer one

- State: fixed
- Harm: lost data
- Found by: a tester of the fixes
- Test: `of_two_trials_the_later_one_has_the_last_word` in `crates/ldk/src/store/log_tests.rs`

**How it showed.** The node wrote a key after a blackout, and again on images. On the real disks it started with the first value. No release had this.

**Cause.** Both histories were [trials](../ldk-images.md#two-histories-of-the-store), and the marks' random ids chose which was grafted onto the other.

**Fix.** The trial of the latest writer is grafted.
