# On a channel that we fund, the fee of HTLCs that are long gone adds up beside a payer's dust, which closes the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes for the fee limit
- Test: `what_outputs_cost_a_funder_does_not_add_up_beside_the_peers_dust` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** We paid 42,150 sat under a limit of 66,666, and a payer parked 30,000 sat of dust. Its fourth failed payment was refused. After a restart of the gateway, the first was.

**Cause.** Each output's fee was charged and never credited, and a new writer counted the payer's dust as ours.

**Fix.** The fee of an output that goes is credited. A fee over half the limit that has the peer's dust in it gets a mark.

**Cost.** Other falls are still not credited, such as our own trimmed HTLCs that resolve, since settled dust of the peer's looks the same.

**Since.** That mechanism has gone: the node [declares its part of the fee](../fee-share.md).
