//! Requests that any one replica can serve, moved to the next when it cannot.

use std::{collections::BTreeMap, time::Duration};

use super::{Error, GIVE_UP, Reply, Ticket, link::Link};
use crate::{Answer, REPLICAS, Refusal, ReplicaSet, Request, Time, liveness::QUIET, poll::doubled, turn};

/// Enough to order every channel of a large node closed at once.
const MAX_ERRANDS: usize = 1 << 16;
/// Where an update may be waiting for the errand, a replica this far behind a majority is not waited for.
const LAGGING: Duration = Duration::from_millis(2);
/// A cold channel's update waits for this many points.
const POINTS_FOR_AN_UPDATE: u32 = 2;
const FIRST_WAIT: Duration = Duration::from_secs(1);
const PAUSE_BETWEEN_LAPS: Duration = Duration::from_millis(50);
/// Ticks come every millisecond, which is too often to go through a mass close.
const PAUSE_PER_ERRAND: Duration = Duration::from_micros(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(10);

struct Errand {
    request: Request,
    candidates: ReplicaSet,
    tried: ReplicaSet,
    /// Those who were asked and have not refused. A close may be under way at any of them.
    may_have_acted: ReplicaSet,
    asked: ReplicaSet,
    /// A refusal from one of these may answer only an earlier request, even for the second time.
    asked_twice: ReplicaSet,
    waiting_for: Option<u8>,
    /// Only these lengthen the wait. Laps of quick refusals say nothing of how long the work takes.
    unanswered: u8,
    next_at: Time,
    give_up: Time,
}

#[derive(Default)]
pub(super) struct Errands {
    errands: BTreeMap<Ticket, Errand>,
    check_at: Time,
}

impl Errands {
    pub fn submit(&mut self, link: &mut Link, ticket: Ticket, request: Request) -> Result<(), Error> {
        self.begin(link, ticket, request, ReplicaSet::ALL, GIVE_UP)
    }

    pub fn submit_to(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        replica: u8,
        request: Request,
    ) -> Result<(), Error> {
        if usize::from(replica) >= REPLICAS {
            return Err(Refusal::BadRequest(format!("there is no replica {replica}")).into());
        }
        self.begin(link, ticket, request, ReplicaSet::of(replica), FIRST_WAIT)
    }

    pub fn hear(&mut self, link: &mut Link, from: u8, ticket: Ticket, answer: Answer) {
        let Some(errand) = self.errands.get_mut(&ticket) else { return };
        let result = match answer {
            Answer::Keys { basepoints, points } => Ok(Reply::Keys { basepoints, points }),
            Answer::Frozen { holder_number, signature } => Ok(Reply::Frozen { holder_number, signature }),
            Answer::AnnouncementSigned(signature) => Ok(Reply::AnnouncementSigned(signature)),
            Answer::List(briefs) => Ok(Reply::List(briefs)),
            Answer::Status(status) => Ok(Reply::Status(status)),
            Answer::Lineage(lineage) => Ok(Reply::Lineage(lineage)),
            Answer::Sealed => Err(Error::Closing),
            Answer::Refused(refusal) if !matches!(refusal, Refusal::NoMajority | Refusal::Overloaded) => {
                errand.declined(from);
                Err(errand.failure(refusal))
            }
            answer => {
                if !matches!(answer, Answer::Behind) {
                    errand.declined(from);
                }
                if errand.waiting_for.take_if(|replica| *replica == from).is_some() {
                    errand.next_at = link.now;
                    errand.unanswered = errand.unanswered.saturating_sub(1);
                }
                return self.drive(link, ticket);
            }
        };
        self.errands.remove(&ticket);
        link.finish(ticket, result);
    }

    pub fn tick(&mut self, link: &mut Link) {
        if link.now >= self.check_at {
            self.check_at = link.now + (PAUSE_PER_ERRAND * self.errands.len() as u32).min(LONGEST_PAUSE);
            self.errands.retain(|ticket, errand| errand.drive(link, *ticket));
        }
    }

    pub fn fence(&mut self, link: &mut Link) {
        std::mem::take(&mut self.errands)
            .into_keys()
            .for_each(|ticket| link.finish(ticket, Err(Error::Fenced)));
    }

    pub fn ask_again(&mut self, replica: u8) {
        for errand in self.errands.values_mut().filter(|errand| errand.waiting_for == Some(replica)) {
            errand.tried.remove(replica);
            (errand.next_at, self.check_at) = (Time::ZERO, Time::ZERO);
        }
    }

    fn begin(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        request: Request,
        candidates: ReplicaSet,
        patience: Duration,
    ) -> Result<(), Error> {
        if self.errands.len() >= MAX_ERRANDS {
            return Err(Refusal::Overloaded.into());
        }
        let (tried, may_have_acted, asked, asked_twice) = Default::default();
        let (next_at, give_up) = (link.now, link.now + patience);
        let errand = Errand {
            request,
            candidates,
            tried,
            may_have_acted,
            asked,
            asked_twice,
            waiting_for: None,
            unanswered: 0,
            next_at,
            give_up,
        };
        self.errands.insert(ticket, errand);
        self.drive(link, ticket);
        Ok(())
    }

    fn drive(&mut self, link: &mut Link, ticket: Ticket) {
        if self.errands.get_mut(&ticket).is_some_and(|errand| !errand.drive(link, ticket)) {
            self.errands.remove(&ticket);
        }
    }
}

impl Errand {
    /// Returns whether the errand goes on.
    fn drive(&mut self, link: &mut Link, ticket: Ticket) -> bool {
        let (now, is_close) = (link.now, matches!(self.request, Request::Close { .. }));
        let live = || self.candidates.iter().filter(|replica| link.liveness.is_live(*replica, now));
        let is_urgent = matches!(self.request, Request::Keys { count: ..=POINTS_FOR_AN_UPDATE, .. });
        let quiet = |replica: u8| {
            link.liveness.silence(replica, now) > QUIET || (is_urgent && link.liveness.lag(replica) > LAGGING)
        };
        let is_gone = |replica: u8| !link.liveness.is_live(replica, now);
        let next = live().filter(|replica| !self.tried.contains(*replica)).min_by_key(|replica| {
            (quiet(*replica), !link.liveness.is_serving(*replica, now), self.place(ticket, *replica))
        });
        // Each replica that the client reaches has found no majority, as in a three-way split.
        let all_refused = is_close && next.is_none() && self.may_have_acted.is_empty();
        if now >= self.give_up || live().next().is_none() || all_refused {
            link.finish(ticket, Err(self.failure(Refusal::NoMajority)));
            return false;
        }
        match next {
            Some(replica) if now >= self.next_at || self.waiting_for.is_some_and(quiet) => {
                self.tried.insert(replica);
                if self.asked.contains(replica) {
                    self.asked_twice.insert(replica);
                }
                self.asked.insert(replica);
                self.may_have_acted.insert(replica);
                self.waiting_for = Some(replica);
                self.next_at = now + doubled(FIRST_WAIT, self.unanswered / REPLICAS as u8, GIVE_UP);
                self.unanswered = self.unanswered.saturating_add(1);
                link.send(ReplicaSet::of(replica), ticket, self.request.clone());
            }
            None if now >= self.next_at || self.waiting_for.is_some_and(is_gone) => {
                self.waiting_for.take_if(|replica| is_gone(*replica));
                (self.tried, self.next_at) = (ReplicaSet::default(), now + PAUSE_BETWEEN_LAPS)
            }
            _ => {}
        }
        true
    }

    fn declined(&mut self, replica: u8) {
        if !self.asked_twice.contains(replica) {
            self.may_have_acted.remove(replica);
        }
    }

    /// A refusal says that nothing changed, which only every replica that was asked can vouch for.
    fn failure(&self, refusal: Refusal) -> Error {
        let may_close = matches!(self.request, Request::Close { .. }) && !self.may_have_acted.is_empty();
        if may_close { Error::Unknown } else { refusal.into() }
    }

    /// A close goes first to the replica that would freeze the channel anyway. The rest are spread.
    fn place(&self, ticket: Ticket, replica: u8) -> u8 {
        match self.request {
            Request::Close { channel, .. } => turn(channel, replica),
            _ => turn(channel::ChannelId(ticket), replica),
        }
    }
}
