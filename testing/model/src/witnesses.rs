//! The durable witness, under any number of restored stores, lost witnesses and power cuts.
//!
//! A round is one step here, and so is each half of a rejoin: taking the witness over, and finishing. The channel has
//! one update and one freeze. Every store has a backup from before both.

use std::fmt::Arguments;

use crate::disks::sets;
use crate::search::{Model, visit_all};
use crate::state::REPLICAS;
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WitnessRule {
    /// A store that stops short of its witness is lost.
    ExposedIsLost,
    /// So is one that has no witness.
    UnwitnessedIsLost,
    /// The witness names only frames whose flush has returned.
    LogFirst,
    /// A share of an update's secret waits for the witness's flush.
    UpdateWaits,
    /// So does a vote to freeze.
    FreezeWaits,
    /// A lost store leaves the witness alone until it has the pages to rejoin.
    LostStoreWritesNoWitness,
    /// It stays lost until that rejoin has ended, across reboots too.
    LostUntilRejoined,
    /// `attest` lifts no loss but the want of a witness.
    AttestOnlyUnwitnessed,
    /// It does lift that.
    AttestLifts,
    /// Assumed: the operator attests no backup.
    TrueAttest,
    /// Assumed: at most two machines are old unnoticed, and `replace` is not given beside one. That takes a rollback of
    /// both devices.
    FewSilentDisks,
    /// Assumed with `trust_after_reboot`: no machine is rolled back with both devices.
    NoImages,
}

/// What a store holds, and so how far its log has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    has_update: bool,
    has_freeze: bool,
}

impl Log {
    fn merged(self, other: Self) -> Self {
        Self {
            has_update: self.has_update || other.has_update,
            has_freeze: self.has_freeze || other.has_freeze,
        }
    }

