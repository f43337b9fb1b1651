# If the disks filled just as an adopted channel got a commitment, the LDK node closed that channel only after a restart

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `a_commitment_that_came_as_the_disks_filled_is_signed_and_swept` and `so_is_a_second_channels` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node got `Behind` and an alarm, and signed its close only once it had been started again. Without that or room on the disks, a forward on the channel is lost. Release 0.5.0 closes no adopted channel on full disks.

**Cause.** LDK's monitor asks only for its newest commitment, which the store could not take. It cannot go back to the saved one but by being read again.

**Tried.** Signing the unsaved commitment risks more: after a crash no monitor could sweep the node's whole balance from it. Signing the saved one needs a second monitor, whose events the guard cannot give to the node's wallet.

A *ballast* was built, in some 250 lines and with no change to the replicas. Full disks halve a value, so the node keeps one of 256 KiB, and puts the adopted monitors' unsaved updates in its place before it signs. A start adds them to the monitors that are closing, unless a later writer has added to the log.
In the bug's scene the node then signed the new commitment with no restart, its successor signed the same one on full disks, and a third swept the balance. A channel that shared the record and did not close went on. Both scenes passed 3 of 3, and 185 older ones passed once. The scene of the restart that remains needed a new set-up, which failed 3 of 3.

That attempt was not kept, since it had no ten runs and no tester.

**Fix.** The ballast was built again. It takes only the updates of monitors that have to close, and halves for each further channel. A start puts them into its first entry, whatever that is for, and a writer spends the ballast only once it has saved an entry. Otherwise a dead writer's late entry could give the log other updates under the same ids.

**Now.** It [left three cases](ldk-no-ballast-needs-a-restart.md), and has given way to a rule that leaves none. Commit e0c5f572 still has it.
