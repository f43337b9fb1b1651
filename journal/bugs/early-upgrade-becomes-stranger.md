# In a cluster that began on 0.1.0, a replica that was upgraded ahead of the others could later never rejoin

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `a_store_that_was_upgraded_a_round_of_reboots_before_the_rest_stays_kin` in `crates/consensus/tests/protocol/first_release.rs`

**How it showed.** Replica 0 got 0.3.0 a round of reboots before the other four. Much later it was excluded for a repair, and the others rebooted meanwhile. It came back on its own disk, and `status` said that it had a store of another cluster.

**Cause.** Each store took its origin from the lives that it knew when it was itself upgraded. Origins from either side of a round of reboots share none, so kinship rested on current lives alone.

**Fix.** Replicas of birth 0 compare their origins every second. Once all five are known, one that shares no life with the commonest takes that one. A replica that 0.3.0 has estranged already still needs an empty disk, and a backup from before a round of reboots that preceded the upgrade is still not recognised.
