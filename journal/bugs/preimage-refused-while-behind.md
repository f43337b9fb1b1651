# A cluster that was behind refused a preimage for good, and its HTLC was lost after the newer stores had returned

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `it_keeps_a_good_fact_and_refuses_none_for_good` in `crates/consensus/tests/protocol/proofs.rs`

**How it showed.** Only the newer stores held an incoming HTLC of 800,000 sat. Its preimage was refused as `UnknownPaymentHash`, which tells a node to go on. The HTLC then expired unclaimed.

**Cause.** A trusted replica took its own record for the whole truth, though it knew of the loss.

**Fix.** During a setback, and for a channel that is below its proof, a fact for an HTLC, a commitment or a channel that the record lacks is refused as `ClusterBehind`. That is a passing refusal, so the node sends it again. A call with several facts ends as unknown, and the writer sends each alone.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
