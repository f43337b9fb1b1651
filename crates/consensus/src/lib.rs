//! One replica: it accepts updates, freezes channels, catches up and rejoins, with a file for each of its roles.
//!
//! Nothing here does I/O or reads a clock. Events go in and effects come out, so the same code runs in the server
//! and in the seeded simulator.

mod answers;
mod close;
mod core;
mod effects;
mod health;
mod job;
mod membership;
mod repair;
mod requests;
mod serve;
mod surroundings;
mod tails;
mod trust;

use std::{mem, sync::Arc};

use channel::ChannelName;
use quorum::{
    Address, Body, ChainStatus, Change, Condition, Date, Event, Image, Intent, Message, Meta, ReplicaSet,
    Request, SettingsReport, Time, Vector, marks_for_setback, replicas,
};
use signer::Signer;

pub(crate) use self::repair::mender::RowCount;
pub use self::{
    close::books::{Asker, Question},
    effects::{Action, Effects, Notice},
    health::rest::RESTING_TICK,
    job::{Job, Outcome},
    membership::{
        exclusion::EXCLUDE_AFTER,
        moves::{Fitness, REVIEW_MOVES_EVERY},
    },
    repair::{pages::SCAN_CHANNELS, shipping::LeastShipped, turn::TURN_WORK},
    trust::{
        marks::{MarkCall, MarkReply, MarkRequest, ObjectVersion},
        trust_log::TrustState,
    },
};
use self::{
    close::{
        freezer::Freezer,
        rounds::{Phase, Purpose, Rounds},
    },
    core::Core,
    membership::{birth::Unborn, exclusion::Exclusion, twins::Twins},
    repair::{catch_up::CatchUp, mender::Mender, pages::Pages},
    serve::event_log::EventLog,
    trust::{
        proof_wait::ProofWait,
        rejoin::{Herald, Rejoin},
        trusted::{Evidence, Trusted},
    },
};
use crate::job::{Finding, Work};

/// Feed it events, then carry out [`Replica::take_effects`].
pub struct Replica {
    core: Core,
    rounds: Rounds,
    freezer: Freezer,
    mender: Mender,
    undelivered: health::hung::Undelivered,
    catch_up: CatchUp,
    pages: Pages,
    rejoin: Option<Rejoin>,
    herald: Herald,
    origins: membership::kinship::Origins,
    exclusion: Exclusion,
    proof_wait: ProofWait,
    twins: Twins,
    moves: membership::moves::Moves,
    progress: membership::successor::Progress,
    trust_log: trust::trust_log::TrustLog,
    /// The peers of this birth that are of another cluster all the same.
    strangers: ReplicaSet,
    unborn: Option<Unborn>,
    facts: serve::facts::Incoming,
    demand: serve::demand::Demand,
    saving: health::saving::Saving,
    events: EventLog,
    findings: close::on_chain::Findings,
    chain: ChainStatus,
    settings: SettingsReport,
    pulses: health::vitals::Pulses,
    contacts: serve::contacts::Contacts,
}

