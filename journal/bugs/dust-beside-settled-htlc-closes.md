# On a channel that we fund at over half its fee limit, a payer's dust can count as ours if it comes as an HTLC is settled, which closes the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for the fee limit, by reading
- Test: `a_payers_dust_that_comes_beside_a_settled_htlc_of_ours_is_not_the_funders` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** We paid 150,000 sat under a limit of 240,500. One commitment settled an HTLC that we had offered and added 110,000 sat of the peer's dust, and was refused. A pending HTLC whose preimage is saved masks such dust too.

**Cause.** The same commitment results if that HTLC fails and as much of our own dust comes. It is counted that way since the fix of `settle-hides-fee`.

**Tried.** The [fix for failed HTLCs](dust-beside-failed-htlc-closes.md) rests on the lack of a preimage, and the writer has no such evidence here. Going by the other commitment alone is unsafe: a peer can leave settled dust standing in ours by not signing, and so hide our money in its own.

**Fix.** The node [declares its part of the fee](../fee-share.md), and nothing is inferred.
