//! Checking, once a second, that the node can be relied on.

use bitcoind::{Error, Tip};
use quorum::{Time, next_multiple};

use crate::engine::Engine;
use crate::node::Node;
use crate::task::Work;
use crate::timers::CHECK_FITNESS_EVERY;
use crate::tracker::agreement::Lead;

/// A check may fail with a pause, or with an outage that has an alarm of its own.
const PASSING_FAILURES: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Fitness {
    #[default]
    Unchecked,
    Fit,
    Unfit {
        cause: String,
    },
}

#[derive(Default)]
pub(super) struct Checker {
    pub fitness: Fitness,
    failures_in_a_row: u32,
    is_running: bool,
    next_check: Time,
}

/// What a check found.
pub(crate) struct Checkup {
    era: u64,
    outcome: Result<(), Error>,
    /// Those of the peers' tips that are on the node's best chain.
    shared: Vec<Tip>,
    /// Those that it knows, and has left behind for a chain with more work.
    left_behind: Vec<Tip>,
    lead: Option<Lead>,
}

pub(crate) fn check(node: &dyn Node, era: u64, tips: Vec<Tip>, lead: Option<Lead>) -> Checkup {
    let (mut shared, mut left_behind) = (Vec::new(), Vec::new());
    for tip in tips {
        match node.header(tip.hash).ok().flatten().filter(|header| header.height == tip.height) {
            Some(header) if header.is_on_best_chain() => shared.push(tip),
            Some(_) => left_behind.push(tip),
            None => {}
        }
    }
    Checkup {
        era,
        outcome: node.check_fitness(),
        shared,
        left_behind,
        lead: lead.map(|lead| lead.proved_further(node)),
    }
}

impl Checker {
    /// The node that comes back may be another.
    pub fn node_went_away(&mut self) {
        (self.fitness, self.failures_in_a_row, self.next_check) = (Fitness::Unchecked, 0, Time::ZERO);
    }
}

impl Engine {
    pub(super) fn start_checkup(&mut self) {
        let (tracker, now) = (&mut self.tracker, self.now);
        let Some(tip) = tracker.follower.tip.filter(|_| tracker.follower.is_reachable(now)) else { return };
        if !tracker.checker.is_running && now >= tracker.checker.next_check {
            (tracker.checker.is_running, tracker.checker.next_check) =
                (true, next_multiple(now, CHECK_FITNESS_EVERY));
            let (era, tips) = (tracker.follower.era, tracker.agreement.unknown_tips(now, tip));
            let lead = tracker.agreement.lead_to_prove(now, tip);
            self.start(Work::Check { era, tips, lead });
        }
    }

    pub(crate) fn checked(&mut self, checkup: Checkup) {
        if checkup.era == self.tracker.follower.era {
            checkup.shared.into_iter().for_each(|tip| self.tracker.agreement.add_block(tip));
            self.tracker.agreement.add_left_behind(checkup.left_behind);
            checkup.lead.into_iter().for_each(|lead| self.tracker.agreement.take_proof(lead));
        }
        let checker = &mut self.tracker.checker;
        checker.is_running = false;
        checker.failures_in_a_row = if checkup.outcome.is_ok() { 0 } else { checker.failures_in_a_row + 1 };
        match checkup.outcome {
            Ok(()) => checker.fitness = Fitness::Fit,
            Err(error)
                if matches!(error, Error::Unfit(_)) || checker.failures_in_a_row > PASSING_FAILURES =>
            {
                checker.fitness = Fitness::Unfit { cause: error.to_string() };
            }
            Err(_) => {}
        }
    }
}
