//! Watches the replicas from outside while a trace plays.

use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use anyhow::Result;
use client::{Decision, Status};
use futures_util::future::join_all;
use parking_lot::Mutex;
use quorum::Trust;
use serde::Serialize;
use trace::{
    LineWriter, REPLICAS,
    record::{LagLine, Usage},
};

use super::{
    News, Pulse,
    catch_up::{CatchUp, Sighting},
    stage::Stage,
};
use crate::Cluster;

const SAMPLES: &str = "samples.jsonl";
const PAUSE: Duration = Duration::from_millis(20);
const LAG_EVERY_MS: f64 = 200.0;
const PULSE_EVERY_MS: f64 = 1000.0;
/// A replica that is slower than this counts as silent in that sample.
const STATUS_PATIENCE: Duration = Duration::from_millis(150);

#[derive(Serialize)]
struct SampleLine {
    t: f64,
    replicas: [Sample; REPLICAS],
}

#[derive(Serialize)]
struct Sample {
    #[serde(flatten)]
    usage: Option<Usage>,
    status: Option<Status>,
}

pub struct Sampler<'a> {
    pub stage: &'a Stage,
    pub cluster: Option<&'a Cluster>,
    pub catch_up: &'a Mutex<CatchUp>,
    pub stop: &'a AtomicBool,
}

impl Sampler<'_> {
    pub fn run(&self, out: &Path, mut lag_file: LineWriter<LagLine>) -> Result<()> {
        let mut samples_file = LineWriter::create(&out.join(SAMPLES))?;
        let (mut next_lag, mut next_pulse) = (0.0, PULSE_EVERY_MS);
        while !self.stop.load(SeqCst) {
            std::thread::sleep(PAUSE);
            let t = self.stage.clock.now();
            if !self.stage.clock.is_started() || (t < next_lag && !self.catch_up.lock().is_pending()) {
                continue;
            }
            let statuses = self.ask(t);
            self.replace_lost_stores(&statuses);
            if t >= next_lag {
                next_lag = following(t, LAG_EVERY_MS);
                lag_file.write(&LagLine { t, behind: behind(&statuses) })?;
            }
            if t >= next_pulse {
                next_pulse = following(t, PULSE_EVERY_MS);
                if self.stage.workers.is_timed() {
                    (self.stage.news)(News::Pulse(&self.pulse(t, &statuses)));
                }
                let replicas = std::array::from_fn(|replica| Sample {
                    usage: self.cluster.map(|cluster| cluster.usage(replica as u8)),
                    status: statuses[replica].clone(),
                });
                samples_file.write(&SampleLine { t, replicas })?;
            }
        }
        samples_file.flush()?;
        Ok(lag_file.flush()?)
    }

    fn ask(&self, asked: f64) -> [Option<Status>; REPLICAS] {
        let ask = async |replica| {
            let status = tokio::time::timeout(STATUS_PATIENCE, self.stage.observer.status_of(replica)).await;
            Some((status.ok()?.ok()?, self.stage.clock.now()))
        };
        let mut answers = self.stage.runtime.block_on(join_all((0..REPLICAS as u8).map(ask)));
        self.catch_up.lock().sighted(std::array::from_fn(|replica| {
            answers[replica].as_ref().map(|&(ref status, answered)| Sighting {
                asked,
                answered,
                trusted: status.trust == Trust::Trusted,
                lag_ms: status.lag_ms,
                reaches_majority: status.live_peers.len() >= REPLICAS / 2,
            })
        }));
        std::array::from_fn(|replica| answers[replica].take().map(|(status, _)| status))
    }

    /// Plays the operator of a cluster that is the player's own, whose lost disks never return.
    fn replace_lost_stores(&self, statuses: &[Option<Status>; REPLICAS]) {
        let Some(cluster) = self.cluster else { return };
        for Status { replica, recovery, .. } in statuses.iter().flatten() {
            if let Some(run) = recovery.run.filter(|_| recovery.awaits_replace) {
                // If it is lost on the way, the next sample shows that.
                drop(cluster.observer().decide(*replica, Decision::Replace { run }).wait());
            }
        }
    }

    fn pulse(&self, t: f64, statuses: &[Option<Status>; REPLICAS]) -> Pulse {
        let tally = &self.stage.tally;
        Pulse {
            t,
            saved: tally.saved.load(SeqCst),
            wait_ms: std::mem::take(&mut *tally.recent_waits.lock()).summary(),
            trusted: statuses.each_ref().map(|status| Some(status.as_ref()?.trust == Trust::Trusted)),
        }
    }
}

fn following(t: f64, period: f64) -> f64 {
    ((t / period).floor() + 1.0) * period
}

fn behind(statuses: &[Option<Status>; REPLICAS]) -> [Option<u64>; REPLICAS] {
    let saved = statuses.each_ref().map(|status| Some(status.as_ref()?.updates_saved));
    let most = saved.into_iter().flatten().max().unwrap_or(0);
    saved.map(|saved| Some(most - saved?))
}
