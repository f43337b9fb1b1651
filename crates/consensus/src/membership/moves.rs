//! Handing a slot to a successor on another host, whatever a map or an operator has got wrong.
//!
//! A generation is accepted by three trusted peers' votes, and each votes for one successor at a time, so moves come
//! one after another. Only then does the successor take part, as an empty store that rejoins. None of this changes
//! a quorum: it decides whose messages are dropped, so its timers guard the service and never the funds.

use std::{collections::BTreeMap, time::Duration};

use quorum::{
    Answer, Change, Claim, Greeting, MAJORITY, Placement, REPLICAS, Request, Roster, Service, SlotReport,
    Stance, Successor, Tenancy, Time, Trust, Vacancy, replicas,
};

use crate::{Replica, core::Core, job::ReplyTo};

/// How often the shell should call [`Replica::review_moves`].
pub const REVIEW_MOVES_EVERY: Duration = Duration::from_millis(100);
/// While no successor waits.
const ASK_EVERY: Duration = Duration::from_millis(400);
/// Counted from the question, so that an answer which lay in a socket through a pause is not taken for new.
const STANCE_COUNTS: Duration = Duration::from_secs(1);
/// A withdrawn vote may still be counted, and the result must then have time to go round.
const VOTE_BINDS: Duration = Duration::from_secs(2);
/// A replica that only restarts is back by then.
const SILENT_FOR: Duration = Duration::from_secs(2);
/// A successor greets its peers several times a second.
const CLAIM_LASTS: Duration = Duration::from_millis(1500);
/// A replica whose disk has hung for this long gives way unasked, since its host can no longer ask it to.
const HUNG_FOR: Duration = Duration::from_secs(10);
/// A connection with no ping in this time has been closed, and the next one begins with the roster.
const NEWS_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Moves {
    own: Placement,
    roster: Roster,
    pub tenancy: Tenancy,
    news_until: Time,
    /// When each last answered at its address, and what it said.
    successors: BTreeMap<Successor, (Time, Claim)>,
    vote: Option<(Vacancy, Successor)>,
    may_vote_at: Time,
    /// Each with the time of its question.
    stances: [Option<(Time, Stance)>; REPLICAS],
    next_ask: Time,
    fitness: Fitness,
    is_told_to_drain: bool,
    hung_since: Option<Time>,
}

/// What only the shell can tell.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fitness {
    /// It does its whole job, so another replica may be taken out.
    pub is_ready: bool,
    /// Its host asks it to give way to a successor.
    pub is_draining: bool,
    /// As a successor, it may replace a replica that is silent.
    pub may_repair: bool,
}

impl Replica {
    /// To be called once, before any message, with this process's placement and the roster that it had stored.
    pub fn take_place(&mut self, own: Placement, stored: Roster) {
        self.moves.own = own;
        self.moves.learn(&self.core, stored);
    }

    /// The shell must store it, and talk to no process that does not hold its slot by it.
    pub fn roster(&self) -> &Roster {
        &self.moves.roster
    }

    pub fn tenancy(&self) -> Tenancy {
        self.moves.tenancy
    }

    pub fn greeting(&self, now: Time) -> Greeting {
        let claim = Claim {
            placement: self.moves.own.clone(),
            seeks_votes: self.seeks_votes(now),
            is_copying: !self.has_copied(now),
            awaits_drain: !self.moves.fitness.may_repair,
        };
        Greeting { roster: self.moves.roster.clone(), claim: Some(claim) }
    }

    /// From any member's greeting.
    pub fn hear_roster(&mut self, now: Time, theirs: Roster) {
        self.core.now = now;
        let was_copying = self.is_new_successor();
        self.moves.learn(&self.core, theirs);
        if was_copying && self.moves.tenancy == Tenancy::Holding {
            self.end_copying();
        }
    }

    /// From a process that has answered at the address which it claims.
    pub fn hear_claim(&mut self, now: Time, slot: u8, claim: Claim) {
        if claim.seeks_votes && slot != self.core.index {
            self.moves
                .successors
                .insert(Successor { slot, placement: claim.placement.clone() }, (now, claim));
        }
    }

