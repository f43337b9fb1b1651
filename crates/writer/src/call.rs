//! One request to all five replicas, until a majority agrees or it is clear that none will.

use std::time::Duration;

use channel::Invalid;
use quorum::{Answer, MAJORITY, Poll, Refusal, ReplicaSet, Request, Time, Vector, replicas};

use super::{GIVE_UP, link::Link, receivers::Named};

/// If a call with a majority lasts this long, one of its answers may be of no use.
const ASK_THE_SPARED_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Call {
    pub request: Request,
    pub poll: Poll<Answer>,
    refusals: Vec<(u8, Refusal)>,
    sealed_at: ReplicaSet,
    /// Those whose last answer was that they cannot take this channel yet.
    not_ready: ReplicaSet,
    /// Those who have said nothing since they were last asked.
    awaited: ReplicaSet,
    /// Those who are asked only if the others are late, or one of them does not say yes.
    spared: ReplicaSet,
    /// Only a preimage's call has any.
    receivers: Option<Box<Named>>,
    started: Time,
}

pub(super) enum Ending {
    Agreed,
    Refused(Refusal),
    Sealed,
}

impl Call {
    pub fn new(link: &Link, request: Request) -> Self {
        let (refusals, sealed_at, not_ready, awaited, spared, receivers) = Default::default();
        Self {
            request,
            poll: Poll::new(link.vector),
            refusals,
            sealed_at,
            not_ready,
            awaited,
            spared,
            receivers,
            started: link.now,
        }
    }

    /// For a later part of an operation, which has only the time that is left.
    pub fn since(self, started: Time) -> Self {
        Self { started, ..self }
    }

    /// In a busy cell only three are asked at first, and the `needed` among them.
    pub fn ask_few(&mut self, link: &Link, needed: ReplicaSet) {
        if !self.has_asked() && self.spared.is_empty() {
            self.spared = link.spare_beside(needed);
            self.spared.iter().for_each(|one| self.poll.ask_at(one, link.now + link.patience_with_three()));
        }
    }

    fn unasked(&self) -> ReplicaSet {
        self.spared.iter().filter(|one| !self.poll.was_asked(*one)).collect()
    }

    /// For a call that has just got its majority.
    pub fn tell_the_spared(&mut self, link: &mut Link) {
        let (unasked, spared) = (self.unasked(), std::mem::take(&mut self.spared));
        let silent: ReplicaSet = replicas().filter(|one| self.poll.next_due(*one).is_some()).collect();
        for replica in silent.iter().filter(|_| !spared.is_empty()) {
            if unasked.contains(replica) {
                self.poll.ask_at(replica, link.now + ASK_THE_SPARED_AFTER);
                link.peers.excuse(replica, link.now);
            } else if !spared.contains(replica) {
                link.form.late.insert(replica);
            }
        }
        link.tell_later(unasked, self.started, &self.request);
    }

    /// To be called after each new yes.
    pub fn note_form(&self, link: &mut Link, from: u8) {
        let place = self.poll.answers().count().saturating_sub(1);
        link.form.note(from, place, self.age(link));
    }

    pub fn has_asked(&self) -> bool {
        replicas().any(|replica| self.poll.was_asked(replica))
    }

    /// For one that waits in a line that is moving.
    pub fn start_no_sooner_than(&mut self, time: Time) {
        self.started = self.started.max(time);
    }

    /// Returns whether the answer was a yes.
    pub fn hear(&mut self, link: &Link, from: u8, vector: &Vector, answer: Answer) -> bool {
        self.poll.follow(&link.vector);
        self.refusals.retain(|(by, _)| *by != from);
        self.not_ready.remove(from);
        self.awaited.remove(from);
        match answer {
            Answer::SharedWith(named) => {
                self.receivers.get_or_insert_default().hear(from, named);
                return true;
            }
            Answer::Sealed => self.sealed_at.insert(from),
            Answer::Behind | Answer::Doubted => self.not_ready.insert(from),
            Answer::Refused(Refusal::Overloaded) | Answer::Superseded { .. } => {}
            Answer::Refused(refusal) => self.refusals.push((from, refusal)),
            // A verdict is no vote, and lost stores give one too.
            Answer::Verdict(_) => {
                self.poll.count(from, &link.vector, answer);
                return true;
            }
            // The replica has yet to hear of the newer vector, from a peer or by a relay.
            _ if *vector != link.vector => {
                self.poll.ask_later(from, link.now);
                return true;
            }
            answer => {
                self.poll.count(from, vector, answer);
                return true;
            }
        }
        self.poll.ask_later(from, link.now);
        false
    }

