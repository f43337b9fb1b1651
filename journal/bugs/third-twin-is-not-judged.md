# A forward passes every check if its twin failed in the commitment that took in another twin

- State: open
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_forward_is_judged_whose_twin_failed_in_the_commitment_that_took_in_another` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** Of three equal parts, the next peer failed the first in the `commitment_signed` that took in the second. The third was signed, though its incoming channel had closed. Release 0.5.0 does the same.

**Cause.** `EndedOffers` (crates/policy/src/ended_offers.rs) compares our commitment's old list with its new one, and those are equal here.

**What a fix needs.** No code was tried. Once the peer has revoked, an offer in its commitment that our next one lacks has ended. But a revocation is a fact, which each replica may get before or after that step. So the step would have to say what the peer has acknowledged.
