//! One engine with no cluster around it, for when the stores are lost.
//!
//! Its records may be of any age, so it must never publish a commitment. Its signer takes no certificate.

mod histories;
mod records;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use channel::{ChannelName, NodeId, PaymentHash, Preimage};
use consensus::Notice;
use quorum::{Channel, Confirmed, Fact, MAJORITY, Prospect, Time, TransactionKind};
use signer::{PaymentKey, Signer};

pub use self::histories::Histories;
pub use self::records::Records;
use crate::alarm::{self, Alarm};
use crate::gossip::Gossip;
use crate::resolver::case::{Case, Fate};
use crate::tracker::channels::Channels;
use crate::tracker::identify::{Kind, Role};
use crate::tracker::index::params;
use crate::{Command, Effects, Engine, Heartbeat, Milestone, Report};

/// The last claim is this deep before the work counts as done.
const FINAL_DEPTH: u32 = 6;

pub struct Rescue {
    engine: Engine,
    signer: Arc<Signer>,
    records: Records,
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
    /// The unspent outputs of commitments that no record explains, and their sum. The peers' balances are among them.
    pub unexplained: usize,
    pub unexplained_sat: u64,
    /// Our balances from closes of channels that no record has, whose other outputs are not known.
    pub strays: usize,
    /// The channels with an HTLC that a close or a preimage could yet give us.
    pub undecided: usize,
    /// Transactions yet to confirm, and outputs of ours that are still locked.
    pub claims: usize,
    /// Further claims, which wait for fees to fall.
    pub negligible_claims: usize,
    /// Until the last close or claim is out of a reorg's reach.
    pub blocks_to_wait: u32,
    pub swept_sat: u64,
    pub fees_sat: u64,
}

impl Progress {
    /// Whether only others can bring more: peers by a close or a preimage, or miners by lower fees.
    pub fn is_idle(&self) -> bool {
        self.claims == 0 && self.blocks_to_wait == 0
    }

    pub fn is_finished(&self) -> bool {
        self.is_idle() && self.open + self.undecided + self.negligible_claims == 0
    }
}

