//! One engine with no cluster around it, for when the stores are lost.
//!
//! Its records may be of any age, so it must never publish a commitment. Its signer takes no certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use channel::{ChannelName, NodeId, PaymentHash, Preimage};
use consensus::Notice;
use quorum::{Channel, Confirmed, Fact, MAJORITY, Time, TransactionKind};
use signer::{PaymentKey, Signer};

use crate::alarm::{self, Alarm};
use crate::gossip::Gossip;
use crate::resolver::case::Case;
use crate::resolver::identify::{Kind, Role};
use crate::tracker::index::params;
use crate::{Command, Effects, Engine, Heartbeat, Milestone, Report};

/// The last claim is this deep before the work counts as done.
const FINAL_DEPTH: u32 = 6;

pub struct Rescue {
    engine: Engine,
    signer: Arc<Signer>,
    by_hash: BTreeSet<(PaymentHash, ChannelName)>,
    confirmed: BTreeMap<Txid, Confirmed>,
    may_sweep_own_channels: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub height: u32,
    /// Channels whose peers have yet to close.
    pub open: usize,
    /// Those of them whose funding is in no block.
    pub unfunded: usize,
    pub closed: usize,
    /// The closes that have HTLCs which no record explains.
    pub with_unknown_htlcs: usize,
    /// Transactions yet to confirm, and outputs of ours that are still locked.
    pub claims: usize,
    /// Further claims, which wait for fees to fall.
    pub negligible_claims: usize,
    /// Until the last close or claim is out of a reorg's reach.
    pub blocks_to_wait: u32,
    pub swept_sat: u64,
    pub fees_sat: u64,
}

impl Rescue {
    /// `known_by_id` are further channels, which may have [their own payment key](PaymentKey::Own).
    pub fn new(
        signer: Signer,
        records: impl IntoIterator<Item = Channel>,
        known_by_id: &[ChannelName],
    ) -> Self {
        let signer = Arc::new(signer.that_takes_no_certificate());
        let (mut engine, mut by_hash) = (Engine::new(0, &signer, Time::ZERO), BTreeSet::new());
        engine.keeps_reserve = false;
        let own_keys = known_by_id.iter().map(|id| PaymentKey::Own(*id));
        Arc::make_mut(&mut engine.strays.scripts)
            .extend(own_keys.map(|key| (signer.payment_script(key), key)));
        let mut preimages = BTreeSet::new();
        for mut record in records {
            preimages.extend(record.preimages());
            if let Some(choice) = record.seal.as_mut().and_then(|seal| Arc::make_mut(seal).choice.as_mut()) {
                choice.certificate = None;
            }
            let htlcs = record.states().flat_map(|state| state.live_htlcs());
            by_hash.extend(htlcs.map(|htlc| (htlc.payment_hash, record.id)));
            engine.changed(Arc::new(record));
        }
        let mut rescue =
            Self { engine, signer, by_hash, confirmed: BTreeMap::new(), may_sweep_own_channels: false };
        preimages.into_iter().for_each(|preimage| rescue.learn(preimage));
        rescue
    }

    /// Also sweeps what pays this added node on channels that no record has. It must come before the first tick.
    pub fn watch_for(&mut self, node: NodeId) {
        self.engine.strays.watch_for(node);
    }

    /// Also sweeps each channel of which it has both ends. That would close it under a cluster that serves.
    pub fn sweep_own_channels(&mut self) {
        self.may_sweep_own_channels = true;
    }

    /// One end of each.
    fn own_channels(&self) -> impl Iterator<Item = ChannelName> {
        let ids = self.engine.channels.index.records_from(ChannelName::MIN).map(|record| record.id);
        ids.filter(|id| self.engine.other_end(*id).is_some_and(|other| *id < other.id))
    }

    /// The one that its tasks must be run with.
    pub fn signer(&self) -> &Arc<Signer> {
        &self.signer
    }

    /// As [`Engine::tick`]. The commands have been carried out.
    pub fn tick(&mut self, now: Time, reports: impl IntoIterator<Item = Report>) -> Effects {
        reports.into_iter().for_each(|report| self.engine.finished(now, report));
        self.engine.tick(now);
        if self.awaits_own_channels() && self.knows_chain() {
            self.engine.sweeps_own_channels = true;
            Vec::from_iter(self.own_channels()).into_iter().for_each(|id| self.engine.refresh(id));
        }
        for command in std::mem::take(&mut self.engine.effects.commands) {
            self.obey(now, command);
        }
        let Effects { commands, tasks, milestones } = self.engine.take_effects();
        self.engine.effects.commands = commands;
        for (_, milestone) in &milestones {
            match milestone {
                Milestone::Confirmed(claim)
                    if claim.swept_sat > 0 && claim.kind != TransactionKind::CooperativeClose =>
                {
                    self.confirmed.insert(Txid::from_byte_array(claim.txid), *claim);
                }
                Milestone::Undone(txid) => drop(self.confirmed.remove(txid)),
                _ => {}
            }
        }
        Effects { commands: Vec::new(), tasks, milestones }
    }

