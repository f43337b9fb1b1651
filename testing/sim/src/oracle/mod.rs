//! Sees every message, write and result, and works out for itself what is true.
//!
//! It judges by what *could* be put together from the messages sent, lost ones too, and not by what a
//! client happened to receive.

mod disks;
mod duties;
mod losses;
mod nodes;
mod results;
mod tails;
mod values;
mod wire;

use std::{collections::BTreeMap, rc::Rc, sync::Arc};

use channel::{ChannelName, ChannelState, Digest, HistoryRow, PaymentHash, Step, Update};
use counterparty::State;
use quorum::{Address, Birth, Channel, Fact, REPLICAS, ReplicaSet, Stamp, Time, Vector};
use rustc_hash::{FxHashMap, FxHashSet};
use signer::Signer;

pub use self::{
    disks::Disk,
    nodes::{channel_named_by, channel_of, channels_shown_by},
    results::Asked,
};
use self::{
    results::{Look, Node},
    values::ValueTruth,
    wire::{Answers, Election},
};
use crate::record::Record;

pub struct Oracle {
    record: Rc<Record>,
    signer: Arc<Signer>,
    channels: BTreeMap<ChannelName, Truth>,
    values: ValueTruth,
    steps: FxHashMap<Digest, KnownStep>,
    /// The step of each update that has been sent.
    step_of: FxHashMap<Digest, Digest>,
    /// How many operations have been asked for.
    asks: u64,
    false_facts: FxHashSet<Fact>,
    by_node: nodes::Nodes,
    birth: Option<Birth>,
    /// The newest rejoin that any store of each replica has flushed.
    rejoined: Vector,
    /// The newest incarnation in which an old copy of each replica's disk has voted, before its rejoin ended.
    voted: Vector,
    /// How often a sound disk of each replica has flushed what a copy of it in the same life would lack.
    flushes: [u64; REPLICAS],
    /// Some disk has had no room for updates.
    has_lacked_room: bool,
    disks: [Disk; REPLICAS],
    /// The rows of history, by `seq`, that only disks which had lost data can have held at some time.
    rows_maybe_lost: FxHashSet<(ChannelName, u64)>,
    updates: FxHashMap<Digest, Answers>,
    /// The update that each request carried, by asker and request id.
    attempts: FxHashMap<(Address, u64), (Digest, Stamp)>,
    /// Who has told each look that it accepts a tail.
    acceptances: FxHashMap<((Address, u64), Vector, Stamp), ReplicaSet>,
    /// Who has told any look of its share in an attempt.
    shares: FxHashMap<(Digest, quorum::AttemptId), ReplicaSet>,
    elections: FxHashMap<(Address, u64), Election>,
    nodes: BTreeMap<u64, Node>,
    looks: FxHashMap<(u8, u64), Look>,
    /// The newest `seq` saved when a replica's last trusted look at a channel began, or the one before if the look
    /// showed it only as a tail.
    looked_from: FxHashMap<(u8, ChannelName), u64>,
    /// When each replica's look was first sent, and who has answered it.
    looks_sent: FxHashMap<(Address, u64), (Time, ReplicaSet)>,
    last_majority: [Option<(Time, Time)>; REPLICAS],
    shown_preimages: FxHashSet<(channel::NodeId, PaymentHash)>,
    /// Their commitments whose revocations have been sent as facts.
    shown_revocations: FxHashSet<(ChannelName, u64)>,
}

/// What is true of one channel.
#[derive(Default)]
struct Truth {
    /// By `seq`. An update is saved from the moment that its secret can be had, or a look can call it saved.
    saved: Vec<Arc<ChannelState>>,
    /// The stamp under which the newest was saved.
    stamp: Stamp,
    history: Vec<HistoryRow>,
    /// The secrets of our commitments below this number can be had.
    revoked: u64,
    /// The state for which three votes exist.
    frozen: Option<Arc<ChannelState>>,
    /// Three votes exist for no state at all.
    is_void: bool,
    /// Acknowledged, and still of use.
    facts: Vec<Fact>,
    /// The HTLCs that were saved before anybody had their preimage.
    before_preimage: Vec<channel::Htlc>,
    /// The received HTLCs whose hash the node has offered since, so that it may have paid for them.
    forwarded: Vec<channel::Htlc>,
    /// By `seq`.
    ended_offers: Vec<policy::EndedOffers>,
    /// Orders and reasons to close, less the orders that were refused.
    reasons_to_close: u32,
    was_asked_to_cooperate: bool,
    sealed: bool,
    was_sealed_undated: bool,
    /// A client has been told that its forced close is under way.
    is_forced: bool,
    /// Closed, with everything of ours swept and buried.
    finished: bool,
    pruned: bool,
}

struct KnownStep {
    state: State,
    valid: bool,
    /// How often it was asked for and not refused.
    wanted: u32,
    /// It is part of a saved or a frozen state.
    taken: bool,
    fate: tails::Fate,
}

