//! A replica's recurring work, and the limits that depend on it.

use std::time::Duration;

use quorum::{IDLE_BEAT, PING_EVERY, SILENT_AFTER, in_step, outlasts};

/// Between ticks while a role has work in hand, and the least between any two.
pub const TICK: Duration = Duration::from_millis(5);
/// Pings go every [`PING_EVERY`] until nothing has been amiss for this long, and then every [`IDLE_BEAT`].
pub(super) const ALERT_FOR: Duration = Duration::from_secs(1);
/// A pong that has not come by then is amiss.
pub(super) const PONGS_DUE_EVERY: Duration = in_step(100);
/// While a peer has changes to list. One that had none sends a nudge with its next.
pub(super) const LIST_EVERY: Duration = in_step(50);
/// How often the shell should call [`Replica::review_moves`](crate::Replica::review_moves).
pub const REVIEW_MOVES_EVERY: Duration = in_step(100);
/// While no successor waits.
pub(super) const ASK_STANCE_EVERY: Duration = in_step(400);
/// A peer that was away learns of the others' rejoins within this.
pub(super) const HERALD_EVERY: Duration = in_step(1000);
pub(super) const COMPARE_ORIGINS_EVERY: Duration = in_step(1000);

/// How long a peer must have been silent for this replica to let others retire it.
pub(super) const UNHEARD_AFTER: Duration = SILENT_AFTER;
pub(super) const HEIGHT_KEEPS: Duration = Duration::from_millis(500);
/// Between the pings of a twin that is still there.
pub(super) const LONGEST_PING_GAP: Duration = Duration::from_millis(500);
/// A longer gap between two ticks is a pause, in which nothing could be shown to this replica.
pub(super) const LONGEST_TICK: Duration = Duration::from_secs(1);
/// Counted from the question, so that an answer which lay in a socket through a pause is not taken for new.
pub(super) const STANCE_COUNTS: Duration = Duration::from_secs(1);

// Each bears the loss of one message or tick.
const _: () = {
    assert!(outlasts(SILENT_AFTER, 2, IDLE_BEAT));
    assert!(outlasts(HEIGHT_KEEPS, 2, IDLE_BEAT));
    assert!(outlasts(LONGEST_PING_GAP, 2, IDLE_BEAT));
    assert!(outlasts(LONGEST_TICK, 2, IDLE_BEAT));
    assert!(outlasts(STANCE_COUNTS, 2, ASK_STANCE_EVERY));
    in_step(PING_EVERY.as_millis() as u64);
};