impl Replica {
    /// `random_seed` must be new at every start: it keeps incarnations and ballots unique.
    pub fn new(
        index: u8,
        signer: Arc<Signer>,
        image: Image,
        condition: Condition,
        random_seed: u64,
        now: Time,
        date: Date,
    ) -> Self {
        // Release 0.3.0 could leave a store trusted in a life that its peers exclude.
        let is_retired = image.meta.vector.of(index).is_retired();
        let must_rejoin = is_retired || !image.resumptions.contested().is_empty();
        let condition =
            if condition == Condition::Exact && must_rejoin { Condition::Unproven } else { condition };
        let proven = condition == Condition::Witnessed && image.meta.trusted && !must_rejoin;
        let closing: Vec<_> =
            image.channels.unordered().filter(|record| record.seal.is_some()).cloned().collect();
        let mut core = Core::new(index, signer, image, random_seed, now);
        marks_for_setback(&core.image).into_iter().for_each(|mark| core.commit(mark));
        // Only such a store can be an image that nothing exposes.
        if matches!(condition, Condition::Unproven | Condition::Unwitnessed) {
            core.started_on = date;
        }
        if !proven {
            core.trusted = Trusted::waiting(condition, &core.image.meta);
        }
        core.opened_blank = condition == Condition::Blank;
        let mut replica = Self {
            rounds: Rounds::default(),
            freezer: Freezer::default(),
            catch_up: CatchUp::default(),
            mender: Mender::default(),
            undelivered: health::hung::Undelivered::default(),
            pages: Pages::default(),
            rejoin: None,
            herald: Herald::default(),
            origins: membership::kinship::Origins::default(),
            exclusion: Exclusion::new(now),
            proof_wait: ProofWait::new(&core, proven, condition),
            twins: Twins::default(),
            moves: membership::moves::Moves::new(now),
            progress: membership::successor::Progress::new(now),
            trust_log: trust::trust_log::TrustLog::default(),
            strangers: ReplicaSet::default(),
            unborn: None,
            facts: serve::facts::Incoming::default(),
            demand: serve::demand::Demand::default(),
            saving: health::saving::Saving::default(),
            events: EventLog::new(core.run, &core.census),
            findings: close::on_chain::Findings::default(),
            chain: ChainStatus::default(),
            settings: SettingsReport::default(),
            pulses: health::vitals::Pulses::default(),
            contacts: serve::contacts::Contacts::default(),
            core,
        };
        trust::tripwire::tell_watcher(&mut replica.core);
        let Core { effects, image, .. } = &mut replica.core;
        effects.now.extend(image.added_nodes.keys().map(|node| Action::Notify(Notice::AddedNode(*node))));
        if replica.core.image.meta.birth.is_some() {
            membership::birth::take_up_birth(&mut replica.core);
            if !proven {
                replica.rejoin = Some(Rejoin::begin(&mut replica.core, condition == Condition::Blank));
            }
        } else {
            replica.unborn = Some(Unborn::begin(&mut replica.core, condition));
        }
        replica.core.seal_changes.extend(closing.into_iter().map(|record| (record.id, false)));
        replica.tick_roles(now);
        replica
    }

    /// The shell must have checked [`Request::allowed_for`] the sender's role, and put a client's node in its head.
    pub fn receive(&mut self, now: Time, from: Address, message: Message) {
        self.core.now = now;
        self.core.rest.hear(now, &message.body);
        if self.moves.tenancy != quorum::Tenancy::Holding {
            return self.receive_copy(from, message);
        }
        if !self.shares_birth(from, &message.head) {
            self.receive_from_stranger(from, message);
            return self.follow_up();
        }
        let mut asker = message.head;
        let node = asker.node.unwrap_or_default();
        if let Address::Replica(peer) = from {
            self.strangers.remove(peer);
            if !self.twins.admit(&mut self.core, peer, &message) {
                return;
            }
            self.merge_vector(&message.head.vector);
            self.core.hear_of_writer(node, asker.writer.unwrap_or_default());
            // A peer speaks of that node, and not for it.
            (asker.node, asker.writer) = (None, None);
        }
        match (message.body, from) {
            (Body::Request(request), _) => {
                self.serve(self.core.reply_about(node, from, message.id), &asker, request)
            }
            // As if it were lost. Once in the log, such a tail would stop this replica when it settled.
            (Body::Answer(answer), _) if answer.copies().iter().any(|copy| copy.record.has_stray_tail()) => {}
            (Body::Answer(answer), Address::Replica(peer)) => {
                self.hear(peer, message.id, &message.head, answer)
            }
            (Body::Answer(_), Address::Client(_)) => {}
        }
        self.follow_up();
    }

