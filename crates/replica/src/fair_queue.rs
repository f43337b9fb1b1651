//! Deficit round robin (Shreedhar and Varghese, 1995), so that a node with a backlog delays only itself.

use std::collections::VecDeque;

use channel::NodeId;
use rustc_hash::FxHashMap;

/// What a node may spend in each round: an ordinary update's check and its signing, which then run side by side.
const QUANTUM: isize = 6;
/// A line that has emptied keeps the memory of this many.
const KEPT_ROOM: usize = 256;

pub(crate) struct FairQueue<T> {
    lines: FxHashMap<NodeId, Line<T>>,
    /// The nodes whose lines hold something, in the order of their turns.
    round: VecDeque<NodeId>,
    len: usize,
}

struct Line<T> {
    /// With their costs. The first queue goes ahead of the second.
    items: [VecDeque<(usize, T)>; 2],
    /// What is left of its turn. A large item is taken on credit, and paid for in later rounds.
    credit: isize,
}

impl<T> Line<T> {
    fn len(&self) -> usize {
        self.items.iter().map(VecDeque::len).sum()
    }
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { lines: FxHashMap::default(), round: VecDeque::new(), len: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn len_of(&self, node: NodeId) -> usize {
        self.lines.get(&node).map_or(0, Line::len)
    }

    /// `goes_ahead` puts it before that node's other items, and before nobody else's.
    pub fn push(&mut self, node: NodeId, goes_ahead: bool, cost: usize, item: T) {
        let line = self.lines.entry(node).or_insert_with(|| Line { items: Default::default(), credit: 0 });
        if line.len() == 0 {
            line.credit = QUANTUM;
            self.round.push_back(node);
        }
        line.items[usize::from(!goes_ahead)].push_back((cost, item));
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<T> {
        loop {
            let is_alone = self.round.len() == 1;
            let line = self.lines.get_mut(self.round.front()?)?;
            if line.credit <= 0 {
                line.credit = if is_alone { QUANTUM } else { line.credit + QUANTUM };
                self.round.rotate_left(1);
                continue;
            }
            let (cost, item) = line.items.iter_mut().find_map(VecDeque::pop_front)?;
            (line.credit, self.len) = (line.credit - cost as isize, self.len - 1);
            if line.len() == 0 {
                line.items.iter_mut().for_each(|items| items.shrink_to(KEPT_ROOM));
                self.round.pop_front();
            }
            return Some(item);
        }
    }

    /// The next of the node whose turn it is.
    pub fn peek(&self) -> Option<&T> {
        self.lines[self.round.front()?].items.iter().find_map(VecDeque::front).map(|(_, item)| item)
    }

    /// The last of the longest line.
    pub fn shed(&mut self) -> Option<T> {
        let node = *self.round.iter().max_by_key(|node| self.lines[node].len())?;
        let (_, item) = self.lines.get_mut(&node)?.items.iter_mut().rev().find_map(VecDeque::pop_back)?;
        self.recount(node, 1);
        Some(item)
    }

    pub fn retain(&mut self, node: NodeId, keep: impl Fn(&T) -> bool) {
        let Some(line) = self.lines.get_mut(&node) else { return };
        let before = line.len();
        line.items.iter_mut().for_each(|items| items.retain(|(_, item)| keep(item)));
        let removed = before - line.len();
        self.recount(node, removed);
    }

    fn recount(&mut self, node: NodeId, removed: usize) {
        self.len -= removed;
        if removed > 0 && self.lines[&node].len() == 0 {
            self.round.retain(|other| *other != node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_backlog(cost: usize) -> FairQueue<u64> {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|_| queue.push(NodeId(1), true, cost, 1));
        queue
    }

    #[test]
    fn a_newcomer_waits_for_one_turn_of_a_backlog() {
        let mut queue = with_backlog(3);
        [2, 2].into_iter().for_each(|node| queue.push(NodeId(node), false, 3, node));
        assert_eq!([(); 6].map(|()| queue.pop().unwrap()), [1, 1, 2, 2, 1, 1]);
    }

    #[test]
    fn nodes_get_equal_signatures_whatever_the_size_of_their_jobs() {
        let mut queue = with_backlog(30);
        (0..1000).for_each(|_| queue.push(NodeId(2), false, 3, 2));
        assert_eq!((0..550).filter(|_| queue.pop() == Some(1)).count(), 50);
    }

    #[test]
    fn the_longest_line_loses_an_item_and_an_emptied_one_its_turn() {
        let mut queue = with_backlog(1);
        queue.push(NodeId(2), false, 1, 2);
        assert_eq!(queue.shed(), Some(1));
        queue.retain(NodeId(1), |_| false);
        assert_eq!((queue.len(), queue.peek()), (1, Some(&2)));
        assert_eq!([queue.shed(), queue.pop()], [Some(2), None]);
    }
}
