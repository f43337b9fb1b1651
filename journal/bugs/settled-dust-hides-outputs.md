# On a channel that we fund, the peer's settled dust hides what its HTLCs' outputs cost us, and the fee limit is passed

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for the fee limit
- Test: `settled_dust_hides_no_cost_of_outputs_from_a_funder` and `what_outputs_may_have_cost_a_funder_does_not_add_up` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Each commitment added an output and settled as much dust as that costs. A miner got 209,850 sat of ours, where the limit was 133,333, though the node kept every rule.

**Cause.** An output that went was credited, but one that came was charged only as far as the fee or our balance showed it.

**Fix.** New outputs are charged at the rate that our part of the fee implies. What the fee did not show of that is given back as outputs go, so it cannot add up (`policy/src/ledger/sheet.rs`).

**Cost.** Our own dust makes that rate look higher, and so does [a rate that we have lowered](old-rate-prices-new-outputs.md). While the whole fee is over the limit, a crowd of new outputs can then be refused early.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
