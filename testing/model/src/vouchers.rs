//! Five slots and one saved update, through blackouts, images and empty disks.
//!
//! A [mark](crate::marks) is cut down to whether each set of disks passes it. The operator gives every `replace`.

use std::fmt::Arguments;

use crate::search::{Model, visit_all};
use crate::state::REPLICAS;
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum VoucherRule {
    /// A comparison of five counts only stores that are vouched for.
    Marks,
    /// It takes three of them.
    ThreeVouch,
    /// Those hear the other two as well.
    AllFiveAnswer,
}

/// How many of the update's three voters may be bad at once, and whether an image may be from the window.
#[derive(Clone, Copy, Debug)]
pub struct BadVoters {
    pub most: usize,
    pub in_window: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disks {
    has_update: bool,
    passes: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Trust {
    Doubted,
    Vouched,
    Trusted,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Slot {
    here: Disks,
    shelf: Disks,
    trust: Trust,
    has_voted: bool,
}

type Slots = [Slot; REPLICAS];
type Visit<'a> = &'a mut dyn FnMut(Slots, Arguments);

struct Vouchers {
    bad: BadVoters,
    without: Option<VoucherRule>,
}

pub fn explore_vouchers(bad: BadVoters, without: Option<VoucherRule>) -> Outcome {
    visit_all(&Vouchers { bad, without })
}

fn count(slots: &Slots, test: impl Fn(&Slot) -> bool) -> usize {
    slots.iter().filter(|slot| test(slot)).count()
}

fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..REPLICAS).filter(move |at| set >> at & 1 == 1)
}

fn threes(slots: Slots, least: Trust) -> impl Iterator<Item = u8> {
    (0..1 << REPLICAS)
        .filter(move |set: &u8| set.count_ones() == 3 && members(*set).all(|at| slots[at].trust >= least))
}

impl Vouchers {
    fn has(&self, rule: VoucherRule) -> bool {
        self.without != Some(rule)
    }

    fn steps_of(&self, slots: Slots, at: usize, visit: Visit) {
        let slot @ Slot { here, shelf, .. } = slots[at];
        let mut step = |next: Slot, what: &str| {
            let mut slots = slots;
            slots[at] = next;
            visit(slots, format_args!("slot {at} {what}"));
        };
        let (rebooted, overtaken) =
            (Slot { trust: Trust::Doubted, ..slot }, Disks { passes: false, ..shelf });
        step(Slot { shelf: here, ..slot }, "is imaged");
        step(rebooted, "reboots");
        step(Slot { here: Disks::default(), ..rebooted }, "gets empty disks");
        if self.bad.in_window || !(shelf.passes && slot.has_voted && !shelf.has_update) {
            step(Slot { here: shelf, shelf: here, ..rebooted }, "gets the disks from the shelf");
        }
        if slot.trust == Trust::Trusted {
            step(Slot { here: Disks { passes: true, ..here }, shelf: overtaken, ..slot }, "marks");
            return step(Slot { here: Disks { passes: false, ..here }, ..slot }, "lapses");
        }
        if here.passes {
            step(Slot { trust: Trust::Vouched, shelf: overtaken, ..slot }, "claims its mark");
        }
        if here.has_update || !slot.has_voted {
            step(Slot { trust: Trust::Vouched, ..slot }, "is attested");
        }
        let rejoined = |set: u8| {
            let has_update = here.has_update || members(set).any(|peer| slots[peer].here.has_update);
            Slot { here: Disks { has_update, ..here }, trust: Trust::Trusted, ..slot }
        };
        let least = if self.has(VoucherRule::AllFiveAnswer) { Trust::Trusted } else { Trust::Vouched };
        threes(slots, least).for_each(|set| step(rejoined(set), "rejoins from three"));
        let vouched = count(&slots, |slot| slot.trust >= Trust::Vouched || !self.has(VoucherRule::Marks));
        if vouched >= 2 + usize::from(self.has(VoucherRule::ThreeVouch)) {
            step(rejoined(u8::MAX), "compares all five");
        }
    }
}

impl Model for Vouchers {
    type State = Slots;

    fn first(&self) -> Slots {
        let here = Disks { has_update: false, passes: true };
        [Slot { here, shelf: Disks::default(), trust: Trust::Trusted, has_voted: false }; REPLICAS]
    }

    fn successors(&self, &slots: &Slots, visit: Visit) {
        let visit: Visit = &mut |mut next, step| {
            next.sort_unstable();
            if count(&next, |slot| slot.has_voted && !slot.here.has_update) <= self.bad.most {
                visit(next, step)
            }
        };
        for set in threes(slots, Trust::Trusted).filter(|_| count(&slots, |slot| slot.has_voted) == 0) {
            let mut next = slots;
            members(set).for_each(|at| (next[at].has_voted, next[at].here.has_update) = (true, true));
            visit(next, format_args!("three save the update"));
        }
        visit(slots.map(|slot| Slot { trust: Trust::Doubted, ..slot }), format_args!("all lose power"));
        let distinct = (0..REPLICAS).filter(|at| *at == 0 || slots[at - 1] != slots[*at]);
        distinct.for_each(|at| self.steps_of(slots, at, visit));
    }

    /// Those three could freeze the revoked state, save a rival, or answer a read without the update.
    fn broken_property(&self, slots: &Slots) -> Option<Property> {
        let lacking = count(slots, |slot| slot.trust == Trust::Trusted && !slot.here.has_update);
        (count(slots, |slot| slot.has_voted) > 0 && lacking >= 3).then_some(Property::SavedNeverLost)
    }

    fn is_complete(&self, slots: &Slots) -> bool {
        slots.iter().all(|slot| slot.trust == Trust::Trusted && slot.here.has_update)
    }
}