    /// The operator's word stands in for the votes.
    pub fn admit(&mut self, now: Time, placement: Placement) {
        let (slot, roster) = (self.core.index, self.moves.roster.clone());
        if placement == self.moves.own && roster.may_accept(slot, &placement) {
            self.hear_roster(now, roster.with(Successor { slot, placement }, &self.core.signer));
        }
    }

    pub fn review_moves(&mut self, now: Time, fitness: Fitness) {
        self.note_progress(now);
        let (core, moves) = (&mut self.core, &mut self.moves);
        (core.now, moves.fitness) = (now, fitness);
        moves.hung_since = core.disk.is_hung.then(|| moves.hung_since.unwrap_or(now));
        moves.successors.retain(|_, (heard_at, _)| now < *heard_at + CLAIM_LASTS);
        let choice = moves.choice(core);
        if moves.vote.take_if(|vote| Some(&*vote) != choice.as_ref()).is_some() {
            moves.may_vote_at = now + VOTE_BINDS;
        }
        if now >= moves.may_vote_at {
            moves.vote = choice;
        }
        if now >= moves.next_ask || !moves.successors.is_empty() {
            moves.next_ask = now + ASK_EVERY;
            let id = core.run.wrapping_add(now.as_millis() as u64);
            replicas().for_each(|replica| core.ask(replica, id, Request::Stance));
        }
    }

    pub fn slot_report(&self, now: Time) -> SlotReport {
        let moves = &self.moves;
        let stances = || replicas().filter_map(|slot| Some((slot, moves.stance_of(slot, now)?)));
        let channels =
            stances().map(|(_, stance)| stance.channels).fold(self.core.census.all.channels(), u64::max);
        SlotReport {
            replica: self.core.index,
            generation: moves.own.generation,
            tenancy: moves.tenancy,
            is_trusted: self.trust() == Trust::Trusted,
            is_draining: moves.is_draining(),
            ready: stances().filter(|(_, stance)| stance.is_ready).map(|(slot, _)| slot).collect(),
            placements: std::array::from_fn(|slot| moves.roster.placement(slot as u8).clone()),
            channels_trusted: match self.trust() {
                Trust::Trusted => channels,
                Trust::Doubted { channels_trusted, .. } => channels_trusted.min(channels),
            },
            channels,
            is_full: self.core.disk.is_full,
            start_obstacle: self.pulses.start_obstacle.clone(),
            is_hung: self.core.disk.is_hung,
            is_lost: self.core.is_lost(),
            copied: self.progress.copied,
            process: None,
        }
    }

    pub(crate) fn hear_stance(&mut self, peer: u8, id: u64, stance: Stance) {
        let (core, moves) = (&self.core, &mut self.moves);
        moves.learn(core, stance.roster.clone());
        let (asked_at, vote) = (Duration::from_millis(id.wrapping_sub(core.run)), stance.vote.clone());
        if asked_at <= core.now {
            moves.stances[usize::from(peer)] = Some((asked_at, stance));
        }
        let stances = replicas().filter_map(|voter| moves.stance_of(voter, core.now));
        // If a peer ended a drain and fell silent, the incumbent would go on voting although it was out.
        if stances.filter(|stance| stance.vote == vote).count() >= MAJORITY
            && let Some((vacancy, successor)) = vote
            && (vacancy == Vacancy::Silent || (successor.slot == core.index && moves.gives_way(core.now)))
        {
            let (slot, mut meta) = (successor.slot, core.image.meta);
            moves.learn(core, moves.roster.clone().with(successor, &core.signer));
            if slot != core.index {
                meta.vector.0[usize::from(slot)] = meta.vector.of(slot).vacated();
                self.core.commit(Change::Meta(meta));
            }
            self.pong_to_peers();
        }
    }
}

impl Moves {
    pub fn new(now: Time) -> Self {
        Self {
            own: Placement::default(),
            roster: Roster::default(),
            tenancy: Tenancy::Holding,
            news_until: Time::ZERO,
            successors: BTreeMap::new(),
            vote: None,
            // The last run may have voted.
            may_vote_at: now + VOTE_BINDS,
            stances: Default::default(),
            next_ask: now,
            fitness: Fitness::default(),
            is_told_to_drain: false,
            hung_since: None,
        }
    }

