//! Two processes that are both one replica, as when a disk image is booted beside it.
//!
//! Each would outbid the other's incarnation at once, and every new incarnation voids all votes in flight. So a
//! peer's new life counts only from the process that answers at its address, and a replica that is outbid again and
//! again waits. Both work by ignoring messages, which is always safe.

use std::time::Duration;

use quorum::{
    Address, Answer, Body, Incarnation, MAJORITY, Message, REPLICAS, Request, Time, Vector, doubled,
};

use crate::{core::Core, membership::exclusion};

/// An empty or restored store outbids its replica's earlier life, and perhaps one that a single peer heard of.
const FREE_BIDS: u8 = 2;
/// Long beside the few milliseconds that a new incarnation costs each update in flight.
const FIRST_WAIT: Duration = Duration::from_secs(4);
/// A replica whose twin was switched off is back within this.
const LONGEST_WAIT: Duration = Duration::from_secs(32);
/// Longer than the late pings of a process that has ended can mix with its successor's.
const ALTERNATING_FOR: Duration = Duration::from_secs(1);
/// Ten pings.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// Two replicas that each doubt the other's life would otherwise answer ping with ping for ever. It is a fifth of the
/// usual gap between pings.
const ASKING_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Twins {
    pingers: [Pinger; REPLICAS],
    bids: u8,
    may_bid_at: Time,
    /// When each peer may next be pinged out of turn.
    may_ask_at: [Time; REPLICAS],
}

/// Who pings in one peer's name.
#[derive(Default)]
struct Pinger {
    /// The run and the life of the last process, and of the one before it.
    last: [(u64, Incarnation); 2],
    /// The first and the latest time at which the one before came back.
    alternating: Option<(Time, Time)>,
}

impl Pinger {
    fn is_two(&self, now: Time) -> bool {
        self.alternating
            .is_some_and(|(first, latest)| latest >= first + ALTERNATING_FOR && now < latest + LONGEST_GAP)
    }
}

impl Twins {
    /// Whether to act on a peer's message. A request that is turned away is answered, so it is soon sent again.
    pub fn admit(&mut self, core: &mut Core, peer: u8, message: &Message) -> bool {
        let theirs = &message.head.vector;
        if let Body::Request(request) = &message.body {
            // Retiring its own life would leave it voting while the others count on its having no vote.
            if matches!(request, Request::Ping) && peer != core.index {
                self.hear_ping(core, peer, message.id, theirs.of(peer));
            }
            // After a restart, the next pong confirms the new life.
            if theirs.of(peer) > core.vector().of(peer) && core.liveness.is_live(peer, core.now) {
                let may_ask_at = &mut self.may_ask_at[usize::from(peer)];
                if core.now >= *may_ask_at || !matches!(request, Request::Ping) {
                    *may_ask_at = core.now + ASKING_GAP;
                    core.ask(peer, core.run, Request::Ping);
                }
                core.answer_now(core.reply_to(Address::Replica(peer), message.id), Answer::Doubted);
                return false;
            }
        }
        self.take_bid(core, theirs)
    }

    /// Whether to take in a vector. If it outlives this replica, a yes is taken as a bid against it.
    fn take_bid(&mut self, core: &Core, theirs: &Vector) -> bool {
        let rival = theirs.of(core.index);
        if rival <= core.vector().of(core.index) || rival.is_retired() {
            return true;
        }
        if core.now < self.may_bid_at {
            return false;
        }
        self.bids = if core.now > self.may_bid_at + LONGEST_WAIT { 1 } else { self.bids.saturating_add(1) };
        let wait = self.bids.checked_sub(FREE_BIDS).map(|times| doubled(FIRST_WAIT, times, LONGEST_WAIT));
        self.may_bid_at = core.now + wait.unwrap_or_default();
        true
    }

    /// A replica's pings carry its run as their id.
    fn hear_ping(&mut self, core: &mut Core, peer: u8, run: u64, life: Incarnation) {
        let (pinger, now) = (&mut self.pingers[usize::from(peer)], core.now);
        let [last, before] = pinger.last;
        pinger.last = [(run, life), if run == last.0 { before } else { last }];
        if run == last.0 || run != before.0 {
            return;
        }
        let ongoing = pinger.alternating.filter(|(_, latest)| now < *latest + LONGEST_GAP);
        pinger.alternating = Some((ongoing.map_or(now, |(first, _)| first), now));
        // A copy that took the witness along is trusted too, and could vote for itself. Only one of them can rejoin.
        let others = core.peers().filter(|other| *other != peer && core.liveness.is_serving(*other, now));
        let can_do_without = core.trusted.everything() && 1 + others.count() >= MAJORITY;
        if pinger.is_two(now) && life == last.1 && life == core.vector().of(peer) && can_do_without {
            exclusion::retire(core, peer);
        }
    }

    /// The replicas that run twice, as far as this one can tell.
    pub fn known(&self, core: &Core, now: Time) -> Vec<u8> {
        let is_twinned = |replica: &u8| match *replica == core.index {
            true => self.bids > FREE_BIDS && now < self.may_bid_at,
            false => self.pingers[usize::from(*replica)].is_two(now),
        };
        quorum::replicas().filter(is_twinned).collect()
    }
}
