//! Following the chain: what each block, and each reorg, means for the channels and the fee wallet.

use std::sync::Arc;

use bitcoin::{Block, OutPoint, Transaction};
use bitcoind::Tip;

use crate::broadcaster::misses;
use crate::engine::Engine;
use crate::plan::block_rates::{FULL_OF_OURS, weight_of_bids};
use crate::resolver::wallet::Wallet;
use crate::task::Work;
use crate::tracker::empty_blocks::is_empty;
use crate::tracker::follow::{Ask, Failure, Spend, Step};

impl Engine {
    pub(super) fn follow(&mut self) {
        if let Some(ask) = self.tracker.follower.take_poll(self.now, self.pending.is_empty()) {
            let ask = Ask { recent: self.tracker.agreement.recent_blocks(), ..ask };
            self.start(Work::Follow(ask, self.tracker.siblings.clone()));
        }
    }

    pub(crate) fn followed(&mut self, step: Result<Step, Failure>) {
        match step {
            Ok(step) => self.take_step(&step),
            Err(failure) => {
                self.tracker.follower.poll_failed(self.now, &failure);
                self.attempts.excuse_failures();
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
                self.tracker.empty_blocks.undo_above(fork);
                self.tracker.preimage_search.undo_above(fork);
                self.wallet.undo_above(fork);
                self.check_spent_coins_again();
                self.undo_cases_above(fork);
                self.undo_strays_above(fork);
                self.doubt_fundings_above(fork);
            }
            if step.has_skipped || step.fork_height.is_none() {
                self.tracker.follower.era += 1;
                if step.block_failure.is_some() {
                    self.wallet.doubt_coins().into_iter().for_each(|coin| self.tracker.ask(coin, None));
                } else {
                    self.turn_wallet_into_hint();
                }
                self.look_up_everything();
                self.look_up_strays();
                self.ask_for_coins_again();
            }
        }
        if step.has_skipped || step.fork_height.is_none() {
            self.tracker.empty_blocks.skip_to(step.tip.height);
            self.tracker.recent.is_unread |= step.block_failure.is_none();
        }
        let first = step.tip.height + 1 - step.blocks.len() as u32;
        // A block that the node will not give is full of our claims only if they are enough to fill it.
        let mut had_room = step.block_failure.is_some() && self.pending.weight_offered() < FULL_OF_OURS;
        let (offers, mut parts) = (self.pending.offers(), Vec::new());
        for ((height, block), of_siblings) in (first..).zip(&step.blocks).zip(&step.of_siblings) {
            self.tracker.agreement.add_block(Tip { height, hash: block.block_hash() });
            if is_empty(block) {
                self.tracker.empty_blocks.add(height);
            }
            let ours = self.connect(height, block);
            parts = self.parts_of(block, &ours, of_siblings, &offers);
            had_room |= weight_of_bids(block, &parts) < FULL_OF_OURS;
        }
        let mut is_unfilled = false;
        if step.market.is_some() {
            let newest = step.paid.as_ref().zip(step.blocks.last());
            let reading =
                newest.map(|(paid, block)| paid.reading(block, &parts, offers.least_in(block, &parts)));
            is_unfilled = !self.gauge.read_block(reading);
        }
        self.tracker.follower.tip = Some(step.tip);
        self.tracker.agreement.add_block(step.tip);
        self.wallet.forget_buried(step.tip.height);
        self.wallet.take_matured(step.tip.height).into_iter().for_each(|coin| self.tracker.ask(coin, None));
        let is_old = self.tracker.follower.replay.note(self.now, step);
        self.block_passed(match (had_room, is_old || is_unfilled) {
            (false, _) => misses::Block::FullOfOurs,
            (true, true) => misses::Block::Old,
            (true, false) => misses::Block::HadRoom,
        });
        self.review_incomplete_cases();
    }

    /// Returns for each transaction whether we chose its fee.
    fn connect(&mut self, height: u32, block: &Block) -> Vec<bool> {
        self.pending.age_ended();
        block.txdata.iter().map(|one| self.confirm(height, one)).collect()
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
        let (mut has_coin, mut is_concerned) = (false, false);
        for input in &transaction.input {
            let concerned = self.channels.concerned_with(input.previous_output);
            has_coin |= self.wallet.settle(input.previous_output, Some(height));
            is_concerned |= !concerned.is_empty();
            for id in concerned {
                self.pending.note_mined(id, input.previous_output);
                self.settle_output(id, input.previous_output, Some(spend()));
            }
            if self.strays.contains(input.previous_output) {
                self.stray_spent(input.previous_output, &spend());
            }
        }
        let is_ours = has_coin || is_concerned && self.is_our_spend(transaction);
        for (vout, output) in (0..).zip(&transaction.output) {
            if output.script_pubkey == self.fee_script {
                let add = if transaction.is_coinbase() { Wallet::add_reward } else { Wallet::add_confirmed };
                add(&mut self.wallet, OutPoint::new(spend().txid, vout), output.value, height);
            } else if self.strays.is_paid_by(&output.script_pubkey) && !transaction.is_coinbase() {
                let outpoint = OutPoint::new(spend().txid, vout);
                self.strays.add_confirmed(outpoint, &output.script_pubkey, output.value, height);
            }
        }
        is_ours
    }
}