impl Rescue {
    /// `known_by_id` are further channels, which may have [their own payment key](PaymentKey::Own).
    pub fn new(signer: Signer, records: Records, known_by_id: &[ChannelName]) -> Self {
        let signer = Arc::new(signer.that_takes_no_certificate());
        let (mut engine, mut by_hash) = (Engine::new(0, &signer, Time::ZERO), BTreeSet::new());
        engine.is_rescue = true;
        let own_keys = known_by_id.iter().map(|id| PaymentKey::Own(*id));
        Arc::make_mut(&mut engine.strays.scripts)
            .extend(own_keys.map(|key| (signer.payment_script(key), key)));
        for record in records.all() {
            let htlcs = record.states().flat_map(|state| state.live_htlcs());
            by_hash.extend(htlcs.map(|htlc| (htlc.payment_hash, record.id)));
            by_hash.extend(record.preimages().map(|preimage| (preimage.hash(), record.id)));
        }
        let merged = Vec::from_iter(records.merged().cloned());
        let preimages = BTreeSet::from_iter(records.all().flat_map(|record| record.preimages()));
        let mut rescue = Self {
            engine,
            signer,
            records,
            by_hash,
            confirmed: BTreeMap::new(),
            may_sweep_own_channels: false,
        };
        merged.into_iter().for_each(|record| rescue.hold(without_certificate(record)));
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
        self.pick_records();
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

    /// For the closes that are about to be read.
    fn pick_records(&mut self) {
        let Channels { index, cases, stale, .. } = &mut self.engine.channels;
        for id in stale.iter() {
            let unread = cases.get(id).filter(|case| case.closure.is_none() && !case.identifying);
            if let Some((case, held)) = unread.zip(index.get(*id))
                && let Some(best) = self.records.best_for(&self.signer, held, &case.spend)
            {
                index.update(&without_certificate(best));
            }
        }
    }

    fn awaits_own_channels(&self) -> bool {
        self.may_sweep_own_channels && !self.engine.sweeps_own_channels
    }

    fn knows_chain(&self) -> bool {
        let engine = &self.engine;
        engine.knows_open_channels()
            && engine.channels.knows_every_close()
            && engine.prospect() != Prospect::Reading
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
        let engine @ Engine { channels, pending, .. } = &self.engine;
        if !self.knows_chain() || self.awaits_own_channels() {
            return None;
        }
        let (height, cases) = (engine.tracker.height(), || channels.cases.values());
        let heights =
            cases().map(|case| case.spend.height).chain(self.confirmed.values().map(|claim| claim.height));
        // Both ends of a channel may be ours, and then two cases have one close.
        let mut unexplained = BTreeMap::new();
        for (case, outpoint) in cases().flat_map(|case| case.unlisted().map(move |outpoint| (case, outpoint)))
        {
            match case.fates.get(&outpoint)? {
                Fate::Unknown => return None,
                Fate::Unspent => {
                    let output = &case.spend.transaction.output[outpoint.vout as usize];
                    unexplained.insert(outpoint, output.value.to_sat());
                }
                Fate::Spent(_) => {}
            }
        }
        let (swept_sat, fees_sat) = (self.own_channels().filter_map(|id| self.swept_whole(id)))
            .chain(self.confirmed.values().map(|claim| (claim.swept_sat, claim.fee_sat.unwrap_or(0))))
            .fold((0, 0), |sums, (swept_sat, fee_sat)| (sums.0 + swept_sat, sums.1 + fee_sat));
        let with_unknown_htlcs = cases().filter(|case| has_unknown_htlcs(case));
        Some(Progress {
            height,
            open: channels.index.len() - cases().len(),
            unfunded: channels.index.len() - engine.funded_channels(),
            closed: cases().len(),
            with_unknown_htlcs: BTreeSet::from_iter(with_unknown_htlcs.map(|case| case.spend.txid)).len(),
            unexplained: unexplained.len(),
            unexplained_sat: unexplained.values().sum(),
            strays: self.confirmed.values().filter(|claim| claim.kind == TransactionKind::StraySweep).count(),
            undecided: engine.undecided().count(),
            claims: engine.unclaimed(),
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

    fn hold(&mut self, record: Arc<Channel>) {
        let rivals = self.records.rivals_of(&record);
        if !rivals.is_empty() {
            self.engine.set_other_records(record.id, rivals);
        }
        self.engine.changed(record);
    }

    fn learn(&mut self, preimage: Preimage) {
        let (hash, fact) = (preimage.hash(), Fact::Preimage(preimage));
        let concerned = self.by_hash.range((hash, ChannelName::MIN)..=(hash, ChannelName::MAX));
        for (_, id) in Vec::from_iter(concerned.copied()) {
            let Some(mut record) = self.engine.channels.index.get(id).cloned() else { continue };
            if let Err(place) = record.facts.binary_search(&fact) {
                Arc::make_mut(&mut record).facts.insert(place, fact);
                self.hold(record);
            }
        }
    }
}

fn without_certificate(mut record: Arc<Channel>) -> Arc<Channel> {
    if record.choice().is_some_and(|choice| choice.certificate.is_some()) {
        let seals = Arc::make_mut(&mut record).seal.iter_mut();
        seals.flat_map(|seal| &mut Arc::make_mut(seal).choice).for_each(|choice| choice.certificate = None);
    }
    record
}

fn has_unknown_htlcs(case: &Case) -> bool {
    case.closure.as_ref().is_some_and(|closure| match closure.kind {
        // One may be the peer's balance.
        Kind::Unknown => closure.unexplained.len() > 1,
        Kind::Forgotten { .. } => {
            closure.outputs.len() > 1
                && closure.outputs.iter().any(|it| matches!(it.role, Role::ForgottenHtlc))
        }
        _ => !closure.unexplained.is_empty(),
    })
}
