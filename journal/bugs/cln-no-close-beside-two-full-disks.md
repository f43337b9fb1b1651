# Beside two full disks and an absent replica, a restarted Core Lightning ordered no close

- State: fixed
- Harm: stops
- Found by: an independent tester of the connectors
- Test: `nor_do_two_full_disks_beside_an_absent_replica` in `crates/cln/tests/scripted/full_disks.rs`

**How it showed.** Four trusted replicas answered, and 20 blocks after `close` the cluster had not heard of it.

**Cause.** The start reads every channel, no read can be decided there, and every close waited for the start.

**Fix.** Once a view shows that the cluster waits for a replica, closes go ahead. Steps still wait, since such a view may hide one that was confirmed.

**Cost.** A node whose database and journal are both old can then have a channel closed, at the cluster's newest state, before it is found out.
