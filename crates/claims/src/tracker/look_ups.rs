//! Asking the node about what happened before this replica was watching.
//!
//! Each lane has one task, and a long one waits while cheats are being answered. What fails steps aside into a further task.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoin::OutPoint;
use bitcoind::{Coin, Error, Tip};
use channel::ChannelName;
use quorum::{Time, doubled};

use crate::engine::Engine;
use crate::task::{MAX_LOOK_UPS, Work};
use crate::tracker::past::{Answers, Past};

const FIRST_BATCH: usize = 64;
const LARGEST_BATCH: usize = 512;
/// A batch that takes longer, beyond what the node takes over any calls, is halved, well before it would time out.
const SLOW: Duration = Duration::from_secs(1);
/// A moment's outage fails every look-up that is running.
const PASSING_FAILURE: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(500);
/// A node runs one scan at a time, so replicas that share one take turns.
const SCAN_RETRY_AFTER: Duration = Duration::from_millis(500);

/// An output whose past has to be looked up, and whom it concerns: a channel, or else the fee wallet.
pub(crate) type Question = (OutPoint, Option<ChannelName>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// The outputs of what may be a cheat.
    Suspect,
    /// Closing channels and fee coins.
    Urgent,
    /// The funding outputs of open channels: all of them, after a start.
    Routine,
}

const LANES: [Lane; MAX_LOOK_UPS - 1] = [Lane::Suspect, Lane::Urgent, Lane::Routine];

pub(crate) struct Batch {
    pub lane: Lane,
    pub questions: Vec<Question>,
    failures: u32,
    /// The earliest time for its next try, or when its task began.
    at: Time,
}

/// Each watched output is asked about once, so a queue is no longer than what is watched.
struct Queue {
    questions: VecDeque<Question>,
    batch_size: usize,
    is_running: bool,
}

#[derive(Default)]
pub(super) struct LookUps {
    queues: [Queue; LANES.len()],
    aside: Vec<Batch>,
    is_retrying: bool,
    /// Since when and why look-ups are failing, if an operator should know.
    pub failure: Option<(Time, String)>,
    /// When the last unbroken run of failures began.
    failing_since: Option<Time>,
    /// Why scans are failing. The first failure may be a pause's or an outage's, and a retry may take minutes.
    pub scan_failure: Option<String>,
    scans_failing_since: Option<Time>,
    scanning: bool,
    scan_not_before: Time,
}

impl Default for Queue {
    fn default() -> Self {
        Self { questions: VecDeque::new(), batch_size: FIRST_BATCH, is_running: false }
    }
}

impl LookUps {
    pub fn ask(&mut self, lane: Lane, question: Question) {
        self.queues[lane as usize].questions.push_back(question);
    }

    /// For when the node itself is away, which has an alarm of its own.
    pub fn excuse_failures(&mut self) {
        (self.failure, self.failing_since) = (None, None);
        (self.scan_failure, self.scans_failing_since) = (None, None);
    }

    /// Leaves out those that have failed.
    pub fn has_suspects(&self) -> bool {
        let suspects = &self.queues[Lane::Suspect as usize];
        suspects.is_running || !suspects.questions.is_empty()
    }

    pub fn has_backlog(&self) -> bool {
        self.queues.iter().any(|queue| queue.questions.len() > FIRST_BATCH)
    }

    fn next_batch(&mut self, now: Time, is_answering_cheats: bool) -> Option<Batch> {
        for (lane, queue) in LANES.into_iter().zip(&mut self.queues) {
            let gives_way =
                is_answering_cheats && lane != Lane::Suspect && queue.questions.len() > FIRST_BATCH;
            if queue.questions.is_empty() {
                // After a start it held every channel.
                queue.questions.shrink_to(LARGEST_BATCH);
            } else if !gives_way && !std::mem::replace(&mut queue.is_running, true) {
                let questions = queue.questions.drain(..queue.batch_size.min(queue.questions.len()));
                return Some(Batch { lane, questions: questions.collect(), failures: 0, at: now });
            }
        }
        if self.is_retrying {
            return None;
        }
        // What keeps failing sinks behind everything else.
        let ready = self.aside.iter().enumerate().filter(|(_, batch)| batch.at <= now);
        let (place, _) = ready.min_by_key(|(_, batch)| (batch.failures, batch.lane))?;
        self.is_retrying = true;
        Some(Batch { at: now, ..self.aside.swap_remove(place) })
    }

    fn end(&mut self, now: Time, batch: &Batch, timed_out: bool, delay: Duration) {
        if batch.failures > 0 {
            return self.is_retrying = false;
        }
        let queue = &mut self.queues[batch.lane as usize];
        queue.is_running = false;
        // A look-up takes up to five calls, whatever its size.
        let took = (now - batch.at).saturating_sub(5 * delay);
        if timed_out || took > SLOW {
            queue.batch_size = batch.questions.len().div_ceil(2);
        } else if took < SLOW / 2 {
            queue.batch_size = queue.batch_size.max(2 * batch.questions.len()).min(LARGEST_BATCH);
        }
    }

