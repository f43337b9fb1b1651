//! Stores that lose some records to bad blocks, on any number of machines and any number of times.
//!
//! There are two records, and each is saved once. A round is one step, and so is a rejoin. The operator gives every
//! `replace`. No machine is rolled back whole, which the model of the witnesses covers.

use std::fmt::Arguments;

use crate::disks::sets;
use crate::search::{Model, visit_all};
use crate::state::REPLICAS;
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DamageRule {
    /// A damaged store counts as lost only for the records that the damage may have reached.
    WholeElsewhere,
    /// The comparison of five stops if three stores are lost for one record.
    TwoForEachRecord,
    /// A store that is lost in another way counts for every record.
    OthersCountEverywhere,
    /// Damage to the log or the checkpoint's head reaches every record.
    SoundLog,
    /// So does damage to a store that its durable witness does not pass.
    WitnessPasses,
    /// New damage adds to what the store had lost.
    DamageAddsUp,
    /// A store that is found to be old is lost for every record, whatever damage it remembers.
    OldIsWhollyLost,
    /// What is lost is stored until the rejoin ends.
    OutlastsRestart,
}

/// A bit for each record.
type Records = u8;
const RECORDS: [Records; 2] = [1, 2];
const ALL: Records = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine {
    updated: Records,
    /// What the store says of itself.
    lost: Records,
    /// What the faults have really reached.
    struck: Records,
    is_doubted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Site {
    machines: [Machine; REPLICAS],
    saved: Records,
}

struct Damage {
    without: Option<DamageRule>,
}

pub fn explore_damage(without: Option<DamageRule>) -> Outcome {
    visit_all(&Damage { without })
}

impl Site {
    fn trusted_threes(&self) -> impl Iterator<Item = impl Iterator<Item = usize> + Clone> {
        sets(3).filter(|three| three.clone().all(|at| !self.machines[at].is_doubted))
    }

    fn updated_on(&self, some: impl Iterator<Item = usize>) -> Records {
        some.fold(0, |all, at| all | self.machines[at].updated)
    }

    fn three_share_a_record(&self, of: impl Fn(&Machine) -> Records) -> bool {
        RECORDS.iter().any(|record| self.machines.iter().filter(|one| of(one) & record != 0).count() > 2)
    }
}

impl Model for Damage {
    type State = Site;

    fn first(&self) -> Site {
        Site::default()
    }

    fn successors(&self, site: &Site, visit: &mut dyn FnMut(Site, Arguments)) {
        let mut visit = |mut next: Site, what: &str| {
            next.machines.sort_unstable();
            visit(next, format_args!("{what}"));
        };
        for record in RECORDS.into_iter().filter(|record| site.saved & record == 0) {
            for three in site.trusted_threes() {
                let mut next = Site { saved: site.saved | record, ..*site };
                three.for_each(|at| next.machines[at].updated |= record);
                visit(next, "three replicas save an update");
            }
        }
        for (at, machine) in site.machines.into_iter().enumerate() {
            let mut change = |machine, what: &str| {
                let mut next = *site;
                next.machines[at] = machine;
                visit(next, what);
            };
            self.strike(machine, &mut change);
            let all_five = self.may_compare(site).then(|| site.updated_on(0..REPLICAS));
            let copies = site.trusted_threes().map(|three| site.updated_on(three)).chain(all_five);
            for copied in copies.filter(|_| machine.is_doubted) {
                change(Machine { updated: machine.updated | copied, ..Machine::default() }, "one rejoins");
            }
        }
    }

    fn broken_property(&self, site: &Site) -> Option<Property> {
        if site.trusted_threes().any(|three| site.updated_on(three) != site.saved) {
            return Some(Property::SavedNeverLost);
        }
        let must_resume = !site.three_share_a_record(|machine| machine.struck);
        (must_resume && !self.may_compare(site)).then_some(Property::RealDisksResume)
    }

    fn is_complete(&self, site: &Site) -> bool {
        let damaged = site.machines.iter().filter(|machine| machine.lost != 0).count();
        site.saved == ALL && damaged > 2 && self.may_compare(site)
    }
}

impl Damage {
    fn by<T>(&self, rule: DamageRule, with: T, without: T) -> T {
        if self.without == Some(rule) { without } else { with }
    }

    fn may_compare(&self, site: &Site) -> bool {
        let wholly = |machine: &Machine| if machine.lost == ALL { ALL } else { 0 };
        let counted = |machine: &Machine| match machine.lost {
            ALL => self.by(DamageRule::OthersCountEverywhere, ALL, 0),
            some => self.by(DamageRule::TwoForEachRecord, some, 0),
        };
        !site.three_share_a_record(wholly) && !site.three_share_a_record(counted)
    }

    fn strike(&self, machine: Machine, change: &mut dyn FnMut(Machine, &str)) {
        use DamageRule::*;
        let mut start = |struck: Records, lost, what| {
            let (updated, struck) = (machine.updated & !struck, machine.struck | struck);
            change(Machine { updated, lost, struck, is_doubted: true }, what);
        };
        start(0, self.by(OutlastsRestart, machine.lost, 0), "a machine reboots");
        start(ALL, ALL, "a disk is emptied");
        for record in RECORDS {
            let found = self.by(WholeElsewhere, record, ALL) | self.by(DamageAddsUp, machine.lost, 0);
            start(record, found, "a start finds a bad block");
            start(ALL, self.by(SoundLog, ALL, found), "a start finds a bad block, and another in the log");
            start(ALL, self.by(WitnessPasses, ALL, record), "a backup with a bad block starts");
            start(ALL, self.by(OldIsWhollyLost, ALL, record), "a backup that remembers damage starts");
        }
    }
}
