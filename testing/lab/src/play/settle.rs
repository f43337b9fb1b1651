//! Mines on after a trace until the cluster has claimed all that is ours, so that the coins can be added up.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use counterparty::TO_SELF_DELAY;
use quorum::{MAJORITY, Status};

use super::{miner::Task, stage::Stage, traffic::Traffic, venue::statuses};
use crate::poll_until;

/// The rate that the chain starts at, which every claim can afford.
const CALM_SAT_VB: f64 = 2.0;
/// Blocks mined at once while the mempool is empty. Fewer than any claim has before its deadline.
const STRIDE: u32 = 12;
/// Beyond the last expiry and its delay, for the queue of claims and a dead sender's turn.
const SLACK_BLOCKS: u32 = 300;
/// How long the mempool must stay the same before the replicas are taken to have had their say.
const QUIET: Duration = Duration::from_millis(30);
/// How long a block waits for a claim that is due. Then it is mined, and counts against that claim.
const CLAIM_WAIT: Duration = Duration::from_secs(10);
/// By then a claim is late by any promise, and the rest of the run need not wait for it.
const MOST_WAITS_IN_VAIN: u32 = 8;

pub fn mine_until_resolved(
    stage: &Stage,
    traffic: &Arc<Traffic>,
    last_expiry: u32,
    patience: Duration,
) -> Result<()> {
    let tell = |task| {
        traffic.tell_miner(task);
        poll_until(Duration::MAX, || stage.tally.outstanding() == 0);
    };
    tell(Task::MendNodes);
    tell(Task::Feerate { sat_vb: CALM_SAT_VB, floor: 1.0 });
    let mut waits_in_vain = 0;
    let mut claims_are_out = || {
        let are_out = waits_in_vain == MOST_WAITS_IN_VAIN || wait_for_claims(stage)?;
        if !are_out {
            waits_in_vain += 1;
            let block = stage.chain.tip()?.height + 1;
            stage.note(format!(
                "Block {block} waited {} s for a claim that was due, in vain.",
                CLAIM_WAIT.as_secs()
            ));
        }
        anyhow::Ok(are_out)
    };
    claims_are_out()?;
    tell(Task::Mine { blocks: 1 });
    let last_height = stage.chain.tip()?.height.max(last_expiry) + u32::from(TO_SELF_DELAY) + SLACK_BLOCKS;
    let mut idle_rounds = 0;
    while !stage.has_failed() {
        let height = stage.chain.tip()?.height;
        let is_at_tip = || all_say(stage, |status| status.chain.height == Some(height));
        if !poll_until(patience, is_at_tip) {
            stage.violation(format!("with every fault ended, a replica did not reach block {height}"));
            break;
        }
        let is_calm = claims_are_out()? & (settled_mempool(stage)? == 0);
        let pending = stage
            .observers
            .iter()
            .flat_map(statuses)
            .map(|status| status.sealed + status.chain.claims_pending)
            .max();
        idle_rounds = if is_calm && pending == Some(0) { idle_rounds + 1 } else { 0 };
        // One idle round could be the moment between a block and the claims that it calls for.
        if idle_rounds == 2 || height >= last_height {
            if idle_rounds == 0 {
                stage.note(format!("Claims were still pending when settling ended, at block {height}."));
            }
            stage.run.lock().settled = true;
            break;
        }
        tell(Task::Mine { blocks: if is_calm && idle_rounds == 0 { STRIDE } else { 1 } });
    }
    Ok(())
}

/// Replicas that are too slow to answer say nothing, so it takes a majority of answers in each cell.
fn all_say(stage: &Stage, holds: impl Fn(&Status) -> bool) -> bool {
    let mut cells = stage.observers.iter().map(|observer| Vec::from_iter(statuses(observer)));
    cells.all(|answers| answers.len() >= MAJORITY && answers.iter().all(&holds))
}

/// Whether every freeze came to its end, and the mempool to hold a spend of every output that is due, and something
/// if a replica has a claim to send.
fn wait_for_claims(stage: &Stage) -> Result<bool> {
    let due = stage.dues.lock().at_tip(&stage.chain)?;
    let end = Instant::now() + CLAIM_WAIT;
    loop {
        let spenders = stage.chain.node(async |node| node.mempool_spenders(&due).await)?;
        let is_any_out = mempool_size(stage)? > 0;
        let has_sent =
            |status: &Status| status.sealed == 0 && (is_any_out || status.chain.nearest_deadline.is_none());
        if spenders.iter().all(Option::is_some) && all_say(stage, has_sent) {
            return Ok(true);
        }
        if Instant::now() >= end {
            return Ok(false);
        }
        std::thread::sleep(QUIET);
    }
}

fn mempool_size(stage: &Stage) -> Result<usize> {
    Ok(stage.chain.node(async |node| node.mempool_info().await)?.transactions as usize)
}

fn settled_mempool(stage: &Stage) -> Result<usize> {
    let mut before = mempool_size(stage)?;
    // Bounded, in case the replicas never rest.
    for _ in 0..100 {
        std::thread::sleep(QUIET);
        if std::mem::replace(&mut before, mempool_size(stage)?) == before {
            break;
        }
    }
    Ok(before)
}
