//! Following the chain: what each block, and each reorg, means for the channels and the fee wallet.

use std::sync::Arc;

use bitcoin::{Block, OutPoint, Transaction, Weight};
use bitcoind::{Error, Tip};

use crate::engine::Engine;
use crate::resolver::block_rates::weight_of;
use crate::resolver::wallet::Wallet;
use crate::task::Work;
use crate::tracker::follow::{Spend, Step};

impl Engine {
    pub(super) fn follow(&mut self) {
        if let Some(ask) = self.tracker.follower.take_poll(self.now, self.pending.is_empty()) {
            self.start(Work::Follow(ask));
        }
    }

    pub(crate) fn followed(&mut self, step: Result<Step, Error>) {
        match step {
            Ok(step) => self.take_step(&step),
            Err(error) => {
                self.tracker.follower.poll_failed(self.now, error.to_string());
                self.tracker.look_ups.excuse_failures();
                self.tracker.checker.node_went_away();
            }
        }
        self.judge_chain();
    }

    fn take_step(&mut self, step: &Step) {
        if self.tracker.market(self.now) != step.market {
            self.attempts.replan();
        }
        self.tracker.follower.poll_answered(self.now, step);
        if self.tracker.follower.tip == Some(step.tip) {
            return;
        }

        if let Some(tip) = self.tracker.follower.tip {
            // A node that has never seen our chain shares only the first block with it.
            let fork = step.fork_height.unwrap_or(0);
            if fork < tip.height {
                self.tracker.follower.era += 1;
                self.tracker.agreement.undo_above(fork);
                self.wallet.undo_above(fork);
                self.undo_cases_above(fork);
                self.doubt_fundings_above(fork);
            }
            if step.has_skipped || step.fork_height.is_none() {
                self.tracker.follower.era += 1;
                if step.block_failure.is_some() {
                    self.wallet.doubt_coins().into_iter().for_each(|coin| self.tracker.ask(coin, None));
                } else {
                    self.wallet = Wallet::default();
                }
                self.look_up_everything();
            }
        }
        self.tracker.recent.is_unread |=
            (step.has_skipped || step.fork_height.is_none()) && step.block_failure.is_none();
        let first = step.tip.height + 1 - step.blocks.len() as u32;
        let (mut had_room, mut ours) = (false, Vec::new());
        for (height, block) in (first..).zip(&step.blocks) {
            self.tracker.agreement.add_block(Tip { height, hash: block.block_hash() });
            ours = self.connect(height, block);
            had_room |= weight_of(block, &ours) < Weight::MAX_BLOCK / 2;
        }
        if step.market.is_some() {
            let newest = step.paid.as_ref().zip(step.blocks.last());
            self.gauge.read_block(newest.map(|(paid, block)| paid.reading(block, &ours)));
        }
        self.tracker.follower.tip = Some(step.tip);
        self.tracker.agreement.add_block(step.tip);
        self.wallet.forget_buried(step.tip.height);
        self.wallet.take_matured(step.tip.height).into_iter().for_each(|coin| self.tracker.ask(coin, None));
        self.block_passed(had_room);
        self.review_incomplete_cases();
    }

    /// Returns for each transaction whether it concerns us.
    fn connect(&mut self, height: u32, block: &Block) -> Vec<bool> {
        block.txdata.iter().map(|transaction| self.confirm(height, transaction)).collect()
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
        if is_ours
            && transaction.input.iter().any(|input| self.wallet.value_of(input.previous_output).is_some())
        {
            self.note_anchor_child(&spend());
        }
        for (vout, output) in (0..).zip(&transaction.output) {
            if output.script_pubkey == self.fee_script {
                let add = if transaction.is_coinbase() { Wallet::add_reward } else { Wallet::add_confirmed };
                add(&mut self.wallet, OutPoint::new(spend().txid, vout), output.value, height);
            }
        }
        is_ours
    }
}
