//! Asking only three replicas at once, in a cell that many small nodes keep busy.
//!
//! Such a node has nothing to batch, and packets are what fills the cell's machines. The two replicas that are left
//! out get the request later, in the next packet that goes to them, and do not answer it. To a replica that is only a
//! slow message, so no rule of the protocol knows of it.

use std::{array, mem, time::Duration};

use quorum::{LONGEST_DELAY, Load, MAJORITY, Message, REPLICAS, ReplicaSet, Time, replicas};

use super::link::Link;

/// Beyond the mean. A busy replica leaves a revocation for its next flush.
const LEAST_PATIENCE: Duration = Duration::from_millis(2);
/// Even beside slow disks, a replica that stops costs a call no more than this and the queue.
const MOST_PATIENCE: Duration = Duration::from_millis(20);

/// Which replicas have lately been the first to flush, and how long a majority takes.
pub(super) struct Form {
    quickest_first: [u8; REPLICAS],
    /// Those who were asked at once and were not among the first three, until they are again.
    pub late: ReplicaSet,
    /// The moving mean and deviation.
    mean: Duration,
    deviation: Duration,
}

impl Default for Form {
    fn default() -> Self {
        Self {
            quickest_first: array::from_fn(|one| one as u8),
            late: ReplicaSet::default(),
            mean: Duration::ZERO,
            deviation: Duration::ZERO,
        }
    }
}

impl Form {
    /// This replica has given a call its yes, after so many others.
    pub fn note(&mut self, replica: u8, place: usize, took: Duration) {
        let was = self.quickest_first.iter().position(|one| *one == replica).unwrap_or(place);
        if was > place {
            self.quickest_first[place..=was].rotate_right(1);
        }
        self.late.remove(replica);
        if place + 1 == MAJORITY {
            self.deviation = (self.deviation * 7 + took.abs_diff(self.mean)) / 8;
            self.mean = (self.mean * 7 + took) / 8;
        }
    }
}

/// What waits for each replica's next packet, and since when.
#[derive(Default)]
pub(super) struct Delayed([Option<(Time, Vec<Message>)>; REPLICAS]);

impl Delayed {
    pub fn push(&mut self, to: u8, since: Time, message: Message) {
        let (oldest, messages) = self.0[usize::from(to)].get_or_insert_with(|| (since, Vec::new()));
        *oldest = since.min(*oldest);
        messages.push(message);
    }

    pub fn next_due(&self) -> Time {
        self.0.iter().flatten().map(|(since, _)| *since + LONGEST_DELAY).min().unwrap_or(Time::MAX)
    }

    /// Adds what is due, and what can share a packet with `sends`. Nothing overtakes it, and the replicas keep their order.
    pub fn join(&mut self, sends: &mut Vec<(ReplicaSet, Message)>, now: Time) {
        if self.0.iter().all(Option::is_none) {
            return;
        }
        for (to, message) in mem::take(sends) {
            to.iter().for_each(|replica| self.release(replica, Time::MAX, sends));
            sends.push((to, message));
        }
        replicas().for_each(|replica| self.release(replica, now, sends));
    }

    fn release(&mut self, to: u8, due_by: Time, sends: &mut Vec<(ReplicaSet, Message)>) {
        let due = self.0[usize::from(to)].take_if(|(since, _)| *since + LONGEST_DELAY <= due_by);
        sends.extend(due.into_iter().flat_map(|(_, messages)| messages).map(|one| (ReplicaSet::of(to), one)));
    }
}

impl Link {
    pub fn is_thrifty(&self) -> bool {
        self.peers.turns_a_second() >= Load::BUSY_TURNS
    }

    /// How long three have, before the others are asked too.
    pub fn patience_with_three(&self) -> Duration {
        let Form { mean, deviation, .. } = self.form;
        (mean + (deviation * 3).max(LEAST_PATIENCE)).min(MOST_PATIENCE + self.peers.usual_queue())
    }

    /// Those that a call can do without for now, beside the `needed`. None, unless a majority is well.
    pub fn spare_beside(&self, needed: ReplicaSet) -> ReplicaSet {
        let is_well =
            |one: &u8| self.peers.takes_updates(*one, self.now) && !self.peers.is_quiet(*one, self.now);
        let others = self.form.quickest_first.into_iter().filter(|one| !needed.contains(*one));
        let asked: ReplicaSet = needed
            .iter()
            .filter(|one| !self.form.late.contains(*one))
            .chain(others)
            .filter(is_well)
            .take(MAJORITY)
            .collect();
        let is_enough = self.is_thrifty() && asked.len() == MAJORITY;
        replicas().filter(|one| is_enough && !asked.contains(*one) && !needed.contains(*one)).collect()
    }
}
