# A commitment that also settles an HTLC can move more of our money into its fee than the limit

- State: fixed
- Harm: money
- Found by: an independent tester of the core protocol
- Test: `test_a_settled_htlc_hides_no_money_of_ours_in_the_fee` in `testing/faults/tests/test_admission_fees.py`

**How it showed.** Eight such rounds gave a miner 1,600,000 sat of ours, where the limit was 240,500.

**Cause.** Our part of a fee grew only by the net fall of our balance, which the settled HTLC cancels.

**Fix.** A received HTLC that leaves the peer's commitment counts as settled if its preimage is saved, and what it does not bring to our balance is charged (`policy/src/ledger/sheet.rs`). Where we fund, any rise of the fee is ours unless it was seen to leave the peer's balance.
The gap between the two fees was tried as the only evidence. It is not enough, since at a high rate the outputs that go free as much fee as the dust adds.
`crates/channel/tests/ledger.rs` plays random BOLT 2 histories, with crossing signatures, twins, fee changes and new writers, against a model that knows whose money is where. None of 60,000 passed the limit.

**Cost.** A received HTLC that both sides trim can turn into our dust with no change to either commitment, so no ledger can see it, and the node's cap on dust must bound it.
If the node settles one twin and fails another while the peer's own fee is over the limit, both count as settled, and the step can be refused.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