    pub fn ending(&mut self, link: &Link) -> Option<Ending> {
        self.poll.follow(&link.vector);
        if self.poll.has_majority() {
            let answered: ReplicaSet = self.poll.answers().map(|(replica, _)| replica).collect();
            let agreed = self.most_that_agree(answered);
            if agreed.len() >= MAJORITY {
                return Some(Ending::Agreed);
            }
            // Either side may be the one that lags, so each is asked again in turn.
            self.poll.ask_again_where(link.now, |_, _| true);
            self.poll.ask_again_where(Time::MAX, |replica, _| !agreed.contains(replica));
            answered.iter().for_each(|replica| self.poll.ask_later(replica, link.now));
        }
        if self.refusals.len() >= MAJORITY
            && self.most_that_agree(self.refusals.iter().map(|(by, _)| *by).collect()).len() >= MAJORITY
        {
            let causes = self.refusals.iter().map(|(_, refusal)| refusal);
            // One replica that lags says this until it has asked its peers.
            let is_lone = causes.clone().filter(|refusal| **refusal == Refusal::ClusterBehind).count() == 1;
            let causes = causes.filter(|refusal| !is_lone || **refusal != Refusal::ClusterBehind);
            return causes.max_by_key(|refusal| knowledge(refusal)).cloned().map(Ending::Refused);
        }
        self.is_sealed(link).then_some(Ending::Sealed)
    }

    fn most_that_agree(&self, among: ReplicaSet) -> ReplicaSet {
        self.receivers.as_ref().map_or(among, |named| named.most_that_agree(among))
    }

    pub fn is_sealed(&self, link: &Link) -> bool {
        leaves_no_majority(link, self.sealed_at)
    }

    /// Whether it must wait for replicas to catch up, to rejoin or to finish a freeze.
    pub fn is_stuck(&self, link: &Link) -> bool {
        leaves_no_majority(link, self.not_ready)
    }

    /// When someone is next to be asked.
    pub fn next_due(&self, link: &Link) -> Time {
        replicas().filter_map(|replica| self.due_at(link, replica)).min().unwrap_or(Time::MAX)
    }

    /// A request that may still stand in the replica's queue is not sent again.
    fn due_at(&self, link: &Link, replica: u8) -> Option<Time> {
        let due = self.poll.next_due(replica).filter(|_| link.peers.is_live(replica, link.now))?;
        let is_queued = self.awaited.contains(replica) && self.poll.was_asked(replica);
        Some(if is_queued { due + link.peers.queue(replica) * 2 } else { due })
    }

    pub fn age(&self, link: &Link) -> Duration {
        link.now.saturating_sub(self.started)
    }

    pub fn give_up_at(&self) -> Time {
        self.started + GIVE_UP
    }

    pub fn is_hopeless(&self, link: &Link) -> bool {
        !link.has_majority_for(&self.request) || link.now >= self.give_up_at()
    }

    /// The replicas to send the request to now. A silent one gets nothing, so it wakes to little backlog.
    pub fn take_due(&mut self, link: &Link) -> ReplicaSet {
        let lets_down = |one: u8| {
            let is_coming = self.awaited.contains(one) && !link.peers.is_closed(one);
            self.poll.was_asked(one) && self.poll.next_due(one).is_some() && !is_coming
        };
        if !self.spared.is_empty() && replicas().any(lets_down) {
            self.unasked().iter().for_each(|replica| self.poll.ask_again(replica));
        }
        let mut due = ReplicaSet::default();
        for replica in replicas() {
            if self.due_at(link, replica).is_some_and(|at| at <= link.now)
                && self.poll.take_due(replica, link.now)
            {
                due.insert(replica);
                self.awaited.insert(replica);
            }
        }
        due
    }

    pub fn ask(&mut self, link: &mut Link, id: u64) {
        let due = self.take_due(link);
        if !due.is_empty() {
            link.send(due, id, self.request.clone());
        }
    }

    /// Forgets the answers so far, and asks everyone again after a pause.
    pub fn start_over(&mut self, link: &Link) {
        self.poll.ask_again_where(Time::MAX, |_, _| true);
        replicas().for_each(|replica| self.poll.ask_later(replica, link.now));
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.poll.ask_again(replica);
        self.awaited.remove(replica);
    }
}

/// Of three that refuse, one is current. The others may only lack the channel, or its newest commitments.
fn knowledge(refusal: &Refusal) -> u8 {
    match refusal {
        Refusal::Invalid(Invalid::UnknownChannel) => 0,
        Refusal::Invalid(Invalid::UnknownCommitment) => 1,
        Refusal::Invalid(Invalid::UnknownPaymentHash) => 2,
        _ => 3,
    }
}

fn leaves_no_majority(link: &Link, unwilling: ReplicaSet) -> bool {
    let is_willing =
        |replica: &u8| !unwilling.contains(*replica) && link.peers.is_serving(*replica, link.now);
    !unwilling.is_empty() && replicas().filter(is_willing).count() < MAJORITY
}
