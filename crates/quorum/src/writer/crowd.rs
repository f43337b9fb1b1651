//! Sending fewer packets when many writers load the cluster together.
//!
//! A lone writer shares packets once it is busy. Forty that make the same load are each far from busy, so each update
//! and each fact would have packets of its own, and every replica would check every revocation itself.

use std::time::Duration;

use super::Writer;
use crate::{Body, MAJORITY, Message, REPLICAS, ReplicaSet, Request, Time, demand::Demand, replicas};

/// About 3,400 updates a second. Below that the replicas have time for every packet.
const WORKERS_TO_SPARE: f32 = 1.5;
/// The wait grows by about as much with the load, so the pause stays a small part of it.
const PAUSE_PER_WORKER: Duration = Duration::from_millis(1);
/// About a round trip between zones. See journal/nodes.md for what longer and shorter ones gave.
const LONGEST_PAUSE: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(super) struct Crowd {
    /// What this writer has sent, counted once for each replica.
    sent: Demand,
    pause: Duration,
}

impl Crowd {
    /// `needed_workers` is what the replicas report for all writers together.
    pub fn note(&mut self, sends: &[(ReplicaSet, Message)], needed_workers: f32, now: Time) {
        for (to, message) in sends {
            if let Body::Request(Request::Update(proposal, _)) = &message.body {
                to.iter().for_each(|_| self.sent.note(&proposal.update.step));
            }
        }
        self.sent.tick(now);
        let own = self.sent.load.needed_milliworkers as f32 / 1000.0 / REPLICAS as f32;
        // Its own counts twice, so that a report that lags never makes a lone writer a crowd.
        let crowding = (needed_workers - 2.0 * own - WORKERS_TO_SPARE).max(0.0);
        self.pause = PAUSE_PER_WORKER.mul_f32(crowding).min(LONGEST_PAUSE);
    }
}

impl Writer {
    /// Zero for a quiet node, whose calls are too far apart to share a packet.
    pub(super) fn pause_for_crowd(&self) -> Duration {
        if self.is_in_demand() { self.crowd.pause } else { Duration::ZERO }
    }

    pub(super) fn is_in_crowd(&self) -> bool {
        !self.pause_for_crowd().is_zero()
    }

    /// Whether a stream that falls silent is worth probing within milliseconds. In a crowd the probes were a quarter
    /// of all packets, and while a fourth replica answers no update waits for that stream.
    pub fn needs_every_stream(&self) -> bool {
        let (peers, now) = (&self.link.peers, self.link.now);
        let answering = replicas().filter(|one| peers.takes_updates(*one, now) && !peers.is_quiet(*one, now));
        !self.is_in_crowd() || answering.count() <= MAJORITY
    }
}