impl Oracle {
    pub fn new(record: Rc<Record>, signer: Arc<Signer>) -> Self {
        Self {
            rows_maybe_lost: FxHashSet::default(),
            record,
            signer,
            channels: BTreeMap::new(),
            values: ValueTruth::default(),
            steps: FxHashMap::default(),
            step_of: FxHashMap::default(),
            asks: 0,
            false_facts: FxHashSet::default(),
            by_node: nodes::Nodes::default(),
            birth: None,
            rejoined: Vector::default(),
            voted: Vector::default(),
            flushes: [0; REPLICAS],
            has_lacked_room: false,
            disks: Default::default(),
            updates: FxHashMap::default(),
            attempts: FxHashMap::default(),
            acceptances: FxHashMap::default(),
            shares: FxHashMap::default(),
            elections: FxHashMap::default(),
            nodes: BTreeMap::new(),
            looks: FxHashMap::default(),
            looked_from: FxHashMap::default(),
            looks_sent: FxHashMap::default(),
            last_majority: Default::default(),
            shown_preimages: FxHashSet::default(),
            shown_revocations: FxHashSet::default(),
        }
    }

    /// Every step must be introduced before it is submitted.
    pub fn introduce(&mut self, step: &Step, state: &State, valid: bool) {
        let known =
            || KnownStep { state: state.clone(), valid, wanted: 0, taken: false, fate: Default::default() };
        self.steps.entry(Digest::of(step)).or_insert_with(known);
    }

    pub fn planned(&self, step: &Step) -> &State {
        &self.steps[&Digest::of(step)].state
    }

    pub fn mark_false(&mut self, fact: Fact) {
        self.false_facts.insert(fact);
    }

    pub fn close_ordered(&mut self, id: ChannelName) {
        self.truth(id).reasons_to_close += 1;
    }

    pub fn has_saved_a_channel(&self) -> bool {
        self.channels.values().any(|truth| !truth.saved.is_empty() && !truth.finished)
    }

    /// A cooperative close was asked for, and nobody has been told of a forced one.
    pub fn is_only_cooperative(&self, id: ChannelName) -> bool {
        self.channels.get(&id).is_some_and(|truth| truth.was_asked_to_cooperate && !truth.is_forced)
    }

    pub fn was_sealed_undated(&self, id: ChannelName) -> bool {
        self.channels.get(&id).is_some_and(|truth| truth.was_sealed_undated)
    }

    pub fn frozen(&self, id: ChannelName) -> Option<&Arc<ChannelState>> {
        self.channels.get(&id)?.frozen.as_ref()
    }

    /// The counterparty's side of the newest saved update.
    pub fn newest_planned(&self, id: ChannelName) -> Option<&State> {
        Some(&self.step(self.channels.get(&id)?.saved.last()?)?.state)
    }

    /// The same for the highest number saved. A twin may have signed the number before it again since.
    pub fn furthest_planned(&self, id: ChannelName) -> Option<&State> {
        let saved = self.channels.get(&id)?.saved.iter();
        saved.filter_map(|state| Some(&self.step(state)?.state)).max_by_key(|state| state.number())
    }

    /// The same for the newest update that left both sides at one number.
    pub fn newest_whole(&self, id: ChannelName) -> Option<&State> {
        let mut saved = self.channels.get(&id)?.saved.iter();
        Some(&self.step(saved.rfind(|state| state.holder_number() == state.counterparty_number())?)?.state)
    }

    fn truth(&mut self, id: ChannelName) -> &mut Truth {
        self.channels.entry(id).or_default()
    }

    fn step(&self, state: &ChannelState) -> Option<&KnownStep> {
        self.steps.get(self.step_of.get(&state.digest)?)
    }

    fn is_valid(&self, state: &ChannelState) -> bool {
        self.step(state).is_some_and(|step| step.valid)
    }

    /// Somebody who had collected every answer could now have the secrets of our commitments below `revoked`.
    fn released(&mut self, update: &Update, digest: Digest, stamp: Stamp, revoked: u64) {
        let (id, seq) = (update.channel, update.seq);
        let truth = self.channels.entry(id).or_default();
        if let Some(earlier) = truth.saved.get(seq as usize) {
            require!(
                self.record,
                earlier.digest == digest,
                "strict order",
                "two updates {seq} of {id} are saved"
            );
            return;
        }
        let previous = truth.saved.last().map(Arc::as_ref);
        let state = match ChannelState::apply(previous, update, digest) {
            Ok(state) => Arc::new(state),
            Err(why) => {
                return self.record.fail("strict order", format!("update {seq} of {id} is saved: {why}"));
            }
        };
        note!(self.record, "SAVED {id} seq {seq}");
        truth.history.extend(state.history_row(previous));
        truth.revoked = truth.revoked.max(revoked);
        truth.facts.retain(|fact| is_of_use(fact, &state));
        let ended = truth.ended_offers.last().cloned().unwrap_or_default();
        truth.ended_offers.push(ended.after_in(previous, &update.step));
        truth.saved.push(state.clone());
        truth.stamp = stamp;
        let (revoked, ours) = (truth.revoked, state.holder_number().unwrap_or(0));
        require!(self.record, !truth.pruned, "only a finished channel is pruned", "{id} saves update {seq}");
        require!(self.record, !truth.is_void, "a freeze keeps every saved update", "{id} is void");
        self.record.path(truth.sealed, "an update is saved beside a seal");
        require!(self.record, revoked <= ours, "no revoked state is frozen", "{id} revokes its newest state");
        require!(
            self.record,
            self.is_valid(&state),
            "no secret for an invalid update",
            "update {seq} of {id}"
        );
        self.record.path(self.has_rival_tail(&state), "an update is saved beside a rival tail");
        self.took(&state);
        self.note_forwards(id);
        self.check_frozen(id);
        self.check_held(id);
    }

