# An adopted channel's peer that sent its proof twice made LDK panic

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes, by reading
- Test: `a_proof_that_comes_twice_does_not_reach_ldk` in `crates/ldk/tests/node/kept_proofs.rs`

**How it showed.** On a restored cluster two greetings came before the node could hang up, and the second reached LDK.

**Cause.** [Any greeting](ldk-second-greeting-stops-node.md) used up the number that the handler compares with. By reading, the handler also took the zero in LDK's answer for a closed channel as such a number, so any old secret then passed for a proof.

**Fix.** Only a greeting on which LDK resumes the channel uses the number up, and a zero is none.
