//! A replica with nothing to do, and nothing amiss, *rests*: it ticks, pings and lists less often.
//!
//! Every tick still serves every role, so work that does not end the rest is late by [`RESTING_TICK`] at most. A peer is
//! taken for silent as soon after its last answer as ever. See journal/idle.md.

use std::time::Duration;

use quorum::{Answer, Body, Change, MARK_EVERY, PING_EVERY, Request, Tenancy, Time, replicas};

use crate::{Action, Effects, Replica, membership::exclusion::UNHEARD_AFTER};

/// How often [`Replica::tick`] is needed during a rest.
pub const RESTING_TICK: Duration = Duration::from_millis(100);
/// Every second tick, even if one is late.
const RESTING_PING: Duration = Duration::from_millis(160);
/// The pong is then overdue, and there is time for four more pings before the peer counts as silent.
const LONGEST_SILENCE: Duration = Duration::from_millis(280);
const REST_AFTER: Duration = Duration::from_secs(1);
/// So that one may be lost.
const NUDGE_EVERY: Duration = Duration::from_millis(400);

pub(crate) struct Rest {
    pub is_resting: bool,
    awake_until: Time,
    /// It has had a reason of its own to stay awake since it last nudged. Nudges that were passed on would never end.
    owes_nudge: bool,
    next_nudge: Time,
    ticked: Time,
    height: u32,
    /// The watcher's last heartbeat, and whether it is to be repeated with the next ping.
    heartbeat: (Vec<u8>, bool),
}

impl Rest {
    pub fn new(now: Time) -> Self {
        Self {
            is_resting: false,
            awake_until: now + REST_AFTER,
            owes_nudge: true,
            next_nudge: now,
            ticked: now,
            height: 0,
            heartbeat: Default::default(),
        }
    }

    pub fn wake(&mut self, now: Time) {
        (self.is_resting, self.awake_until) = (false, now + REST_AFTER);
    }

    /// The peers are woken too, since they may have to copy something, or to learn something from a pong.
    fn stir(&mut self, now: Time) {
        self.wake(now);
        self.owes_nudge = true;
    }

    pub fn hear(&mut self, now: Time, body: &Body) {
        if !is_routine(body) {
            self.stir(now);
        }
    }
}

/// What goes on in a cluster that has no work.
fn is_routine(body: &Body) -> bool {
    match body {
        Body::Request(request) => matches!(
            request,
            Request::Ping
                | Request::Nudge
                | Request::Changes(_)
                | Request::Gossip(_)
                | Request::Stance
                | Request::Rejoined(..)
                | Request::Lineage
                | Request::Inquire(_)
                | Request::Events { .. }
                | Request::Unsettled
                | Request::Status
                | Request::Nodes
                | Request::Echo
        ),
        Body::Answer(Answer::Changes(listing)) => listing.summaries.is_empty(),
        Body::Answer(answer) => {
            matches!(answer, Answer::Pong { .. } | Answer::Stance(_) | Answer::Lineage(_) | Answer::Nodes(_))
        }
    }
}

fn shows_work(Effects { writes, now, after_flush }: &Effects) -> bool {
    let is_work = |action: &Action| match action {
        Action::Send(_, message) => matches!(message.body, Body::Request(_)) && !is_routine(&message.body),
        Action::Run(_) => true,
        Action::Notify(_) | Action::Mark(_) => false,
    };
    writes.iter().any(|write| !matches!(write.change, Change::Tokens(_)))
        || now.iter().chain(after_flush).any(is_work)
}

impl Replica {
    /// Only a tick begins a rest. Any call may end it.
    pub fn is_resting(&self) -> bool {
        self.core.rest.is_resting
    }

    /// Tells every peer's watcher. During a rest, one that `may_wait` and has no news shares the next ping's packet.
    pub fn gossip_heartbeat(&mut self, bytes: Vec<u8>, may_wait: bool) {
        let rest = &mut self.core.rest;
        let waits = may_wait && rest.is_resting && rest.heartbeat.0 == bytes;
        rest.heartbeat = (bytes, waits);
        if !waits {
            self.send_heartbeat();
        }
    }

    fn send_heartbeat(&mut self) {
        self.core.peers().for_each(|peer| self.gossip(peer, self.core.rest.heartbeat.0.clone()));
    }

    /// Begins a tick. Returns whether it is needed.
    pub(crate) fn take_tick(&mut self) -> bool {
        let (is_amiss, now) = (self.is_amiss(), self.core.now);
        let rest = &mut self.core.rest;
        rest.height = self.core.height.own;
        if is_amiss {
            rest.stir(now);
        }
        // So the simulator meets a rest as a running replica does.
        if rest.is_resting && now < rest.ticked + RESTING_TICK / 2 {
            return false;
        }
        (rest.is_resting, rest.ticked) = (now >= rest.awake_until, now);
        true
    }

    /// Whether to ping now. A yes is taken as done, and sends what goes with a ping.
    pub(crate) fn take_ping(&mut self) -> bool {
        let (now, core) = (self.core.now, &mut self.core);
        let is_early = core.rest.is_resting && now < core.liveness.next_ping() + (RESTING_PING - PING_EVERY);
        if is_early || !core.liveness.take_ping(now) {
            return false;
        }
        if self.unborn.is_none() && now >= core.rest.next_nudge && std::mem::take(&mut core.rest.owes_nudge) {
            core.rest.next_nudge = now + NUDGE_EVERY;
            core.peers().for_each(|peer| core.ask(peer, 0, Request::Nudge));
        }
        if std::mem::take(&mut core.rest.heartbeat.1) {
            self.send_heartbeat();
        }
        true
    }

    /// To be called before the effects are taken.
    pub(crate) fn follow_rest(&mut self) {
        if shows_work(&self.core.effects) || self.is_resting() && self.is_amiss() {
            self.core.rest.stir(self.core.now);
        }
    }

    fn is_amiss(&self) -> bool {
        let core = &self.core;
        let is_well = |one| {
            self.saving.takes_updates(core, one) && core.liveness.silence(one, core.now) < LONGEST_SILENCE
        };
        let has_short_timers = self.exclusion.delay < UNHEARD_AFTER
            || core.marks.period.is_some_and(|period| period < MARK_EVERY);
        !replicas().all(is_well)
            || !core.trusted.everything()
            || core.disk.is_full
            || core.disk.is_hung
            || core.awaits_proof
            || core.height.own != core.rest.height
            || self.unborn.is_some()
            || self.moves.tenancy != Tenancy::Holding
            || self.freezer.stalled_since().is_some()
            || !self.rounds.is_idle()
            || has_short_timers
    }
}