    fn awaits_own_channels(&self) -> bool {
        self.may_sweep_own_channels && !self.engine.sweeps_own_channels
    }

    fn knows_chain(&self) -> bool {
        let engine = &self.engine;
        engine.knows_open_channels() && engine.channels.knows_every_close() && engine.wallet.is_ready()
    }

    /// What the sweep of that channel's funding output has paid us, and its fee.
    fn swept_whole(&self, id: ChannelName) -> Option<(u64, u64)> {
        let Engine { channels, sweep_script, .. } = &self.engine;
        let [paid] = channels.cases.get(&id)?.spend.transaction.output.as_slice() else { return None };
        let fee_sat = params(channels.index.get(id)?)?.funding.value_sat.checked_sub(paid.value.to_sat())?;
        (paid.script_pubkey == *sweep_script).then_some((paid.value.to_sat(), fee_sat))
    }

    /// `None` until a fit node has answered for every channel and every payment key.
    pub fn progress(&self) -> Option<Progress> {
        let engine @ Engine { channels, strays, pending, .. } = &self.engine;
        if !self.knows_chain() || self.awaits_own_channels() {
            return None;
        }
        let (height, cases) = (engine.tracker.height(), || channels.cases.values());
        let heights =
            cases().map(|case| case.spend.height).chain(self.confirmed.values().map(|claim| claim.height));
        let strays =
            strays.waiting().filter(|outpoint| channels.watched.channels(*outpoint).next().is_none());
        let (swept_sat, fees_sat) = (self.own_channels().filter_map(|id| self.swept_whole(id)))
            .chain(self.confirmed.values().map(|claim| (claim.swept_sat, claim.fee_sat.unwrap_or(0))))
            .fold((0, 0), |sums, (swept_sat, fee_sat)| (sums.0 + swept_sat, sums.1 + fee_sat));
        Some(Progress {
            height,
            open: channels.index.len() - cases().len(),
            unfunded: channels.index.len() - engine.funded_channels(),
            closed: cases().len(),
            with_unknown_htlcs: cases().filter(|case| has_unknown_htlcs(case)).count(),
            claims: pending.count_owed() + cases().filter(|case| case.waiting).count() + strays.count(),
            negligible_claims: pending.of_channels().filter(|entry| entry.is_negligible()).count(),
            blocks_to_wait: heights.max().map_or(0, |last| (last + FINAL_DEPTH - 1).saturating_sub(height)),
            swept_sat,
            fees_sat,
        })
    }

    /// Without those that any loss of stores brings with it.
    pub fn alarms(&self) -> Vec<String> {
        let engine = &self.engine;
        let mut alarms =
            [engine.tracker_alarms(&[]), engine.resolver_alarms(), engine.broadcaster_alarms()].concat();
        alarms.retain(|alarm| {
            alarm.channel().is_none()
                && !matches!(alarm, Alarm::CannotFreeze { .. } | Alarm::ReserveShort { .. })
        });
        alarm::listed(&alarms)
    }

    fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Look { id, token, .. } => {
                let held = self.engine.channels.index.get(id).cloned();
                let view = Some(held.unwrap_or_else(|| Arc::new(Channel::empty(id))));
                self.engine.notice(now, Notice::Looked { token, id, view, is_flushed: true });
            }
            Command::LearnPreimages(shown) => {
                shown.into_iter().for_each(|(_, preimage)| self.learn(preimage))
            }
            // Heights and fee rates need a majority's word. Here one node has to give it, through peers that send nothing.
            Command::Beat(beat) => {
                let echo = Heartbeat { able: false, has_wallet: false, ..beat };
                for from in 1..MAJORITY as u8 {
                    self.engine.notice(now, Notice::Gossip { from, bytes: Gossip::Beat(echo).encode() });
                }
            }
            _ => {}
        }
    }

    fn learn(&mut self, preimage: Preimage) {
        let (hash, fact) = (preimage.hash(), Fact::Preimage(preimage));
        for (_, id) in self.by_hash.range((hash, ChannelName::MIN)..=(hash, ChannelName::MAX)) {
            let Some(mut record) = self.engine.channels.index.get(*id).cloned() else { continue };
            if let Err(place) = record.facts.binary_search(&fact) {
                Arc::make_mut(&mut record).facts.insert(place, fact);
                self.engine.changed(record);
            }
        }
    }
}

fn has_unknown_htlcs(case: &Case) -> bool {
    case.closure.as_ref().is_some_and(|closure| match closure.kind {
        // Two are the balances of a cooperative close. Beside our balance, one is the peer's.
        Kind::Unknown => closure.outputs.len() + closure.unexplained > 2,
        Kind::Forgotten { .. } => {
            closure.outputs.len() > 1
                && closure.outputs.iter().any(|it| matches!(it.role, Role::ForgottenHtlc))
        }
        _ => closure.unexplained > 0,
    })
}
