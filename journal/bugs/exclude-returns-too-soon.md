# `exclude` reported success before every running replica had excluded the absent one

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `an_exclusion_waits_for_a_replica_whose_disk_is_full` in `crates/quorumwatch/src/commands/decisions.rs`

**How it showed.** One disk was full. `exclude` returned, and a zone's reboot then stopped the cluster.

**Cause.** A replica that cannot write never excludes, and the command left it out of the count.

**Fix.** The command waits for every replica that answers, and names the one that cannot.
