# After slow rounds, a close can wait over 6 s for a replica that began its freeze and went away

- State: open
- Harm: stops
- Found by: the simulator
- Test: `a_freeze_is_finished_soon_after_its_proposer_has_gone` in `testing/sim/tests/open_bugs.rs`

**How it showed.** After a storm that lost a fifth of all messages, three replicas had voted and no connected one had the certificate. The calm mined 20 blocks before another stepped in. db05308 made blocks wait for that, and the simulator now reports a wait of 5 s as this bug. Seed 1343 had such a wait. Changes to the replicas have shifted it since, so the test is marked as a race and needs a directed one.

**Cause.** A replica's turn doubles with each failed try, up to 2 s for each replica before it, and it leaves another's freeze alone for four usual rounds (`quorum/src/replica/freezer.rs`). Neither shrinks when the proposer is known to be away.

**Tried.** The four rounds are [no longer waited](dead-proposer-is-waited-for.md) for a proposer that is silent. The doubled turn still is. A replica should step in at once when it loses the proposer.
