# On a short wallet, a claim can stay just under the going rate although it may pay more

- State: fixed
- Harm: money
- Found by: continuous integration
- Test: `a_claim_that_may_pay_just_over_what_blocks_ask_keeps_nothing_back` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** In 4 of 31 runs on real processes, 240 HTLCs were claimed where the wallet paid for 334. None of 25 runs failed before [held change](../held-change.md) altered which coins a claim gets.

**Cause.** A claim keeps 2% of what it may pay for replacements. One part of a divided batch could pay 826,703 sat and needed about 821,000, so it paid 810,169 and never rose. Another part waited for its change.

**Fix.** Nothing is kept back that would take the fee under the going rate. None of 60 runs fails.
A review found two gaps, which are mended too. While the estimate lagged a fall, a claim that could pay 55,929 sat kept its margin and paid 54,811, where blocks asked up to 55,600. And a child on their commitment was measured with the weight and fee of ours.

**A wrong guess** was that the replicas' shares of the coins did not add up to a claim's holding. Over 600 wallets in simulated time did not show the fault. It takes a wallet that leaves the claim under 2% to spare, so the test steps through such sizes.
