# Newer stores that are put back before any proof can count as lost, and stop the cluster until a stand-in is mounted again

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `real_disks_in_place_of_exposed_stores_need_no_proof_and_fence_no_writer` in `crates/consensus/tests/protocol/lost_stores.rs`

**How it showed.** Two machines had rebooted twice since the backups. All five started on those, with the node away, and the newer stores were put back one at a time. Three of them then counted as lost, and no command ended that. Penalties go on. The test also plays the runbook's way out.

**Cause.** Both histories count incarnations on from the backup, and for each replica the higher count exposes the other store. Only a setback excuses that, and with no proof there is none.

**Tried.** Letting no count expose a trusted store would take away the one sign that one current store gives of five restored ones. Opening a setback on that sign is the likely fix, but a twin or a booted disk image gives the same sign, and would then stop a sound cluster.

**Fix.** Restored stores are exposed and take no incarnation, so they expose no real disk. Whole images of three machines still can, and the runbook keeps its way out. See [salvage](../salvage.md).
