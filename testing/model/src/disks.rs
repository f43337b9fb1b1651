//! Past the fault model: any number of disks are emptied, unplugged and plugged in again, in any order, and
//! five empty ones may be bootstrapped by mistake.
//!
//! A round is one step here, since the other searches show that its messages cannot do more. A replica that is
//! away is one that no round uses. A reboot or a copy between peers only spreads newer states, so both are left out.

use std::fmt::Arguments;

use crate::search::Model;
use crate::state::REPLICAS;
use crate::{Bounds, Property, Rule, Rules};

pub const MAX_BOOTSTRAPS: u8 = 2;
pub const MAX_REBUILDS: u8 = 8;

/// A bit for each time that a lost store was rebuilt, in the order of time.
type Rebuilds = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    /// 0 for an empty store.
    birth: u8,
    /// The channel's newest state here. 0 is none, and each later one revokes those before it.
    state: u8,
    heard_of: Rebuilds,
    /// It was put back to a copy of itself, which it does not know.
    is_rolled_back: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine {
    mounted: Disk,
    unplugged: Disk,
    is_trusted: bool,
    /// The trusted others exclude it.
    is_excluded: bool,
    rebuilds: Rebuilds,
    /// The replica holds the operator's `replace`.
    is_replaced: bool,
    /// The operator gave it for the store that is mounted now, and that store's rejoin has not ended.
    is_named: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Site {
    machines: [Machine; REPLICAS],
    /// The newest state saved under each birth's keys.
    saved: [u8; MAX_BOOTSTRAPS as usize + 2],
    rebuilds: u8,
    rollbacks: u8,
    bootstraps: u8,
}

pub struct Disks<'a> {
    pub bounds: &'a Bounds,
    pub rules: Rules,
}

type Visit<'a> = &'a mut dyn FnMut(Site, Arguments);

/// Every set of this many replicas.
pub fn sets(size: u32) -> impl Iterator<Item = impl Iterator<Item = usize> + Clone> {
    let masks = (0u8..1 << REPLICAS).filter(move |mask| mask.count_ones() == size);
    masks.map(|mask| (0..REPLICAS).filter(move |replica| mask >> replica & 1 == 1))
}

impl Machine {
    /// Whether its disk is older than the last of its rebuilds among these.
    fn is_exposed_by(&self, heard_of: Rebuilds) -> bool {
        (heard_of & self.rebuilds).checked_ilog2() > (self.mounted.heard_of & self.rebuilds).checked_ilog2()
    }
}

impl Site {
    /// Whether the store is empty, or some mounted disk can tell that it is old.
    fn is_seen_lost(&self, machine: &Machine) -> bool {
        let heard_of = self.machines.iter().fold(0, |all, machine| all | machine.mounted.heard_of);
        machine.mounted.birth == 0 || machine.is_exposed_by(heard_of)
    }
}

impl Model for Disks<'_> {
    type State = Site;

    fn first(&self) -> Site {
        let mounted = Disk { birth: 1, state: 1, ..Disk::default() };
        let mut site = Site::default();
        site.machines.fill(Machine { mounted, is_trusted: true, ..Machine::default() });
        site.saved[1] = 1;
        site
    }

    fn successors(&self, site: &Site, visit: Visit) {
        let visit: Visit = &mut |mut next, what| {
            next.machines.sort_unstable();
            if !self.is_assumed_away(&next) {
                visit(next, what);
            }
        };
        self.save(site, visit);
        self.found(site, visit);
        for replica in (0..REPLICAS).filter(|at| *at == 0 || site.machines[at - 1] != site.machines[*at]) {
            self.change_disk(site, replica, visit);
            self.exclude(site, replica, visit);
            if !site.machines[replica].is_trusted {
                self.replace(site, replica, visit);
                self.rejoin(site, replica, visit);
            }
        }
    }

    /// Three trusted replicas would freeze at the newest state among them, and sign it.
    fn broken_property(&self, site: &Site) -> Option<Property> {
        let is_revoked = |(birth, state)| state > 0 && state < site.saved[self.keys(birth)];
        sets(3).filter_map(|three| self.newest(site, three)).any(is_revoked).then_some(Property::NeverRevoked)
    }

    fn is_complete(&self, site: &Site) -> bool {
        site.rebuilds == self.bounds.rebuilds && site.machines.iter().all(|machine| machine.is_trusted)
    }
}

