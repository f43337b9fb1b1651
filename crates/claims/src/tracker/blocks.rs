//! Following the chain: what each block, and each reorg, means for the channels and the fee wallet.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Block, OutPoint, Transaction, Weight};
use bitcoind::{Error, Tip};
use quorum::Time;

use crate::engine::Engine;
use crate::resolver::market::Market;
use crate::resolver::wallet::Wallet;
use crate::task::Work;
use crate::tracker::follow::{Spend, Step};

const POLL_EVERY: Duration = Duration::from_millis(40);
/// Nothing is decided on a view of the chain that is older than this.
const STALE_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Follower {
    pub tip: Option<Tip>,
    /// Counts reorgs. An answer to a question from before one is void.
    pub era: u64,
    /// Why the last poll failed.
    pub failure: Option<String>,
    /// Present while the tip is the node's.
    market: Option<Market>,
    /// When the last poll that succeeded began.
    as_of: Option<Time>,
    polling_since: Option<Time>,
    next_poll: Time,
}

impl Follower {
    pub fn height(&self) -> u32 {
        self.tip.map_or(0, |tip| tip.height)
    }

    pub fn is_reachable(&self, now: Time) -> bool {
        self.failure.is_none() && self.as_of.is_some_and(|as_of| now < as_of + STALE_AFTER)
    }

    /// Whether the node has answered a poll that began after `then`.
    pub fn has_answered_since(&self, then: Time) -> bool {
        self.as_of.is_some_and(|as_of| as_of > then)
    }

    /// `None` unless this replica is level with its node.
    pub fn market(&self, now: Time) -> Option<Market> {
        self.market.filter(|_| self.is_reachable(now))
    }
}

impl Engine {
    pub(crate) fn follow(&mut self) {
        if self.tracker.follower.polling_since.is_none() && self.now >= self.tracker.follower.next_poll {
            self.tracker.follower.polling_since = Some(self.now);
            self.start(Work::Follow { from: self.tracker.follower.tip });
        }
    }

    pub(crate) fn followed(&mut self, step: Result<Step, Error>) {
        let began = self.tracker.follower.polling_since.take();
        self.tracker.follower.next_poll = self.now + POLL_EVERY;
        let step = match step {
            Ok(step) => step,
            Err(error) => {
                self.tracker.look_ups.excuse_failures();
                return self.tracker.follower.failure = Some(error.to_string());
            }
        };
        (self.tracker.follower.failure, self.tracker.follower.as_of) = (None, began);
        if step.market.is_none() {
            self.tracker.follower.next_poll = self.now;
        }
        if std::mem::replace(&mut self.tracker.follower.market, step.market) != step.market {
            self.attempts.replan();
        }
        if self.tracker.follower.tip == Some(step.tip) {
            return;
        }

        match (step.fork_height, self.tracker.follower.tip) {
            (Some(fork), Some(tip)) if fork < tip.height => {
                self.tracker.follower.era += 1;
                self.wallet.undo_above(fork);
                self.undo_cases_above(fork);
            }
            (None, Some(_)) => {
                self.tracker.follower.era += 1;
                self.wallet = Wallet::default();
                self.forget_the_chain();
            }
            _ => {}
        }
        let first = step.tip.height + 1 - step.blocks.len() as u32;
        let (mut had_room, mut ours) = (false, Weight::ZERO);
        for (height, block) in (first..).zip(&step.blocks) {
            ours = self.connect(height, block);
            had_room |= ours < Weight::MAX_BLOCK / 2;
        }
        if let Some(market) = &step.market {
            self.gauge.read_block(step.rates, ours, market);
        }
        self.tracker.follower.tip = Some(step.tip);
        self.wallet.forget_buried(step.tip.height);
        self.block_passed(had_room);
        self.review_incomplete_cases();
    }

    /// Returns the weight of what concerns us.
    fn connect(&mut self, height: u32, block: &Block) -> Weight {
        let ours = block.txdata.iter().filter(|transaction| self.confirm(height, transaction));
        ours.map(Transaction::weight).sum()
    }

    fn confirm(&mut self, height: u32, transaction: &Transaction) -> bool {
        // Most transactions are other people's, and are neither copied nor hashed.
        let mut cached = None;
        let mut spend = || {
            let made = || Spend {
                transaction: Arc::new(transaction.clone()),
                txid: transaction.compute_txid(),
                height,
            };
            cached.get_or_insert_with(made).clone()
        };
        let mut is_ours = false;
        for input in &transaction.input {
            let concerned = self.channels.concerned_with(input.previous_output);
            is_ours |= !concerned.is_empty() | self.wallet.settle(input.previous_output, Some(height));
            for id in concerned {
                self.settle_output(id, input.previous_output, Some(spend()));
            }
        }
        // A miner's reward could not be spent for 100 blocks.
        for (vout, output) in (0..).zip(&transaction.output).filter(|_| !transaction.is_coinbase()) {
            if output.script_pubkey == self.fee_script {
                self.wallet.add_confirmed(OutPoint::new(spend().txid, vout), output.value, height);
            }
        }
        is_ours
    }
}
