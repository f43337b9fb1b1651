# A forward's timeout bid a stale estimate in its last block

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `a_timeout_in_its_last_block_follows_a_rise_that_the_estimates_lack` in `crates/claims/tests/chain/last_forwards.rs`

**How it showed.** An outage left a forward of 400,000 sat two blocks until its payer's refund, and fees had risen from 20 to 60 sat/vB. The timeout offered 6,867 sat where blocks asked 16,700, so the payer was refunded and the payee took the HTLC. 0.5.0 lost it too.

**Cause.** After a late commitment every timeout had two blocks until its deadline, and six until it was due, whenever the refund came.

**Fix.** Each HTLC has a last block, which is its expiry plus the delta if we offered it. That caps both, if the commitment confirms before it. After it the allowances are as before, since no block is then known to be the last.

**Cost.** A timeout in its last block pays a last block's premium: the close and the timeout together took 64,574 sat for 63,232 at 50 sat/vB. The cluster cannot tell a forward from the node's own payment, so that pays the same. A peer gains the cap only if the commitment confirms in the five blocks before the last, and the budget is no larger for it.
