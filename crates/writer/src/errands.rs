//! Requests that any one replica can serve, moved to the next when it cannot.

use std::time::Duration;

use channel::ChannelName;
use quorum::{Answer, MAJORITY, REPLICAS, Refusal, ReplicaSet, Request, Time, doubled, turn};
use rustc_hash::FxHashMap;

use super::{
    Error, GIVE_UP, Reply, Ticket,
    closes::{Closes, Waiting},
    link::Link,
    points::{Fetch, POINTS_FOR_AN_UPDATE},
    quota::Quota,
    tracker::Owner,
};

const MAX_ERRANDS: usize = 1 << 16;
/// Where an update may be waiting for the errand, a replica this far behind a majority is not waited for.
const LAGGING: Duration = Duration::from_millis(2);
const FIRST_WAIT: Duration = Duration::from_secs(1);
const PAUSE_BETWEEN_LAPS: Duration = Duration::from_millis(50);

pub(super) enum Asker {
    Caller(Ticket),
    /// The writer itself, for an update.
    Points(Fetch),
}

/// An errand that has ended, and whose it was.
pub(super) type Ended = (Asker, Request, Result<Reply, Error>);

struct Errand {
    asker: Asker,
    request: Request,
    candidates: ReplicaSet,
    tried: ReplicaSet,
    /// Those who were asked and have not refused. A close may be under way at any of them.
    may_have_acted: ReplicaSet,
    asked: ReplicaSet,
    /// A refusal from one of these may answer only an earlier request, even for the second time.
    asked_twice: ReplicaSet,
    /// Those who were asked and have said nothing at all.
    silent: ReplicaSet,
    /// Those who keep a close until their wait for a proof ends.
    holders: ReplicaSet,
    /// Why it fails, if it does. A later replica that only finds no majority must not hide a cause.
    refusal: Refusal,
    waiting_for: Option<u8>,
    /// Only these lengthen the wait. Laps of quick refusals say nothing of how long the work takes.
    unanswered: u8,
    /// Among [`Closes`].
    has_place: bool,
    asked_at: Time,
    next_at: Time,
    since: Time,
    give_up: Time,
}

#[derive(Default)]
pub(super) struct Errands {
    errands: FxHashMap<u64, Box<Errand>>,
    quota: Quota<MAX_ERRANDS>,
    closes: Closes,
    pub ended: Vec<Ended>,
}

impl Errands {
    pub fn submit(&mut self, link: &mut Link, ticket: Ticket, request: Request) {
        match request {
            Request::Close { .. } if self.closes.is_full() => {
                link.finish(ticket, Err(Refusal::Overloaded.into()))
            }
            Request::Close { channel, .. } if !self.closes.has_place(channel) => {
                self.closes.join(Waiting { ticket, channel, request, since: link.now })
            }
            _ => self.begin(link, Errand::new(link, Asker::Caller(ticket), request)),
        }
    }

    /// Sends the closes whose turn has come.
    pub fn begin_closes(&mut self, link: &mut Link) {
        while let Some(Waiting { ticket, request, since, .. }) = self.closes.next() {
            let errand = Errand { has_place: true, ..Errand::new(link, Asker::Caller(ticket), request) };
            if link.now < since + GIVE_UP {
                self.begin(link, errand);
            } else {
                self.report(ticket, errand, Err(Refusal::Overloaded.into()));
            }
        }
    }

    pub fn submit_to(&mut self, link: &mut Link, ticket: Ticket, replica: u8, request: Request) {
        if usize::from(replica) >= REPLICAS {
            return link
                .finish(ticket, Err(Refusal::BadRequest(format!("there is no replica {replica}")).into()));
        }
        let errand = Errand::new(link, Asker::Caller(ticket), request);
        self.begin(
            link,
            Errand { candidates: ReplicaSet::of(replica), give_up: link.now + FIRST_WAIT, ..errand },
        );
    }

    pub fn fetch_points(&mut self, link: &mut Link, fetch: Fetch) {
        let request =
            Request::Keys { channel: fetch.channel, first: fetch.first, count: POINTS_FOR_AN_UPDATE };
        let errand = Errand::new(link, Asker::Points(fetch), request);
        self.begin(link, errand);
    }