    /// Three votes for this state exist.
    fn certified(&mut self, state: &Arc<ChannelState>) {
        let (id, seq) = (state.id, state.seq);
        let truth = self.channels.entry(id).or_default();
        if let Some(earlier) = &truth.frozen {
            return require!(
                self.record,
                earlier == state,
                "one frozen state",
                "{id}: {} and {seq}",
                earlier.seq
            );
        }
        require!(self.record, !truth.is_void, "one frozen state", "{id}: none and {seq}");
        note!(self.record, "FROZEN {id} seq {seq}");
        self.record.path(seq as usize == truth.saved.len(), "frozen at an update that is not saved");
        truth.frozen = Some(state.clone());
        require!(self.record, self.is_valid(state), "no freeze at an invalid update", "update {seq} of {id}");
        self.took(state);
        self.check_frozen(id);
        self.check_held(id);
    }

    /// Three votes for no state exist.
    fn voided(&mut self, id: ChannelName) {
        let truth = self.channels.entry(id).or_default();
        note!(self.record, "VOID {id}");
        truth.is_void = true;
        self.record.path(true, "a freeze finds no state");
        require!(self.record, truth.frozen.is_none(), "one frozen state", "{id}: a state and none");
        require!(self.record, truth.saved.is_empty(), "a freeze keeps every saved update", "{id} is void");
        self.check_held(id);
    }

    fn took(&mut self, state: &ChannelState) {
        let Some(step) = self.step_of.get(&state.digest).and_then(|step| self.steps.get_mut(step)) else {
            return;
        };
        let (id, seq) = (state.id, state.seq);
        let comes_back = !std::mem::replace(&mut step.taken, true) && step.fate.is_written_off;
        require!(
            self.record,
            !comes_back,
            "a step that was refused or not shown stays undone",
            "update {seq} of {id}"
        );
        require!(self.record, step.wanted > 0, "refused changes nothing", "update {seq} of {id} was refused");
    }

    fn check_frozen(&self, id: ChannelName) {
        let truth = &self.channels[&id];
        let Some(frozen) = &truth.frozen else { return };
        let number = frozen.holder_number().unwrap_or(0);
        require!(
            self.record,
            number >= truth.revoked,
            "no revoked state is frozen",
            "{id} at commitment {number}"
        );
        let newest = truth.saved.last().map_or(Digest::NONE, |state| state.digest);
        let (is_current, seq) = (frozen.digest == newest || frozen.previous == newest, frozen.seq);
        require!(self.record, is_current, "a freeze keeps every saved update", "{id} is frozen at {seq}");
    }

    /// For any record that leaves a replica.
    fn check_shown(&self, record: &Channel) {
        let is_sound = record.tail.as_ref().is_none_or(|tail| self.is_valid(&tail.state));
        require!(self.record, is_sound, "no invalid tail is shown", "channel {}", record.id);
    }
}

/// Whether a fact says more than this state does, of something that the state still needs.
fn is_of_use(fact: &Fact, state: &ChannelState) -> bool {
    match fact {
        Fact::Revocation(revocation) => revocation.number >= state.revocations.count(),
        Fact::KeepUntil(count) => state.seq + 1 < *count,
        Fact::Fee(_)
        | Fact::HeldClose(_)
        | Fact::Doubt(_)
        | Fact::Failed(_)
        | Fact::Claimed(_)
        | Fact::PartlyPaid(_)
        | Fact::Ending { .. } => true,
        // No client saves one. Each record's are checked as it is written.
        Fact::EndedOffer(_) | Fact::OutlastedWait | Fact::Label { .. } => false,
        Fact::Preimage(preimage) => {
            let hash = preimage.hash();
            state.live_htlcs().any(|htlc| htlc.payment_hash == hash)
        }
    }
}

/// Whether the record holds this saved state, or one that came after it.
fn holds_state(record: &Channel, state: &ChannelState) -> bool {
    let in_tail = record.tail.as_ref().is_some_and(|tail| tail.state.digest == state.digest);
    record.pruned || record.saved_count() > state.seq || in_tail
}

fn holds_fact(record: &Channel, fact: &Fact) -> bool {
    record.pruned || record.facts.contains(fact)
}
