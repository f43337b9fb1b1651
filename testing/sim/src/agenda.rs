//! Events in the order of their times, and of their scheduling where times are equal.

use std::{cmp::Reverse, collections::BinaryHeap};

use quorum::Time;

pub struct Agenda<E> {
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    /// Events are large, so they stay put while their keys are sorted.
    slots: Vec<Option<E>>,
    free: Vec<usize>,
    scheduled: u64,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), scheduled: 0 }
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn at(&mut self, time: Time, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled += 1;
        self.order.push(Reverse((time, self.scheduled, slot)));
    }

    pub fn next_until(&mut self, end: Time) -> Option<(Time, E)> {
        self.order.peek().filter(|Reverse((time, ..))| *time <= end)?;
        let Reverse((time, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((time, self.slots[slot].take()?))
    }
}
