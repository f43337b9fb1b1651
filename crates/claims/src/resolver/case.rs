//! A channel whose funding output is spent: what is left to claim, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, Script, Txid};
use channel::{ChannelParams, Direction, PastHtlc, PaymentHash, Preimage, Side, tx};
use quorum::{Channel, Spender, Story, Time, TransactionKind};
use signer::onchain::{Basis, HtlcClaim, Lock, Swept};

use crate::plan::ledger::RatesByOutput;
use crate::plan::market::Market;
use crate::plan::obligations::last_use_of_received;
use crate::resolver::batches::{Claimable, Path, Spends, batches};
use crate::resolver::budget::{Contested, DELAYED_INPUT_WEIGHT, FeesPaid, Stake};
use crate::resolver::claim::{Claim, Key, Keys, Recipe};
use crate::tracker::channels::shown::Shown;
use crate::tracker::deadlines::{
    BURIED, LEISURELY, PENALTY, PREIMAGE_MARGIN, PROMPT, last_block, timeout_due,
};
use crate::tracker::follow::Spend;
use crate::tracker::identify::{Closure, Kind, Opened, Output, Role};

/// A penalty is wholly at risk this long before the cheater's delay ends. That is BOLT 2's allowance for getting a
/// transaction confirmed and past a reorg.
const DELAY_MARGIN: u32 = 18;

pub(crate) struct Case {
    pub spend: Spend,
    pub closure: Option<Closure>,
    /// The outputs being watched.
    pub fates: BTreeMap<OutPoint, Fate>,
    pub spends: Spends,
    /// The fees of confirmed transactions that the node is asked for, and its answers.
    pub fees_asked: BTreeMap<Txid, Option<Amount>>,
    /// The height at which the node was last asked for the fees that only the story lacks.
    pub priced_at: BTreeMap<Txid, u32>,
    pub story: Option<Arc<Story>>,
    /// The best view that was asked for after the spend was seen, and merged into the record.
    pub vetting: Vetting,
    /// The history of so many saved updates is known to be flushed, and so can be read.
    pub readable: u64,
    /// History that a full replica has read from its peers.
    pub missed_htlcs: Arc<BTreeSet<PastHtlc>>,
    /// The best view that the close was read against, with all of its history. Only this can show that an
    /// incomplete closure is no fault of this replica's.
    pub read_against: Vetting,
    /// When that first became a majority's.
    pub unexplained_since: Option<Time>,
    /// The closure rests on an older record than the one now held.
    pub outdated: bool,
    pub identifying: bool,
    pub announced: Option<Spender>,
    /// The hashes whose preimages this channel brought to light.
    pub revealed: BTreeSet<PaymentHash>,
    /// Those of them that did not come from a claim of ours.
    pub claimed: BTreeSet<PaymentHash>,
    /// The outputs that a sibling cluster was seen claiming, each with the height until which it is left to do so.
    pub ceded: BTreeMap<OutPoint, u32>,
    /// Everything of ours is claimed and buried.
    pub resolved: bool,
    /// Something of ours cannot be claimed yet.
    pub waiting: bool,
    pub locked: Vec<Locked>,
    /// Below this height, a preimage could still make an unspent HTLC ours.
    pub undecided_until: u32,
    /// An output that may be ours has yet to be looked up.
    pub is_partial: bool,
    /// Its claims have never been worked out.
    pub is_unread: bool,
}

/// Whose records a view of a channel holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Vetting {
    Own,
    /// Enough to claim on, but an old or empty disk among them may hide what was saved.
    AnyMajority,
    TrustedMajority,
}

#[derive(Clone, Debug)]
pub(crate) enum Fate {
    /// Not looked up yet.
    Unknown,
    Unspent,
    Spent(Spend),
}

/// An output of ours that a time lock holds. It is only for the operator.
pub(crate) struct Locked {
    pub kind: TransactionKind,
    pub value: Amount,
    pub until: u32,
    pub deadline: u32,
}

/// What a case comes to at one height.
#[derive(Default)]
pub(crate) struct Assessment {
    pub claims: Vec<Claim>,
    /// Some outputs have yet to be looked up, so the claims may lack inputs.
    pub is_partial: bool,
    pub undecided_until: u32,
    pub watched: BTreeSet<OutPoint>,
    pub opened: Vec<Opened>,
    /// The next height at which this changes with no transaction's help.
    pub wake: Option<u32>,
    pub waiting: bool,
    pub locked: Vec<Locked>,
    pub resolved: bool,
}

