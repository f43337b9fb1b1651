//! The machines' time, the alarm for the replica's next deadline, and the shell's recurring work.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant, UNIX_EPOCH},
};

use quorum::{IDLE_BEAT, Time, in_step, next_multiple, outlasts};
use tokio::{
    sync::Notify,
    time::{sleep_until, timeout_at},
};
use wire::ClusterId;

pub(crate) const CHECK_DISK_EVERY: Duration = in_step(100);
pub(crate) const MEASURE_BUDGET_EVERY: Duration = in_step(1000);
pub(crate) const LOG_TRUST_EVERY: Duration = in_step(200);
pub(crate) const CHECK_READINESS_EVERY: Duration = in_step(200);
pub(crate) const CHECK_DRAIN_FILE_EVERY: Duration = in_step(400);
pub(crate) const CHECK_BUNDLE_EVERY: Duration = in_step(2000);

const _: () = assert!(outlasts(wire::SILENCE_LIMIT, 5, IDLE_BEAT));

pub(crate) struct Clock {
    zero: Instant,
    /// In nanoseconds.
    alarm: AtomicU64,
    brought_forward: Notify,
}

impl Clock {
    /// The replicas of one cluster beat together, so one wake-up serves several peers, and the clusters of one host
    /// beat apart. Wall clocks that disagree cost only that.
    pub fn start(cluster: ClusterId) -> Self {
        let wall = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let phase = (wall + u128::from_le_bytes(cluster.0) / 2) % IDLE_BEAT.as_nanos();
        let zero = Instant::now() - Duration::from_nanos(phase as u64);
        Self { zero, alarm: AtomicU64::new(0), brought_forward: Notify::new() }
    }

    pub fn now(&self) -> Time {
        self.zero.elapsed()
    }

    pub fn zero(&self) -> Instant {
        self.zero
    }

    /// Sleeps until the next multiple of `period`, where the other recurring work falls too.
    pub async fn next(&self, period: Duration) {
        sleep_until((self.zero + next_multiple(self.now(), period)).into()).await
    }

    /// To be called under the machine's lock.
    pub fn set_alarm(&self, at: Time) {
        let (at, before) = (at.as_nanos() as u64, self.alarm.load(Relaxed));
        if at != before {
            self.alarm.store(at, Relaxed);
        }
        if at < before {
            self.brought_forward.notify_one();
        }
    }

    /// Sleeps until the alarm, wherever it is moved meanwhile.
    pub async fn alarm(&self) {
        let at = || self.zero + Time::from_nanos(self.alarm.load(Relaxed));
        while Instant::now() < at() {
            _ = timeout_at(at().into(), self.brought_forward.notified()).await;
        }
    }
}
