//! Searching blocks for the preimages of received HTLCs, once updates may have been lost. The channel that paid one
//! onward may be in no record at all, or may lead to another of our nodes and never close.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use channel::Preimage;
use quorum::Time;

use crate::broadcaster::preimages::opening_of;
use crate::engine::Engine;
use crate::node::Node;
use crate::task::Work;
use crate::tracker::deadlines::ABANDONED;
use crate::tracker::identify::Role;

const BLOCKS_AT_ONCE: usize = 16;
/// While there is nothing to read, or the node will not give it.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct PreimageSearch {
    /// The heights that have been read or queued.
    covered: Range<u32>,
    queue: VecDeque<u32>,
    is_out: bool,
    not_before: Time,
}

/// Each height with the preimages that its block shows, or `None` if that could not be read.
pub(crate) type Searched = Vec<(u32, Option<Vec<Preimage>>)>;

pub(crate) fn search(node: &dyn Node, heights: Vec<u32>) -> Searched {
    let read = |height| {
        let block = node.block_at(height).ok()??;
        Some(block.txdata.iter().flat_map(|transaction| &transaction.input).filter_map(opening_of).collect())
    };
    heights.into_iter().map(|height| (height, read(height))).collect()
}

impl PreimageSearch {
    pub fn undo_above(&mut self, fork: u32) {
        self.covered.end = self.covered.end.min(fork + 1);
        self.queue.retain(|height| *height <= fork);
    }

    /// The newest go first.
    fn cover(&mut self, wanted: Range<u32>) {
        let known = if self.covered.is_empty() { wanted.end..wanted.end } else { self.covered.clone() };
        (known.end..wanted.end).for_each(|height| self.queue.push_front(height));
        self.queue.extend((wanted.start..known.start).rev());
        self.covered = known.start.min(wanted.start)..wanted.end;
    }
}

impl Engine {
    pub(crate) fn may_lack_updates(&self) -> bool {
        self.is_cluster_behind || !self.is_saving()
    }

    pub(super) fn start_preimage_search(&mut self) {
        let (search, height) = (&self.tracker.preimage_search, self.tracker.height());
        if !self.may_lack_updates() || search.is_out || self.now < search.not_before {
            return;
        }
        self.tracker.preimage_search.not_before = self.now + PAUSE;
        let undecided = self.channels.cases.values().filter(|case| height < case.undecided_until);
        // A close that waits in the mempool is paid for only once the preimage is known.
        let unconfirmed = self.unclosable_near_expiry().next().map(|_| height);
        let Some(closed) = undecided.map(|case| case.spend.height).chain(unconfirmed).min() else { return };
        self.take_found(Vec::from_iter(self.preimages_of_other_ends()));
        // Nodes forward no HTLC that lasts longer.
        let (search, first) = (&mut self.tracker.preimage_search, closed.saturating_sub(ABANDONED));
        search.cover(first..height + 1);
        let heights = Vec::from_iter(search.queue.drain(..BLOCKS_AT_ONCE.min(search.queue.len())));
        search.is_out = !heights.is_empty();
        if search.is_out {
            self.start(Work::SearchPreimages(heights));
        }
    }

    pub(crate) fn preimages_searched(&mut self, blocks: Searched) {
        let (search, mut found) = (&mut self.tracker.preimage_search, Vec::new());
        (search.is_out, search.not_before) = (false, self.now + PAUSE);
        for (height, shown) in blocks {
            match shown {
                Some(shown) => {
                    found.extend(shown);
                    search.not_before = self.now;
                }
                None => search.queue.push_back(height),
            }
        }
        self.take_found(found);
    }

    fn take_found(&mut self, preimages: Vec<Preimage>) {
        let found = &mut self.channels.preimages.of_strangers;
        let before = found.len();
        found.extend(preimages.into_iter().map(|preimage| (preimage.hash(), preimage)));
        for (id, case) in self.channels.cases.iter().take_while(|_| found.len() > before) {
            let mut outputs = case.closure.iter().flat_map(|closure| &closure.outputs);
            if outputs.any(|it| matches!(it.role, Role::Htlc(htlc) if found.contains_key(&htlc.payment_hash)))
            {
                self.channels.stale.insert(*id);
            }
        }
    }
}