/// What a case is judged against.
pub(crate) struct Circumstances<'a> {
    pub record: &'a Channel,
    pub params: &'a Arc<ChannelParams>,
    pub height: u32,
    pub sweep_script: &'a Script,
    pub preimages: &'a Shown,
    /// The record of the channel's other end, if that is ours too.
    pub other_end: Option<&'a Channel>,
    /// `None` until the node has first answered.
    pub market: Option<Market>,
    pub fees_paid: FeesPaid,
    /// `None` unless the fee wallet is short.
    pub reserved: Option<&'a RatesByOutput>,
}

impl Case {
    pub fn new(spend: Spend) -> Self {
        Self {
            spend,
            closure: None,
            fates: BTreeMap::new(),
            spends: Spends::default(),
            fees_asked: BTreeMap::new(),
            priced_at: BTreeMap::new(),
            story: None,
            vetting: Vetting::Own,
            readable: 0,
            missed_htlcs: Arc::default(),
            read_against: Vetting::Own,
            unexplained_since: None,
            outdated: true,
            identifying: false,
            announced: None,
            revealed: BTreeSet::new(),
            claimed: BTreeSet::new(),
            ceded: BTreeMap::new(),
            resolved: false,
            waiting: true,
            locked: Vec::new(),
            undecided_until: 0,
            is_partial: true,
            is_unread: true,
        }
    }

    pub fn spender(&self, record: &Channel) -> Option<Spender> {
        Some(match self.closure.as_ref()?.kind {
            Kind::Holder(_) => Spender::Holder,
            Kind::Counterparty { number, .. } if record.revocation(number).is_some() => Spender::Revoked,
            Kind::Counterparty { .. } => Spender::Counterparty,
            Kind::Cooperative { .. } => Spender::Cooperative,
            Kind::Forgotten { .. } | Kind::Foreign | Kind::Unknown => Spender::Unknown,
        })
    }

    pub fn our_anchor(&self, params: &ChannelParams) -> Option<OutPoint> {
        let script = tx::anchor_script(params, Side::Holder).to_p2wsh();
        let mut outputs = (0..).zip(&self.spend.transaction.output);
        let (vout, _) = outputs.find(|(_, output)| output.script_pubkey == script)?;
        Some(OutPoint::new(self.spend.txid, vout))
    }

    /// Whether an output that has no claim yet could still become ours.
    pub fn may_bring_more(&self, height: u32) -> bool {
        self.waiting || height < self.undecided_until
    }

    pub fn unlisted(&self) -> impl Iterator<Item = OutPoint> {
        self.closure.iter().flat_map(|closure| closure.unlisted(&self.spend))
    }

    pub fn is_incomplete(&self) -> bool {
        self.closure.as_ref().is_some_and(|closure| !closure.is_complete())
    }

    /// What a reading of the close would rest on, if it began now.
    pub fn evidence(&self, record: &Channel) -> Vetting {
        // The saved state lists its own HTLCs, so its row is not needed.
        if record.saved_count() <= self.readable + 1 { self.vetting } else { Vetting::Own }
    }

    /// Whether a better view may still change who seems to have closed the channel. A stale record makes an
    /// ordinary close look unknown, and a cheat look honest.
    pub fn is_in_doubt(&self, record: &Channel) -> bool {
        let rests_on = if self.is_incomplete() { self.read_against } else { self.vetting };
        matches!(self.spender(record), Some(Spender::Unknown | Spender::Counterparty))
            && rests_on < Vetting::TrustedMajority
    }

    pub fn assess(&self, circumstances: &Circumstances) -> Assessment {
        let Some(closure) = &self.closure else {
            return Assessment { waiting: true, ..Assessment::default() };
        };
        let basis = match &closure.kind {
            Kind::Holder(state) => {
                state.holder_number().map_or(Basis::Unknown, |number| Basis::Holder { number })
            }
            &Kind::Forgotten { number } => Basis::Holder { number },
            &Kind::Counterparty { number, point } => match circumstances.record.revocation(number) {
                Some(secret) => Basis::Revoked { secret },
                None => Basis::Counterparty { point },
            },
            Kind::Cooperative { .. } | Kind::Foreign | Kind::Unknown => Basis::Unknown,
        };
        let mut assessor = Assessor {
            case: self,
            closure,
            circumstances,
            basis,
            facts: circumstances.record.preimages().map(|preimage| (preimage.hash(), preimage)).collect(),
            known_to_other_end: circumstances
                .other_end
                .into_iter()
                .flat_map(Channel::preimages)
                .map(|preimage| preimage.hash())
                .collect(),
            claimable: Vec::new(),
            waiting_htlcs: Amount::ZERO,
            buried_at: self.spend.height + BURIED,
            result: Assessment::default(),
        };
        closure.outputs.iter().for_each(|output| assessor.output(output));
        self.unlisted().for_each(|outpoint| assessor.unlisted(outpoint));
        // What its child paid comes out of the HTLCs' budget. No claim waits for the look-up.
        if !assessor.is_revoked() && closure.outputs.iter().any(|output| matches!(output.role, Role::Htlc(_)))
        {
            assessor.result.watched.extend(self.our_anchor(circumstances.params));
        }
        assessor.finish()
    }
}

