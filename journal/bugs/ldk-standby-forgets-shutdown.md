# A standby could take a frozen channel for usable, and a payment over it hung

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_standby_knows_of_the_shutdown_of_a_frozen_channel` in `crates/ldk/tests/node/cooperation.rs`, `a_payment_on_a_channel_whose_shutdown_is_forgotten_closes_it` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** The node was killed within 100 ms of `shutdown`. A payment that the standby sent before the peer repeated its `shutdown` was never signed.

**Cause.** The guard froze the channel without waiting for the commit of the manager, which alone holds the shutdown.

**Fix.** The freeze waits for that commit. A node with its own store saves its manager when it likes, so there a new step on such a channel forces the close, which ends the payment.

**Cost.** One more commit for each cooperative close.
