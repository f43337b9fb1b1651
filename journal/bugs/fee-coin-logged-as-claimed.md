# The log counts a fee coin as claimed from the channel

- State: fixed
- Harm: minor
- Found by: an independent tester of claims on chain
- Test: `the_change_of_an_earlier_claim_is_not_told_as_claimed` in `crates/claims/tests/chain/stories.rs`

**How it showed.** Two HTLCs of 50,000 sat were timed out in different blocks, and the log said that the second had claimed 749,165 sat.

**Cause.** Any output of an earlier claim counted as the channel's, the wallet's change too. The same sum refilled the channel's budget.

**Fix.** Only the funding, the outputs of the close and the delayed outputs that the channel watches count.
