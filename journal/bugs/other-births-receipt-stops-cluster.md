# Another birth's receipt could stop a sound cluster

- State: fixed
- Harm: stops
- Found by: a review
- Test: `nor_does_one_of_another_birth` in `crates/consensus/tests/protocol/false_proofs.rs`

**How it showed.** A receipt from a second cluster with the same seed passed for proof of an update that this one lacked.

**Cause.** The key of receipts derived from the seed alone.

**Fix.** It derives from the birth too. Clusters that 0.1.0 formed have no birth of their own, and still share it.
