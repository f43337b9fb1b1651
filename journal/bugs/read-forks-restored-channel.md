# A read on restored stores, with a replica away, forked the channel

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `reads_and_refusals_start_no_second_history_on_restored_stores` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** A node only read its channels at its start, before any proof. Once the newer stores were back, none of 8 channels could be closed. With no proof at all, a revoked commitment was mined on 4. No release had this bug.

**Cause.** The read saved a filler, which is a second history if the lost stores had gone on.

**Fix.** At first no filler was saved during the wait for a proof, which [left later reads](read-forks-restored-channel-later.md). A read now saves no update at all.