    pub fn hear(&mut self, link: &mut Link, id: u64, from: u8, answer: Answer) {
        let Some(errand) = self.errands.get_mut(&id) else { return };
        errand.silent.remove(from);
        if matches!(answer, Answer::Held) {
            errand.holders.insert(from);
        }
        let result = match answer {
            // It cannot be lost now, and must not keep an ordered close out of the window.
            Answer::Held if errand.holders.len() >= MAJORITY => Err(Error::Unknown),
            Answer::Keys { basepoints, points } => Ok(Reply::Keys { basepoints, points }),
            Answer::Frozen { holder_number, signature } => {
                // An earlier replica's answer says that the wait was too short.
                let asked_at = if errand.waiting_for == Some(from) { errand.asked_at } else { errand.since };
                self.closes.confirmed_after(link.now - asked_at);
                Ok(Reply::Frozen { holder_number, signature })
            }
            Answer::AnnouncementSigned(signature) => Ok(Reply::AnnouncementSigned(signature)),
            Answer::Status(status) => Ok(Reply::Status(status)),
            Answer::Nodes(nodes) => Ok(Reply::Nodes(nodes)),
            Answer::Claims(page) => Ok(Reply::Claims(page)),
            Answer::Stories(page) => Ok(Reply::Stories(page)),
            Answer::Lineage(lineage) => Ok(Reply::Lineage(lineage)),
            Answer::FactsSaved(..) => Ok(Reply::Confirmed),
            Answer::SharedWith(_) => return,
            Answer::Sealed => Err(Error::Closing),
            Answer::Refused(refusal) if !matches!(refusal, Refusal::NoMajority | Refusal::Overloaded) => {
                errand.declined(from);
                errand.refusal = refusal;
                if errand.await_the_others(link.now) {
                    return self.drive(link, id);
                }
                Err(errand.failure())
            }
            answer => {
                if !matches!(answer, Answer::Behind | Answer::Held) {
                    errand.declined(from);
                }
                if errand.waiting_for.take_if(|replica| *replica == from).is_some() {
                    errand.next_at = link.now;
                    errand.unanswered = errand.unanswered.saturating_sub(1);
                }
                return self.drive(link, id);
            }
        };
        self.end(link, id, result);
    }

    pub fn fence(&mut self, link: &mut Link, error: &Error) {
        for id in self.errands.keys().copied().collect::<Vec<_>>() {
            self.end(link, id, Err(error.clone()));
        }
        while let Some(Waiting { ticket, channel, .. }) = self.closes.next() {
            self.closes.leave(channel);
            link.finish(ticket, Err(error.clone()));
        }
    }

    pub fn ask_again(&mut self, replica: u8) {
        for errand in self.errands.values_mut().filter(|errand| errand.waiting_for == Some(replica)) {
            errand.tried.remove(replica);
            errand.next_at = Time::ZERO;
        }
    }

    pub fn drive(&mut self, link: &mut Link, id: u64) {
        let Some(errand) = self.errands.get_mut(&id) else { return };
        match errand.drive(link, &mut self.closes, id) {
            Ok(()) => link.tracker.wake_at(id, Owner::Errand, errand.next_due(link.now)),
            Err(error) => self.end(link, id, Err(error)),
        }
    }

    fn begin(&mut self, link: &mut Link, errand: Errand) {
        let id = if let Asker::Caller(ticket) = errand.asker { ticket } else { link.next_id() };
        if let Err(refusal) = self.quota.take(errand.channel(id)) {
            return self.report(id, errand, Err(refusal.into()));
        }
        self.errands.insert(id, Box::new(errand));
        self.drive(link, id);
    }

    fn end(&mut self, link: &mut Link, id: u64, result: Result<Reply, Error>) {
        let Some(errand) = self.errands.remove(&id) else { return };
        link.tracker.end(id);
        self.quota.give_back(errand.channel(id));
        self.report(id, *errand, result);
    }

    fn report(&mut self, id: u64, errand: Errand, result: Result<Reply, Error>) {
        if errand.has_place {
            self.closes.leave(errand.channel(id));
        }
        self.ended.push((errand.asker, errand.request, result));
    }
}

impl Errand {
    fn new(link: &Link, asker: Asker, request: Request) -> Self {
        let (tried, may_have_acted, asked, asked_twice, silent) = Default::default();
        Self {
            asker,
            request,
            candidates: ReplicaSet::ALL,
            tried,
            may_have_acted,
            asked,
            asked_twice,
            silent,
            holders: ReplicaSet::default(),
            refusal: Refusal::NoMajority,
            waiting_for: None,
            unanswered: 0,
            has_place: false,
            asked_at: link.now,
            next_at: link.now,
            since: link.now,
            give_up: link.now + GIVE_UP,
        }
    }

