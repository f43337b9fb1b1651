//! Asking the node about what happened before this replica was watching.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoind::{Coin, Error};
use quorum::Time;

use crate::engine::Engine;
use crate::task::{MAX_LOOK_UPS, Question, Work};
use crate::tracker::follow::Spend;

const QUESTIONS_PER_TASK: usize = 500;
/// A moment's outage fails every look-up that is running.
const PASSING_FAILURES: usize = 3 * MAX_LOOK_UPS;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A node runs one scan at a time, so replicas that share one take turns.
const SCAN_RETRY_AFTER: Duration = Duration::from_millis(500);

/// Each watched output is asked about once, so the queues are no longer than what is watched.
#[derive(Default)]
pub(crate) struct LookUps {
    /// For closing channels and fee coins.
    pub urgent: VecDeque<Question>,
    /// The funding outputs of open channels: all of them, after a start.
    pub routine: VecDeque<Question>,
    /// Since when and why look-ups are failing, if an operator should know.
    pub failure: Option<(Time, String)>,
    failures_in_a_row: usize,
    /// Why scans are failing. The first failure may be a pause's or an outage's, and a retry may take minutes.
    pub scan_failure: Option<String>,
    last_scan_failed: bool,
    running: usize,
    not_before: Time,
    scanning: bool,
    scan_not_before: Time,
}

impl LookUps {
    /// For when the node itself is away, which has an alarm of its own.
    pub fn excuse_failures(&mut self) {
        (self.failure, self.failures_in_a_row) = (None, 0);
        (self.scan_failure, self.last_scan_failed) = (None, false);
    }

    fn end(&mut self, now: Time, error: Option<&Error>) {
        self.running -= 1;
        // A chain that moves under a look-up is no fault of the node's, however often.
        let error = error.filter(|error| !matches!(error, Error::Changed));
        self.failures_in_a_row = error.map_or(0, |_| self.failures_in_a_row + 1);
        let cause = error.and_then(|error| match error {
            Error::Rpc(_) => Some(format!("{error}. It needs -txospenderindex")),
            _ => (self.failures_in_a_row > PASSING_FAILURES).then(|| error.to_string()),
        });
        let since = self.failure.as_ref().map_or(now, |(since, _)| *since);
        self.failure = cause.map(|cause| (since, cause));
    }
}

impl Engine {
    pub(crate) fn start_look_ups(&mut self) {
        let Some(tip) = self.tracker.follower.tip.filter(|_| self.tracker.is_reachable(self.now)) else {
            return;
        };
        let era = self.tracker.follower.era;
        if !self.wallet.is_scanned()
            && !self.tracker.look_ups.scanning
            && self.now >= self.tracker.look_ups.scan_not_before
        {
            self.tracker.look_ups.scanning = true;
            self.start(Work::ScanWallet { era });
        }
        while self.tracker.look_ups.running < MAX_LOOK_UPS && self.now >= self.tracker.look_ups.not_before {
            let LookUps { urgent, routine, running, .. } = &mut self.tracker.look_ups;
            // Routine questions leave room for urgent ones.
            let is_routine = urgent.is_empty() && *running == 0;
            let queue = if is_routine { routine } else { urgent };
            if queue.is_empty() {
                // After a start it held every channel.
                return queue.shrink_to(QUESTIONS_PER_TASK);
            }
            let questions = queue.drain(..queue.len().min(QUESTIONS_PER_TASK)).collect();
            *running += 1;
            self.start(Work::LookUp { era, tip, questions, is_routine });
        }
    }

    pub(crate) fn looked_up(
        &mut self,
        era: u64,
        questions: Vec<Question>,
        spends: Result<Vec<Option<Spend>>, Error>,
    ) {
        self.tracker.look_ups.end(self.now, spends.as_ref().err());
        let Some(spends) = spends.ok().filter(|_| era == self.tracker.follower.era) else {
            self.tracker.look_ups.not_before = self.now + RETRY_AFTER;
            return self.tracker.look_ups.urgent.extend(questions);
        };
        for ((outpoint, channel), spend) in questions.into_iter().zip(spends) {
            match channel {
                Some(id) => self.settle_output(id, outpoint, spend),
                None => {
                    self.wallet.settle(outpoint, spend.map(|spend| spend.height));
                    self.attempts.wallet_changed();
                }
            }
        }
    }

    pub(crate) fn wallet_scanned(&mut self, era: u64, coins: Result<Vec<Coin>, Error>) {
        self.tracker.look_ups.scanning = false;
        let failed_before = std::mem::replace(&mut self.tracker.look_ups.last_scan_failed, coins.is_err());
        self.tracker.look_ups.scan_failure =
            coins.as_ref().err().filter(|_| failed_before).map(Error::to_string);
        match coins {
            Ok(coins) if era == self.tracker.follower.era => {
                let unverified = self.wallet.add_scan(&coins, self.tracker.height());
                self.tracker.look_ups.urgent.extend(unverified.into_iter().map(|coin| (coin, None)));
            }
            _ => self.tracker.look_ups.scan_not_before = self.now + SCAN_RETRY_AFTER,
        }
    }
}
