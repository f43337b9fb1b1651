//! What the last blocks asked. A node rates each transaction alone, so neither ours nor a parent whose child paid for
//! it shows that.

use std::collections::VecDeque;

use bitcoin::{Block, FeeRate, Transaction, Txid, Weight};
use bitcoind::BlockRates;
use rustc_hash::FxHashSet;

/// Where no node has an estimate, the cheapest of so many blocks stands in for one. One dear block then sets no fee,
/// and a lasting rise is followed within half an hour.
pub(crate) const RECENT_BLOCKS: usize = 3;
/// A lighter block took whatever it was offered, unless its miner had no time to fill it.
const FULL_BLOCK: Weight = Weight::from_wu(3_000_000);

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

    /// `is_ours` has a flag for each transaction.
    pub fn reading(&self, block: &Block, is_ours: &[bool]) -> Reading {
        let flags = self.has_child.iter().zip(is_ours);
        let is_others_parent: Vec<_> = flags.map(|(has_child, is_ours)| *has_child && !is_ours).collect();
        let (ours, parents) = (weight_of(block, is_ours), weight_of(block, &is_others_parent));
        Reading { rates: self.rates, ours, parents }
    }
}

/// Of the transactions that are flagged.
pub(crate) fn weight_of(block: &Block, flags: &[bool]) -> Weight {
    let flagged =
        block.txdata.iter().zip(flags).filter_map(|(transaction, flag)| flag.then_some(transaction));
    flagged.map(Transaction::weight).sum()
}

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    rates: BlockRates,
    ours: Weight,
    /// Other people's, whose children are in the same block.
    parents: Weight,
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
        let Some(Reading { rates, ours, parents }) = reading else {
            (self.cheapest, self.beyond_parents) = (None, None);
            return true;
        };
        // Our commitments are the cheapest in a block, and our other claims the dearest. Neither is the market's
        // rate, and following our own bid would raise it with every block.
        let others = ours..Weight::MAX_BLOCK - ours.min(Weight::MAX_BLOCK);
        let marks = BlockRates::PERCENTILES.map(|percent| Weight::MAX_BLOCK * percent / 100);
        let points = marks.into_iter().zip(rates.sat_vb.map(FeeRate::from_sat_per_vb_u32));
        let points: Vec<_> = points.filter(|(mark, _)| others.contains(mark)).collect();

        let is_light = rates.weight < FULL_BLOCK.to_wu();
        let is_first_light = !std::mem::replace(&mut self.was_light, is_light) && is_light;
        let Some(((first_mark, first), (_, last))) =
            points.first().zip(points.last()).filter(|_| !is_first_light)
        else {
            self.cheapest.get_or_insert(FeeRate::ZERO);
            self.is_old = true;
            return false;
        };
        self.cheapest = Some(if is_light { FeeRate::ZERO } else { *first });
        self.beyond_parents = (!is_light && ours + parents > *first_mark).then(|| {
            let beyond = points.iter().find(|(mark, _)| *mark >= ours + parents);
            if parents > marks[marks.len() - 1] {
                FeeRate::MAX
            } else {
                beyond.map_or(*last, |(_, rate)| *rate)
            }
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
            rates: BlockRates { sat_vb: [sat_vb; 5], weight },
            ours: Weight::ZERO,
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
