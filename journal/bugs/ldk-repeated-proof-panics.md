# An adopted channel's peer that sent its proof twice made LDK panic

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes, by reading
- Test: `a_node_is_told_to_stop_only_once_the_proof_is_saved` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** On a restored cluster two greetings came before the node could hang up, and the second reached LDK.

**Cause.** [Any greeting](ldk-second-greeting-stops-node.md) used up the number that the handler compares with. By reading, the handler also took the zero in LDK's answer for a closed channel as such a number, so any old secret then passed for a proof.

**Fix.** Only a greeting on which LDK resumes the channel uses the number up, and a zero is none.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
