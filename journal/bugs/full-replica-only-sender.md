# A full replica that was the only one able to send left cheats unpunished

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_full_replica_stands_in_for_peers_that_follow_the_chain_and_cannot_broadcast`, `a_full_replica_stands_in_although_it_cannot_rejoin` in `crates/claims/tests/chain/full_disks.rs`

**How it showed.** One replica's disk was full. The other four Bitcoin nodes followed the chain, and refused or never answered broadcasts. The HTLCs of ten cheats stayed unclaimed. The same scene failed for closes when those nodes were down and the full replica had rebooted.

**Cause.** A full replica read what it had missed only while no peer with room kept up with the chain, whether or not that peer could send. A rebooted one cannot rejoin while it is full, and a doubted replica took no trusted look and began no freeze.

**Fix.** A full replica always reads what it has missed. Asking whether a peer is able would have been another guess, since a node can accept a transaction and relay nothing. If it is doubted but not lost, it catches up on one channel at a time from three trusted peers, and has them freeze for it.

**Cost.** While a replica is full, its peers answer up to eight of its looks at a time.
