# A restart during a doubt closed a healthy adopted channel at its peer's revocation

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_restart_closes_no_channel_for_a_refund_that_is_only_queued` in `crates/ldk/tests/node/adopted_greetings.rs`, `the_handler_closes_on_a_revocation_that_takes_a_held_refund` in `crates/ldk/tests/node/adopted_greetings.rs`

**How it showed.** A refund that had to wait was in LDK's holding cell while the payer owed a revocation. After a plain restart that revocation was refused, and the channel closed. A regression of 410f815.

**Cause.** LDK reports a failure in its holding cell like one in a commitment that it has built. The guard took the revocation for one of a commitment without the HTLC.

**Fix.** The revocation passes, and the channel handler looks at once whether the HTLC is still in the channel. If it is gone, the handler closes the channel before the peer's next message. The second test is for that close, and passed before the fix too.

**Left.** By reading: a node without the guard's channel handler still closes. If a lying peer's revocation is saved and the node crashes before the close that follows in the same call, the next start does not know of the refund.
