# If the disks fill just as an adopted channel gets a commitment, the LDK node closes that channel only after a restart

- State: open
- Harm: money
- Found by: a developer, by reading
- Test: `a_commitment_that_was_not_saved_in_time_has_the_node_start_again` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node got `Behind` and an alarm, and signed its close only once it had been started again. Without that or room on the disks, a forward on the channel is lost. Release 0.5.0 closes no adopted channel on full disks.

**Cause.** LDK's monitor asks only for its newest commitment, which the store could not take. It cannot go back to the saved one but by being read again.

**Tried.** Signing the unsaved commitment risks more: after a crash no monitor could sweep the node's whole balance from it. Signing the saved one needs a second monitor, whose events the guard cannot give to the node's wallet.

A *ballast* was built, in some 250 lines and with no change to the replicas. Full disks halve a value, so the node keeps one of 256 KiB, and puts the adopted monitors' unsaved updates in its place before it signs. A start adds them to the monitors that are closing, unless a later writer has added to the log.
In the bug's scene the node then signed the new commitment with no restart, its successor signed the same one on full disks, and a third swept the balance. A channel that shared the record and did not close went on. Both scenes passed 3 of 3, and 185 older ones passed once. The scene of the restart that remains needed a new set-up, which failed 3 of 3.

It was not kept, since it had no ten runs and no tester. A mistake in it loses a whole balance, while a restart mends today's fault. It would also leave the restart on disks that are down to their reserve, in a store with no room for the ballast, and for a peer that sends two commitments.
Left to try: finishing that.
