# `recover` adds no fee to a peer's stuck close, and an HTLC whose preimage it holds is lost

- State: open
- Harm: money
- Found by: a tester of the operator's tools
- Test: `faults/tests/open/test_recover_leaves_a_close_stuck.py`

**How it showed.** The 2 sat/vB commitment waited 29 blocks at 10 sat/vB, with a 32,500,000 sat wallet idle. The peer took back 1,000,000 sat. It takes a lost cluster with one current store, and a peer that closes as asked but adds no child.

**Cause.** An unspent funding gets a claim only with a freeze certificate (crates/claims/src/resolver/owed.rs), which `recover` removes (crates/claims/src/rescue.rs). By reading, salvaging replicas have the same gap.

**Left to try.** When a known channel's commitment waits in the mempool, spend our anchor on it. That signs no commitment. At least, report the waiting close.