    /// Asks the next replica if it is time to. An error ends the errand.
    fn drive(&mut self, link: &mut Link, closes: &mut Closes, id: u64) -> Result<(), Error> {
        let (now, peers) = (link.now, &link.peers);
        let live = || self.candidates.iter().filter(|replica| peers.is_live(*replica, now));
        let lagging = if self.is_urgent() { peers.lagging(LAGGING) } else { ReplicaSet::default() };
        let lags = |replica: u8| peers.is_quiet(replica, now) || lagging.contains(replica);
        // A close goes first to the replica that would freeze the channel anyway. The rest are spread.
        let is_close = matches!(self.request, Request::Close { .. });
        let order = if is_close { self.channel(id) } else { ChannelName::of_first_node(id) };
        let untried = live().filter(|replica| !self.tried.contains(*replica));
        let next = untried.min_by_key(|one| {
            let is_slow = is_close && closes.is_passed_over(*one, now);
            (lags(*one), !peers.is_serving(*one, now), is_slow, turn(order, *one))
        });
        // Each replica that the client reaches has found no majority, as in a three-way split.
        let all_refused = is_close && next.is_none() && self.may_have_acted.is_empty();
        if now >= self.give_up || live().next().is_none() || all_refused {
            return Err(self.failure());
        }
        let is_last = live().filter(|replica| !self.tried.contains(*replica)).count() == 1;
        let is_gone = |replica: u8| !peers.is_live(replica, now);
        let awaits_last_refusals = is_close
            && self.asked_twice.is_empty()
            && now < self.asked_at + FIRST_WAIT
            && self.may_have_acted.iter().all(|replica| self.silent.contains(replica) && !is_gone(replica));
        match next {
            Some(replica) if now >= self.next_at || self.waiting_for.is_some_and(lags) => {
                self.tried.insert(replica);
                if self.asked.contains(replica) {
                    self.asked_twice.insert(replica);
                }
                self.asked.insert(replica);
                self.silent.insert(replica);
                self.may_have_acted.insert(replica);
                if let Some(late) = self.waiting_for.replace(replica).filter(|_| is_close) {
                    closes.pass_over(late, now);
                }
                let mut wait =
                    doubled(FIRST_WAIT, self.unanswered / REPLICAS as u8, GIVE_UP) + peers.queue(replica);
                // A replica whose disk hangs still answers pings. Of any three, one is sound.
                if is_close && usize::from(self.unanswered) < MAJORITY - 1 && !is_last {
                    wait = wait.min(closes.patience());
                }
                (self.asked_at, self.next_at) = (now, now + wait);
                self.unanswered = self.unanswered.saturating_add(1);
                link.send(ReplicaSet::of(replica), id, self.request.clone());
            }
            // A second lap would turn the refusal that these are likely to give into an unknown outcome.
            None if awaits_last_refusals => self.next_at = self.asked_at + FIRST_WAIT,
            None if now >= self.next_at || self.waiting_for.is_some_and(is_gone) => {
                self.waiting_for.take_if(|replica| is_gone(*replica));
                (self.tried, self.next_at) = (ReplicaSet::default(), now + PAUSE_BETWEEN_LAPS)
            }
            _ => {}
        }
        Ok(())
    }

    fn is_urgent(&self) -> bool {
        matches!(self.request, Request::Keys { count: ..=POINTS_FOR_AN_UPDATE, .. })
    }

    /// No event says that a replica lags, so an urgent errand looks whenever it has grown twice as old.
    fn next_due(&self, now: Time) -> Time {
        let look_at =
            if self.is_urgent() { now + now.saturating_sub(self.since).max(LAGGING) } else { Time::MAX };
        look_at.min(self.next_at).min(self.give_up)
    }

    fn declined(&mut self, replica: u8) {
        if !self.asked_twice.contains(replica) {
            self.may_have_acted.remove(replica);
        }
    }

    /// A close that one replica has refused is refused only once all who were asked have said so. If that can
    /// still happen, this gives them a moment, and asks nobody else.
    fn await_the_others(&mut self, now: Time) -> bool {
        let may_all_refuse = matches!(self.request, Request::Close { .. })
            && !self.may_have_acted.is_empty()
            && self.asked_twice.is_empty();
        if may_all_refuse {
            self.give_up = self.give_up.min(now + FIRST_WAIT);
            (self.tried, self.waiting_for, self.next_at) = (ReplicaSet::ALL, None, self.give_up);
        }
        may_all_refuse
    }

    /// A refusal says that nothing changed, which only every replica that was asked can vouch for.
    fn failure(&self) -> Error {
        let may_close = matches!(self.request, Request::Close { .. }) && !self.may_have_acted.is_empty();
        if may_close { Error::Unknown } else { self.refusal.clone().into() }
    }

    /// A request that is for no channel, or for an update that has its own place, counts as one of its own.
    fn channel(&self, id: u64) -> ChannelName {
        match (&self.asker, &self.request) {
            (
                Asker::Caller(_),
                Request::Close { channel, .. }
                | Request::Keys { channel, .. }
                | Request::SignAnnouncement { channel, .. },
            ) => *channel,
            _ => ChannelName::of_first_node(id),
        }
    }
}