    /// Halving finds the size that the node can manage, or the one question that it cannot.
    fn set_aside(&mut self, now: Time, batch: &Batch, failure: Option<&Error>) {
        let halves = match failure {
            Some(Error::Timeout) => true,
            Some(Error::Changed | Error::Malformed(_)) => batch.failures > 0,
            _ => false,
        };
        let size = batch.questions.len().div_ceil(if halves { 2 } else { 1 }).max(1);
        let at = now + doubled(FIRST_RETRY, batch.failures, LONGEST_RETRY);
        for part in batch.questions.chunks(size) {
            let failures = batch.failures.saturating_add(1);
            self.aside.push(Batch { lane: batch.lane, questions: part.to_vec(), failures, at });
        }
    }

    fn count_failure(&mut self, now: Time, error: Option<&Error>, index_lags: bool) {
        // A chain that moves under a look-up is no fault of the node's, however often.
        let error = error.filter(|error| !matches!(error, Error::Changed));
        self.failing_since = (error.is_some() || index_lags).then(|| self.failing_since.unwrap_or(now));
        let cause = match error {
            Some(error @ Error::Rpc(_)) => Some(format!("{error}. It needs -txospenderindex")),
            _ if self.failing_since.is_none_or(|since| now < since + PASSING_FAILURE) => None,
            Some(error) => Some(error.to_string()),
            None => Some("the Bitcoin node's -txospenderindex lacks a spend".to_owned()),
        };
        let since = self.failure.as_ref().map_or(now, |(since, _)| *since);
        self.failure = cause.map(|cause| (since, cause));
    }
}

impl Engine {
    pub(super) fn start_look_ups(&mut self) {
        let Some(tip) = self.tracker.follower.tip.filter(|_| self.tracker.is_reachable(self.now)) else {
            return;
        };
        let (wants_scan, era) = (self.wants_scan(), self.tracker.follower.era);
        let look_ups = &mut self.tracker.look_ups;
        if wants_scan && !look_ups.scanning && self.now >= look_ups.scan_not_before {
            look_ups.scanning = true;
            let strays = self.strays.begin_scan();
            self.start(Work::ScanWallet { era, strays });
        }
        self.follow_coin_hints(era);
        // A batch that began now would hold the node until long after those blocks had shown a cheat.
        let is_answering_cheats = self.tracker.recent.has_head_start(self.now) || self.is_answering_cheats();
        while let Some(batch) = self.tracker.look_ups.next_batch(self.now, is_answering_cheats) {
            self.start(Work::LookUp { era, tip, batch });
        }
    }

    pub(crate) fn looked_up(&mut self, era: u64, tip: Tip, mut batch: Batch, answers: Answers) {
        let timed_out = matches!(answers.failure, Some(Error::Timeout));
        self.tracker.look_ups.end(self.now, &batch, timed_out, self.tracker.follower.delay);
        let mut index_lags = false;
        for ((outpoint, channel), past) in std::mem::take(&mut batch.questions).into_iter().zip(answers.pasts)
        {
            let past = past.filter(|_| era == self.tracker.follower.era);
            past.iter().for_each(|past| self.stray_looked_up(outpoint, past, tip.height));
            match (past, channel) {
                (None, _) => batch.questions.push((outpoint, channel)),
                (Some(Past::Stale), _) => {
                    index_lags = true;
                    batch.questions.push((outpoint, channel));
                }
                // A confirmed transaction made it, so something has spent it.
                (Some(Past::Missing), Some(_))
                    if self.channels.watched.channels(outpoint).next().is_some() =>
                {
                    index_lags = true;
                    batch.questions.push((outpoint, channel));
                }
                (Some(past), Some(id)) => {
                    self.settle_output(id, outpoint, past.clone().into_spend());
                    self.check_funding(id, outpoint, &past, tip.height);
                }
                (Some(past), None) => {
                    let gone_at = matches!(past, Past::Missing).then_some(tip.height);
                    self.wallet.settle(outpoint, past.into_spend().map(|spend| spend.height).or(gone_at));
                    self.attempts.wallet_changed();
                }
            }
        }
        self.tracker.look_ups.count_failure(self.now, answers.failure.as_ref(), index_lags);
        self.tracker.look_ups.set_aside(self.now, &batch, answers.failure.as_ref());
    }

    pub(crate) fn wallet_scanned(&mut self, era: u64, coins: Result<Vec<Coin>, Error>) {
        let look_ups = &mut self.tracker.look_ups;
        look_ups.scanning = false;
        let since = look_ups.scans_failing_since;
        let lasts = |error: &&Error| {
            since.is_some_and(|since| error.is_refusal() || self.now >= since + PASSING_FAILURE)
        };
        // Replicas that share a node take turns, and one that knows its coins can wait for its own.
        let lacks_coins = self.wallet.wants_scan() && !self.wallet.is_hinted;
        let matters = |error: &&Error| !error.is_scan_in_progress() || lacks_coins;
        look_ups.scan_failure = coins.as_ref().err().filter(lasts).filter(matters).map(Error::to_string);
        look_ups.scans_failing_since = coins.is_err().then(|| since.unwrap_or(self.now));
        match coins {
            Ok(coins) if era == self.tracker.follower.era => {
                let coins = self.take_strays(coins);
                for coin in self.wallet.add_scan(&coins, self.tracker.height()) {
                    self.tracker.ask(coin, None);
                }
            }
            _ => look_ups.scan_not_before = self.now + SCAN_RETRY_AFTER,
        }
    }
}
