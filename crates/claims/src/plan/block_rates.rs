//! What the last blocks asked. A node rates each transaction alone, so neither ours nor a parent whose child paid for
//! it shows that.

use std::collections::VecDeque;

use bitcoin::{Block, FeeRate, Transaction, Txid, Weight};
use bitcoind::BlockRates;
use rustc_hash::FxHashSet;

use crate::plan::market::rounded_up;

/// Where no node has an estimate, the cheapest of so many blocks stands in for one. One dear block then sets no fee,
/// and a lasting rise is followed within half an hour.
pub(crate) const RECENT_BLOCKS: usize = 3;
/// A lighter block took whatever it was offered, unless its miner had no time to fill it.
const FULL_BLOCK: Weight = Weight::from_wu(3_000_000);
pub(crate) const FULL_OF_OURS: Weight = Weight::from_wu(Weight::MAX_BLOCK.to_wu() / 2);
/// A node gives no rate beyond this part of a block.
const LAST_MARK: Weight = Weight::from_wu(Weight::MAX_BLOCK.to_wu() * BlockRates::PERCENTILES[4] / 100);

/// What a block paid, and for each of its transactions whether it holds a child too.
#[derive(Debug)]
pub(crate) struct Paid {
    rates: BlockRates,
    has_child: Vec<bool>,
}

impl Paid {
    /// This hashes every transaction, so it is no work for the engine's thread.
    pub fn new(block: &Block, rates: BlockRates) -> Self {
        let inputs = block.txdata.iter().flat_map(|transaction| &transaction.input);
        let spent: FxHashSet<Txid> = inputs.map(|input| input.previous_output.txid).collect();
        let has_child = block.txdata.iter().map(|transaction| spent.contains(&transaction.compute_txid()));
        Self { rates, has_child: has_child.collect() }
    }

    /// `parts` has one for each transaction. `least_bid` is the lowest rate among our claims in the block.
    pub fn reading(&self, block: &Block, parts: &[Part], least_bid: Option<FeeRate>) -> Reading {
        let total = Weight::from_wu(self.rates.weight).clamp(FULL_BLOCK, Weight::MAX_BLOCK);
        let (mut ours, mut parents) = (Vec::new(), Weight::ZERO);
        for ((one, part), has_child) in block.txdata.iter().zip(parts).zip(&self.has_child) {
            if part.is_bid || part.close_rate.is_some() {
                // Of a sibling's commitment we know only that it needed a child.
                let close_rate = part.close_rate.or(has_child.then_some(FeeRate::ZERO));
                ours.push((Part { close_rate, ..*part }, one.weight()));
            } else if *has_child {
                parents += one.weight();
            }
        }
        // A close lies where its own fee puts it, and our other claims are the dearest in a block. Neither is the
        // market's rate, and following our own bid would raise it with every block.
        let points_without = |is_left_out: fn(&Part) -> bool| {
            let point = |(percent, sat_vb): (u64, u32)| {
                let (mark, rate) = (total * percent / 100, FeeRate::from_sat_per_vb_u32(sat_vb));
                let (mut below, mut above) = (Weight::ZERO, Weight::ZERO);
                for (part, weight) in ours.iter().filter(|(part, _)| is_left_out(part)) {
                    let is_below = part.close_rate.is_some_and(|own| own < rounded_up(rate));
                    *(if is_below { &mut below } else { &mut above }) += *weight;
                }
                Some((mark.checked_sub(below).filter(|_| mark + above < total)?, rate))
            };
            Vec::from_iter(BlockRates::PERCENTILES.into_iter().zip(self.rates.sat_vb).filter_map(point))
        };
        let mut points = points_without(|_| true);
        if points.is_empty() {
            // Closes that leave no room for anything else are what a claim has to beat.
            points = points_without(|part| part.is_bid);
        }
        let own_cutoff =
            (weight_of_bids(block, parts) >= FULL_OF_OURS).then(|| least_bid.unwrap_or(FeeRate::ZERO));
        Reading { points, is_light: self.rates.weight < FULL_BLOCK.to_wu(), parents, own_cutoff }
    }
}

/// What a block's transaction is to this cluster and its siblings.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    /// One of them offered its fee, or its child's.
    pub is_bid: bool,
    /// What it pays by itself, if it closes one of our channels.
    pub close_rate: Option<FeeRate>,
}

pub(crate) fn weight_of_bids(block: &Block, parts: &[Part]) -> Weight {
    weight_of(block, &Vec::from_iter(parts.iter().map(|part| part.is_bid)))
}

