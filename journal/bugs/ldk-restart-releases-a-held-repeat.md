# A restart of an LDK node released a repeated forward that was held up, once its incoming channel had closed

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `restored_stores_repeat_none_over_a_channel_that_has_closed` in `crates/ldk/tests/node/lost_forwards.rs`

**How it showed.** A recovery held up the repeat of a forward of 2,000,000 sat. The payer then proved its own channel lost, which closed. After a plain restart the next peer got the payment again, and claimed it twice.

**Cause.** A start kept in the records of doubt only the hashes that were incoming on an open channel.

**Fix.** It also keeps those that an open channel is offering.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.

On whole images it took [a fix of its own](ldk-images-repeat-a-forward.md).
