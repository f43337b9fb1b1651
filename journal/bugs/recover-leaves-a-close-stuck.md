# `recover` adds no fee to a peer's stuck close, and an HTLC whose preimage it holds is lost

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_leaves_a_close_stuck.py`

**How it showed.** The 2 sat/vB commitment waited 29 blocks at 10 sat/vB, with a 32,500,000 sat wallet idle. The peer took back 1,000,000 sat. It takes a lost cluster with one current store, and a peer that closes as asked but adds no child.

**Cause.** An unspent funding gets a claim only with a freeze certificate (crates/claims/src/resolver/owed.rs), which `recover` removes (crates/claims/src/rescue.rs). By reading, salvaging replicas have the same gap.

**Fix.** Where an HTLC calls for a close that we may not make, the mempool is watched for one, and that gets a child on our anchor within the usual budget. This covers `recover`, salvaging replicas and forked channels. Only a commitment of ours needs a trusted look.

**Cost.** An old record may list an HTLC that is gone, and the child is then paid for nothing. A close on which only balances depend gets no child.
