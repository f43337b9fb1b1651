//! A whole list of channels, with several pages on their way at once.
//!
//! Where a page ends is known only when it has come. So later pages are asked for at a guess, which is a little early,
//! and a gap that a guess leaves is filled before anything past it is given out.

use std::collections::VecDeque;

use crate::{ChannelBrief, ChannelId, Error, Operator, Pending};

/// A replica makes a page under its lock, so this many keep updates waiting for well under a millisecond.
pub(crate) const LIST_PAGE: u32 = 512;
/// More gain little. journal/waits.md has the figures.
const PAGES_AT_ONCE: usize = 3;

/// The channels whose opening was saved before the first page was asked for, in the order of their ids.
pub struct Pages {
    cluster: Operator,
    plan: Plan<Pending<Vec<ChannelBrief>>>,
}

struct Plan<P> {
    /// Every lower id has been given out. `None` at the end.
    next: Option<u64>,
    /// By the id at which each starts.
    asked: VecDeque<(u64, P)>,
    at_once: usize,
}

impl Pages {
    pub(crate) fn new(cluster: Operator) -> Self {
        Self { cluster, plan: Plan::new() }
    }

    /// For a busy writer, whose updates wait behind its pages. The list takes about half as long again.
    pub fn one_at_a_time(mut self) -> Self {
        self.plan.at_once = 1;
        self
    }

    /// The next channels, of which there is at least one. After an error it may be called again.
    pub async fn next(&mut self) -> Result<Option<Vec<ChannelBrief>>, Error> {
        let ask = |from| self.cluster.list(ChannelId(from), LIST_PAGE);
        while let Some((wanted, page)) = self.plan.take(ask) {
            let mut page = page.await?;
            self.plan.advance(&page, |brief| brief.id.0, ask);
            page.retain(|brief| brief.id.0 >= wanted);
            if !page.is_empty() {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }
}

impl<P> Plan<P> {
    fn new() -> Self {
        Self { next: Some(0), asked: VecDeque::new(), at_once: PAGES_AT_ONCE }
    }

    /// The least id that is still wanted, and a page that starts no later.
    fn take(&mut self, ask: impl Fn(u64) -> P) -> Option<(u64, P)> {
        let next = self.next?;
        let guessed =
            self.asked.front().is_some_and(|(from, _)| *from <= next).then(|| self.asked.pop_front());
        Some((next, guessed.flatten().map_or_else(|| ask(next), |(_, page)| page)))
    }

    /// Moves past the page that was taken, and asks for more.
    fn advance<T>(&mut self, page: &[T], id: impl Fn(&T) -> u64, ask: impl Fn(u64) -> P) {
        let (Some(first), Some(last)) = (page.first().map(&id), page.last().map(&id)) else {
            return self.next = None;
        };
        self.next = last.checked_add(1).and_then(|after| self.next.max(Some(after)));
        let Some(next) = self.next.filter(|_| page.len() == LIST_PAGE as usize) else { return };
        let stride = (last - first) / 8 * 7;
        while self.asked.len() < self.at_once {
            let from = self.asked.back().map_or(next, |(from, _)| from.saturating_add(stride).max(next));
            self.asked.push_back((from, ask(from)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, collections::BTreeSet};

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// The ids that a plan gives out, and how many pages it asked for. Each seventh page may be cut short.
    fn listed(ids: &BTreeSet<u64>, shortest: usize) -> (Vec<u64>, usize) {
        let (mut plan, mut listed, pages) = (Plan::new(), Vec::new(), Cell::new(0));
        let ask = |from| {
            let limit = if pages.replace(pages.get() + 1) % 7 == 6 { shortest } else { LIST_PAGE as usize };
            Vec::from_iter(ids.range(from..).take(limit).copied())
        };
        while let Some((wanted, page)) = plan.take(ask) {
            plan.advance(&page, |id| *id, ask);
            listed.extend(page.into_iter().filter(|id| *id >= wanted));
        }
        (listed, pages.get())
    }

    #[test]
    fn every_id_comes_once_and_in_order_however_they_are_spread() {
        let spreads: [fn(u64, u64) -> u64; 6] = [
            |_, random| random,
            |index, _| index,
            |index, _| u64::MAX - index,
            |index, _| index.pow(4),
            |index, _| u64::MAX - index.pow(4),
            |index, random| (index / 700) << 56 | random >> (8 + index / 700 % 5 * 10),
        ];
        let mut dice = StdRng::seed_from_u64(1);
        for (spread, count) in
            spreads.iter().flat_map(|it| [0, 1, 511, 512, 513, 20_000].map(|count| (it, count)))
        {
            let ids = BTreeSet::from_iter((0..count).map(|index| spread(index, dice.random())));
            for shortest in [3, LIST_PAGE as usize] {
                let (listed, pages) = listed(&ids, shortest);
                assert!(listed.iter().eq(&ids));
                assert!(pages <= 2 * ids.len() / LIST_PAGE as usize + PAGES_AT_ONCE + 2, "{pages}");
            }
        }
    }
}
