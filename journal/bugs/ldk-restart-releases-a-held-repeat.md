# A restart of an LDK node released a repeated forward that was held up, once its incoming channel had closed

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes
- Test: `a_repeat_stays_held_across_a_restart_though_its_incoming_channel_has_closed` in `crates/ldk/tests/node/closed_channels.rs`

**How it showed.** A recovery held up the repeat of a forward of 2,000,000 sat. The payer then proved its own channel lost, which closed. After a plain restart the next peer got the payment again, and claimed it twice.

**Cause.** A start kept in the records of doubt only the hashes that were incoming on an open channel.

**Fix.** It also keeps those that an open channel is offering.
