# Beside the forwards that the recommended wallet admitted, 1,777 of the 10,000 promised closes were late

- State: fixed
- Harm: money
- Found by: a tester
- Test: `the_promised_closes_are_in_time_beside_all_the_forwards_that_were_admitted` in `crates/claims/tests/chain/mass_closes.rs`

**How it showed.** With 14.08 BTC and 250 forwards of 1,000,000 sat, 1,777 closes at 200 sat/vB still waited for coins after six blocks. `close` had found the wallet large enough.

**Cause.** Admission kept the closes at most two thirds of the wallet, which from about 6,000 channels on is less than they cost. Their premiums were sized by the whole wallet, and so was the answer of `close`.

**Fix.** HTLCs get no more of a wallet than the recommended one has beyond the closes' whole bid. Closes size their premiums by what they may spend, and `close` counts the same.

| | forwards admitted | closes late |
| --- | --- | --- |
| before | 316 | 1,774 |
| admission leaves the whole bid | 128 | 574 |
| and premiums leave the insurance | 128 | 0, all in five blocks |

On real processes about 40 were still late, in two runs of two. The insured rate had risen to 300 sat/vB with the fees, and at that rate worn coins made the kept sum grow. It is now valued at the configured or the going rate, and that scene passed in its one run. In `worn_coins_do_not_swell_the_insurance_that_ordered_closes_have_to_leave`, 3 of 16 closes are late without this.

**The price.** The recommended wallet for 10,000 channels admits two fifths as many large forwards. `status` raises its advice with each that is pending.