    /// Takes the messages of one packet, which costs less than taking each alone.
    pub fn receive_all(&mut self, now: Time, from: Address, messages: &mut Vec<Message>) {
        if messages.len() > 1 {
            let named = messages.iter().filter_map(|message| match &message.body {
                Body::Request(Request::Update(proposal, _)) => Some(proposal.update.channel),
                Body::Request(Request::Facts(set)) => Some(set.channel),
                _ => None,
            });
            quorum::read_ahead(named.filter_map(|id| self.core.image.channels.get(&id)).map(Arc::as_ref));
        }
        messages.drain(..).for_each(|message| self.receive(now, from, message));
    }

    /// To be called every few milliseconds, or every [`RESTING_TICK`] while it [rests](Replica::is_resting).
    pub fn tick(&mut self, now: Time) {
        self.core.now = now;
        if self.take_tick() {
            self.tend_marks();
            self.tick_roles(now);
        }
    }

    fn tick_roles(&mut self, now: Time) {
        self.core.now = now;
        let pings = self.take_ping();
        let core = &mut self.core;
        if pings {
            core.turn_to_next_node();
            replicas().for_each(|peer| core.ask(peer, core.run, Request::Ping));
            if self.unborn.is_some() {
                core.peers().for_each(|peer| core.ask(peer, 0, Request::Lineage));
            }
        }
        if self.unborn.is_some() {
            return;
        }
        self.demand.tick(now);
        self.catch_up.hear_load(self.demand.load);
        core.hashes.renew_allowances();
        self.facts.write(core);
        core.flush_old_receipts();
        self.saving.tick(core);
        self.proof_wait.tick(core);
        self.rounds.tick(core);
        if core.disk.is_hung {
            return self.follow_up();
        }
        self.mender.tick(core);
        repair::value_mender::tick(core);
        self.freezer.tick(core, &mut self.rounds);
        self.pages.go_on(core);
        if let Some(rejoin) = &mut self.rejoin
            && self.moves.tenancy != quorum::Tenancy::Superseded
        {
            rejoin.tick(core);
        }
        self.exclusion.tick(core);
        self.herald.tick(core);
        self.origins.tick(core);
        trust::suspicions::start_looks(core, &mut self.rounds);
        repair::missed::start_looks(core, &mut self.rounds);
        self.catch_up();
        self.follow_up();
    }

    fn catch_up(&mut self) {
        // A rejoin that is getting on copies everything anyway.
        let follow_peers = self.is_new_successor()
            || self.rejoin.as_ref().is_none_or(|rejoin| rejoin.is_stuck(self.core.now));
        if trust::tripwire::keeps_apart(&self.core) {
            return;
        }
        self.catch_up.is_successor = self.is_new_successor();
        self.catch_up.tick(&mut self.core, follow_peers);
    }

    /// Goes on with what did not fit in the last turn.
    fn next_turn(&mut self) {
        self.core.turn.hear_job();
        if !self.core.disk.is_hung {
            self.pages.go_on(&mut self.core);
            self.catch_up();
            self.turn_pages();
        }
    }

    pub fn finished(&mut self, now: Time, outcome: Outcome) {
        self.core.now = now;
        match outcome.0 {
            Finding::Verdicts(verdicts) => {
                verdicts.iter().for_each(|v| serve::acceptor::judge(&mut self.core, v))
            }
            Finding::Copied(reply, answer, verdicts) => {
                verdicts.iter().for_each(|verdict| serve::acceptor::judge(&mut self.core, verdict));
                repair::source::send_copies(&mut self.core, reply, *answer);
            }
            Finding::Facts(offered) => self.facts.checked.extend(offered),
            Finding::Rows(reply, channel, rows) => repair::mender::send(&mut self.core, reply, channel, rows),
            Finding::Counted(count) => self.mender.counted(&mut self.core, *count),
            Finding::Packed(reply, shipment) => repair::shipping::send(&mut self.core, reply, shipment),
            Finding::Adopted { id, is_stored } => {
                repair::shipping::adopted(&mut self.core, id, is_stored);
                self.turn_pages();
            }
            Finding::NextTurn => self.next_turn(),
        }
        self.follow_up();
    }

