# One restored store could stop a sound cluster as BEHIND, until `accept-loss`

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `stores_that_once_tripped_do_not_end_a_cluster_that_an_earlier_release_has_resumed` in `crates/consensus/tests/protocol/tripped.rs`

**How it showed.** A cluster had been behind, lost power meanwhile, and recovered. Later one replica started on a copy of its store from that time. The four trusted replicas took up its setback, and refused every update and close.

**Cause.** An open setback outranks an ended one of another name, whoever brings it.

**Fix.** A doubted replica tells a trusted one of no setback. If it rejoins from three trusted peers that know of none that is open, it drops its own and weighs that setback's proof again. So a loss that only this replica had heard of still stops the cluster.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