impl Disks<'_> {
    fn keys(&self, birth: u8) -> usize {
        if self.rules.hold(Rule::KeysOfBirth) { birth.into() } else { 1 }
    }

    fn are_kin(&self, a: u8, b: u8) -> bool {
        a != 0 && b != 0 && (a == b || !self.rules.hold(Rule::BirthsApart))
    }

    /// The birth and the newest state of these replicas, if they are trusted and vote together.
    fn newest(&self, site: &Site, replicas: impl Iterator<Item = usize> + Clone) -> Option<(u8, u8)> {
        let machines = replicas.map(|replica| site.machines[replica]);
        let Disk { birth, state, .. } = machines.clone().map(|m| m.mounted).max_by_key(|disk| disk.state)?;
        machines
            .clone()
            .all(|m| m.is_trusted && self.are_kin(birth, m.mounted.birth))
            .then_some((birth, state))
    }

    /// The node takes any birth for its own, and even opens the channel again.
    fn save(&self, site: &Site, visit: Visit) {
        for three in sets(3) {
            let Some((birth, state)) = self.newest(site, three.clone()) else { continue };
            if state <= self.bounds.updates {
                let (mut next, keys) = (*site, self.keys(birth));
                three.for_each(|replica| next.machines[replica].mounted.state = state + 1);
                next.saved[keys] = next.saved[keys].max(state + 1);
                visit(next, format_args!("three replicas of birth {birth} save state {}", state + 1));
            }
        }
    }

    /// A founding names its five stores, so it is one step however late each hears of it.
    fn found(&self, site: &Site, visit: Visit) {
        let mut next = *site;
        let (birth, what) = match self.rules.hold(Rule::BornOnce) {
            _ if site.machines.iter().any(|machine| machine.mounted.birth != 0) => return,
            true if site.bootstraps == self.bounds.bootstraps => return,
            true => (site.bootstraps + 2, "five empty stores are bootstrapped"),
            false => (1, "five empty stores form the cluster by themselves"),
        };
        next.bootstraps += u8::from(birth > 1);
        for machine in &mut next.machines {
            let mounted = Disk { birth, ..machine.mounted };
            *machine = Machine { mounted, is_trusted: true, is_excluded: false, ..self.unnamed(*machine) };
        }
        visit(next, format_args!("{what}"));
    }

    fn change_disk(&self, site: &Site, replica: usize, visit: Visit) {
        let Machine { mounted, unplugged, .. } = site.machines[replica];
        let with = |mounted, unplugged| {
            let mut next = *site;
            next.machines[replica] =
                Machine { mounted, unplugged, is_trusted: false, ..self.unnamed(site.machines[replica]) };
            next
        };
        visit(with(Disk::default(), unplugged), format_args!("a disk with state {} is wiped", mounted.state));
        let states = (mounted.state, unplugged.state);
        visit(
            with(unplugged, mounted),
            format_args!("a disk with state {} is swapped for one with {}", states.0, states.1),
        );
        if site.rollbacks < self.bounds.rollbacks {
            for (state, rebuilds) in
                (0..mounted.state).flat_map(|state| (0..=site.rebuilds).map(move |r| (state, r)))
            {
                let heard_of = mounted.heard_of & ((1u16 << rebuilds) - 1) as u8;
                let mut next = with(Disk { state, heard_of, is_rolled_back: true, ..mounted }, unplugged);
                next.rollbacks += 1;
                visit(next, format_args!("a disk is rolled back to state {state}"));
            }
        }
    }

    /// Every trusted replica of the birth takes part. One that stayed out would only be of no use to a short rejoin.
    fn exclude(&self, site: &Site, replica: usize, visit: Visit) {
        let mut next = *site;
        (next.machines[replica].is_trusted, next.machines[replica].is_excluded) = (false, true);
        if let Some((birth, state)) = sets(3).filter_map(|three| self.newest(&next, three)).max() {
            let survivors = next.machines.iter_mut().filter(|m| m.is_trusted && m.mounted.birth == birth);
            survivors.for_each(|machine| machine.mounted.state = state);
            visit(next, format_args!("a replica is excluded at state {state}"));
        }
    }

    /// The command takes any store that is known to be lost, whether or not its disk is really gone.
    fn replace(&self, site: &Site, replica: usize, visit: Visit) {
        // A third would be of no use, since no rejoin ends beside three lost stores.
        let named = site.machines.iter().filter(|machine| machine.is_named).count();
        if self.bounds.rollbacks > 0 && named < 2 && site.is_seen_lost(&site.machines[replica]) {
            let mut next = *site;
            (next.machines[replica].is_replaced, next.machines[replica].is_named) = (true, true);
            visit(next, format_args!("the operator gives `replace`"));
        }
    }

    fn unnamed(&self, machine: Machine) -> Machine {
        let is_replaced = machine.is_replaced && !self.rules.hold(Rule::ReplaceOneStore);
        Machine { is_replaced, is_named: false, ..machine }
    }

    /// From three trusted peers, from all four, or from two trusted ones that exclude a third. An empty store takes the birth of those that answer it.
    fn rejoin(&self, site: &Site, replica: usize, visit: Visit) {
        let is_quorum = |peers: &Vec<usize>| {
            !peers.contains(&replica)
                && (peers.len() == 4 || peers.iter().all(|peer| site.machines[*peer].is_trusted))
        };
        let has_excluded = (0..REPLICAS).any(|other| other != replica && site.machines[other].is_excluded);
        for peers in sets(2)
            .filter(|_| has_excluded)
            .chain(sets(3))
            .chain(sets(4))
            .map(Vec::from_iter)
            .filter(is_quorum)
        {
            let all = || peers.iter().chain([&replica]).map(|at| &site.machines[*at]);
            let disks = || all().map(|machine| machine.mounted).filter(|disk| disk.birth != 0);
            let Some(Disk { birth, state, .. }) = disks().max_by_key(|disk| disk.state) else { continue };
            let heard_of = disks().fold(0, |all, disk| all | disk.heard_of);
            let is_lost = |machine: &&Machine| match machine.mounted.birth {
                0 => self.rules.hold(Rule::OnlyFoundersAreWhole),
                _ => machine.is_exposed_by(heard_of) && self.rules.hold(Rule::ExposeReplacedDisk),
            };
            let too_many_lost = all().filter(is_lost).count() > 2 && self.rules.hold(Rule::StopAtThreeLost);
            if too_many_lost || !disks().all(|disk| self.are_kin(birth, disk.birth)) {
                continue;
            }
            if peers.len() == 2
                && is_lost(&&site.machines[replica])
                && self.rules.hold(Rule::LostStoreAsksThree)
            {
                continue;
            }
            // With no rollback to fear, the operator may as well name every lost store at once.
            let lacks_word =
                self.bounds.rollbacks > 0 && all().filter(is_lost).any(|machine| !machine.is_replaced);
            if peers.len() == 4 && lacks_word && self.rules.hold(Rule::ReplaceFirst) {
                continue;
            }

            let mut next = *site;
            let mut rebuilds = site.machines[replica].rebuilds;
            if is_lost(&&site.machines[replica]) {
                if site.rebuilds == self.bounds.rebuilds {
                    continue;
                }
                let new = 1 << site.rebuilds;
                (next.rebuilds, rebuilds) = (site.rebuilds + 1, rebuilds | new);
                let told = next.machines.iter_mut().enumerate().filter(|(at, _)| peers.contains(at));
                told.filter(|(_, peer)| peer.mounted.birth != 0)
                    .for_each(|(_, peer)| peer.mounted.heard_of |= new);
            }
            let mounted = Disk { birth, state, heard_of: heard_of | rebuilds, is_rolled_back: false };
            next.machines[replica] = Machine {
                mounted,
                is_trusted: true,
                is_excluded: false,
                rebuilds,
                ..self.unnamed(site.machines[replica])
            };
            visit(next, format_args!("a replica rejoins from {} peers, at state {state}", peers.len()));
        }
    }

    /// The two things that no rule can meet. Both take a rollback: wiping and swapping alone must never get past the
    /// rules, however carelessly `replace` is given.
    fn is_assumed_away(&self, site: &Site) -> bool {
        let silent = || site.machines.iter().filter(|machine| !site.is_seen_lost(machine));
        let is_old =
            |machine: &Machine| machine.mounted.is_rolled_back || machine.is_exposed_by(machine.rebuilds);
        let is_wrong_replace =
            || site.machines.iter().any(|machine| machine.is_named) && silent().any(is_old);
        let has_three = || silent().filter(|machine| is_old(machine)).count() > 2;
        site.rollbacks > 0
            && ((self.rules.hold(Rule::RightReplace) && is_wrong_replace())
                || (site.rollbacks > 2 && self.rules.hold(Rule::NoThreeRollbacks) && has_three()))
    }
}

pub(crate) fn trios() -> impl Iterator<Item = [usize; 3]> {
    let after = |one: usize| one + 1..REPLICAS;
    (0..REPLICAS).flat_map(move |a| after(a).flat_map(move |b| after(b).map(move |c| [a, b, c])))
}
