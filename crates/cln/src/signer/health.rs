//! Notices the node's own troubles, and shows them in its log, in the metrics and to the replicas.

use std::{
    net::TcpListener,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use channel::ChannelId;
use parking_lot::Mutex;
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, gauge::ConstGauge},
    registry::Registry,
};
use quorum::Trouble;
use tokio::time::{sleep, timeout};
use wire::monitoring::{Endpoint, Page};

use super::node::Node;
use crate::rules::guarded::Stage;

pub const METRICS_OPTION: &str = "quorumwatch-metrics";
/// A long command, such as a list of every forward, holds the node's main loop for some seconds.
const HUNG_AFTER: Duration = Duration::from_secs(15);
const MAJORITY_WITHIN: Duration = Duration::from_secs(5);
/// Long enough for two scrapes and the alert's own wait.
const DECLINE_SHOWN_FOR: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct Health {
    /// When the question was put that `lightningd` has yet to answer.
    asked_at: Mutex<Option<Instant>>,
    lacks_majority: AtomicBool,
    declined_at: Mutex<Option<Instant>>,
    declined_forwards: Counter,
    declined_payments: Counter,
}

impl Health {
    pub fn note_declined_forward(&self) {
        self.declined_forwards.inc();
        *self.declined_at.lock() = Some(Instant::now());
    }

    pub fn note_declined_payment(&self) {
        self.declined_payments.inc();
        *self.declined_at.lock() = Some(Instant::now());
    }

    fn silence(&self) -> Duration {
        self.asked_at.lock().map_or(Duration::ZERO, |at| at.elapsed())
    }

    fn troubles(&self) -> impl Iterator<Item = Trouble> + use<> {
        let is_declining = self.declined_at.lock().is_some_and(|at| at.elapsed() < DECLINE_SHOWN_FOR);
        let all = [(self.silence() >= HUNG_AFTER, Trouble::Hung), (is_declining, Trouble::Declining)];
        all.into_iter().filter_map(|(holds, trouble)| holds.then_some(trouble))
    }
}

impl Node {
    pub async fn watch_health(&'static self) {
        tokio::join!(self.watch_lightningd(), self.watch_majority(), self.report_troubles());
    }

    async fn watch_lightningd(&self) {
        loop {
            sleep(Trouble::REPEAT_EVERY).await;
            *self.health.asked_at.lock() = Some(Instant::now());
            let mut answer = std::pin::pin!(self.rpc().await.height());
            if timeout(HUNG_AFTER, &mut answer).await.is_err() {
                let warning = format!("the node is hung: it has not answered for {} s", HUNG_AFTER.as_secs());
                // The node writes its own log, so there this shows only afterwards.
                eprintln!("quorumwatch-cln: {warning}");
                tracing::warn!("{warning}");
                _ = answer.await;
                tracing::warn!("the node answers again, after {} s", self.health.silence().as_secs());
            }
            *self.health.asked_at.lock() = None;
        }
    }

    async fn watch_majority(&self) {
        loop {
            let answer = async { self.writer.wait().await.list(ChannelId(u64::MAX), 1).await };
            let lacks = !matches!(timeout(MAJORITY_WITHIN, answer).await, Ok(Ok(_)));
            match (self.health.lacks_majority.swap(lacks, Ordering::Relaxed), lacks) {
                (false, true) => {
                    tracing::warn!("no majority of the cluster answers, so the guarded channels wait")
                }
                (true, false) => tracing::info!("a majority of the cluster answers again"),
                _ => {}
            }
            sleep(Trouble::REPEAT_EVERY).await;
        }
    }

    async fn report_troubles(&self) {
        let writer = self.writer.wait().await;
        loop {
            sleep(Trouble::REPEAT_EVERY).await;
            for trouble in self.health.troubles() {
                _ = writer.report(trouble).await;
            }
        }
    }

    /// For as long as the process runs.
    pub fn serve_metrics(&'static self, address: &str) -> Result<()> {
        let listener = address.trim().parse::<std::net::SocketAddr>().map_err(anyhow::Error::from);
        let listener = listener
            .and_then(|address| Ok(TcpListener::bind(address)?))
            .with_context(|| format!("cannot serve on {METRICS_OPTION}={address}"))?;
        std::mem::forget(Endpoint::start(listener, |path| match path {
            "/metrics" => Page::Metrics(self.metrics()),
            _ => Page::NotFound("try /metrics\n".to_owned()),
        })?);
        Ok(())
    }

    fn metrics(&self) -> String {
        let (health, mut registry) = (&self.health, Registry::with_prefix("quorumwatch_cln"));
        let (channels, is_level) = (self.all(), self.level.initialized());
        let open = channels.iter().filter(|channel| channel.stage() == Stage::Open).count();
        let has_majority = is_level && !health.lacks_majority.load(Ordering::Relaxed);
        let mut gauge =
            |name: &str, help: &str, value: f64| registry.register(name, help, ConstGauge::new(value));
        gauge("has_majority", "1 while the guarded channels can be updated", u8::from(has_majority).into());
        gauge(
            "node_silent_seconds",
            "For how long lightningd has not answered",
            health.silence().as_secs_f64(),
        );
        gauge("open_channels", "Guarded channels that take updates", open as f64);
        if let Some(index) = self.close_to.next_index() {
            gauge("close_to_index", "Addresses of the descriptor that are used up", index.into());
        }
        registry.register(
            "declined_forwards",
            "HTLCs that were not offered",
            health.declined_forwards.clone(),
        );
        registry.register(
            "declined_payments",
            "Payments to the node failed back",
            health.declined_payments.clone(),
        );
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
