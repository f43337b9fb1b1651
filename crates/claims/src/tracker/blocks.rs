//! Following the chain: what each block, and each reorg, means for the channels and the fee wallet.

use std::sync::Arc;

use bitcoin::{Block, OutPoint, Transaction, TxIn, Weight};
use bitcoind::Tip;
use channel::tx::funding_script;
use rustc_hash::FxHashSet;

use crate::broadcaster::misses;
use crate::broadcaster::survey::is_by_revocation;
use crate::engine::Engine;
use crate::plan::block_rates::weight_of;
use crate::resolver::wallet::Wallet;
use crate::task::Work;
use crate::tracker::follow::{Ask, Failure, Spend, Step};
use crate::tracker::index::params;
use crate::tracker::siblings::script_by_witness;

const FULL_OF_OURS: Weight = Weight::from_wu(Weight::MAX_BLOCK.to_wu() / 2);
/// Two balances, two anchors and ten HTLCs. With more, a few channels let a peer fill blocks at a rate of its choice.
const PLAIN_CLOSE_OUTPUTS: usize = 14;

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
                self.wallet.undo_above(fork);
                self.undo_cases_above(fork);
                self.undo_strays_above(fork);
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
                self.forget_strays();
                self.ask_for_coins_again();
            }
        }
        self.tracker.recent.is_unread |=
            (step.has_skipped || step.fork_height.is_none()) && step.block_failure.is_none();
        let first = step.tip.height + 1 - step.blocks.len() as u32;
        // A block that the node will not give is full of our claims only if they are enough to fill it.
        let mut had_room = step.block_failure.is_some() && self.pending.weight_offered() < FULL_OF_OURS;
        let mut ours = Vec::new();
        for ((height, block), of_siblings) in (first..).zip(&step.blocks).zip(&step.of_siblings) {
            self.tracker.agreement.add_block(Tip { height, hash: block.block_hash() });
            ours = self.connect(height, block);
            self.count_as_ours(block, of_siblings, &mut ours);
            had_room |= weight_of(block, &ours) < FULL_OF_OURS;
        }
        let mut is_unfilled = false;
        if step.market.is_some() {
            let newest = step.paid.as_ref().zip(step.blocks.last());
            is_unfilled = !self.gauge.read_block(newest.map(|(paid, block)| paid.reading(block, &ours)));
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

    pub(super) fn count_as_ours(&mut self, block: &Block, of_siblings: &[bool], ours: &mut [bool]) {
        ours.iter_mut().zip(of_siblings).for_each(|(is_ours, is_siblings)| *is_ours |= is_siblings);
        self.gauge.siblings_fill_blocks = weight_of(block, of_siblings) >= FULL_OF_OURS;
    }

    /// Returns for each transaction whether it is ours.
    fn connect(&mut self, height: u32, block: &Block) -> Vec<bool> {
        let mut ours: Vec<_> = block.txdata.iter().map(|one| self.confirm(height, one)).collect();
        // A bulky close is ours only if we paid for it. That takes a coin, which a scan may have yet to show.
        let own = block.txdata.iter().zip(&ours).filter(|(_, is_ours)| **is_ours);
        let parents: FxHashSet<_> =
            own.flat_map(|(one, _)| &one.input).map(|input| input.previous_output.txid).collect();
        for (one, is_ours) in block.txdata.iter().zip(&mut ours) {
            if one.output.len() > PLAIN_CLOSE_OUTPUTS && self.wallet.is_ready() && self.is_close(one) {
                *is_ours = parents.contains(&one.compute_txid());
            }
        }
        ours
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
        let (mut has_coin, mut is_concerned, mut of_closes) = (false, false, 0);
        for input in &transaction.input {
            let concerned = self.channels.concerned_with(input.previous_output);
            has_coin |= self.wallet.settle(input.previous_output, Some(height));
            is_concerned |= !concerned.is_empty();
            of_closes += usize::from(self.channels.watched.channels(input.previous_output).next().is_some());
            for id in concerned {
                self.settle_output(id, input.previous_output, Some(spend()));
            }
            if self.strays.contains(input.previous_output) {
                self.stray_spent(input.previous_output, &spend());
            }
        }
        let is_ours = has_coin || is_concerned && self.is_our_spend(transaction, of_closes);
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

    /// A peer can name any output as its funding, so only a close that we have signed counts.
    fn is_close(&self, transaction: &Transaction) -> bool {
        let ([input], index) = (&transaction.input[..], &self.channels.index) else { return false };
        let mut channels = index.funded_by(input.previous_output).filter_map(|id| params(index.get(id)?));
        channels.any(|params| input.witness.last() == Some(funding_script(params).as_bytes()))
    }

    /// For one with so many inputs that are outputs of closes. The peer can spend those too, in a transaction of any size.
    fn is_our_spend(&self, transaction: &Transaction, of_closes: usize) -> bool {
        if self.is_close(transaction) {
            return true;
        }
        let inputs = &transaction.input;
        let shows_fee_key = |input: &TxIn| script_by_witness(input).as_ref() == Some(&self.fee_script);
        let scripts = [&self.sweep_script, &self.fee_script];
        let pays_only_us = transaction.output.iter().all(|output| scripts.contains(&&output.script_pubkey));
        let is_sweep = pays_only_us || inputs.iter().any(|input| is_by_revocation(&input.witness));
        of_closes == inputs.len() && is_sweep || !self.wallet.is_ready() && inputs.iter().any(shows_fee_key)
    }
}
