# A standby that owed the peer a revocation turned a cooperative close into a forced one

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_standby_sends_the_last_secret_of_a_frozen_channel` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** The last `revoke_and_ack` was lost with the node. The standby sent `closing_signed` without it, and the peer closed by force.

**Cause.** A start fetches the last secret by sending the step again, and the guard sent no step on a channel that is frozen for a cooperative close.

**Fix.** It sends steps there too. The cluster answers a repeat, and refuses anything new.