struct Assessor<'a> {
    case: &'a Case,
    closure: &'a Closure,
    circumstances: &'a Circumstances<'a>,
    basis: Basis,
    facts: BTreeMap<PaymentHash, Preimage>,
    known_to_other_end: BTreeSet<PaymentHash>,
    claimable: Vec<Claimable>,
    /// The HTLCs that we offered and that have yet to expire.
    waiting_htlcs: Amount,
    buried_at: u32,
    result: Assessment,
}

impl<'a> Assessor<'a> {
    fn output(&mut self, output: &Output) {
        let outpoint = OutPoint::new(self.case.spend.txid, output.vout);
        let confirmed = self.case.spend.height;
        match output.role {
            Role::ToRemote => {
                let Some(Fate::Unspent) = self.watch(outpoint) else { return };
                let (path, allowed) =
                    if self.is_revoked() { (Path::Locked, PENALTY) } else { (Path::Balance, LEISURELY) };
                let swept = Swept { outpoint, value: output.value, lock: Lock::ToRemote };
                self.add((path, output.vout), swept, confirmed + allowed, None);
            }
            Role::ToLocal => {
                let path = if self.is_revoked() { Path::CheatersBalance } else { Path::Balance };
                self.delayed_output((path, output.vout), outpoint, output.value, confirmed);
            }
            Role::Htlc(htlc) => match self.watch(outpoint) {
                Some(Fate::Unspent) => self.unspent_htlc(outpoint, output.value, htlc),
                Some(Fate::Spent(spend)) => {
                    self.note_opening(outpoint, spend);
                    self.second_stage(outpoint, spend);
                }
                _ => {}
            },
            Role::ForgottenHtlc => {
                if let Some(Fate::Spent(spend)) = self.watch(outpoint) {
                    self.second_stage(outpoint, spend);
                }
            }
        }
    }

    /// Its spend may show the preimage of an HTLC on another channel. No claim waits for the look-up.
    fn unlisted(&mut self, outpoint: OutPoint) {
        self.result.watched.insert(outpoint);
        if let Some(Fate::Spent(spend)) = self.case.fates.get(&outpoint) {
            self.note_opening(outpoint, spend);
        }
    }

    fn delayed_output(&mut self, place: (Path, u32), outpoint: OutPoint, value: Amount, confirmed: u32) {
        let (from, allowed) = match self.basis {
            // A transaction is relayed once it is valid in the next block.
            Basis::Holder { .. } => {
                (confirmed + u32::from(self.circumstances.params.holder.to_self_delay.max(1)) - 1, LEISURELY)
            }
            // The three blocks count from the cheat, also for the outputs of its HTLC transactions.
            Basis::Revoked { .. } => {
                (confirmed, (self.case.spend.height + PENALTY).saturating_sub(confirmed).max(1))
            }
            // Its revocation may yet come from a node that was down, and is of use until they can sweep.
            Basis::Counterparty { .. } if self.is_superseded() => {
                let delay = self.circumstances.params.counterparty.to_self_delay;
                return self.buried_at = self.buried_at.max(confirmed + u32::from(delay));
            }
            Basis::Counterparty { .. } | Basis::Unknown => return,
        };
        if matches!(self.watch(outpoint), Some(Fate::Unspent)) && self.has_reached(from) {
            let delay = u32::from(self.circumstances.params.counterparty.to_self_delay);
            let due =
                self.is_revoked().then_some(confirmed + delay.saturating_sub(DELAY_MARGIN).max(PENALTY));
            self.add(place, Swept { outpoint, value, lock: Lock::ToLocal }, from + allowed, due);
        } else if matches!(self.case.fates.get(&outpoint), Some(Fate::Unspent)) {
            let (kind, deadline) = (TransactionKind::Sweep, from + allowed);
            self.result.locked.push(Locked { kind, value, until: from, deadline });
        }
    }

