# A miner's reward in the fee wallet is not used once it matures, until a restart

- State: fixed
- Harm: money
- Found by: an independent tester of other projects' public bug reports
- Test: `test_a_miners_reward_is_used_once_it_has_matured` in `testing/faults/tests/test_chain_wallet.py`

**How it showed.** It was the only coin, and an HTLC of 1,000,000 sat was unclaimed at its expiry.

**Cause.** The scan drops immature coins, and nothing looks at them again (`bitcoind/src/client.rs`).

**Fix.** The wallet keeps rewards from scans and from blocks, and looks each up when it is 100 blocks old. A withdrawal leaves out younger ones.
