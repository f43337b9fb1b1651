//! What a replica's roles share: the image, the way out for effects, and trust.

use std::{sync::Arc, time::Duration};

use channel::{ChannelName, ChannelState, Digest, NodeId};
use quorum::{
    Address, Answer, Body, Change, Channel, Chunked, Date, DiskStatus, Epoch, Head, Image, Liveness,
    MAJORITY, Message, REPLICAS, RecordCopy, RecordSummary, ReplicaSet, Request, Summary, Time, Vector,
    replicas,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use signer::{Signer, Vote};

use crate::{
    Action, Effects, Job,
    close::height::Height,
    health::{census::Census, rest::Rest},
    job::{ReplyTo, Work},
    repair::{
        change_log::ChangeLog, fetcher::Want, missed::Missed, shipping::Shipping, turn::Turn,
        value_mender::ValueMender,
    },
    serve::{
        advice::Adviser,
        epochs::EpochAllowance,
        hashes::Hashes,
        reserve::{self, NoRoom, Reserve, Room},
    },
    tails::{displaced_tails, late_tails::LateTails, lone_tails::DoubtedTails, unsettled::Unsettled},
    trust::{
        forks,
        marks::{self, Marks},
        resumptions,
        suspicions::Suspicions,
        tripwire,
        trusted::{Evidence, Trusted},
    },
};

/// A receipt waits this long for a flush that something else needs.
const RECEIPT_WAITS: Duration = Duration::from_millis(250);

pub(super) struct Core {
    pub index: u8,
    /// Tells this run of the process from every other.
    pub run: u64,
    pub now: Time,
    pub started_on: Date,
    pub height: Height,
    pub disk: DiskStatus,
    /// Counted only with each status of the disk, whose room they share.
    pub live_nodes: u64,
    /// It copies as a successor, ahead of its votes.
    pub awaits_slot: bool,
    /// What each node was last granted.
    pub value_quotas: FxHashMap<NodeId, quorum::ValueQuota>,
    pub signer: Arc<Signer>,
    pub image: Image,
    pub effects: Effects,
    pub trusted: Trusted,
    pub marks: Marks,
    pub announced_to_peers: FxHashMap<NodeId, Epoch>,
    pub epochs: FxHashMap<NodeId, EpochAllowance>,
    pub node_in_pings: NodeId,
    pub liveness: Liveness,
    pub rest: Rest,
    /// Until then, more of the writer's requests are taken to be waiting in the socket.
    pub backlog_until: Time,
    /// Those whose last pong said that their disk is full.
    pub full_replicas: ReplicaSet,
    /// Or that their store has tripped.
    pub tripped_replicas: ReplicaSet,
    /// Whom each replica does not hear, by its last pong.
    pub unheard_by: [ReplicaSet; REPLICAS],
    /// The store was known to be lost as it opened, so no life that it takes continues an earlier one.
    pub opened_blank: bool,
    pub vector_at_start: Vector,
    /// A later one is told only after its flush. If a power cut took it, the store would contest its own resumption.
    pub last_vote_at_start: quorum::LastVote,
    pub suspicions: Suspicions,
    /// The [wait for a proof](crate::trust::proof_wait) lasts.
    pub awaits_proof: bool,
    /// The channels that the watcher has found spent during that wait, and that were not sealed then.
    pub spent: rustc_hash::FxHashSet<ChannelName>,
    pub census: Census,
    pub adviser: Adviser,
    pub hashes: Hashes,
    pub changes: ChangeLog,
    pub unsettled: Unsettled,
    pub late_tails: LateTails,
    pub doubted_tails: DoubtedTails,
    pub missed: Missed,
    pub reserve: Reserve,
    /// Channels whose seal or held close has changed, and whether each was frozen before.
    pub seal_changes: Vec<(ChannelName, bool)>,
    /// Channels to fetch at once, with the peer to ask if it matters.
    pub lacking: Vec<(Option<u8>, Want)>,
    /// For each copy under way, the count of updates whose history has come ahead of their state.
    pub copied_ahead: FxHashMap<ChannelName, u64>,
    pub shipping: Shipping,
    pub value_mender: ValueMender,
    pub turn: Turn,
    /// Every channel's, at its place in the image. Working one out again takes five cache misses.
    summaries: Chunked<Summary>,
    /// Since its writes were last taken.
    pub has_uncounted_copy: bool,
    /// When the oldest receipt came that no flush has followed.
    unflushed_receipt: Option<Time>,
    random: ChaCha8Rng,
    last_id: u64,
}

impl Core {
    pub fn new(index: u8, signer: Arc<Signer>, image: Image, random_seed: u64, now: Time) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(random_seed);
        let run = random.random();
        Self {
            index,
            run,
            now,
            started_on: Date::default(),
            height: Height::default(),
            signer,
            census: image.channels.unordered().map(Arc::as_ref).collect(),
            unsettled: image.channels.unordered().map(Arc::as_ref).collect(),
            late_tails: LateTails::all_in(&image),
            doubted_tails: DoubtedTails::default(),
            hashes: Hashes::of(image.channels.unordered().map(Arc::as_ref), now),
            adviser: Adviser::of(image.channels.unordered().map(Arc::as_ref)),
            summaries: image.channels.unordered().map(|record| Summary::of(record)).collect(),
            live_nodes: image.live_nodes().count() as u64,
            awaits_slot: false,
            value_quotas: FxHashMap::default(),
            opened_blank: false,
            marks: Marks::new(&image.tokens, now),
            vector_at_start: image.meta.vector,
            last_vote_at_start: image.meta.last_vote,
            image,
            effects: Effects::default(),
            trusted: Trusted::ALL,
            announced_to_peers: FxHashMap::default(),
            epochs: FxHashMap::default(),
            node_in_pings: NodeId::FIRST,
            liveness: Liveness::new(now),
            rest: Rest::new(now),
            backlog_until: Time::ZERO,
            full_replicas: ReplicaSet::default(),
            tripped_replicas: ReplicaSet::default(),
            unheard_by: Default::default(),
            suspicions: Suspicions::default(),
            awaits_proof: true,
            spent: Default::default(),
            missed: Missed::default(),
            reserve: Reserve::default(),
            changes: ChangeLog::default(),
            seal_changes: Vec::new(),
            lacking: Vec::new(),
            disk: DiskStatus::default(),
            copied_ahead: FxHashMap::default(),
            shipping: Shipping::default(),
            value_mender: ValueMender::default(),
            turn: Turn::default(),
            has_uncounted_copy: false,
            unflushed_receipt: None,
            // A late answer to an earlier run must match no request of this one.
            last_id: random.random(),
            random,
        }
    }

    pub fn random(&mut self) -> u64 {
        self.random.random()
    }

    pub fn next_id(&mut self) -> u64 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    pub fn vector(&self) -> Vector {
        self.image.meta.vector
    }

    pub fn is_lost(&self) -> bool {
        self.image.meta.blank || self.trusted.has(Evidence::Unwitnessed)
    }

    /// For messages by which peers would take this store for the one that lives in its replica's incarnation.
    pub fn vector_with_own_life(&self) -> Vector {
        let mut vector = self.vector();
        if !self.trusted.has_life() {
            vector.0[usize::from(self.index)] = Default::default();
        }
        vector
    }

    pub fn reply_to(&self, to: Address, id: u64) -> ReplyTo {
        self.reply_about(NodeId::FIRST, to, id)
    }

    pub fn reply_about(&self, node: NodeId, to: Address, id: u64) -> ReplyTo {
        ReplyTo {
            to,
            id,
            birth: self.image.meta.birth,
            node,
            is_for_peer: matches!(to, Address::Replica(_)),
            writer: self.writer_to_tell(node),
            vector: self.vector(),
        }
    }

    /// Lets a client carry this vector to a peer.
    pub fn endorse(&self, vector: &Vector) -> Vote {
        self.signer.endorse(&Digest::of(&(self.image.meta.birth, vector)))
    }

    pub fn peers(&self) -> impl Iterator<Item = u8> + Clone + use<> {
        let me = self.index;
        replicas().filter(move |replica| *replica > me).chain(replicas().filter(move |replica| *replica < me))
    }

    /// Whether the disk is full, and the others can do without this replica. It then copies nothing, and so keeps
    /// its reserve for the freezes that it may yet be needed for.
    pub fn spares_reserve(&self) -> bool {
        self.is_spare(self.peers(), |peer| self.liveness.is_live(peer, self.now))
    }

    /// Whether the disk is full, and one of `leaders` hears three other replicas that have room and are fit.
    pub fn is_spare(&self, mut leaders: impl Iterator<Item = u8>, is_fit: impl Fn(u8) -> bool) -> bool {
        let has_three = |leader: u8| {
            let heard = self.peers().filter(|peer| !self.unheard_by[usize::from(leader)].contains(*peer));
            let with_room = heard.filter(|peer| !self.full_replicas.contains(*peer));
            is_fit(leader) && with_room.filter(|peer| is_fit(*peer)).count() >= MAJORITY
        };
        self.disk.is_full && leaders.any(has_three)
    }

    pub fn record(&self, id: ChannelName) -> Arc<Channel> {
        self.image.channels.get(&id).cloned().unwrap_or_else(|| Arc::new(Channel::empty(id)))
    }

    pub fn lacks(&self, theirs: &RecordSummary) -> bool {
        match theirs {
            RecordSummary::Channel(theirs) => self.lacks_of_channel(theirs),
            RecordSummary::Value(theirs) => self.image.values.lacks(theirs),
        }
    }

    fn lacks_of_channel(&self, theirs: &Summary) -> bool {
        match self.image.channels.place(theirs.id) {
            Some(place) => theirs.adds_to(&self.summaries[place]),
            None => theirs.adds_to(&Summary::default()),
        }
    }

    pub fn summary(&self, id: ChannelName) -> Summary {
        let place = self.image.channels.place(id);
        place.map_or_else(|| Summary::reaching(id, 0), |place| self.summaries[place].clone())
    }

    /// In the order of their ids.
    pub fn summaries_from(&self, first: ChannelName) -> impl Iterator<Item = &Summary> {
        self.image.channels.places_from(first).map(|place| &self.summaries[place])
    }

    pub fn commit(&mut self, change: Change) {
        displaced_tails::keep_shares_before(self, &change);
        self.commit_with(change, None);
    }

    /// On this thread, so only for what is rare.
    pub fn check_tail_now(&mut self, channel: ChannelName) {
        let record = self.record(channel);
        if let Some(tail) = record.unchecked_tail() {
            let valid = self.signer.check(record.saved.as_deref(), &tail.update, &tail.state).is_ok();
            self.commit(Change::Judge { channel, valid });
        }
    }

    pub fn commit_with(&mut self, change: Change, state: Option<Arc<ChannelState>>) {
        if change.is_vote() {
            marks::keep_time(self);
            resumptions::begin_counting(self);
        }
        self.has_uncounted_copy |= self.image.meta.trusted && change.copies_what_is_saved();
        if change.needs_flush() {
            self.unflushed_receipt = None;
        } else if matches!(change, Change::Settle(_)) {
            self.unflushed_receipt.get_or_insert(self.now);
        }
        self.late_tails.note_promise(&change, &self.image);
        let (write, before) = self.image.apply_with(change, state);
        if let (Some(before), Some(after)) = (before, &write.channel) {
            self.census.replace(&before, after);
            self.unsettled.note(after);
            let promised =
                || self.trusted.channel(after.id).then(|| self.image.promises(after.id.node).promised);
            self.late_tails.note(&write.change, &before, after, promised);
            self.adviser.note(after);
            self.hashes.note(self.now, &write.change, &before, after, self.trusted.every_channel());
            if before.seal.as_ref().map(Arc::as_ptr) != after.seal.as_ref().map(Arc::as_ptr)
                || after.pruned
                || before.held_close() != after.held_close()
            {
                self.seal_changes.push((after.id, before.frozen().is_some()));
            }
            let summary = Summary::of(after);
            if write.change.needs_flush() {
                self.changes.push(self.now, RecordSummary::Channel(summary.clone()));
            }
            match self.image.channels.place(after.id).filter(|place| *place < self.summaries.len()) {
                Some(place) => self.summaries[place] = summary,
                None => self.summaries.push(summary),
            }
        }
        if let Some(value) = &write.value {
            self.changes.push(self.now, RecordSummary::Value(value.summary()));
            self.value_mender.close_up_to(value.summary());
        }
        if let Change::DamagedValue(put) | Change::ForgetValue(put) = write.change {
            self.value_mender.close_up_to(put);
        }
        self.effects.writes.push(write);
    }

    /// Until then a disk shows its last update as a mere tail, which another history could outrank unnoticed.
    pub fn flush_old_receipts(&mut self) {
        if self.unflushed_receipt.is_some_and(|since| self.now >= since + RECEIPT_WAITS) {
            self.flush_receipts();
        }
    }

    pub fn flush_receipts(&mut self) {
        if self.unflushed_receipt.is_some() && !self.disk.is_full && !self.disk.is_hung {
            self.commit(Change::Meta(self.image.meta));
        }
    }

    pub fn prune(&mut self, id: ChannelName, story: Option<&quorum::Story>) {
        if !self.record(id).pruned {
            self.shipping.forget(id);
            let story = quorum::PackedStory::of(self.record(id).origin(), story);
            let record = Arc::new(Channel { story, ..Channel::tombstone(id) });
            self.commit(Change::Merge { record, history: Vec::new() });
        }
    }

    /// Merges a copy that came with a round, which does not depend on it.
    pub fn take_copy(&mut self, copy: RecordCopy) -> Option<Want> {
        let is_spared =
            self.spares_reserve() && copy.record.saved_count() > self.record(copy.record.id).saved_count();
        if is_spared || tripwire::keeps_apart(self) {
            None
        } else {
            self.take_wanted_copy(copy, Room::OfChannel).ok()?
        }
    }

    /// Merges a peer's record, which must answer a [`Have`](quorum::Have) made from this replica's own
    /// history. Returns what is left to fetch.
    pub fn take_wanted_copy(&mut self, mut copy: RecordCopy, room: Room) -> Result<Option<Want>, NoRoom> {
        reserve::admit(self, &mut copy, room)?;
        Ok(self.merge_copy(copy))
    }

    fn merge_copy(&mut self, copy: RecordCopy) -> Option<Want> {
        let RecordCopy { mut record, history, more_from, .. } = copy;
        let summary = Summary::of(&record);
        if !self.lacks_of_channel(&summary) {
            return None;
        }
        if let Some(harmless) = forks::made_harmless(&self.record(record.id), &record) {
            record = Arc::new(harmless);
        }
        // A summary errs towards yes, and each needless write would have the peers ask again.
        if history.is_empty() && more_from.is_none() && !self.record(record.id).is_changed_by(&record) {
            return None;
        }
        if more_from.is_some() {
            // A replica holds a state only with all the history up to it.
            let record = Arc::make_mut(&mut record);
            (record.saved, record.tail, record.veto) = (None, None, None);
        }
        let ahead = self.copied_ahead.remove(&record.id).max(history.last().map(|row| row.seq + 1));
        let saved_count = record.saved_count().max(self.record(record.id).saved_count());
        self.copied_ahead.extend(ahead.filter(|ahead| *ahead > saved_count).map(|ahead| (record.id, ahead)));
        match more_from {
            Some(place) => self.shipping.go_on_from(record.id, place),
            None => self.shipping.forget(record.id),
        }
        self.commit(Change::Merge { record, history });
        more_from.map(|from| Want { summary: RecordSummary::Channel(summary), history_from: from })
    }

    /// Answers `Doubted` unless this replica may vote on the channel.
    pub fn vouches_for(&mut self, reply: ReplyTo, id: ChannelName) -> bool {
        let trusted = self.trusted.channel(id);
        if !trusted {
            self.trusted.want_soon(id);
            self.answer_now(reply, Answer::Doubted);
        }
        trusted
    }

    /// Answers once everything written so far is flushed.
    pub fn answer(&mut self, reply: ReplyTo, answer: Answer) {
        if reply.is_awaited() {
            let (to, message) = reply.with(answer);
            self.effects.after_flush.push(Action::Send(to, message));
        }
    }

    /// For an answer that promises nothing.
    pub fn answer_now(&mut self, reply: ReplyTo, answer: Answer) {
        if reply.is_awaited() {
            let (to, message) = reply.with(answer);
            self.effects.now.push(Action::Send(to, message));
        }
    }

    /// Runs work whose answer may go out only once everything written so far is flushed.
    pub fn work(&mut self, reply: ReplyTo, work: Work) {
        self.effects.after_flush.push(Action::Run(Job { reply, work }));
    }

    pub fn work_now(&mut self, reply: ReplyTo, work: Work) {
        self.effects.now.push(Action::Run(Job { reply, work }));
    }

    pub fn ask(&mut self, replica: u8, id: u64, request: Request) {
        let action = self.request(replica, id, request);
        self.effects.now.push(action);
    }

    /// Asks once everything written so far is flushed, so that copying goes no faster than the disk.
    pub fn ask_after_flush(&mut self, replica: u8, id: u64, request: Request) {
        let action = self.request(replica, id, request);
        self.effects.after_flush.push(action);
    }

    fn request(&self, replica: u8, id: u64, request: Request) -> Action {
        // Two processes that ping in one life have it retired.
        let vector =
            if matches!(request, Request::Ping) { self.vector_with_own_life() } else { self.vector() };
        // The answers to a look tell of the newest writer of the channel's node, by which an order to close is judged.
        let node = match &request {
            Request::Look { have, .. } | Request::Seal { have, .. } => have.summary.id.node,
            _ => self.node_in_pings,
        };
        let head = Head {
            birth: self.image.meta.birth,
            node: Some(node),
            writer: Some(self.writer_to_tell(node)),
            vector,
            queue_us: 0,
        };
        Action::Send(Address::Replica(replica), Message { id, head, body: Body::Request(request) })
    }
}
