# Ordered closes can spend what admitted HTLCs need at the insured rate, in a wallet that is too small for both

- State: open
- Harm: money
- Found by: an independent tester of admission
- Test: `promised_closes_leave_a_small_wallet_what_its_htlcs_are_insured_with` in `crates/claims/tests/chain/insured.rs`

**How it showed.** A wallet under the recommended size admitted HTLCs to its limit. Forty idle channels were then closed at half the insured rate, and fees rose to that rate. In 2 of 15 such sieges HTLCs were lost, once 3,488,503 sat.

**Cause.** Admission leaves the promised closes at most two thirds of the wallet. The closes leave the HTLCs only their cost at 50 sat/vB, or at the going rate and a quarter.

**Tried.** Leaving the cost at the insured rate [made 52 of 100 promised closes late](../insured-rate.md), beside HTLCs that nobody had admitted. The replicas cannot tell those from admitted ones.

**Left to try.** Leaving it only in a wallet that does not cover the promised closes anyway.
