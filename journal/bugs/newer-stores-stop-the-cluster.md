# Bringing back the newer stores left no replica trusted, if machines had rebooted since the backup

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: none, since [the way back](../marks.md#the-way-back) is gone

**How it showed.** The first newer store took the cluster from five trusted replicas to two. With all five back, `status` asked for `replace` for the real disks.

**Cause.** The backups and the newer stores each counted incarnations on from the backup, so each side's counts exposed the other's stores as old.

**Fix.** During a setback, counts expose no store that the cluster has been running on. A store that returns always counts as lost, and needs no `replace` while at most two are lost. Three that return at once still need it, since what their stand-ins saved may be on none of the rest.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
