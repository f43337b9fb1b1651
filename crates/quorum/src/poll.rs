//! Asking all five replicas until a majority agrees.

use std::time::Duration;

use crate::{MAJORITY, REPLICAS, Time, Vector, replicas};

/// Streams lose messages only when they break or overflow, so asking again sooner would mostly add load.
const FIRST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// About the time that a replica needs to fetch one channel.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(64);

/// The answers to one request that were given under one incarnation vector, and whom to ask when.
pub struct Poll<T> {
    vector: Vector,
    answers: [Option<T>; REPLICAS],
    ask_at: [Time; REPLICAS],
    asked: [u8; REPLICAS],
}

impl<T> Poll<T> {
    pub fn new(vector: Vector) -> Self {
        Self { vector, answers: Default::default(), ask_at: Default::default(), asked: Default::default() }
    }

    /// Starts again if the asker's vector has moved on, and says whether it did.
    pub fn follow(&mut self, vector: &Vector) -> bool {
        let moved = self.vector != *vector;
        if moved {
            *self = Self::new(*vector);
        }
        moved
    }

    /// Counts an answer given under this poll's vector. The sender of any other is asked again.
    pub fn count(&mut self, from: u8, vector: &Vector, answer: T) {
        if self.vector == *vector {
            self.answers[usize::from(from)] = Some(answer);
        } else {
            self.ask_again(from);
        }
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.ask_at(replica, Time::ZERO);
    }

    pub fn ask_at(&mut self, replica: u8, at: Time) {
        self.ask_at[usize::from(replica)] = at;
    }

    /// Forgets the answers that may have improved since they were given, so that they are asked for again.
    pub fn ask_again_where(&mut self, now: Time, may_improve: impl Fn(u8, &T) -> bool) {
        for ((replica, answer), ask_at) in replicas().zip(&mut self.answers).zip(self.ask_at) {
            answer.take_if(|answer| ask_at <= now && may_improve(replica, answer));
        }
    }

    /// For a replica that answered "not yet".
    pub fn ask_later(&mut self, replica: u8, now: Time) {
        let replica = usize::from(replica);
        self.ask_at[replica] = now + doubled(FIRST_PAUSE, self.asked[replica], LONGEST_PAUSE);
    }

    /// Whether to send the request to this replica now. A yes is taken as sent.
    pub fn take_due(&mut self, replica: u8, now: Time) -> bool {
        let replica = usize::from(replica);
        let due = self.answers[replica].is_none() && self.ask_at[replica] <= now;
        if due {
            self.ask_at[replica] = now + doubled(FIRST_WAIT, self.asked[replica], LONGEST_WAIT);
            self.asked[replica] = self.asked[replica].saturating_add(1);
        }
        due
    }

    pub fn was_asked(&self, replica: u8) -> bool {
        self.asked[usize::from(replica)] > 0
    }

    /// When [`Poll::take_due`] will next say yes for this replica.
    pub fn next_due(&self, replica: u8) -> Option<Time> {
        self.answers[usize::from(replica)].is_none().then(|| self.ask_at[usize::from(replica)])
    }

    pub fn answers(&self) -> impl Iterator<Item = (u8, &T)> {
        replicas().zip(&self.answers).filter_map(|(replica, answer)| Some((replica, answer.as_ref()?)))
    }

    pub fn answers_mut(&mut self) -> impl Iterator<Item = (u8, &mut T)> {
        replicas().zip(&mut self.answers).filter_map(|(replica, answer)| Some((replica, answer.as_mut()?)))
    }

    pub fn has_majority(&self) -> bool {
        self.answers().count() >= MAJORITY
    }

    pub fn majority(&self) -> Option<[(u8, T); MAJORITY]>
    where
        T: Clone,
    {
        let mut answers = self.answers().map(|(replica, answer)| (replica, answer.clone()));
        Some([answers.next()?, answers.next()?, answers.next()?])
    }
}

/// The wait before a retry: `first`, doubled that many times, up to `longest`.
pub fn doubled(first: Duration, times: impl Into<u32>, longest: Duration) -> Duration {
    (first * (1 << times.into().min(12))).min(longest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_under_an_older_vector_does_not_count_and_is_asked_for_again() {
        let (old, mut new) = (Vector::default(), Vector::default());
        new.0[4].counter += 1;
        let mut poll = Poll::new(new);
        for (replica, vector) in [(0, &new), (1, &new), (4, &old)] {
            assert!(poll.take_due(replica, Time::ZERO));
            poll.count(replica, vector, ());
        }
        assert!(!poll.has_majority() && poll.take_due(4, Time::ZERO));
        poll.count(4, &new, ());
        assert!(poll.has_majority());
    }
}