    pub fn take_effects(&mut self) -> Effects {
        mem::take(self.effects())
    }

    /// The same in place, for a shell that empties the lists and so lets their memory be used again.
    pub fn effects(&mut self) -> &mut Effects {
        self.facts.send_on(&mut self.core);
        self.follow_hashes();
        self.tell_outcomes();
        trust::resumptions::count_copies(&mut self.core);
        if self.core.turn.end(self.core.now, !self.core.trusted.every_channel()) {
            self.core.work_now(self.core.reply_to(Address::Replica(self.core.index), 0), Work::NextTurn);
        }
        self.follow_rest();
        &mut self.core.effects
    }

    /// Starts a majority round that ends in [`Notice::Looked`]. Without `trusted_only`, doubted replicas
    /// count too, which is enough to claim the outputs of a confirmed commitment and for nothing else.
    pub fn look(&mut self, now: Time, id: ChannelName, trusted_only: bool, token: u64) {
        self.core.now = now;
        // A doubted replica makes only the round that doubted ones may join.
        if trusted_only && !self.core.trusted.channel(id) && !self.relies_on_peers() {
            let refused = Notice::Looked { token, id, view: None, is_flushed: false };
            return self.core.effects.now.push(Action::Notify(refused));
        }
        self.rounds.queue(id, Purpose::Watch { token }, Phase::Look { trusted_only });
        self.follow_up();
    }

    /// It is full and doubted. Its looks count only its trusted peers, and they have to freeze for it.
    pub fn relies_on_peers(&self) -> bool {
        repair::missed::relies_on_peers(&self.core)
    }

    /// Freezes the channel, when it is this replica's turn. The caller must have found its reason in a
    /// trusted look. With no majority nothing happens, and the caller must try again.
    pub fn freeze(&mut self, now: Time, id: ChannelName, intent: Intent) {
        self.freeze_for(now, id, intent, Vec::new());
    }

    /// The same, unless there are `htlcs` and all of them have gone by its turn.
    pub fn freeze_for(&mut self, now: Time, id: ChannelName, intent: Intent, htlcs: Vec<channel::Htlc>) {
        self.core.now = now;
        self.freezer.want_for(&mut self.core, &mut self.rounds, id, intent, htlcs);
        self.follow_up();
    }

    /// The same for a channel whose funding is spent by a close that its record explains. That freeze waits for no proof.
    pub fn freeze_closed(&mut self, now: Time, id: ChannelName, intent: Intent) {
        self.core.now = now;
        self.freezer.want_closed(&mut self.core, &mut self.rounds, id, intent);
        self.follow_up();
    }

    /// What this replica holds now, some of which may not be flushed yet.
    pub fn image(&self) -> &Image {
        &self.core.image
    }

    /// Whether its store was found empty, damaged, old or unwitnessed, and has not been rebuilt yet.
    pub fn is_lost(&self) -> bool {
        self.core.is_lost()
    }

    pub fn live_peers(&self, now: Time) -> Vec<u8> {
        self.core.peers().filter(|peer| self.core.liveness.is_live(*peer, now)).collect()
    }

    pub fn serving_peers(&self, now: Time) -> quorum::ReplicaSet {
        self.core.peers().filter(|peer| self.core.liveness.says_it_serves(*peer, now)).collect()
    }

    /// Every answer waits for the flush, so none is given under a vector that a crash could take back.
    fn merge_vector(&mut self, theirs: &Vector) {
        let (mine, me) = (self.core.vector(), self.core.index);
        let vector = mine.merged(theirs);
        if vector != mine {
            // In one record, or a crash could leave the store trusted in a life that is not its own.
            let is_outlived = vector.of(me) != mine.of(me);
            let trusted = self.core.image.meta.trusted && !is_outlived;
            self.core.commit(Change::Meta(Meta { vector, trusted, ..self.core.image.meta }));
            if is_outlived {
                self.doubt(false);
            }
        }
    }

