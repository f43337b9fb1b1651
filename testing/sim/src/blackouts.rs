//! When the wait for a proof is due, going by the stops that the simulator made and the answers that it delivered.

use quorum::{Address, Answer, Body, Message, PROOF_WAIT, REPLICAS, ReplicaSet, Request, Time};

use crate::record::Record;

/// The wait, on the fastest clock.
const SHORTEST_WAIT: Time = PROOF_WAIT.checked_div(2).unwrap();

#[derive(Default)]
pub struct Blackouts {
    /// There was a time when no replica could prove its store.
    pub has_happened: bool,
    /// When all five were last down at once with no witness in memory, and whether they had a channel by then.
    last: Option<(Time, bool)>,
    /// The processes that a peer has told, since they began, that there is no need to wait.
    told: ReplicaSet,
    /// What each process calls its pings.
    pings: [Option<u64>; REPLICAS],
}

impl Blackouts {
    pub fn stopped(&mut self, index: u8) {
        self.told.remove(index);
        self.pings[usize::from(index)] = None;
    }

    pub fn all_down(&mut self, now: Time, has_channel: bool) {
        self.last = Some((now, has_channel));
    }

    pub fn sent(&mut self, from: Address, message: &Message) {
        if let (Address::Replica(index), Body::Request(Request::Ping)) = (from, &message.body) {
            self.pings[usize::from(index)] = Some(message.id);
        }
    }

    /// Whether this answers a ping of the present process, from a peer that was not waiting.
    pub fn is_all_clear(&self, index: u8, message: &Message) -> bool {
        matches!(message.body, Body::Answer(Answer::Pong { proof_wait_ms: 0, .. }))
            && self.pings[usize::from(index)] == Some(message.id)
    }

    pub fn tell(&mut self, index: u8) {
        self.told.insert(index);
    }

    pub fn is_told(&self, index: u8) -> bool {
        self.told.contains(index)
    }

    pub fn judge(&self, index: u8, is_waiting: bool, now: Time, record: &Record) {
        let is_due = self.last.is_some_and(|(last, has_channel)| has_channel && now < last + SHORTEST_WAIT);
        require!(record, is_waiting || !is_due, "a blackout starts the wait for a proof", "replica {index}");
        require!(
            record,
            !is_waiting || !self.is_told(index),
            "no needless wait for a proof",
            "replica {index}"
        );
    }
}
