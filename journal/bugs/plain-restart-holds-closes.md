# A plain restart of all five replicas holds due closes back for a minute

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_a_plain_restart_of_all_five_holds_no_close_back` in `testing/faults/tests/test_old_disks.py`

**How it showed.** All five processes were restarted with no reboot, while an HTLC whose preimage we held came near its expiry. The commitment went out a minute late, where 0.3.0 sent it at once.

**Cause.** Every process began with the whole wait for a proof, though its witness had proved its store.

**Fix.** A proven store goes on with the wait that it had logged (`consensus/src/trust/proof_wait.rs`).
