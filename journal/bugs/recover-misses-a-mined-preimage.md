# `recover` and salvaging replicas ignore a mined preimage on a close newer than their stores

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_misses_a_mined_preimage.py`

**How it showed.** The payee took 1,000,000 sat by preimage, 98 blocks before the incoming expiry. The store had the payer's commitment. `recover` claimed nothing, also when rerun, and the payer timed it out. Salvaging replicas claimed nothing either. It takes a lost cluster whose remaining stores are one update old, on the onward channel only.

**Cause.** Unexplained outputs are never watched (crates/claims/src/tracker/identify.rs), and `ForgottenHtlc` spends are not read for preimages (resolver/case.rs). `Progress` also awaits no received HTLC (rescue.rs).

**Fix.** Every unlisted output of a commitment is watched, in blocks and in the mempool. A witness item counts if the spent script holds its hash, which takes no record and gives one at most for each output. `recover` waits for a received HTLC until it expires.

**Cost.** One look-up for each such output, and a wait of up to 2,016 blocks.
