# One restart kept falsely attested images serving after their marks could be read

- State: fixed
- Harm: revoked state
- Found by: a tester of 0.7.0
- Test: `a_false_attest_is_undone_whichever_replicas_have_restarted` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** Three of five images were attested while the bucket was away, and one restarted. When the bucket returned two stopped, and the other three closed at a revoked state.

**Cause.** Only the process that took the `attest` remembered what its store had held.

**Fix.** Every resumption already stores and spreads what each store held, so that a real disk can [contest](../contests.md) it. A mark tells of the real disk's last vote, and now contests in its stead. That stops all five, whichever have restarted, and the image counts as lost. Storing the note in the witness would have changed the format, and stopped only the attested stores. The cost: a single image that the cluster resumed on ahead of its mark now stops it until `attest --not-rolled-back`. Read in time, it would have needed `replace`.
