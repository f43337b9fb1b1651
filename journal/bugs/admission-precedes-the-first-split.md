# A small wallet that has not had a block for its split admits HTLCs that an outage right then can leave without coins

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `an_outage_before_the_first_split_loses_no_admitted_htlc` in `crates/claims/tests/chain/insured.rs`

**How it showed.** In 1 of 100 sieges that were drawn for it. The wallet had up to three coins, and its channels were opened and filled to its limit within one block. An outage began at once, fees rose, and two blocks were left. Three of six HTLCs were lost.

**Cause.** [The split ahead of admission](large-coin-serves-one-last-claim.md) takes a block, and admission counts the sum meanwhile. So it takes a wallet with fewer coins than channels need, whose split after a top-up or new channels has not confirmed. With two blocks before the HTLCs, none of 600 such sieges lost any.

**Fix.** While channels outnumber the coins, one that is being split counts for no more than one channel's close and claim. None of 600 such sieges loses an HTLC now.

**Cost.** Such a wallet admits less for a block: a lone coin backs one small forward.
