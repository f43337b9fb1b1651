//! One replica, with a file for each of its roles.

mod acceptor;
mod advice;
mod birth;
mod catch_up;
mod census;
mod change_log;
mod core;
mod decisions;
mod demand;
mod epochs;
mod event_log;
mod exclusion;
mod facts;
mod fetcher;
mod forks;
mod freezer;
mod hashes;
mod height;
mod hung;
mod kinship;
mod mender;
mod merge;
mod on_chain;
mod orders;
mod pages;
mod proof_wait;
mod rejoin;
mod rejoin_quorum;
mod rounds;
mod saving;
mod setback;
mod source;
mod trusted;
mod turn;
mod twins;
mod unsettled;
mod values;
mod vitals;
mod voter;

use std::{mem, sync::Arc, time::Duration};

use channel::{ChannelId, Flag, Limits};
use signer::Signer;

pub(crate) use self::values::VALUE_BYTES_PER_ANSWER;
use self::{
    birth::Unborn,
    catch_up::CatchUp,
    core::Core,
    event_log::EventLog,
    exclusion::Exclusion,
    fetcher::Fetched,
    freezer::Freezer,
    mender::Mender,
    merge::Merge,
    orders::Order,
    pages::Pages,
    proof_wait::ProofWait,
    rejoin::{Herald, Rejoin},
    rounds::{Phase, Purpose, Rounds},
    setback::Recovery,
    twins::Twins,
};
pub use self::{exclusion::EXCLUDE_AFTER, pages::SCAN_CHANNELS, proof_wait::PROOF_WAIT, turn::TURN_WORK};
use crate::{
    Action, Address, Answer, Body, ChainStatus, Change, Condition, DiskStatus, Effects, Epoch, Event, Gaps,
    Image, Intent, Message, Meta, Notice, Outcome, Refusal, ReplicaSet, Request, SettingsReport, Status,
    Time, Trust, Vector,
    job::{Finding, ReplyTo, Work},
    replicas,
};

