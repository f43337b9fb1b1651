//! The counterparties' dealings with the chain, and the trace's chain events, strictly in order.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use channel::CommitmentSignatures;
use counterparty::State;
use crossbeam_channel::Receiver;
use rayon::prelude::*;
use trace::{
    NodeChange, NodeSettings,
    record::{Feerate, Outcome, Request},
};

use super::{stage::Stage, traffic::Traffic};

/// Past every expiry, and still a height and not a date.
const END_OF_TIME: u32 = 499_999_999;

pub enum Task {
    Publish(Box<Publication>),
    Submit(Transaction),
    Mine {
        blocks: u32,
    },
    Feerate {
        sat_vb: f64,
        floor: f64,
    },
    Reorg {
        depth: u32,
    },
    BitcoinNode(NodeChange),
    /// Ends every delay and wrong estimate.
    MendNodes,
    Stop,
}

pub struct Publication {
    pub op: Request,
    pub ch: u32,
    pub t: f64,
    pub state: State,
    pub signatures: CommitmentSignatures,
    pub second_stage: bool,
}

/// A cheater's HTLC transactions, each to be sent as soon as the next block can hold it.
struct Race {
    funding: OutPoint,
    commitment: Txid,
    unsent: Vec<Transaction>,
}

struct Miner<'a> {
    stage: &'a Stage,
    traffic: &'a Arc<Traffic>,
    races: Vec<Race>,
    own_nodes: BTreeSet<u8>,
}

pub fn run(stage: &Stage, traffic: &Arc<Traffic>, tasks: Receiver<Task>) {
    let mut miner = Miner { stage, traffic, races: Vec::new(), own_nodes: BTreeSet::new() };
    let mut held_back = None;
    while let Some(task) = held_back.take().or_else(|| tasks.recv().ok()) {
        let mut count = 1;
        stage.fail_on(match task {
            Task::Publish(first) => {
                // A thousand cheats must not make the block after them late.
                let mut batch = vec![*first];
                while held_back.is_none() && !tasks.is_empty() {
                    match tasks.try_recv() {
                        Ok(Task::Publish(next)) => batch.push(*next),
                        other => held_back = other.ok(),
                    }
                }
                count = batch.len();
                miner.publish(batch)
            }
            // A refusal is in the chain's record, and only means that something else closed the channel.
            Task::Submit(tx) => stage.chain.submit(&[tx]).map(drop).map_err(Into::into),
            Task::Mine { blocks } => miner.mine(blocks),
            Task::Feerate { sat_vb, floor } => miner.set_feerate(sat_vb, floor),
            Task::Reorg { depth } => miner.reorg(depth),
            Task::BitcoinNode(change) => miner.set_node(change),
            Task::MendNodes => miner.mend_nodes(),
            Task::Stop => return stage.tally.end(),
        });
        (0..count).for_each(|_| stage.tally.end());
    }
}

impl Miner<'_> {
    fn publish(&mut self, batch: Vec<Publication>) -> Result<()> {
        let sign = |publication: &Publication| {
            let published = publication.state.publish(&publication.signatures).ok()?;
            let race =
                if publication.second_stage { published.second_stage(END_OF_TIME, false) } else { vec![] };
            Some((published.tx, race))
        };
        let signed: Vec<_> = batch.par_iter().map(sign).collect();
        let commitments: Vec<_> = signed.iter().flatten().map(|(tx, _)| tx.clone()).collect();
        let mut verdicts = self.stage.chain.submit(&commitments)?.into_iter();
        for (publication, signed) in batch.into_iter().zip(signed) {
            let Publication { op, ch, t, .. } = publication;
            match signed.map(|signed| (signed, verdicts.next())) {
                Some(((tx, unsent), Some(Ok(())))) => {
                    let commitment = tx.compute_txid();
                    self.stage.dues.lock().published(&tx, &unsent);
                    self.races.push(Race { funding: tx.input[0].previous_output, commitment, unsent });
                    self.traffic.published(publication, commitment);
                }
                Some(_) => self.stage.record(self.stage.line(op, ch, t, Outcome::Skipped), None, 0),
                None => self.stage.record(self.stage.line(op, ch, t, Outcome::Wrong), None, 0),
            }
        }
        self.races.retain(|race| !race.unsent.is_empty());
        Ok(())
    }

    fn mine(&mut self, mut blocks: u32) -> Result<()> {
        while blocks > 0 {
            let step = if self.races.is_empty() { blocks } else { 1 };
            let tip = self.stage.chain.mine(step)?;
            self.race(tip.height)?;
            blocks -= step;
        }
        Ok(())
    }

    fn reorg(&mut self, depth: u32) -> Result<()> {
        let tip = self.stage.chain.reorg(depth)?;
        self.race(tip.height)
    }

    fn race(&mut self, height: u32) -> Result<()> {
        let is_due = |tx: &Transaction| tx.lock_time.to_consensus_u32() <= height;
        let mut due: Vec<_> = self.races.iter_mut().filter(|race| race.unsent.iter().any(is_due)).collect();
        let spenders = self.stage.chain.spenders(&Vec::from_iter(due.iter().map(|race| race.funding)))?;
        let mut ready = Vec::new();
        for (race, spender) in due.iter_mut().zip(spenders) {
            if spender == Some(race.commitment) {
                ready.extend(race.unsent.extract_if(.., |tx| is_due(tx)));
            }
        }
        self.races.retain(|race| !race.unsent.is_empty());
        if !ready.is_empty() {
            // Those that a penalty has beaten are refused.
            self.stage.chain.submit(&ready)?;
        }
        Ok(())
    }

    fn set_node(&mut self, change: NodeChange) -> Result<()> {
        self.own_nodes.extend(change.replicas());
        Ok(self.stage.chain.set_node(change)?)
    }

    fn mend_nodes(&self) -> Result<()> {
        let mended = |replica: &u8| NodeChange { replica: Some(*replica), settings: NodeSettings::default() };
        Ok(self.own_nodes.iter().try_for_each(|replica| self.stage.chain.set_node(mended(replica)))?)
    }

    fn set_feerate(&self, sat_vb: f64, floor: f64) -> Result<()> {
        let rate = |sat_vb: f64| FeeRate::from_sat_per_kwu((sat_vb * 250.0).round() as u64);
        self.stage.chain.set_feerate(rate(sat_vb), rate(floor))?;
        self.stage.run.lock().feerates.push(Feerate { t: self.stage.clock.now(), sat_vb });
        Ok(())
    }
}
