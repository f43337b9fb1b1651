//! The trace's clock: milliseconds since the run began.

use std::{
    sync::OnceLock,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

#[derive(Default)]
pub struct Clock(OnceLock<(Instant, SystemTime)>);

impl Clock {
    pub fn start(&self) {
        self.0.get_or_init(|| (Instant::now(), SystemTime::now()));
    }

    pub fn is_started(&self) -> bool {
        self.0.get().is_some()
    }

    /// To the microsecond. 0 until the clock starts.
    pub fn now(&self) -> f64 {
        self.0.get().map_or(0.0, |(origin, _)| milliseconds(origin.elapsed()))
    }

    /// Negative before the start.
    pub fn time_of(&self, instant: Instant) -> f64 {
        let origin = self.origin().0;
        milliseconds(instant.saturating_duration_since(origin))
            - milliseconds(origin.saturating_duration_since(instant))
    }

    pub fn instant_of(&self, t: f64) -> Instant {
        self.origin().0 + Duration::from_secs_f64(t / 1000.0)
    }

    /// When `t` was 0, as Unix time in milliseconds.
    pub fn start_unix_ms(&self) -> f64 {
        milliseconds(self.origin().1.duration_since(UNIX_EPOCH).unwrap_or_default())
    }

    fn origin(&self) -> &(Instant, SystemTime) {
        self.0.get().expect("the clock has started")
    }
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
