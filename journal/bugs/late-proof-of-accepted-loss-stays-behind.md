# After a second restore, a late proof of a loss that was accepted before keeps the cluster behind, though the newer stores are back

- State: fixed
- Harm: stops
- Found by: the simulator, in one of 4,000 restores
- Test: `a_late_proof_stops_only_its_channel_unless_that_was_opened_since_the_upgrade` in `crates/consensus/tests/protocol/accepted_losses.rs`

**How it showed.** In seed 703000893 a loss was accepted with no proof for one channel that had lost an update. The backups were restored again, and that update was then proven. Four newer stores returned, and the cluster stayed behind. Nothing revoked was signed.

**Cause.** A returning store writes off only the losses that it holds a proof of. The other proof is still not met when three are back, so they count as old too, and a new setback opens. By the rules, `accept-loss` ends that one.

**Tried.** No fix was built. Nothing tells that proof from one which shows the three stores to be old, and then they must not end the setback.

**Fix.** No loss is accepted any more. Where 0.4.0 accepted one, a late proof stops only its own channel. Every restore in the simulator now ends with each peer's secret. See [salvage](../salvage.md).
