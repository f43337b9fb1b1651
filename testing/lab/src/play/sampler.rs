//! Watches the replicas from outside while a trace plays.

use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use anyhow::Result;
use client::{Decision, Operator, Status};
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
use crate::Rig;

const SAMPLES: &str = "samples.jsonl";
const PAUSE: Duration = Duration::from_millis(20);
const LAG_EVERY_MS: f64 = 200.0;
const PULSE_EVERY_MS: f64 = 1000.0;
/// A replica that is slower than this counts as silent in that sample.
const STATUS_PATIENCE: Duration = Duration::from_millis(150);

/// Of one cell.
type Statuses = [Option<Status>; REPLICAS];

#[derive(Serialize)]
struct SampleLine {
    t: f64,
    /// Five for each cell.
    replicas: Vec<Sample>,
}

#[derive(Serialize)]
struct Sample {
    #[serde(flatten)]
    usage: Option<Usage>,
    status: Option<Status>,
}

pub struct Sampler<'a> {
    pub stage: &'a Stage,
    pub cluster: Option<&'a dyn Rig>,
    pub catch_up: &'a [Mutex<CatchUp>],
    pub stop: &'a AtomicBool,
}

impl Sampler<'_> {
    pub fn run(&self, out: &Path, mut lag_file: LineWriter<LagLine>) -> Result<()> {
        let mut samples_file = LineWriter::create(&out.join(SAMPLES))?;
        let (mut next_lag, mut next_pulse) = (0.0, PULSE_EVERY_MS);
        while !self.stop.load(SeqCst) {
            std::thread::sleep(PAUSE);
            let t = self.stage.clock.now();
            if !self.stage.clock.is_started()
                || (t < next_lag && !self.catch_up.iter().any(|cell| cell.lock().is_pending()))
            {
                continue;
            }
            let cells = self.stage.observers.iter().zip(self.catch_up);
            let statuses = self.stage.runtime.block_on(join_all(cells.map(|cell| self.ask(cell, t))));
            if self.cluster.is_some() {
                self.stage.observers.iter().zip(&statuses).for_each(replace_lost_stores);
            }
            if t >= next_lag {
                next_lag = following(t, LAG_EVERY_MS);
                lag_file.write(&LagLine { t, behind: behind(&statuses) })?;
            }
            if t >= next_pulse {
                next_pulse = following(t, PULSE_EVERY_MS);
                if self.stage.workers.is_timed() {
                    (self.stage.news)(News::Pulse(&self.pulse(t, &statuses)));
                }
                let mut replicas = Vec::from_iter(
                    statuses.into_iter().flatten().map(|status| Sample { usage: None, status }),
                );
                // In a pool, a slot shows its newest process.
                for (index, usage) in self.cluster.into_iter().flat_map(Rig::usages).enumerate() {
                    let slot =
                        usage.who.map(|who| usize::from(who.cell) * REPLICAS + usize::from(who.replica));
                    replicas[slot.unwrap_or(index)].usage = Some(usage);
                }
                samples_file.write(&SampleLine { t, replicas })?;
            }
        }
        samples_file.flush()?;
        Ok(lag_file.flush()?)
    }

    async fn ask(&self, (observer, catch_up): (&Operator, &Mutex<CatchUp>), asked: f64) -> Statuses {
        let ask = async |replica| {
            let status = tokio::time::timeout(STATUS_PATIENCE, observer.status_of(replica)).await;
            Some((status.ok()?.ok()?, self.stage.clock.now()))
        };
        let mut answers = join_all((0..REPLICAS as u8).map(ask)).await;
        catch_up.lock().sighted(std::array::from_fn(|replica| {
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

    fn pulse(&self, t: f64, cells: &[Statuses]) -> Pulse {
        let trust = |status: &Option<Status>| Some(status.as_ref()?.trust == Trust::Trusted);
        let tally = &self.stage.tally;
        Pulse {
            t,
            saved: tally.saved.load(SeqCst),
            wait_ms: std::mem::take(&mut *tally.recent_waits.lock()).summary(),
            trusted: std::array::from_fn(|replica| {
                cells.iter().map(|cell| trust(&cell[replica])).min().flatten()
            }),
        }
    }
}

fn following(t: f64, period: f64) -> f64 {
    ((t / period).floor() + 1.0) * period
}

/// Plays the operator of a cluster that is the player's own, whose lost disks never return.
fn replace_lost_stores((observer, statuses): (&Operator, &Statuses)) {
    for Status { replica, recovery, .. } in statuses.iter().flatten() {
        if let Some(run) = recovery.run.filter(|_| recovery.awaits_replace) {
            // If it is lost on the way, the next sample shows that.
            drop(observer.decide(*replica, Decision::Replace { run }).wait());
        }
    }
}

fn behind(cells: &[Statuses]) -> [Option<u64>; REPLICAS] {
    let in_cell = |statuses: &Statuses, replica: usize| {
        let most = statuses.iter().flatten().map(|status| status.updates_saved).max()?;
        Some(most - statuses[replica].as_ref()?.updates_saved)
    };
    std::array::from_fn(|replica| cells.iter().map(|cell| in_cell(cell, replica)).sum())
}
