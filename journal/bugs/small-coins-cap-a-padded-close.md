# A padded close that was paid with small fee coins stopped under the going rate, and lost an insured HTLC

- State: fixed
- Harm: money
- Found by: a test, in 1 of 20,000 insured sieges
- Test: `a_padded_close_may_pay_for_the_inputs_of_small_coins` in `crates/claims/tests/chain/insured.rs`

**How it showed.** In seed 518359, fees were at the insured 500 sat/vB, and an outage left two blocks. The commitment had 50 HTLCs, and the wallet 30 coins of 117,900 sat. The close took 15 of them and paid 469 sat/vB, so an HTLC of 2,416,900 sat was lost beside 15 free coins.

**Cause.** A close's limit allowed for the inputs of coins of the usual 250,000 sat, and these needed twice as many.

**Fix.** A claim for HTLCs already had its limit raised to what the going rate takes with the coins that it really has. That now holds for a close too, within 90% of its HTLCs. Allowing every close for the most coins would have let a pin cost a small one many times its fee.

The rehearsal of the last blocks still goes by the first limit. In 600 further sieges with 30 coins, padding and an outage at 500 sat/vB, that lost nothing.

**Checked** by a second reader, who found [a gap](close-with-small-coins-misses-a-small-rise.md). By reading, the raise is never more than 2% over the going rate, and no rival's fee enters it. One of 600 further sieges, 150 of them with only two blocks, left an HTLC of 1,673,900 sat unclaimed. With its 20 inputs that close would have cost 1,950,000 sat, and a rehearsal with the raised limit changed nothing. The sieges' judge counts one input, and so called it worth its fee.
