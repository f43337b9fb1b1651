# A witness that hung for over 5 s at a plain restart cost the replica its trust

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `a_restart_keeps_its_proof_and_answers_nothing_until_its_witnesss_device_is_back` in `crates/store/tests/store/durable_witness.rs`

**How it showed.** With two replicas away, a third restarted while its witness's disk stalled for 8 s. Updates and closes then waited for the absent two. No release had this bug.

**Cause.** The start [gave up on the witness](slow-witness-stops-a-sound-cluster.md), and began a rejoin although the witness in memory proved the store.

**Fix.** Such a store stays trusted, and its first flush judges the durable witness. Until that answers, the replica counts as hung.