    pub fn drain(&mut self, generation: u64) {
        self.is_told_to_drain |= generation == self.own.generation;
    }

    pub fn is_draining(&self) -> bool {
        self.fitness.is_draining || self.is_told_to_drain
    }

    fn gives_way(&self, now: Time) -> bool {
        self.is_draining() || self.hung_since.is_some_and(|since| now >= since + HUNG_FOR)
    }

    /// Only a successor that is wanted may copy, so a wrong map costs nothing.
    pub fn lends_to(&self, core: &Core, slot: u8) -> bool {
        self.tenancy == Tenancy::Holding
            && can_vote(core)
            && self.acceptable().any(|(one, _)| one.slot == slot)
            && self.stance_of(slot, core.now).is_some_and(|stance| stance.is_draining)
    }

    pub fn learn(&mut self, core: &Core, theirs: Roster) {
        if theirs != self.roster && self.roster.merge(&theirs.endorsed_by(&core.signer)) {
            // The wait also gives the new holder time to be heard.
            (self.vote, self.may_vote_at) = (None, core.now + VOTE_BINDS);
            (self.news_until, self.next_ask) = (core.now + NEWS_FOR, core.now);
        }
        self.tenancy = self.roster.tenancy(core.index, &self.own);
    }

    /// Goes with each pong.
    pub fn tell_news(&self, core: &mut Core, reply: ReplyTo) {
        if core.now < self.news_until {
            core.answer_now(reply, Answer::Roster(Box::new(self.roster.clone())));
        }
    }

    pub fn tell_stance(&self, core: &mut Core, reply: ReplyTo) {
        let stance = Stance {
            roster: self.roster.clone(),
            vote: self.vote.clone().filter(|_| can_vote(core)),
            is_ready: self.fitness.is_ready && can_vote(core),
            is_lost: core.is_lost(),
            is_draining: self.gives_way(core.now),
            channels: core.census.all.channels(),
            is_idle: !can_vote(core),
        };
        core.answer_now(reply, Answer::Stance(Box::new(stance)));
    }

    /// One under another roster knows nothing of a move, or comes from the process that it replaced.
    fn stance_of(&self, slot: u8, now: Time) -> Option<&Stance> {
        let (asked_at, stance) = self.stances[usize::from(slot)].as_ref()?;
        (now < *asked_at + STANCE_COUNTS && stance.roster == self.roster).then_some(stance)
    }

    fn acceptable(&self) -> impl Iterator<Item = (&Successor, &Claim)> {
        let all = self.successors.iter().map(|(one, (_, claim))| (one, claim));
        all.filter(|(one, _)| self.roster.may_accept(one.slot, &one.placement))
    }

    /// Every peer ranks rivals alike, so their votes come together.
    fn choice(&self, core: &Core) -> Option<(Vacancy, Successor)> {
        let ranked =
            self.acceptable().filter_map(|(one, claim)| Some((self.vacancy(core, one.slot, claim)?, one)));
        ranked.min().map(|(vacancy, successor)| (vacancy, successor.clone()))
    }

    fn vacancy(&self, core: &Core, slot: u8, claim: &Claim) -> Option<Vacancy> {
        let is_present = |peer: u8| core.liveness.is_live(peer, core.now);
        let mut present = core.peers().filter(|peer| is_present(*peer));
        let nobody_hears = present.all(|peer| core.unheard_by[usize::from(peer)].contains(slot));
        let vacancy = if nobody_hears && core.liveness.silence(slot, core.now) >= SILENT_FOR {
            (!claim.awaits_drain).then_some(Vacancy::Silent)
        } else {
            (self.stance_of(slot, core.now)?.is_draining && !claim.is_copying).then_some(Vacancy::Draining)
        };
        let service = |one: usize| match self.stance_of(one as u8, core.now) {
            Some(stance) => stance.service(),
            None if is_present(one as u8) => Service::Lost,
            None => Service::Idle,
        };
        vacancy.filter(|_| Service::is_spare(std::array::from_fn(service), slot.into()))
    }
}

fn can_vote(core: &Core) -> bool {
    core.trusted.everything() && !core.disk.is_hung
}
