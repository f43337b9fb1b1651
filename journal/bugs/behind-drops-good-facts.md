# While the cluster was behind, one fact that it could not place made it drop the good ones of the same call

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes for restores
- Test: `it_keeps_a_good_fact_and_refuses_none_for_good` in `crates/consensus/tests/protocol/proofs.rs`

**How it showed.** A call held a good preimage, a true revocation and a trimmed HTLC's preimage. Every repeat was refused as `ClusterBehind`, and the peer took back an HTLC of 1,000,000 sat. No release had this.

**Cause.** The [passing refusal](preimage-refused-while-behind.md) covers the whole set, and the client left preimages out only after `UnknownPaymentHash`.

**Fix.** After `ClusterBehind` the writer sends each fact alone, and the call ends as unknown. Leaving out unused preimages in the client was tried first, and did not help against a revocation of a lost commitment.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
