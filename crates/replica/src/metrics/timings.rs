//! Where an update's time on a replica goes, and what else is counted as it happens.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use quorum::Cause;
use store::FlushReport;

const LATELY: Duration = Duration::from_secs(30 * 60);

/// Clones share their counts.
#[derive(Clone)]
pub(crate) struct Timings {
    pub lock_hold: Histogram,
    pub job_wait: Histogram,
    pub job_run: Histogram,
    flush: Histogram,
    flushed_bytes: Counter,
    unordered_closes: Family<[(&'static str, &'static str); 1], Counter>,
    /// By reason. A counter that rises before the first scrape shows no increase.
    last_unordered: Arc<Mutex<BTreeMap<&'static str, Instant>>>,
}

impl Default for Timings {
    fn default() -> Self {
        // From 125 microseconds to 4 seconds.
        let [lock_hold, job_wait, job_run, flush] =
            [(); 4].map(|()| Histogram::new(exponential_buckets(125e-6, 2.0, 16)));
        let unordered_closes = Family::default();
        // Each series starts at zero, or Prometheus would miss its first rise.
        Cause::UNORDERED
            .iter()
            .for_each(|cause| drop(unordered_closes.get_or_create(&[("reason", cause.name())])));
        let (flushed_bytes, last_unordered) = Default::default();
        Self { lock_hold, job_wait, job_run, flush, flushed_bytes, unordered_closes, last_unordered }
    }
}

impl Timings {
    pub(crate) fn flush_observer(&self) -> impl FnMut(FlushReport) + use<> {
        let Self { flush, flushed_bytes, .. } = self.clone();
        move |report| {
            flush.observe(report.took.as_secs_f64());
            flushed_bytes.inc_by(report.bytes as u64);
        }
    }

    pub(crate) fn count_close(&self, cause: Cause) {
        self.unordered_closes.get(&[("reason", cause.name())]).inspect(|count| _ = count.inc());
        self.last_unordered.lock().insert(cause.name(), Instant::now());
    }

    pub(super) fn register(&self, registry: &mut Registry) {
        let Self { lock_hold, job_wait, job_run, flush, flushed_bytes, unordered_closes, last_unordered } =
            self.clone();
        registry.register(
            "lock_hold_seconds",
            "Time of one turn at the lock that every update needs",
            lock_hold,
        );
        registry.register(
            "job_wait_seconds",
            "Time that an ordinary check or signing waits for a worker",
            job_wait,
        );
        registry.register("job_run_seconds", "Time that a worker spends on one", job_run);
        registry.register("flush_seconds", "Time to flush one batch of the log", flush);
        registry.register("flushed_bytes", "Bytes flushed to the log", flushed_bytes);
        registry.register("unordered_closes", "Forced closes that nobody here wanted", unordered_closes);
        let lately = Family::<[(&str, &str); 1], Gauge>::default();
        for reason in Cause::UNORDERED.map(Cause::name) {
            let is_recent = last_unordered.lock().get(reason).is_some_and(|at| at.elapsed() < LATELY);
            lately.get_or_create(&[("reason", reason)]).set(is_recent.into());
        }
        registry.register("unordered_close_lately", "1 for 30 minutes after finding such a close", lately);
    }
}
