# After a recovery, a payee's late claim on an unguarded channel was missed

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_a_late_claim_on_an_unguarded_channel_is_found_after_a_recovery` in `faults/tests/test_cln_unguarded.py`

**How it showed.** The backup lacked a forward from a guarded channel. The payee closed, and claimed 111 blocks later. The incoming 500,000 sat were not collected.

**Cause.** The search for preimages ended with `onchaind`, which knew of no HTLC and so finished 100 blocks after the close.

**Fix.** The node may forget that channel only once the search has passed the expiry of every HTLC that a closing guarded channel has received.
