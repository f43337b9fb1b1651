# A peer that sent its `commitment_signed` in a batch got a burst of forwards past the LDK guard's check of the fee wallet

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_burst_counts_though_its_commitment_comes_in_a_batch` in `crates/ldk/tests/node/declines.rs`

**How it showed.** The node forwarded 31 of 31 payments that the wallet could not defend. With a plain `commitment_signed` it forwarded 2.

**Cause.** The guard counts an HTLC once the peer has signed for it. LDK has a second method for a batch, which the handler passed on with the messages that it has no interest in.

**Fix.** A batch counts too, and is no longer among the messages that the macro passes on unseen. LDK's handling of the others was read for the same gap. None adds, signs for or frees an HTLC, unless the node turns on splices or dual funding.
