# A standby that started 144 blocks after a stale tip threw that header away

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients
- Test: `a_standby_that_starts_a_day_later_keeps_its_managers_header` in `crates/ldk/tests/node/block_sources.rs`

**How it showed.** Three starts in a row ended with "Block not found".

**Cause.** LDK first reads the new tip's header, which pruned all that were 144 below it.

**Fix.** Headers were pruned by the saved manager's height, and now [only if they are not stale](ldk-second-standby-loses-header.md).

**Cost.** None.

The tester's scene kills the router as soon as the payer has `PaymentSent`. In 2 of 6 plays the standby then started but forwarded nothing. In the one with logs the cluster had closed the incoming channel, presumably for that unfinished HTLC. With 2 s before the kill, 18 of 18 passed.
