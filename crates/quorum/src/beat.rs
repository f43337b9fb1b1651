//! Recurring work falls on multiples of its period, so that an idle process does all of it in one wake-up, and sends
//! each peer one packet.

use std::time::Duration;

use crate::Time;

/// How often an idle replica wakes. Every period of its recurring work divides this or is a multiple of it.
pub const IDLE_BEAT: Duration = Duration::from_millis(200);

/// The first multiple of `period` that is later than `after`.
pub fn next_multiple(after: Time, period: Duration) -> Time {
    let period = period.as_nanos() as u64;
    Time::from_nanos((after.as_nanos() as u64 / period + 1) * period)
}

/// For a table of timers, where a period that would need wake-ups of its own then fails to compile.
pub const fn in_step(millis: u64) -> Duration {
    let beat = IDLE_BEAT.as_millis() as u64;
    assert!(millis.is_multiple_of(beat) || beat.is_multiple_of(millis));
    Duration::from_millis(millis)
}

/// Whether `span` is longer than that many periods, for assertions between constants.
pub const fn outlasts(span: Duration, periods: u128, period: Duration) -> bool {
    span.as_nanos() > periods * period.as_nanos()
}
