# After a rollback, an adopted peer's greeting locked out every proof that would have stopped the cluster

- State: fixed
- Harm: revoked state
- Found by: a tester of the LDK router
- Test: `an_adopted_proof_keeps_no_guarded_one_out` in `crates/ldk/tests/node/images.rs`, `a_restart_after_an_adopted_proof_still_hears_the_guarded_one` in `crates/ldk/tests/node/images.rs`, `no_greeting_clears_a_cluster_whose_current_store_is_proven_old` in `crates/ldk/tests/node/images.rs`

**How it showed.** The node got `Behind`, exited, and could not start again. The cluster went on serving, and published a revoked commitment of a guarded channel whose peer had been dialling throughout.

**Cause.** The replicas cannot check an adopted channel's secret. The guard took it for news of the store alone, and the runbook then advised a recovery.

**Fix.** The node stays up and sends nothing, until each guarded channel's peer has greeted it or one has stopped the cluster (`ldk/src/losses/hearing.rs`). A restart goes on with that. A recovery closes no guarded channel before then, and none at all if the store had been current, since a greeting can understate.

**Cost.** A guarded peer that never returns holds up the recovery, until the operator closes its channel.