    fn is_revoked(&self) -> bool {
        matches!(self.basis, Basis::Revoked { .. })
    }

    /// Whether we have signed a later commitment of theirs than the one that confirmed.
    fn is_superseded(&self) -> bool {
        let Kind::Counterparty { number, .. } = self.closure.kind else { return false };
        self.circumstances.record.states().any(|state| state.counterparty_number() > Some(number))
    }

    fn unspent_htlc(&mut self, outpoint: OutPoint, value: Amount, htlc: PastHtlc) {
        let (confirmed, expiry) = (self.case.spend.height, htlc.cltv_expiry);
        let is_ours = matches!(self.basis, Basis::Holder { .. });
        let place = |lock_time, on_theirs| {
            (if is_ours { Path::HtlcTransaction { lock_time } } else { on_theirs }, outpoint.vout)
        };
        let swept = |preimage| Swept { outpoint, value, lock: Lock::Htlc(htlc, preimage) };
        if self.is_revoked() {
            // It is never at risk. The cheater can only move it, whole, to an output that has the delay to run.
            let is_locked =
                htlc.direction == Direction::Received && expiry > self.circumstances.height + PENALTY;
            let path = if is_locked { Path::Locked } else { Path::RevokedHtlc };
            return self.add((path, outpoint.vout), swept(None), confirmed + PENALTY, None);
        }
        let hash = &htlc.payment_hash;
        match (
            htlc.direction,
            self.facts.get(hash).or(self.circumstances.preimages.by_any_channel(*hash)).copied(),
        ) {
            (Direction::Received, Some(preimage)) => {
                let due = expiry.saturating_sub(PREIMAGE_MARGIN);
                self.add(
                    place(0, Path::ByPreimage),
                    swept(Some(preimage)),
                    due.min(confirmed + LEISURELY),
                    Some(due),
                );
            }
            // Its preimage may yet come, and it is ours until they time it out.
            (Direction::Received, None) => {
                let last_use = last_use_of_received(self.last_expiry(htlc), confirmed);
                self.result.undecided_until = self.result.undecided_until.max(last_use);
                self.buried_at = self.buried_at.max(last_use + BURIED);
            }
            (Direction::Offered, preimage) if self.is_left_to_other_end(outpoint, hash, preimage) => {}
            (Direction::Offered, _) if self.has_reached(expiry) => {
                // After a slow commitment it has one block to go by the estimate, and then one to follow the blocks.
                let deadline = (expiry + PROMPT).max(confirmed + 2);
                let due = timeout_due(self.circumstances.record, *hash, expiry).max(confirmed + PROMPT);
                // Neither allowance runs past the payer's refund, unless the commitment itself has.
                let last = self.last_block(htlc);
                let cap = if confirmed < last { last } else { u32::MAX };
                self.add(place(expiry, Path::ByTimeout), swept(None), deadline.min(cap), Some(due.min(cap)));
            }
            (Direction::Offered, _) => {
                self.waiting_htlcs += value;
                let (kind, deadline) = (TransactionKind::HtlcTimeout, expiry.saturating_add(PROMPT));
                self.result.locked.push(Locked { kind, value, until: expiry, deadline });
            }
        }
    }

    fn last_block(&self, htlc: PastHtlc) -> u32 {
        last_block(self.circumstances.record, htlc.direction, htlc.payment_hash, htlc.cltv_expiry)
    }

    /// An offered HTLC whose preimage is known can be settled upstream, so only the operator's other end could lose by a race for it.
    fn is_left_to_other_end(
        &mut self,
        outpoint: OutPoint,
        hash: &PaymentHash,
        preimage: Option<Preimage>,
    ) -> bool {
        let ceded_until = self.case.ceded.get(&outpoint).filter(|_| preimage.is_some());
        self.known_to_other_end.contains(hash) || ceded_until.is_some_and(|until| !self.has_reached(*until))
    }

    /// On their commitment, twins that we received share a script, and all bear the earliest expiry.
    fn last_expiry(&self, htlc: PastHtlc) -> u32 {
        let listed = self.circumstances.record.states().flat_map(|state| state.live_htlcs());
        listed
            .filter(|twin| twin.direction == htlc.direction && twin.payment_hash == htlc.payment_hash)
            .fold(htlc.cltv_expiry, |last, twin| last.max(twin.cltv_expiry))
    }

    fn note_opening(&mut self, outpoint: OutPoint, spend: &Spend) {
        let input = spend.transaction.input.iter().find(|input| input.previous_output == outpoint);
        self.result.opened.extend(input.and_then(|input| self.closure.opened_by(input)));
    }

