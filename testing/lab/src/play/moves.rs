//! Gives a pool the time to finish its moves, and records them.

use std::{path::Path, time::Duration};

use anyhow::Result;
use trace::{
    LineWriter,
    record::{PLACEMENT, PlacementLine},
};

use super::{faults::Faults, stage::Stage};
use crate::pool::Pool;

/// For a move that is due to get any further, and for one to fall due.
const PATIENCE_MS: f64 = 60_000.0;
const PAUSE: Duration = Duration::from_millis(100);
/// For the agent of a host that has just come back to start its old replicas, which must then retire.
const AFTER_A_FAULT_MS: f64 = 1500.0;

pub fn await_all(stage: &Stage, pool: &Pool, faults: &Faults) -> Result<()> {
    let (header, began) = (stage.run.lock().header, stage.clock.now());
    while !stage.has_failed() {
        let (now, made) = (stage.clock.now(), faults.made());
        let duties =
            trace::duties(header, &made, &placement(stage, pool), now).map_err(anyhow::Error::msg)?;
        let last_due =
            duties.iter().map(|duty| duty.due).filter(|due| *due < now + PATIENCE_MS).reduce(f64::max);
        let moved = stage.clock.time_of(pool.progressed()).max(began);
        let is_calm = made.iter().all(|fault| fault.event.t + AFTER_A_FAULT_MS < now);
        if is_calm && last_due.is_none_or(|due| now > due.max(moved) + PATIENCE_MS) {
            stage.run.lock().moves_awaited.push(now);
            pool.last_refusal()
                .filter(|_| last_due.is_some())
                .into_iter()
                .for_each(|refusal| stage.note(refusal));
            break;
        }
        std::thread::sleep(PAUSE);
    }
    Ok(())
}

pub fn write(stage: &Stage, pool: &Pool, out: &Path) -> Result<()> {
    let mut file = LineWriter::create(&out.join(PLACEMENT))?;
    placement(stage, pool).iter().try_for_each(|line| file.write(line))?;
    Ok(file.flush()?)
}

fn placement(stage: &Stage, pool: &Pool) -> Vec<PlacementLine> {
    pool.milestones()
        .into_iter()
        .map(|(at, event, who)| PlacementLine { t: stage.clock.time_of(at), event, who })
        .collect()
}
