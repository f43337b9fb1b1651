# `recover` and salvaging replicas ignore a mined preimage on a close newer than their stores

- State: open
- Harm: money
- Found by: a tester of the operator's tools
- Test: `faults/tests/open/test_recover_misses_a_mined_preimage.py`

**How it showed.** The payee took 1,000,000 sat by preimage, 98 blocks before the incoming expiry. The store had the payer's commitment. `recover` claimed nothing, also when rerun, and the payer timed it out. Salvaging replicas claimed nothing either. It takes a lost cluster whose remaining stores are one update old, on the onward channel only.

**Cause.** Unexplained outputs are never watched (crates/claims/src/tracker/identify.rs), and `ForgottenHtlc` spends are not read for preimages (resolver/case.rs). `Progress` also awaits no received HTLC (rescue.rs).

**Left to try.** Watch every unexplained output of a close, and try each 32-byte witness item of its spend against all pending hashes. Likewise in the mempool (broadcaster/preimages.rs).