    fn second_stage(&mut self, outpoint: OutPoint, spend: &Spend) {
        let mut inputs = spend.transaction.input.iter();
        let Some(index) = inputs.position(|input| input.previous_output == outpoint) else { return };
        // The signature that an HTLC transaction needs ties its output to its input's position, however
        // many of them one transaction merges.
        let Some(output) = spend.transaction.output.get(index) else { return };
        if output.script_pubkey == self.closure.delayed_script {
            self.delayed_output(
                (Path::SecondStage, outpoint.vout),
                OutPoint::new(spend.txid, index as u32),
                output.value,
                spend.height,
            );
        }
    }

    fn watch(&mut self, outpoint: OutPoint) -> Option<&'a Fate> {
        self.result.watched.insert(outpoint);
        let fate = self.case.fates.get(&outpoint);
        match fate {
            Some(Fate::Spent(spend)) => self.buried_at = self.buried_at.max(spend.height + BURIED),
            Some(Fate::Unspent) => {}
            Some(Fate::Unknown) | None => self.result.is_partial = true,
        }
        fate
    }

    /// If not, asks to be woken then.
    fn has_reached(&mut self, height: u32) -> bool {
        let reached = self.circumstances.height >= height;
        if !reached {
            self.result.wake = Some(self.result.wake.map_or(height, |wake| wake.min(height)));
        }
        reached
    }

    /// `due` is for an output that the counterparty can also take.
    fn add(&mut self, (path, position): (Path, u32), swept: Swept, deadline: u32, due: Option<u32>) {
        let weight = match (path, swept.lock) {
            (Path::HtlcTransaction { .. }, Lock::Htlc(_, preimage)) => {
                HtlcClaim { vout: position, preimage }.weight() + DELAYED_INPUT_WEIGHT
            }
            _ => swept.lock.input_weight(),
        };
        self.claimable.push(Claimable { swept, path, position, weight, deadline, due });
    }

    /// `None` if the outputs are dust.
    fn claim(&self, batch: &[Claimable], percent_left: u64) -> Option<Claim> {
        let &Circumstances { record, params, sweep_script, .. } = self.circumstances;
        let mut stake = Stake { percent_left, ..Stake::NONE };
        for output in batch {
            match output.due {
                Some(due) => {
                    let last_block = match output.swept.lock {
                        Lock::Htlc(htlc, _) => self.last_block(htlc),
                        _ => due,
                    };
                    stake.contested.push(Contested { value: output.swept.value, due, last_block });
                }
                None => stake.add_balance(output.swept.value),
            }
        }
        let inputs: Vec<_> = batch.iter().map(|output| output.swept).collect();
        let (key, deadline) =
            (Key::of_batch(record.id, inputs[0]), batch.iter().map(|output| output.deadline).min()?);
        match (&self.closure.kind, batch[0].path) {
            (Kind::Holder(state), Path::HtlcTransaction { .. }) => {
                Claim::htlcs(key, state, &inputs, stake, deadline)
            }
            _ => {
                let keys = Keys::Channel(record.id, params.clone());
                let recipe = Recipe::Sweep { keys, basis: self.basis, inputs };
                Claim::sweep(key, recipe, sweep_script, stake, deadline)
            }
        }
    }

    fn finish(mut self) -> Assessment {
        let is_penalty = self.is_revoked();
        let rate = self.circumstances.market.map_or(FeeRate::ZERO, |market| market.grouping_rate(is_penalty));
        let contested = self.claimable.iter().filter(|output| output.due.is_some());
        let open = self.waiting_htlcs + contested.map(|output| output.swept.value).sum();
        let fees_paid = self.circumstances.fees_paid;
        let mined = self.case.fates.iter().filter(|(_, fate)| matches!(fate, Fate::Spent(_)));
        let mined = mined.map(|(outpoint, _)| *outpoint).collect();
        let batches = batches(
            &self.claimable,
            &self.case.spends,
            &mined,
            (rate, self.circumstances.height),
            is_penalty,
            self.circumstances.reserved,
        );
        self.result.claims =
            batches.iter().filter_map(|batch| self.claim(batch, fees_paid.percent_left(open))).collect();
        self.result.waiting = self.result.wake.is_some() || self.result.is_partial;
        let is_idle = self.result.claims.is_empty() && !self.result.waiting;
        self.result.resolved = is_idle && self.closure.is_complete() && self.has_reached(self.buried_at);
        self.result
    }
}
