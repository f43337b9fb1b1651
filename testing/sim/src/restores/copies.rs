//! Stores that are copied during a setback, and are started on again once it has ended.

use quorum::{REPLICAS, replicas};

use super::{Restores, Stores};
use crate::dice::ms;

/// The last digit of the seeds that do this.
const LAST_DIGIT: u64 = 3;

pub(super) fn are_made_by(seed: u64) -> bool {
    seed % 10 == LAST_DIGIT
}

impl Restores {
    /// A blackout afterwards gives the setback another name.
    pub(super) fn copy_while_behind(&mut self) {
        if self.copies.as_ref().is_none_or(|made| !made.is_empty()) {
            return;
        }
        self.wait(ms(300));
        let copy = |index| (index, self.cluster.machines[usize::from(index)].snapshot());
        self.copies = Some(replicas().map(copy).collect());
        for _ in 0..self.dice().pick(&[0, 1, 1, 3]) {
            self.black_out_onto(&Stores::new());
            self.await_trust();
            self.wait(ms(600));
        }
    }

    /// Up to two are no more than old disks. All five are another loss, which the earlier ending must not pass for.
    pub(super) fn start_on_copies(&mut self, is_history_given_up: bool) {
        let Some(mut copies) = self.copies.take() else { return };
        let count = self.dice().pick(&[1, 1, 2, REPLICAS]);
        if count == REPLICAS {
            self.record.path(true, "a loss back to a setback");
            self.lose_again(&copies);
            return;
        }
        // No store has heard of the copies' setback then: journal/bugs/unheard-of-setback-reopens.md.
        if is_history_given_up {
            return;
        }
        self.record.path(true, "a copy from a setback");
        let chosen = self.dice().replicas(count as u32..count as u32 + 1);
        copies.retain(|(index, _)| chosen.contains(*index));
        self.black_out_onto(&copies);
        self.wait_for("every replica rejoins", |run| {
            replicas().filter(|index| run.replace_if_asked(*index)).count() == REPLICAS
        });
        self.wait(ms(600));
        require!(self.record, self.behind() == 0, "two old stores stop no cluster", "{chosen:?}");
    }

    fn black_out_onto(&mut self, stores: &Stores) {
        self.cluster.black_out();
        stores.iter().for_each(|(index, store)| self.cluster.machines[usize::from(*index)].restore(store));
        replicas().for_each(|index| self.cluster.start(index));
    }
}
