//! The order of the engine's work, for when a machine or a node has more of it than time.

use std::ops::{Index, IndexMut};

use bitcoin::Weight;

use crate::engine::Engine;

/// Each has places for tasks of its own, so none waits for a task of a later one to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Penalty,
    /// Due within the blocks that a prompt close gets. A rise in fees can take any of those, so none is to spare.
    Pressing,
    /// It gives way to updates, which on a full machine leave it little.
    Routine,
}

impl Priority {
    pub const COUNT: usize = 3;
}

#[derive(Default)]
pub(crate) struct ByPriority<T>(pub [T; Priority::COUNT]);

impl<T> Index<Priority> for ByPriority<T> {
    type Output = T;

    fn index(&self, priority: Priority) -> &T {
        &self.0[priority as usize]
    }
}

impl<T> IndexMut<Priority> for ByPriority<T> {
    fn index_mut(&mut self, priority: Priority) -> &mut T {
        &mut self.0[priority as usize]
    }
}

impl Engine {
    /// Whether only the replicas' own speed keeps a mass close from filling the next block. Updates then give way on a full machine.
    pub fn is_behind_with_closes(&self) -> bool {
        let (plan, block) = (self.attempts.plan(), Weight::MAX_BLOCK.to_wu());
        plan.out_wu < block && plan.unsent_wu > block / 3 && self.is_able_to_send()
    }

    /// Whether what may be a cheat is on the way to its first penalty. Bulk work waits meanwhile, since it shares the
    /// node and the cores. A step counts only until it first fails, so no peer or node can make that wait last.
    pub(crate) fn is_answering_cheats(&mut self) -> bool {
        self.pending.has_untried_penalties()
            || self.channels.unread.has_suspects()
            || self.tracker.is_looking_up_suspects()
    }
}
