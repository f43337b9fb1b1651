//! Mines on after a trace until the cluster has claimed all that is ours, so that the coins can be added up.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use counterparty::TO_SELF_DELAY;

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
    tell(Task::Mine { blocks: 1 });
    let last_height = stage.chain.tip()?.height.max(last_expiry) + u32::from(TO_SELF_DELAY) + SLACK_BLOCKS;
    let mut idle_rounds = 0;
    while !stage.has_failed() {
        let height = stage.chain.tip()?.height;
        let is_at_tip = || statuses(&stage.observer).all(|status| status.chain.height == Some(height));
        if !poll_until(patience, is_at_tip) {
            stage.violation(format!("with every fault ended, a replica did not reach block {height}"));
            break;
        }
        let in_mempool = settled_mempool(stage)?;
        let pending =
            statuses(&stage.observer).map(|status| status.sealed + status.chain.claims_pending).max();
        idle_rounds = if in_mempool == 0 && pending == Some(0) { idle_rounds + 1 } else { 0 };
        // One idle round could be the moment between a block and the claims that it calls for.
        if idle_rounds == 2 || height >= last_height {
            if idle_rounds == 0 {
                stage.note(format!("Claims were still pending when settling ended, at block {height}."));
            }
            stage.run.lock().settled = true;
            break;
        }
        tell(Task::Mine { blocks: if in_mempool == 0 && idle_rounds == 0 { STRIDE } else { 1 } });
    }
    Ok(())
}

fn settled_mempool(stage: &Stage) -> Result<usize> {
    let size =
        || stage.chain.node(async |node| node.mempool_info().await).map(|info| info.transactions as usize);
    let mut before = size()?;
    // Bounded, in case the replicas never rest.
    for _ in 0..100 {
        std::thread::sleep(QUIET);
        if std::mem::replace(&mut before, size()?) == before {
            break;
        }
    }
    Ok(before)
}
