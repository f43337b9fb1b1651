//! Sending fewer packets when many writers load the cluster together.
//!
//! A lone writer shares packets once it is busy. Forty that make the same load are each far from busy, so each update
//! and each fact would have packets of its own, and every replica would check every revocation itself.

use std::time::Duration;

use quorum::{MAJORITY, Time, replicas};

use super::{LONGEST_HOLD, Writer};

/// The replicas have time for so many packets of updates a second.
const TURNS_TO_SPARE: u32 = 4500;
/// The wait grows by about as much with the load, so the pause stays a part of it.
const PAUSE_PER_TURN: Duration = Duration::from_nanos(700);
/// A duty that takes longer than this, beyond the way, has met full cores.
const UNQUEUED_DUTY: Duration = Duration::from_millis(2);
/// One that takes this long has met cores that are scarcer than packets.
const STARVED_DUTY: Duration = Duration::from_millis(6);
/// About a round trip between zones.
const LONGEST_PAUSE: Duration = Duration::from_millis(3);
/// Updates that are further apart than this seldom share a packet, so a pause would only delay them.
const SPARSE_GAP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Crowd {
    last_update: Time,
    /// A moving average, by how much sooner than twice [`SPARSE_GAP`] this writer's updates follow each other.
    density: Duration,
    pause: Duration,
}

impl Writer {
    /// To be called for each update.
    pub(super) fn judge_crowd(&mut self) {
        let (peers, now) = (&self.link.peers, self.link.now);
        if !peers.has_company() {
            return;
        }
        let gap = now.saturating_sub(self.crowd.last_update);
        let density = (self.crowd.density * 7 + (2 * SPARSE_GAP).saturating_sub(gap)) / 8;
        let for_packets = PAUSE_PER_TURN * peers.turns_a_second().saturating_sub(TURNS_TO_SPARE);
        // Small machines are full with fewer.
        let for_queues = self.usual_wait().saturating_sub(peers.round_trip_to_majority() + UNQUEUED_DUTY) / 4;
        let pause = if density > SPARSE_GAP {
            for_packets.max(for_queues).min(LONGEST_PAUSE)
        } else {
            Duration::ZERO
        };
        self.crowd = Crowd { last_update: now, density, pause };
    }

    pub(super) fn pause_for_crowd(&self) -> Duration {
        if self.link.now < self.crowd.last_update + 2 * SPARSE_GAP {
            self.crowd.pause
        } else {
            Duration::ZERO
        }
    }

    pub(super) fn is_in_crowd(&self) -> bool {
        !self.pause_for_crowd().is_zero()
    }

    /// How long a revocation may wait for an update's packet, at each of its two steps. With `None` it goes at once, and
    /// takes no round trip for a voucher.
    pub(super) fn hold(&self) -> Option<Duration> {
        let hold = LONGEST_HOLD.max(self.pause_for_crowd() * 3);
        // Going to three at once is cheaper than waiting in vain, and then going to five.
        // But each of them multiplies, so where cores are short a voucher is worth more.
        let has_cores = self.usual_wait() < self.link.peers.round_trip_to_majority() + STARVED_DUTY;
        let is_in_vain = has_cores && self.link.is_thrifty() && 2 * SPARSE_GAP - self.crowd.density >= hold;
        (self.updates.is_brisk(self.link.now) || self.is_in_crowd() && !is_in_vain).then_some(hold)
    }

    /// Whether a stream that falls silent is worth probing within milliseconds. In a crowd the probes would outnumber
    /// the updates, and while a fourth replica answers no update waits for that stream.
    pub fn needs_every_stream(&self) -> bool {
        let (peers, now) = (&self.link.peers, self.link.now);
        let answering = replicas().filter(|one| peers.takes_updates(*one, now) && !peers.is_quiet(*one, now));
        !(self.is_in_crowd() || self.link.is_thrifty()) || answering.count() <= MAJORITY
    }
}