    fn passes(self, frame: Self) -> bool {
        self.merged(frame) == self
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    written: Log,
    flushed: Log,
    /// The backup has written to it, so the real disk has left its path.
    follows_backup: bool,
    /// It came back with an image of its machine.
    is_rolled_back: bool,
}

impl Witness {
    fn at(log: Log) -> Self {
        Self { written: log, flushed: log, follows_backup: false, is_rolled_back: false }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Trusted,
    Doubted,
    /// A lost store has taken the witness over, and has yet to copy anything.
    HalfRejoined,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine {
    store: Log,
    /// It was put aside for the backup.
    real_disk: Option<Log>,
    witness: Option<Witness>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Site {
    machines: [Machine; REPLICAS],
    /// The secret of the first commitment is out, and that commitment is signed.
    done: Log,
}

struct Witnesses {
    trusts_after_reboot: bool,
    without: Option<WitnessRule>,
}

type Visit<'a> = &'a mut dyn FnMut(Site, Arguments);

pub fn explore_witnesses(trusts_after_reboot: bool, without: Option<WitnessRule>) -> Outcome {
    visit_all(&Witnesses { trusts_after_reboot, without })
}

impl Machine {
    fn is_current(&self) -> bool {
        self.stage != Stage::HalfRejoined && self.real_disk.is_none_or(|real| self.store.passes(real))
    }
}

impl Model for Witnesses {
    type State = Site;

    fn first(&self) -> Site {
        let store = Log::default();
        let machine =
            Machine { store, real_disk: None, witness: Some(Witness::at(store)), stage: Stage::Trusted };
        Site { machines: [machine; REPLICAS], done: store }
    }

    fn successors(&self, site: &Site, visit: Visit) {
        let visit: Visit = &mut |mut next, what| {
            next.machines.sort_unstable();
            if self.silent(&next) <= 2 || !self.holds(WitnessRule::FewSilentDisks) {
                visit(next, what);
            }
        };
        self.vote(site, visit);
        for at in (0..REPLICAS).filter(|at| *at == 0 || site.machines[at - 1] != site.machines[*at]) {
            let mut change = |machine, what: &str| {
                let mut next = *site;
                next.machines[at] = machine;
                visit(next, format_args!("{what}"));
            };
            self.strike(site.machines[at], &mut change);
            self.rejoin(site, site.machines[at], &mut change);
        }
    }

    fn broken_property(&self, site: &Site) -> Option<Property> {
        if site.done.has_update && site.done.has_freeze {
            return Some(Property::NeverRevoked);
        }
        // No disk is ever destroyed here, so putting the real ones back must always do.
        let lost = site.machines.iter().filter(|machine| self.stays_lost(&with_real_disk(**machine)));
        (lost.count() > 2).then_some(Property::RealDisksResume)
    }

    fn is_complete(&self, site: &Site) -> bool {
        site.done != Log::default() && site.machines.iter().all(|machine| machine.store == site.done)
    }
}

fn with_real_disk(machine: Machine) -> Machine {
    let Some(store) = machine.real_disk else { return machine };
    let is_disowned = machine.witness.is_some_and(|witness| witness.follows_backup);
    let stage = if is_disowned { Stage::HalfRejoined } else { Stage::Doubted };
    Machine { store, real_disk: None, stage, ..machine }
}

impl Witnesses {
    fn holds(&self, rule: WitnessRule) -> bool {
        self.without != Some(rule)
    }

    fn switch_brings(&self, rule: WitnessRule) -> bool {
        self.trusts_after_reboot && self.holds(rule)
    }

    fn is_lost(&self, machine: &Machine) -> bool {
        match (machine.stage, machine.witness) {
            (Stage::Trusted, _) => false,
            (Stage::HalfRejoined, _) => self.holds(WitnessRule::LostUntilRejoined),
            (_, Some(witness)) => {
                !machine.store.passes(witness.written) && self.holds(WitnessRule::ExposedIsLost)
            }
            (_, None) => self.holds(WitnessRule::UnwitnessedIsLost),
        }
    }

    /// The operator attests whatever may be attested, and tries it on exposed stores too.
    fn stays_lost(&self, machine: &Machine) -> bool {
        let is_attested = match machine.witness {
            None => {
                self.holds(WitnessRule::AttestLifts)
                    && (machine.is_current() || !self.holds(WitnessRule::TrueAttest))
            }
            Some(_) => !self.holds(WitnessRule::AttestOnlyUnwitnessed),
        };
        self.is_lost(machine) && (!is_attested || machine.stage == Stage::HalfRejoined)
    }

    /// How many are old with no fault of the rules: their witness has been rolled back.
    fn silent(&self, site: &Site) -> usize {
        let is_silent = |machine: &&Machine| {
            machine.stage == Stage::Doubted
                && !machine.is_current()
                && machine.witness.is_some_and(|witness| witness.is_rolled_back)
        };
        site.machines.iter().filter(is_silent).count()
    }

    fn vote(&self, site: &Site, visit: Visit) {
        for three in sets(3).filter(|three| three.clone().all(|at| site.machines[at].stage == Stage::Trusted))
        {
            if three.clone().any(|at| site.machines[at].store != Log::default()) {
                continue;
            }
            for has_freeze in [false, true] {
                let (mut next, log) = (*site, Log { has_update: !has_freeze, has_freeze });
                let waits = if has_freeze { WitnessRule::FreezeWaits } else { WitnessRule::UpdateWaits };
                let flushed = if self.holds(waits) { log } else { Log::default() };
                for at in three.clone() {
                    let witness = Some(Witness { flushed, ..Witness::at(log) });
                    next.machines[at] = Machine { store: log, witness, ..site.machines[at] };
                }
                next.done = site.done.merged(log);
                visit(
                    next,
                    format_args!("three replicas {}", if has_freeze { "freeze" } else { "save the update" }),
                );
            }
        }
    }

    fn strike(&self, machine: Machine, change: &mut dyn FnMut(Machine, &str)) {
        let with = |witness, machine| Machine { witness: Some(witness), ..machine };
        let rebooted = Machine { stage: machine.stage.max(Stage::Doubted), ..machine };
        if let Some(witness) = machine.witness {
            change(with(Witness { flushed: witness.written, ..witness }, machine), "a witness is flushed");
            change(with(Witness { written: witness.flushed, ..witness }, rebooted), "a machine loses power");
        }
        if machine.stage == Stage::Trusted && !self.holds(WitnessRule::LogFirst) {
            let ahead = Witness::at(Log { has_update: true, ..machine.store });
            change(with(ahead, rebooted), "a machine loses power between its witness's flush and its log's");
        }
        change(Machine { witness: None, ..rebooted }, "a store moves to a new machine");
        change(with_real_disk(machine), "a real disk returns");
        if machine.real_disk.is_none() && machine.stage != Stage::HalfRejoined {
            let restored = Machine { store: Log::default(), real_disk: Some(machine.store), ..rebooted };
            change(restored, "a store is put back to its backup");
            if !self.switch_brings(WitnessRule::NoImages) {
                let imaged = Witness { is_rolled_back: true, ..Witness::at(Log::default()) };
                change(with(imaged, restored), "a machine is put back to its image");
            }
        }
    }

    /// The operator gives every `replace` that is asked for, though the real disk exists.
    fn rejoin(&self, site: &Site, machine: Machine, change: &mut dyn FnMut(Machine, &str)) {
        if self.trusts_after_reboot && !self.is_lost(&machine) {
            change(
                Machine { stage: Stage::Trusted, real_disk: None, ..machine },
                "a whole store is trusted at once",
            );
        }
        let follows_backup = machine.real_disk.is_some();
        let taken = Some(Witness { follows_backup, ..Witness::at(machine.store) });
        let half_rejoined = Machine { witness: taken, stage: Stage::HalfRejoined, ..machine };
        if self.stays_lost(&machine) && !self.holds(WitnessRule::LostStoreWritesNoWitness) {
            change(half_rejoined, "a lost store starts, and writes its witness");
        }
        let lost = site.machines.iter().filter(|machine| self.stays_lost(machine)).count();
        let is_assumed_away = self.holds(WitnessRule::FewSilentDisks) && lost > 0 && self.silent(site) > 0;
        let trusted =
            sets(3).filter(|three| three.clone().all(|at| site.machines[at].stage == Stage::Trusted));
        let all_five = sets(5).filter(|_| lost <= 2 && !is_assumed_away);
        for peers in trusted.chain(all_five).filter(|_| machine.stage != Stage::Trusted) {
            if self.stays_lost(&machine) {
                change(half_rejoined, "a lost store has its first pages");
            }
            let store = peers.fold(machine.store, |all, at| all.merged(site.machines[at].store));
            let witness = Some(Witness::at(store));
            change(Machine { store, real_disk: None, witness, stage: Stage::Trusted }, "a replica rejoins");
        }
    }
}