/// Of the transactions that are flagged.
pub(crate) fn weight_of(block: &Block, flags: &[bool]) -> Weight {
    let flagged =
        block.txdata.iter().zip(flags).filter_map(|(transaction, flag)| flag.then_some(transaction));
    flagged.map(Transaction::weight).sum()
}

pub(crate) struct Reading {
    /// The rates that other people paid, the lowest first, each with the weight of theirs that paid less.
    points: Vec<(Weight, FeeRate)>,
    is_light: bool,
    /// Other people's, whose children are in the same block.
    parents: Weight,
    /// If our bids fill half of the block: the lowest of them, or zero if that is not known.
    own_cutoff: Option<FeeRate>,
}

#[derive(Default)]
pub(crate) struct LastBlocks {
    /// What others paid at the cheap end of the last block that had room for them.
    pub cheapest: Option<FeeRate>,
    /// The most that it can have asked, if that end may be all parents. [`FeeRate::MAX`] if all that its rates show may be.
    pub beyond_parents: Option<FeeRate>,
    /// The cheap end of the last few such blocks, the newest last.
    recent: VecDeque<FeeRate>,
    was_light: bool,
    /// A later block has told nothing, so the market may have fallen since.
    pub is_old: bool,
    /// The tips in a row whose rates were not known.
    untold: usize,
}

impl LastBlocks {
    /// Returns whether the block says what others paid. `None` is one whose rates are not known.
    pub fn read(&mut self, reading: Option<Reading>) -> bool {
        self.untold = if reading.is_some() { 0 } else { self.untold + 1 };
        self.is_old = false;
        let Some(Reading { points, is_light, parents, own_cutoff }) = reading else {
            (self.cheapest, self.beyond_parents) = (None, None);
            return true;
        };
        let was_light = std::mem::replace(&mut self.was_light, is_light);
        // Where only those who outbid us got in, it is our own bids that have lifted the rate.
        let is_lifted = |rate: FeeRate| {
            Some(rate) > self.cheapest && own_cutoff.is_some_and(|own| rounded_up(rate) > own)
        };
        let first = if is_light {
            was_light.then_some((Weight::MAX, FeeRate::ZERO))
        } else {
            points.first().copied().filter(|(_, rate)| !is_lifted(*rate))
        };
        let Some((first_mark, first)) = first else {
            self.cheapest.get_or_insert(FeeRate::ZERO);
            self.is_old = true;
            return false;
        };
        self.cheapest = Some(first);
        self.beyond_parents = (parents > first_mark).then(|| {
            let beyond = points.iter().find(|(mark, _)| *mark >= parents).or(points.last());
            beyond.filter(|_| parents <= LAST_MARK).map_or(FeeRate::MAX, |(_, rate)| *rate)
        });
        self.recent.extend(self.cheapest);
        self.recent.drain(..self.recent.len().saturating_sub(RECENT_BLOCKS));
        true
    }

    /// The least that any of so many blocks asked, or of as many as have been read.
    pub fn cheapest_of(&self, blocks: usize) -> Option<FeeRate> {
        self.recent.iter().rev().take(blocks).copied().min()
    }

    /// Whether one of the last few has told its rate.
    pub fn are_a_guide(&self) -> bool {
        !self.recent.is_empty() && self.untold < RECENT_BLOCKS
    }

    pub fn has_read(&self, blocks: usize) -> bool {
        self.recent.len() >= blocks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(sat_vb: u32, weight: u64) -> Option<Reading> {
        Some(Reading {
            points: vec![(Weight::ZERO, FeeRate::from_sat_per_vb_u32(sat_vb))],
            is_light: weight < FULL_BLOCK.to_wu(),
            own_cutoff: None,
            parents: Weight::ZERO,
        })
    }

    #[test]
    fn one_empty_block_does_not_cut_the_rate_but_two_do() {
        let (mut blocks, asked) = (LastBlocks::default(), FeeRate::from_sat_per_vb_u32(100));
        blocks.read(block(100, 3_990_000));
        blocks.read(block(0, 0));
        assert_eq!([blocks.cheapest, blocks.cheapest_of(RECENT_BLOCKS)], [Some(asked); 2]);
        blocks.read(block(0, 0));
        assert_eq!([blocks.cheapest, blocks.cheapest_of(RECENT_BLOCKS)], [Some(FeeRate::ZERO); 2]);
    }
}