/// Feed it events, then carry out [`Replica::take_effects`].
pub struct Replica {
    core: Core,
    rounds: Rounds,
    freezer: Freezer,
    mender: Mender,
    undelivered: hung::Undelivered,
    catch_up: CatchUp,
    pages: Pages,
    rejoin: Option<Rejoin>,
    herald: Herald,
    origins: kinship::Origins,
    exclusion: Exclusion,
    recovery: Recovery,
    proof_wait: ProofWait,
    twins: Twins,
    /// The peers of this birth that are of another cluster all the same.
    strangers: ReplicaSet,
    unborn: Option<Unborn>,
    facts: facts::Incoming,
    demand: demand::Demand,
    saving: saving::Saving,
    events: EventLog,
    findings: on_chain::Findings,
    chain: ChainStatus,
    settings: SettingsReport,
    pulses: vitals::Pulses,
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
    ) -> Self {
        // Release 0.3.0 could leave a store trusted in a life that its peers exclude.
        let is_retired = image.meta.vector.of(index).is_retired();
        let proven = condition == Condition::Witnessed && image.meta.trusted && !is_retired;
        let closing: Vec<_> =
            image.channels.unordered().filter(|record| record.seal.is_some()).cloned().collect();
        // A witness against it may be that of a backup which stood in for it. Damage is marked in the image.
        let started_whole = image.meta.birth.is_some() && !image.meta.blank;
        let core = Core::new(index, signer, image, random_seed, now);
        let mut replica = Self {
            rounds: Rounds::default(),
            freezer: Freezer::default(),
            catch_up: CatchUp::default(),
            mender: Mender::default(),
            undelivered: hung::Undelivered::default(),
            pages: Pages::default(),
            rejoin: None,
            herald: Herald::default(),
            origins: kinship::Origins::default(),
            exclusion: Exclusion::new(now),
            recovery: Recovery::new(&core),
            proof_wait: ProofWait::new(&core, proven),
            twins: Twins::default(),
            strangers: ReplicaSet::default(),
            unborn: None,
            facts: facts::Incoming::default(),
            demand: demand::Demand::default(),
            saving: saving::Saving::default(),
            events: EventLog::new(core.run, core.census.pruned),
            findings: on_chain::Findings::default(),
            chain: ChainStatus::default(),
            settings: SettingsReport::default(),
            pulses: vitals::Pulses::default(),
            core,
        };
        replica.core.started_whole = started_whole;
        if setback::is_open(&replica.core) {
            setback::tell_watcher(&mut replica.core);
        }
        if replica.core.image.meta.birth.is_some() {
            birth::take_up_birth(&mut replica.core);
            if !proven {
                replica.doubt(condition == Condition::Blank);
            }
        } else {
            replica.unborn = Some(Unborn::begin(&mut replica.core));
        }
        replica.core.seal_changes.extend(closing.into_iter().map(|record| (record.id, false)));
        replica.tick(now);
        replica
    }

    /// The shell must have checked [`Request::allowed_for`] the sender's role.
    pub fn receive(&mut self, now: Time, from: Address, message: Message) {
        self.core.now = now;
        if !self.shares_birth(from, &message.head) {
            self.receive_from_stranger(from, message);
            return self.follow_up();
        }
        let mut writer = message.head.writer;
        if let Address::Replica(peer) = from {
            self.strangers.remove(peer);
            if !self.twins.admit(&mut self.core, peer, &message) {
                return;
            }
            self.merge_vector(&message.head.vector);
            self.core.announced_to_peers =
                self.core.announced_to_peers.max(writer.take().unwrap_or_default());
        }
        match (message.body, from) {
            (Body::Request(request), _) => self.serve(self.core.reply_to(from, message.id), writer, request),
            // As if it were lost. Once in the log, such a tail would stop this replica when it settled.
            (Body::Answer(answer), _) if answer.copies().iter().any(|copy| copy.record.has_stray_tail()) => {}
            (Body::Answer(answer), Address::Replica(peer)) => {
                self.hear(peer, message.id, &message.head.vector, answer)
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
            crate::read_ahead(named.filter_map(|id| self.core.image.channels.get(&id)).map(Arc::as_ref));
        }
        messages.drain(..).for_each(|message| self.receive(now, from, message));
    }

    /// To be called every few milliseconds.
    pub fn tick(&mut self, now: Time) {
        let core = &mut self.core;
        core.now = now;
        if core.liveness.take_ping(now) {
            replicas().for_each(|peer| core.ask(peer, core.run, Request::Ping));
            setback::repeat_if_open(core);
            if self.unborn.is_some() {
                core.peers().for_each(|peer| core.ask(peer, 0, Request::Lineage));
            }
        }
        if self.unborn.is_some() {
            return;
        }
        self.demand.tick(now);
        self.facts.write(core);
        self.saving.tick(core);
        self.proof_wait.tick(core);
        self.rounds.tick(core);
        if core.disk.is_hung {
            return self.follow_up();
        }
        self.mender.tick(core);
        self.freezer.tick(core, &mut self.rounds);
        self.pages.go_on(core);
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.tick(core);
        }
        self.exclusion.tick(core);
        self.herald.tick(core);
        self.origins.tick(core);
        self.recovery.copy(core);
        setback::start_looks(core, &mut self.rounds);
        self.catch_up();
        self.follow_up();
    }

    fn catch_up(&mut self) {
        // A rejoin that is getting on copies everything anyway.
        let follow_peers = self.rejoin.as_ref().is_none_or(|rejoin| rejoin.is_stuck(self.core.now));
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
            Finding::Verdicts(verdicts) => verdicts.iter().for_each(|v| acceptor::judge(&mut self.core, v)),
            Finding::Copied(reply, answer, verdicts) => {
                verdicts.iter().for_each(|verdict| acceptor::judge(&mut self.core, verdict));
                source::send_copies(&mut self.core, reply, *answer);
            }
            Finding::Facts(offered) => self.facts.checked.extend(offered),
            Finding::Rows(reply, channel, rows) => mender::send(&mut self.core, reply, channel, rows),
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
        self.tell_final_closes();
        if self.core.turn.end(self.core.now, !self.core.trusted.every_channel()) {
            self.core.work_now(self.core.reply_to(Address::Replica(self.core.index), 0), Work::NextTurn);
        }
        &mut self.core.effects
    }

    /// Starts a majority round that ends in [`Notice::Looked`]. Without `trusted_only`, doubted replicas
    /// count too, which is enough to claim the outputs of a confirmed commitment and for nothing else.
    pub fn look(&mut self, now: Time, id: ChannelId, trusted_only: bool, token: u64) {
        self.core.now = now;
        // A doubted replica makes only the round that doubted ones may join, and only if it has its store.
        if !self.core.trusted.channel(id) && (trusted_only || self.core.image.meta.blank) {
            let refused = Notice::Looked { token, id, view: None, is_flushed: false };
            return self.core.effects.now.push(Action::Notify(refused));
        }
        self.rounds.queue(id, Purpose::Watch { token }, Phase::Look { trusted_only });
        self.follow_up();
    }

    /// Freezes the channel, when it is this replica's turn. The caller must have found its reason in a
    /// trusted look. With no majority nothing happens, and the caller must try again.
    pub fn freeze(&mut self, now: Time, id: ChannelId, intent: Intent) {
        self.core.now = now;
        if setback::is_open(&self.core) {
            return;
        }
        self.freezer.want(&mut self.core, &mut self.rounds, id, intent);
        self.follow_up();
    }

    /// In place of [`EXCLUDE_AFTER`]. Any delay is safe.
    pub fn set_exclusion_delay(&mut self, delay: Duration) {
        self.exclusion.delay = delay;
    }

    pub fn gossip(&mut self, peer: u8, bytes: Vec<u8>) {
        self.core.ask(peer, 0, Request::Gossip(bytes));
    }

    /// The chain watcher is running.
    pub fn hear_watcher(&mut self, now: Time) {
        self.pulses.hear_watcher(now);
    }

    /// A ping has come from the node's writer. Only the shell can tell that from an operator's.
    pub fn hear_node(&mut self, now: Time) {
        self.pulses.hear_node(now);
    }

    /// Only for the status.
    pub fn set_clock(&mut self, unix_time: Duration) {
        self.pulses.set_clock(unix_time);
    }

    pub fn publish(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn set_chain(&mut self, chain: ChainStatus) {
        self.core.height.set_own(&chain);
        self.chain = chain;
    }

    /// To be called several times a second, and with the gaps of this store alone.
    pub fn set_disk(&mut self, disk: DiskStatus, gaps: &Gaps) {
        if disk.is_hung {
            self.undelivered.fail(&mut self.core);
        }
        self.core.adviser.set_disk(&disk, &self.core.image);
        self.core.disk = disk;
        self.mender.take_up(&mut self.core, gaps).into_iter().for_each(|alarm| self.events.push(alarm));
    }

    /// How many threads run its ordinary jobs, which tells writers how to share those out.
    pub fn set_workers(&mut self, workers: u16) {
        self.demand.load.workers = workers;
    }

    /// The limits that this replica names to the writer.
    pub fn set_limits(&mut self, limits: Limits) {
        self.core.adviser.set_limits(limits, &self.core.image);
    }

    /// The chain shows another output than the one that the channel names. Once three replicas have said so,
    /// its new updates are refused.
    pub fn flag_misfunded(&mut self, id: ChannelId) {
        self.findings.note_misfunded(id);
        self.core.adviser.flag(&self.core.record(id), Flag::Misfunded);
    }

    /// The channel's funding output is spent. Nothing that came in on it is forwarded from now on.
    pub fn flag_spent(&mut self, id: ChannelId) {
        self.core.adviser.note_closed(&self.core.record(id));
    }

    /// To be called every second, and with `None` as soon as a closed channel might be taken for open.
    pub fn set_cover(&mut self, now: Time, cover: Option<crate::Cover>) {
        self.core.adviser.cover = cover.map(|cover| (now, cover));
    }

    /// How many channels that a counterparty funds were looked for on the chain, and not found.
    pub fn set_unfunded(&mut self, channels: u64) {
        self.core.adviser.unfunded_channels = channels;
    }

    /// `signer` differs from the last only in where it pays. It must share its birth, and be the one that runs the jobs.
    pub fn set_settings(&mut self, signer: Arc<Signer>, settings: SettingsReport) {
        (self.core.signer, self.settings) = (signer, settings);
    }

    /// What this replica holds now, some of which may not be flushed yet.
    pub fn image(&self) -> &Image {
        &self.core.image
    }

    pub fn live_peers(&self, now: Time) -> Vec<u8> {
        self.core.peers().filter(|peer| self.core.liveness.is_live(*peer, now)).collect()
    }

    pub fn status(&self, now: Time) -> Status {
        let (core, census) = (&self.core, &self.core.census);
        let mut chain = self.chain.clone();
        let recovery = self.recovery_status(now);
        chain.alarms.extend(self.settings.differences.iter().cloned().chain(recovery.alarms()));
        chain.alarms.extend(self.mender.alarms());
        Status {
            replica: core.index,
            version: Some(env!("CARGO_PKG_VERSION").to_owned()),
            birth: core.image.meta.birth,
            trust: match (&self.unborn, &self.rejoin) {
                (Some(unborn), _) => unborn.report(core),
                (_, Some(rejoin)) => rejoin.report(core),
                (None, None) => Trust::Trusted,
            },
            incarnation: core.vector().of(core.index).counter,
            epoch: core.image.meta.announced.counter,
            open: census.open,
            sealed: census.sealed,
            frozen: census.frozen,
            pruned: census.pruned,
            updates_saved: census.updates_saved,
            values: core.image.values.in_use(),
            value_bytes: core.image.values.bytes(),
            lag_ms: self.catch_up.current_as_of().map(|at| now.saturating_sub(at).as_millis() as u64),
            live_peers: self.live_peers(now),
            excluded: core.image.meta.excluded.iter().collect(),
            chain,
            settings: self.settings.clone(),
            disk: core.disk.clone(),
            history: core.adviser.history_report(),
            vitals: self.pulses.report(now, self.freezer.stalled_since()),
            recovery,
        }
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
            // In one record, or a crash could leave the store with no sign that it is old.
            let is_exposed = rejoined.of(me) != meta.rejoined.of(me) && !meta.blank;
            let is_exposed = is_exposed && !self.recovery.stands_in(&self.core);
            let (blank, trusted) = (meta.blank || is_exposed, meta.trusted && !is_exposed);
            self.core.commit(Change::Meta(Meta { rejoined, blank, trusted, ..meta }));
            if is_exposed {
                self.doubt(true);
            }
        }
    }

    fn doubt(&mut self, blank: bool) {
        self.rejoin = Some(Rejoin::begin(&mut self.core, blank));
    }

    /// `writer` is the epoch of a node that asks.
    fn serve(&mut self, reply: ReplyTo, writer: Option<Epoch>, request: Request) {
        let core = &mut self.core;
        match request {
            Request::Echo => core.answer_now(reply, Answer::Echo),
            Request::Prove(proofs) if !core.disk.is_hung => {
                setback::prove(core, reply, writer, &proofs);
                setback::start_looks(core, &mut self.rounds);
            }
            // A fact is true whoever brings it.
            _ if core.is_fenced(writer) && !matches!(request, Request::Facts(_)) => {
                core.answer_now(reply, core.superseded())
            }
            _ if !acceptor::may_raise_promise(core, &request) => {
                core.answer_now(reply, Answer::Refused(Refusal::Overloaded))
            }
            Request::Relay(relayed) => {
                let (vector, endorsement) = *relayed;
                // A doubted replica needs its peers anyway, and would only outbid them through the client.
                let is_wanted = core.trusted.anything() && kinship::is_familiar(core, &vector);
                if is_wanted && core.endorse(&vector) == endorsement {
                    self.merge_vector(&vector);
                }
            }
            _ if core.disk.is_hung && !hung::needs_no_disk(&request) => {
                core.answer_now(reply, Answer::Refused(Refusal::Overloaded))
            }
            Request::Look { have, .. } if core.disk.is_hung => hung::look(core, reply, have),
            Request::Ping => self.pong(reply),
            Request::Decide(decision) => self.decide(reply, decision),
            Request::Prove(_) => core.answer_now(reply, Answer::Behind),
            Request::Rejoined(theirs) => self.merge_rejoined(&theirs),
            Request::Setback(theirs) => {
                if let Address::Replica(peer) = reply.to {
                    setback::hear(core, peer, *theirs);
                }
            }
            Request::Status => {
                let status = Box::new(self.status(self.core.now));
                self.core.answer_now(reply, Answer::Status(status));
            }
            Request::Events { after } => {
                let events = self.events_after(after);
                self.core.answer(reply, events)
            }
            Request::Close { channel, .. } if setback::is_behind_on(core, channel) => {
                core.answer_now(reply, Answer::Refused(Refusal::ClusterBehind))
            }
            Request::Close { channel, within_blocks, closing } => {
                self.freezer.order(
                    core,
                    &mut self.rounds,
                    channel,
                    Order::new(reply, writer, within_blocks, closing),
                );
            }
            Request::SignAnnouncement { channel, announcement } => {
                core.work_now(reply, crate::job::Work::SignAnnouncement { channel, announcement });
            }
            Request::Keys { channel, first, count } => source::keys(core, reply, channel, first, count),
            Request::Look { have, trusted_only } => source::look(core, reply, have, trusted_only),
            Request::List { from, limit } => source::list(core, reply, from, limit),
            Request::OnChain(channel) => {
                core.answer_now(reply, Answer::OnChain(self.findings.of(core, &self.chain, channel)))
            }
            Request::Recall { channel, step } => acceptor::recall(core, reply, channel, step),
            Request::Changes(cursor) => source::changes(core, reply, cursor),
            Request::Fetch(haves) => source::copies(core, reply, haves),
            Request::Rows { wanted, least_saved, receipt } => {
                mender::serve(core, reply, wanted, least_saved, receipt)
            }
            Request::Page { scope, rejoined, readmit } => {
                if let (Address::Replica(peer), true) = (reply.to, readmit) {
                    exclusion::readmit(core, peer);
                }
                self.merge_rejoined(&rejoined);
                self.pages.begin(&mut self.core, reply, scope);
            }
            Request::Lineage => self.tell_lineage(reply),
            Request::Found(founders) => self.found(reply, *founders),
            Request::Promise(epoch) => acceptor::promise(core, reply, epoch, false),
            Request::Announce(epoch) => acceptor::promise(core, reply, epoch, true),
            Request::Read { channel, epoch } => acceptor::read(core, reply, channel, epoch),
            Request::Update(proposal, duties) => {
                self.facts.updates.beat(core.now);
                self.demand.note(&proposal.update.step);
                acceptor::accept(core, reply, proposal, duties);
            }
            Request::Settle(saved) => {
                saved.iter().for_each(|(id, receipt)| acceptor::settle(core, *id, receipt))
            }
            Request::Unsettled => source::unsettled(core, reply),
            Request::Withdraw(channel) => acceptor::withdraw(core, reply, channel),
            Request::PutValues { epoch, values } => values::put(core, reply, epoch, values),
            Request::ListValues { epoch, from } => values::list(core, reply, epoch, from),
            Request::FetchValues(ids) => values::copies(core, reply, &ids),
            Request::Facts(set) => self.facts.take(core, reply, set),
            Request::Inquire(inquiry) => advice::answer(core, reply, inquiry),
            Request::Vouch(secrets) => facts::vouch(core, reply, secrets),
            Request::Seal { have, ballot, intent } => voter::seal(core, reply, have, ballot, intent),
            Request::Choose { channel, state, ballot, intent } => {
                voter::choose(core, reply, channel, state, ballot, intent)
            }
            Request::ChooseHeld { channel, state, ballot, intent } => {
                voter::choose_held(core, reply, channel, state, ballot, intent)
            }
            Request::Certify { channel, certificate } => voter::certify(core, channel, certificate),
            Request::Gossip(bytes) => {
                if let Address::Replica(from) = reply.to {
                    core.effects.now.push(Action::Notify(Notice::Gossip { from, bytes }));
                }
            }
        }
    }

    fn hear(&mut self, peer: u8, id: u64, vector: &Vector, answer: Answer) {
        let core = &mut self.core;
        core.liveness.heard(peer, core.now);
        let sweeps = (&mut self.exclusion, &mut self.recovery);
        match answer {
            Answer::Pong { serving, has_room, height, promised, unheard, proof_wait_ms, .. } => {
                if id == core.run {
                    self.proof_wait.hear_peer(core, peer, Duration::from_millis(proof_wait_ms.into()));
                }
                self.exclusion.hear_pong(core, peer, serving, unheard);
                core.epochs.hear_peer(promised);
                core.liveness.set_serving(peer, serving);
                if has_room {
                    core.full_replicas.remove(peer)
                } else {
                    core.full_replicas.insert(peer)
                }
                core.height.reported(peer, height, core.now);
            }
            Answer::Lineage(theirs) => self.origins.hear(core, peer, &theirs),
            Answer::Changes(listing) => self.catch_up.listed(core, peer, id, listing),
            Answer::Copies { copies, values, covered } => {
                let fetched = Fetched { copies, values, covered };
                match open_page(&mut self.rejoin, sweeps, |merge| merge.awaits_copies(peer, id)) {
                    Some(merge) => {
                        merge.copied(core, peer, id, vector, fetched);
                        self.turn_pages();
                    }
                    None => self.catch_up.copied(core, peer, id, fetched),
                }
            }
            Answer::Rows(_) => self.mender.hear(core, peer, id, answer),
            _ if self.mender.awaits(id) => self.mender.hear(core, peer, id, answer),
            Answer::Page(page) => {
                self.merge_rejoined(&page.rejoined);
                page.setback.iter().for_each(|theirs| setback::merge(&mut self.core, **theirs));
                let sweeps = (&mut self.exclusion, &mut self.recovery);
                if let Some(merge) = open_page(&mut self.rejoin, sweeps, |merge| merge.awaits_page(id)) {
                    merge.listed(&self.core, peer, vector, page);
                    self.turn_pages();
                }
            }
            Answer::Doubted
                if let Some(merge) = open_page(&mut self.rejoin, sweeps, |merge| merge.awaits_page(id)) =>
            {
                merge.ask_later(core, peer)
            }
            answer => self.rounds.hear(core, peer, id, vector, answer),
        }
    }

    fn turn_pages(&mut self) {
        match &mut self.rejoin {
            Some(rejoin) => rejoin.tick(&mut self.core),
            None => {
                self.exclusion.copy(&mut self.core);
                self.recovery.copy(&mut self.core);
            }
        }
    }

    /// Passes on what one role has left for another.
    fn follow_up(&mut self) {
        let core = &mut self.core;
        while let Some(ended) = self.rounds.next_ended(core) {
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
                    let view = ended.result.as_ref().ok().map(|agreed| &agreed.view);
                    if let Some(alarm) = setback::looked(core, ended.id, view) {
                        self.events.push(alarm);
                        self.proof_wait.end_here(core);
                    }
                }
                Purpose::Freeze => self.freezer.advance(core, &mut self.rounds, ended),
            }
        }
        for (id, was_frozen) in mem::take(&mut core.seal_changes) {
            if let Some((state, _)) = core.record(id).frozen().filter(|_| !was_frozen) {
                self.events.push(Event::Frozen { channel: id, holder_number: state.holder_number() });
            }
            self.freezer.seal_changed(core, id);
        }
        self.catch_up.fetch_urgent(core);
        self.proof_wait.end_if_due(core);
        if core.trusted.everything() && self.rejoin.take().is_some() {
            // Until its next ping, a peer would go on refusing closes for want of a majority.
            for peer in replicas() {
                self.pong(self.core.reply_to(Address::Replica(peer), 0));
            }
        }
    }

    fn pong(&mut self, reply: ReplyTo) {
        let holds_back = !self.core.trusted.every_channel()
            && self.rejoin.as_ref().is_some_and(|rejoin| rejoin.has_head_start(self.core.now));
        let serving = self.core.trusted.anything() && !holds_back && !self.core.disk.is_hung;
        let (has_room, height) = (!self.core.disk.is_full, self.core.height.own);
        let advice = matches!(reply.to, Address::Client(_))
            .then(|| self.core.adviser.next_advice(self.core.image.values.bytes()).into());
        let (events, promised) = (self.events.end(), self.core.image.meta.promised);
        let unheard = self.exclusion.unheard(&self.core);
        let endorsement = self.core.endorse(&reply.vector);
        self.core.answer_now(
            reply,
            Answer::Pong {
                serving,
                has_room,
                height,
                events,
                promised,
                endorsement,
                unheard,
                advice,
                load: self.demand.load,
                tombstones: self.events.tombstones(self.core.census.pruned),
                proof_wait_ms: self.proof_wait.left().map_or(0, |left| left.as_millis() as u32),
                may_be_restored: self.proof_wait.may_be_restored(),
            },
        );
    }
}

/// The page of the rejoin or of a sweep that an answer belongs to.
fn open_page<'a>(
    rejoin: &'a mut Option<Rejoin>,
    (exclusion, recovery): (&'a mut Exclusion, &'a mut Recovery),
    awaits: impl Fn(&Merge) -> bool,
) -> Option<&'a mut Merge> {
    rejoin
        .iter_mut()
        .flat_map(Rejoin::merges)
        .chain(exclusion.page())
        .chain(recovery.page())
        .find(|merge| awaits(merge))
}
