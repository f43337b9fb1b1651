//! What the gateway tells Prometheus: where its updates' wait goes, and why its calls fail.

use std::{fmt, io, net::TcpListener, sync::LazyLock};

use client::{BackupState, Stage, StageWaits, Writer};
use futures_util::FutureExt;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text::encode},
    metrics::{MetricType, counter::Counter, family::Family, gauge::ConstGauge},
    registry::Registry,
};
use wire::monitoring::{Endpoint, Page};

use crate::{pb::Cause, service::Seat};

type Counters = Family<[(&'static str, &'static str); 1], Counter>;

/// The .proto numbers its causes in groups of a hundred.
const CAUSE_NUMBERS: std::ops::Range<i32> = 0..1000;

/// Each series starts at zero, or Prometheus would miss its first rise.
static FAILURES: LazyLock<Counters> =
    LazyLock::new(|| zeros("kind", ["refused", "unknown", "closing", "fenced"]));
static REFUSALS: LazyLock<Counters> = LazyLock::new(|| {
    let causes = CAUSE_NUMBERS.filter_map(|number| Cause::try_from(number).ok());
    zeros("cause", causes.map(|cause| cause.as_str_name()))
});

#[derive(Debug)]
struct Histograms(StageWaits);

pub(crate) fn count_failure(kind: &'static str) {
    FAILURES.get_or_create(&[("kind", kind)]).inc();
}

pub(crate) fn count_refusal(cause: Cause) {
    REFUSALS.get_or_create(&[("cause", cause.as_str_name())]).inc();
}

pub(crate) fn serve(listener: TcpListener, seat: Seat) -> io::Result<Endpoint> {
    Endpoint::start(listener, move |path| match path {
        "/metrics" => Page::Metrics(render(seat.get().and_then(|seated| seated.as_ref().ok()))),
        _ => Page::NotFound("try /metrics\n".to_owned()),
    })
}

fn render(writer: Option<&Writer>) -> String {
    let mut registry = Registry::with_prefix("quorumwatch_gateway");
    let is_writer = writer.is_some_and(|writer| writer.finished().now_or_never().is_none());
    registry.register(
        "is_writer",
        "1 from its takeover until it is fenced",
        ConstGauge::new(i64::from(is_writer)),
    );
    let is_failing = writer.is_some_and(|writer| matches!(writer.backup_state(), BackupState::Failing(_)));
    registry.register(
        "backup_failing",
        "1 while the static backup cannot be written",
        ConstGauge::new(i64::from(is_failing)),
    );
    registry.register("failures", "Calls and items of batches that failed", FAILURES.clone());
    registry.register("refusals", "Those that were refused", REFUSALS.clone());
    registry.register_collector(Box::new(Histograms(writer.map(Writer::stage_waits).unwrap_or_default())));
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

fn zeros(label: &'static str, values: impl IntoIterator<Item = &'static str>) -> Counters {
    let counters = Counters::default();
    values.into_iter().for_each(|value| drop(counters.get_or_create(&[(label, value)])));
    counters
}

impl Collector for Histograms {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "Time that an update spends in each stage.";
        let mut family =
            encoder.encode_descriptor("stage_wait_seconds", help, None, MetricType::Histogram)?;
        for stage in Stage::ALL {
            let buckets: Vec<_> = self.0.buckets(stage).collect();
            let (sum, count) =
                (self.0.sum(stage).as_secs_f64(), buckets.iter().map(|(_, count)| count).sum());
            let labels = [("stage", stage.name())];
            family.encode_family(&labels)?.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }
}
