//! Holding the next commit back for a moment, for what the last one is about to bring. It does no I/O.
//!
//! Every channel stands still while the manager is encoded. So whatever comes just after an encoding has begun waits
//! for that and for its commit. Waiting for it costs the others less, as long as it takes less than one encoding.

use std::time::{Duration, Instant};

/// The timer would add too much to a shorter wait.
const SHORTEST_WAIT: Duration = Duration::from_millis(2);
/// Peers that are far away, or slow on purpose, are not worth waiting for. A wait in vain costs this much credit. A
/// peer that comes in time earns half of that, and any commit earns one, so that a node tries again now and then.
const COST_OF_A_MISS: u32 = 16;
const MOST_CREDIT: u32 = 8 * COST_OF_A_MISS;

pub(super) trait Step {
    fn awaits_peer(&self) -> bool;

    /// Whether the cluster has yet to answer, or the peer has yet to let a payment go on.
    fn has_more_to_come(&self) -> bool;
}

pub(super) struct FollowUps<S> {
    steps: Vec<S>,
    until: Option<Instant>,
    credit: u32,
}

impl<S> Default for FollowUps<S> {
    fn default() -> Self {
        Self { steps: Vec::new(), until: None, credit: 0 }
    }
}

impl<S: Step> FollowUps<S> {
    /// The commit with these steps has just been saved. Returns when the wait for them ends, if there is one.
    pub fn expect(&mut self, steps: Vec<S>, encoding: Duration, now: Instant) -> Option<Instant> {
        self.credit = (self.credit + 1).min(MOST_CREDIT);
        let is_worthwhile = encoding >= SHORTEST_WAIT && self.credit >= COST_OF_A_MISS && !steps.is_empty();
        (self.steps, self.until) = (steps, is_worthwhile.then_some(now + encoding));
        self.until
    }

    pub fn is_waiting(&self) -> bool {
        self.until.is_some()
    }

    /// Ends the wait if it is over, and returns whether it goes on.
    pub fn wait(&mut self, has_unsent_answers: bool, now: Instant) -> bool {
        let Some(until) = self.until else { return false };
        let has_more = self.steps.iter().any(S::has_more_to_come);
        if now < until && (has_more || has_unsent_answers) {
            return true;
        }
        if has_more {
            self.credit -= COST_OF_A_MISS;
        } else if self.steps.iter().any(S::awaits_peer) {
            self.credit += COST_OF_A_MISS / 2;
        }
        self.until = None;
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENCODING: Duration = Duration::from_millis(6);

    struct Peer {
        is_late: bool,
    }

    impl Step for Peer {
        fn awaits_peer(&self) -> bool {
            true
        }

        fn has_more_to_come(&self) -> bool {
            self.is_late
        }
    }

    #[test]
    fn near_peers_are_waited_for_and_slow_ones_hold_up_few_commits_and_none_for_long() {
        let (mut follow_ups, now) = (FollowUps::default(), Instant::now());
        let mut waits_in_1600_commits = |late_in_ten| {
            let waits = (0..1600).filter(|commit| {
                let is_late = commit % 10 < late_in_ten;
                let waits = follow_ups.expect(vec![Peer { is_late }], ENCODING, now).is_some();
                assert_eq!(follow_ups.wait(false, now + ENCODING / 2), waits && is_late);
                assert!(!follow_ups.wait(true, now + ENCODING));
                waits
            });
            waits.count()
        };
        assert_eq!(waits_in_1600_commits(10), 100);
        assert!(waits_in_1600_commits(2) > 1500);
    }
}
