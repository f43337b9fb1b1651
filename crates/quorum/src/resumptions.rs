//! What each slot's store held whenever the cluster resumed with no trusted majority, as it must on images.
//!
//! A slot's stores count their votes in one line. Resuming on one of them leaves a stretch of that line unused, from
//! its last vote to its next. So a store whose last vote lies within such a stretch went on where the cluster did not.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Incarnation, LastVote, ReplicaSet, Vector, replicas};

/// For each slot. Every page and each second's news carry them all.
const KEPT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Stretch {
    slot: u8,
    next: LastVote,
    held: LastVote,
}

/// Stored. The later one wins a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Standing {
    /// Three other stores were attested or never lost power, so its real disk may return as it likes.
    Unvouched,
    Unused,
    Contested,
    /// The operator has said that too few stores were old for anything to be lost.
    Dismissed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resumptions {
    stretches: BTreeMap<Stretch, Standing>,
    /// A store that last voted in an earlier life may hold what the cluster has lost, and contest nothing.
    unjudged_before: Vector,
}

impl Resumptions {
    /// The slot's store had voted up to `held`, and casts no further vote below `next`.
    pub fn note_whole(&mut self, slot: u8, held: LastVote, next: LastVote, is_passed_over: bool) {
        let standing = if is_passed_over { Standing::Unvouched } else { Standing::Unused };
        if held < next {
            self.add(Stretch { slot, next, held }, standing);
        }
    }

    /// The slot's store was lost, so its count says nothing of the disks before it.
    pub fn note_lost(&mut self, slot: u8, life: Incarnation) {
        let before = &mut self.unjudged_before.0[usize::from(slot)];
        *before = life.max(*before);
    }

    /// A store with that last vote has turned up.
    pub fn judge(&mut self, slot: u8, vote: LastVote) {
        let holding = self.stretches.iter_mut().filter(|(stretch, _)| stretch.holds(slot, vote));
        for (_, standing) in holding.filter(|(_, standing)| **standing == Standing::Unused) {
            *standing = Standing::Contested;
        }
    }

    /// Whether [`Self::judge`] would change anything.
    pub fn is_news(&self, slot: u8, vote: LastVote) -> bool {
        self.standing(Standing::Unused).any(|stretch| stretch.holds(slot, vote))
    }

    pub fn is_contested_by(&self, slot: u8, vote: LastVote) -> bool {
        self.standing(Standing::Contested).any(|stretch| stretch.holds(slot, vote))
    }

    pub fn dismiss(&mut self) {
        for stretch in Vec::from_iter(self.standing(Standing::Contested)) {
            self.stretches.insert(stretch, Standing::Dismissed);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.unjudged_before = self.unjudged_before.merged(&other.unjudged_before);
        other.stretches.iter().for_each(|(stretch, standing)| self.add(*stretch, *standing));
    }

    /// The slots in which a store has turned up that is newer than the one on which the cluster resumed.
    pub fn contested(&self) -> ReplicaSet {
        self.standing(Standing::Contested).map(|stretch| stretch.slot).collect()
    }

    pub fn were_ever_contested(&self) -> bool {
        self.stretches.values().any(|standing| *standing >= Standing::Contested)
    }

    /// Whether each resumption since that vote rested on a store of the slot that had cast it too.
    pub fn descend_from(&self, slot: u8, vote: LastVote) -> bool {
        vote != LastVote::default()
            && vote.life >= self.unjudged_before.of(slot)
            && !self.stretches.keys().any(|stretch| stretch.holds(slot, vote))
    }

    fn standing(&self, wanted: Standing) -> impl Iterator<Item = Stretch> {
        self.stretches.iter().filter(move |(_, standing)| **standing == wanted).map(|(stretch, _)| *stretch)
    }

    fn add(&mut self, stretch: Stretch, standing: Standing) {
        if !replicas().any(|slot| slot == stretch.slot) {
            return;
        }
        let known = self.stretches.entry(stretch).or_insert(standing);
        *known = standing.max(*known);
        let newest_first = self.stretches.keys().rev().filter(|other| other.slot == stretch.slot);
        if let Some(oldest) = newest_first.copied().nth(KEPT) {
            self.stretches.remove(&oldest);
            self.note_lost(oldest.slot, oldest.next.life);
        }
    }
}

impl Stretch {
    fn holds(&self, slot: u8, vote: LastVote) -> bool {
        self.slot == slot && self.held < vote && vote < self.next
    }
}
