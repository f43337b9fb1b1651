# An HTLC that we took back is told as paid, if an earlier try had failed on the same channel

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_try_that_failed_off_chain_does_not_make_the_next_one_paid` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** A payment failed off chain, its second try timed out on chain, and a third succeeded elsewhere. The closed channel told a failure and then the preimage.

**Cause.** `taken_back` counted the first try as one that may have been paid, since a state goes on listing a commitment whose revocation came as a fact.

**Fix.** Only unrevoked commitments count.
