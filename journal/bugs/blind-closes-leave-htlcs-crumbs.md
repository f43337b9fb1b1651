# If no node said what blocks took and the estimates were stale, ordered closes could leave an admitted HTLC only coins that were too small

- State: fixed
- Harm: money
- Found by: a test
- Test: `blind_closes_leave_coins_that_can_pay_for_an_htlc` in `crates/claims/tests/chain/insured.rs`

**How it showed.** One of 305 [blind sieges with ordered closes](blind-closes-keep-the-coins-of-htlcs.md) still lost an HTLC. With an outage, no estimates, or blindness only after admission, 9 of 180 did.

**Cause.** The closes left the sum that the HTLCs were insured with, but counted it at the estimate.

- A split for the closes cut about 30 pieces that were worthless at the insured rate, and then climbed to a fee of up to 680,000 sat.
- What the closes had to leave was a proportion of the wallet. Their change was 5,000 to 9,000 sat, and an input cost 5,100 at the insured rate.

**Fix,** only while blocks tell nothing and some HTLC is insured. Closes without HTLCs may spend only what the wallet has to spare at the insured rate (`insure` in `crates/claims/src/resolver/cover.rs`). They get a split of their own only if that would pay twice for the whole climb of each (`allows_split_for` in `crates/claims/src/plan/unseen.rs`).

| design | of the same 180 sieges, lose | |
| --- | --- | --- |
| as it was | 9 | |
| the plan counts every coin at the insured rate, as far as the wallet covers that | 7 | fails two tests of splits that HTLCs wait for |
| also no split for the closes | 0 | a wallet of 200,000 sat won 0 of 6 HTLCs at 30 sat/vB, and not 2. One of 20,000,000 had closed 9 of 30 channels after 12 blocks, and not all |
| no split for the closes, unless the wallet has enough | 3 | |
| the fix | 0 | |

With the fix, no fresh siege lost: 170 with closes, 240 with closes and further trouble, 60 from a rich wallet, and 540 of the kinds without closes.

**The price.** Such a wallet's ordered closes may have to wait for each other's change, or for the split ahead of need.
