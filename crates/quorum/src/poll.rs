//! Asking all five replicas until a majority agrees.

use std::time::Duration;

use crate::{MAJORITY, REPLICAS, ReplicaSet, Time, Vector, replicas};

/// Streams lose messages only when they break or overflow, so asking again sooner would mostly add load.
const FIRST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// About the time that a replica needs to fetch one channel.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(64);

/// The answers to one request that were given under one incarnation vector, and whom to ask when.
pub(crate) struct Poll<T> {
    vector: Vector,
    answers: [Option<T>; REPLICAS],
    /// Those in `answers`, which are too large to look through for each new one.
    answered: ReplicaSet,
    ask_at: [Time; REPLICAS],
    asked: [u8; REPLICAS],
}

impl<T> Poll<T> {
    pub fn new(vector: Vector) -> Self {
        let (answers, answered, ask_at, asked) = Default::default();
        Self { vector, answers, answered, ask_at, asked }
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
            self.answered.insert(from);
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
            if answer.take_if(|answer| ask_at <= now && may_improve(replica, answer)).is_some() {
                self.answered.remove(replica);
            }
        }
    }

    /// For a replica that answered "not yet".
    pub fn ask_later(&mut self, replica: u8, now: Time) {
        let replica = usize::from(replica);
        self.ask_at[replica] = now + doubled(FIRST_PAUSE, self.asked[replica], LONGEST_PAUSE);
    }

    /// Whether to send the request to this replica now. A yes is taken as sent.
    pub fn take_due(&mut self, replica: u8, now: Time) -> bool {
        let due = self.next_due(replica).is_some_and(|at| at <= now);
        let replica = usize::from(replica);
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
        (!self.answered.contains(replica)).then(|| self.ask_at[usize::from(replica)])
    }

    pub fn answers(&self) -> impl Iterator<Item = (u8, &T)> {
        replicas().zip(&self.answers).filter_map(|(replica, answer)| Some((replica, answer.as_ref()?)))
    }

    pub fn answers_mut(&mut self) -> impl Iterator<Item = (u8, &mut T)> {
        replicas().zip(&mut self.answers).filter_map(|(replica, answer)| Some((replica, answer.as_mut()?)))
    }

    pub fn answered(&self) -> ReplicaSet {
        self.answered
    }

    /// A word that depends on all that an answer will read.
    pub fn read_ahead(&self) -> u64 {
        self.vector.of(0).random ^ self.vector.of(4).random ^ self.answered.len() as u64
    }

    pub fn has_majority(&self) -> bool {
        self.answered.len() >= MAJORITY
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
