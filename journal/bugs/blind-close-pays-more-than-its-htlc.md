# Without `getblockstats`, a last claim can overpay

- State: open
- Harm: minor
- Found by: a tester
- Test: `a_blind_close_and_its_claim_pay_no_more_than_their_htlc` in `crates/claims/tests/chain/insured.rs`

**How it shows.** At 2 sat/vB, a close and its claim pay 79,147 sat for an HTLC of 60,000 that has two blocks left.

**Cause.** Each bids the rate at which the HTLC just breaks even, and the claim takes the close's fee as spent.

**Tried.** Nothing yet.

**Next.** Keep a guessed rate within what is left of the channel's budget.
