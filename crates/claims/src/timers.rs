//! The work that recurs in an idle engine, and the limits that depend on it.

use std::time::Duration;

use quorum::{IDLE_BEAT, in_step, outlasts};

/// Between ticks while there is work in hand, and the longest that a changed record should wait for one.
pub const TICK: Duration = in_step(20);
/// Between heartbeats while there is work in hand. Otherwise it is [`IDLE_BEAT`].
pub(crate) const BEAT_EVERY: Duration = in_step(100);
/// With no claim pending only a block is news, and this is nothing beside the ten minutes until the next.
pub(crate) const IDLE_POLL_EVERY: Duration = in_step(200);
pub(crate) const IDLE_MARKET_EVERY: Duration = in_step(800);
pub(crate) const CHECK_FITNESS_EVERY: Duration = in_step(1000);
pub(crate) const WATCH_WITHDRAWALS_EVERY: Duration = in_step(200);
pub(crate) const REPORT_STATUS_EVERY: Duration = in_step(200);

/// Long enough that a busy machine is not taken for dead. Penalties do not wait for it.
pub(crate) const SILENT_AFTER: Duration = Duration::from_millis(750);
/// A view of the chain is void once the next is this late, or once this process has been paused for as long.
pub(crate) const STALE_AFTER: Duration = Duration::from_secs(3);

const _: () = {
    assert!(outlasts(SILENT_AFTER, 3, IDLE_BEAT));
    assert!(outlasts(STALE_AFTER, 3, IDLE_MARKET_EVERY));
};
