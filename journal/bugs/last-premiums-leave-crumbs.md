# After an outage, a wallet at its limit spent so much on premiums that an admitted HTLC found no coin

- State: fixed
- Harm: money
- Found by: an independent tester of admission
- Test: `the_premiums_of_the_last_blocks_leave_every_admitted_htlc_a_coin` in `crates/claims/tests/chain/insured.rs`

**How it showed.** An outage left three blocks, at exactly the insured 75 sat/vB. Six closes paid 89 sat/vB from a wallet of 333,000 sat, and two claims 141 and 88. The change was then too small for the last claim, and 226,202 sat expired.

Other sieges of this kind, all after an outage that left two or three blocks, are in [the journal](../insured-rate.md#the-sieges). In seed 10738 the coins that were made in the calm each paid for a claim, but a close took two. In seed 20932 closes paid 328 sat/vB at 225, and the two coins that were left paid for no claim, though together they could have.

**Cause.** Admission allowed 15% for premiums and small change, and the ledger let the first transactions spend 25%. That was seven of the ten seeds. The other three were [faults in how few coins are shared](../insured-rate.md#the-last-blocks).

**Fix.** Both go by `Prices::TO_WIN_PERCENT`, which is 125. One replica pays while coins are scarce. Claims that can wait leave the coins that the last two blocks need. A claim whose coins cost more than it can pay gives them up.

**Cost.** A forward takes 91,000 sat of the wallet, where it took 84,000.
