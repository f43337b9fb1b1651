//! One watch from the signer's start to its exit. It ends a node that cannot go on, and shows any other trouble in the
//! log, in the metrics and to the replicas.

use std::{
    future::pending,
    net::TcpListener,
    process::Child,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use channel::ChannelId;
use client::Writer;
use parking_lot::Mutex;
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, gauge::ConstGauge},
    registry::Registry,
};
use quorum::Trouble;
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
};
use wire::monitoring::{Endpoint, Page};

use super::{log, node::Node};
use crate::{rules::guarded::Stage, say};

pub const METRICS_OPTION: &str = "quorumwatch-metrics";
/// A long command, such as a list of every forward, holds the node's main loop for some seconds.
const HUNG_AFTER: Duration = Duration::from_secs(15);
const ASK_EVERY: Duration = Duration::from_secs(1);
const MAJORITY_WITHIN: Duration = Duration::from_secs(5);
/// Long enough for two scrapes and the alert's own wait.
const DECLINE_SHOWN_FOR: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct Health {
    /// Set at the takeover, from which on the replicas take this process for the node.
    writer: SetOnce<Writer>,
    /// When the question was put that `lightningd` has yet to answer.
    asked_at: Mutex<Option<Instant>>,
    lacks_majority: AtomicBool,
    declined_at: Mutex<Option<Instant>>,
    declined_forwards: Counter,
    declined_payments: Counter,
}

impl Health {
    pub fn note_takeover(&self, writer: &Writer) {
        _ = self.writer.set(writer.clone());
    }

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
}

impl Node {
    pub async fn watch(&'static self, hsmd: Child) {
        let cause = tokio::select! {
            cause = await_end(hsmd) => cause,
            cause = self.await_successor() => cause,
            cause = self.watch_lightningd() => cause,
            _ = async { tokio::join!(self.watch_majority(), self.report_troubles()) } => return,
        };
        log::stop(cause).await
    }

    async fn await_successor(&self) -> anyhow::Error {
        self.health.writer.wait().await.finished().await;
        anyhow!("another node has taken the cluster over, so this one stops")
    }

    /// Returns if the host is to give way, since the other hosts wait for as long as this signer is heard.
    async fn watch_lightningd(&self) -> anyhow::Error {
        // No host gives way here, since the node may be migrating its database.
        let first_answer = async {
            self.health.writer.wait().await;
            self.await_answer(self.rpc()).await
        };
        let rpc = tokio::select! { biased; rpc = first_answer => rpc, rpc = self.rpc() => rpc };
        let patience = self.standby.as_ref().map_or(Duration::MAX, |standby| standby.hung_after);
        while timeout(patience, self.await_answer(rpc.height())).await.is_ok() {
            sleep(ASK_EVERY).await;
        }
        anyhow!("the node has not answered for {patience:?}, so this host gives way")
    }

    async fn await_answer<T>(&self, answer: impl Future<Output = T>) -> T {
        *self.health.asked_at.lock() = Some(Instant::now());
        let warn = async {
            sleep(HUNG_AFTER).await;
            let warning = format!("the node is hung: it has not answered for {} s", HUNG_AFTER.as_secs());
            // The node writes its own log, so there this shows only afterwards.
            say(&warning);
            tracing::warn!("{warning}");
            pending().await
        };
        let answer = tokio::select! { answer = answer => answer, never = warn => never };
        let silence = self.health.asked_at.lock().take().map_or(Duration::ZERO, |at| at.elapsed());
        if silence >= HUNG_AFTER {
            tracing::warn!("the node answers again, after {} s", silence.as_secs());
        }
        answer
    }

    fn troubles(&self) -> impl Iterator<Item = Trouble> + use<> {
        // From the takeover on, or each host that hangs in its turn would clear the alert of the last.
        let is_hung = !self.lightningd.initialized() || self.health.silence() >= HUNG_AFTER;
        let is_declining = self.health.declined_at.lock().is_some_and(|at| at.elapsed() < DECLINE_SHOWN_FOR);
        let all = [(is_hung, Trouble::Hung), (is_declining, Trouble::Declining)];
        all.into_iter().filter_map(|(holds, trouble)| holds.then_some(trouble))
    }

    async fn watch_majority(&self) {
        self.started.wait().await;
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
        let writer = self.health.writer.wait().await;
        loop {
            sleep(Trouble::REPEAT_EVERY).await;
            for trouble in self.troubles() {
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

/// `lightningd` sees the stock signer's socket close, and then waits for this process.
async fn await_end(mut hsmd: Child) -> anyhow::Error {
    let status = tokio::task::spawn_blocking(move || hsmd.wait()).await.expect("a panic ends the process");
    // Its last reply may be on its way, and a node that is stopping ends this process meanwhile.
    sleep(log::LAST_WORDS).await;
    anyhow!("the stock hsmd has ended ({})", status.map_or_else(|it| it.to_string(), |it| it.to_string()))
}
