# After a second restore, a late proof of a loss that was accepted before keeps the cluster behind, though the newer stores are back

- State: open
- Harm: stops
- Found by: the simulator, in one of 4,000 restores
- Test: `newer_stores_end_a_setback_beside_a_late_proof_of_an_accepted_loss` in `testing/sim/tests/open_bugs.rs`

**How it showed.** In seed 703000893 a loss was accepted with no proof for one channel that had lost an update. The backups were restored again, and that update was then proven. Four newer stores returned, and the cluster stayed behind. Nothing revoked was signed.

**Cause.** A returning store writes off only the losses that it holds a proof of. The other proof is still not met when three are back, so they count as old too, and a new setback opens. By the rules, `accept-loss` ends that one.

**Tried.** No fix was built. Nothing tells that proof from one which shows the three stores to be old, and then they must not end the setback.