    /// A store that knows nothing of its replica's last rejoin is an old one, and counts as lost.
    fn merge_rejoined(&mut self, theirs: &Vector) {
        let (meta, me) = (self.core.image.meta, self.core.index);
        let rejoined = meta.rejoined.merged(theirs);
        if rejoined != meta.rejoined {
            if rejoined.of(me) != meta.rejoined.of(me) {
                tails::displaced_tails::meet_stand_in(&mut self.core, rejoined.of(me));
            }
            let meta = self.core.image.meta;
            // In one record, or a crash could leave the store with no sign that it is old.
            let is_superseded = rejoined.of(me) != meta.rejoined.of(me);
            let is_exposed = is_superseded && meta != meta.lost();
            let meta = if is_exposed { meta.lost() } else { meta };
            self.core.commit(Change::Meta(Meta { rejoined, ..meta }));
            // One that was lost already has to look at its tails again before it gives another page.
            if is_exposed || (is_superseded && !self.core.doubted_tails.is_empty()) {
                self.doubt(true);
            }
        }
    }

    fn doubt(&mut self, blank: bool) {
        if self.core.trusted.has(Evidence::Exact) {
            self.core.trusted.set_evidence(Evidence::Unvouched);
        }
        self.rejoin = Some(Rejoin::begin(&mut self.core, blank));
    }

    fn turn_pages(&mut self) {
        match &mut self.rejoin {
            Some(rejoin) => rejoin.tick(&mut self.core),
            None => self.exclusion.copy(&mut self.core),
        }
    }

    /// Passes on what one role has left for another.
    fn follow_up(&mut self) {
        tails::late_tails::look_after_takeover(&mut self.core, &mut self.rounds);
        while let Some(ended) = self.rounds.next_ended(&mut self.core) {
            let core = &mut self.core;
            match ended.purpose {
                Purpose::Watch { token } => {
                    let view = ended.result.ok().map(|agreed| Arc::new(agreed.view));
                    let notice = Action::Notify(Notice::Looked {
                        token,
                        id: ended.id,
                        view,
                        is_flushed: !core.disk.is_hung,
                    });
                    if core.disk.is_hung {
                        core.effects.now.push(notice);
                    } else {
                        self.undelivered.note(token, ended.id);
                        core.effects.after_flush.push(notice);
                    }
                }
                Purpose::Suspicion => {
                    self.settle_suspicion(ended.id, ended.result.ok().map(|agreed| agreed.view))
                }
                Purpose::Missed => {
                    let view = ended.result.ok().map(|agreed| agreed.view);
                    view.iter().for_each(|view| self.tell_taken_back(view));
                    repair::missed::looked(&mut self.core, ended.id, view)
                }
                Purpose::Settling => {}
                Purpose::Freeze => self.freezer.advance(core, &mut self.rounds, ended),
            }
        }
        let core = &mut self.core;
        for (id, was_frozen) in mem::take(&mut core.seal_changes) {
            tails::displaced_tails::keep_shares_if_frozen_short(core, id);
            trust::proof_wait::release_if_frozen(core, id);
            if let Some((state, _)) = core.record(id).frozen().filter(|_| !was_frozen) {
                self.events.push(Event::Frozen { channel: id, holder_number: state.holder_number() });
            }
            self.freezer.seal_changed(core, id);
        }
        match trust::tripwire::keeps_apart(core) {
            true => core.lacking.clear(),
            false => self.catch_up.fetch_urgent(core),
        }
        self.proof_wait.follow(core);
        self.trust_log.follow(core);
        if core.trusted.everything() && self.rejoin.take().is_some() {
            // Until its next ping, a peer would go on refusing closes for want of a majority.
            self.pong_to_peers();
        }
    }
}
