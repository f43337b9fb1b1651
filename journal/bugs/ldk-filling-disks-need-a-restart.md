# If the disks fill just as an adopted channel gets a commitment, the LDK node closes that channel only after a restart

- State: open
- Harm: money
- Found by: a developer, by reading
- Test: `a_commitment_that_was_not_saved_in_time_has_the_node_start_again` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node got `Behind` and an alarm, and signed its close only once it had been started again. Without that or room on the disks, a forward on the channel is lost. Release 0.5.0 closes no adopted channel on full disks.

**Cause.** LDK's monitor asks only for its newest commitment, which the store could not take. It cannot go back to the saved one but by being read again.

**Tried.** Only on paper. Signing the unsaved commitment risks more: after a crash no monitor could sweep the node's whole balance from it. Left to try: room in the disks' reserve for one monitor update of each adopted channel that closes.
