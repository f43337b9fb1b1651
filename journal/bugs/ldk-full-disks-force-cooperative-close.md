# Full disks turned an LDK node's cooperative close into a forced one

- State: fixed
- Harm: stops
- Found by: a developer who checked the fixes that caused it
- Test: `a_close_outlasts_an_outage_that_holds_its_shutdown` in `crates/ldk/tests/node/waiting_closes.rs`, `a_close_outlasts_an_outage_that_holds_its_last_update` in `crates/ldk/tests/node/waiting_closes.rs`, `an_adopted_channels_close_outlasts_an_outage` in `crates/ldk/tests/node/waiting_closes.rs`

**How it showed.** All five disks were full when the channel's funder began to close. Two timer ticks later the node closed by force. No release has this.

**Cause.** Since [a `shutdown` waits for its commit](ldk-shutdown-outruns-its-commit.md), the node was asked for no signature, and only that wait held back the channel's `channel_reestablish`.
[The wait for the store](ldk-outage-forces-cooperative-close.md) just hung up every 10 s. Full disks leave a majority, so the peer got in again at once, and the timers ran.

**Fix.** While the store is stuck, the handler holds back the greetings of closing channels too. A channel on which the peer can still fulfil an HTLC is neither hung up on nor held, since no timer runs there.
