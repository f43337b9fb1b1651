# An LDK node could not start while full disks left a step undecided, and lost an adopted channel's forward

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `a_node_starts_though_its_last_step_is_undecided` in `crates/ldk/tests/node/full_disks.rs`, `a_node_starts_and_closes_beside_two_full_disks_and_an_absent_replica` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** Three disks filled under a busy channel, or two were full beside an absent replica. `Guard::open` then blocked with no message. Nobody closed the adopted channel, and the payer took back 2,000,000 sat.

**Cause.** A start waited until every guarded channel's last step was decided, which takes three disks with room.

**Fix.** The cluster's store has every step that ever set out, so a start on it takes an undecided view. If that hides a step, or full disks refuse the one that it shows, the channel's worker has it decided later. Holding only the second kind closed a healthy channel in the test. Until then the channel takes no commitment or revocation, and sends no funding. It can still be closed.

**Cost.** The node hangs up once on the peers of such channels, and closes one whose very first step is undecided. A node on its own store still waits, since that may be a backup. It has no adopted channel.
