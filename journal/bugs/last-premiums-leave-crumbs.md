# After an outage, a wallet at its limit can spend so much on premiums that an admitted HTLC finds no coin

- State: open
- Harm: money
- Found by: an independent tester of admission
- Test: `the_premiums_of_the_last_blocks_leave_every_admitted_htlc_a_coin` in `crates/claims/tests/chain/insured.rs`

**How it showed.** An outage left three blocks, at exactly the insured 75 sat/vB. Six closes paid 89 sat/vB from a wallet of 333,000 sat, and two claims 141 and 88. The change was then too small for the last claim, and 226,202 sat expired.

Other sieges of this kind, all after an outage that left two or three blocks, are in [the journal](../insured-rate.md#the-sieges). In seed 10738 the coins that were made in the calm each paid for a claim, but a close took two. In seed 20932 closes paid 328 sat/vB at 225, and the two coins that were left paid for no claim, though together they could have.

**Cause, by reading.** Admission allows 15% for premiums and for the inputs of small change. The ledger reserves 25%, and lets the first transactions spend that although the wallet cannot give it to all.

**Left to try.** Admitting at 25%, which costs each forward 7,000 sat more, or sizing premiums by the coins that they leave.
