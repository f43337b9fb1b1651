//! Which host can take which replica, and which moves would even out a zone.

use std::collections::{BTreeMap, BTreeSet};

use wire::REPLICAS;

use crate::{Host, Layout, Name};

/// Where the replicas will be once the moves under way have ended.
#[derive(Clone)]
pub(crate) struct Seating<'a> {
    pub layout: &'a Layout,
    /// By cell.
    pub seats: BTreeMap<&'a Name, [&'a Name; REPLICAS]>,
    /// The hosts that take replicas, with the cells that each could run.
    pub open: BTreeMap<&'a Name, BTreeSet<&'a Name>>,
    /// The cells and slots that spreading leaves alone.
    pub pinned: BTreeSet<(&'a Name, usize)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    pub cell: &'a Name,
    pub slot: usize,
    pub to: &'a Host,
}

impl<'a> Seating<'a> {
    pub fn load(&self, host: &Host) -> usize {
        self.seats.values().filter(|seats| seats.contains(&&host.name)).count()
    }

    pub fn has_room(&self, host: &Host) -> bool {
        self.load(host) < host.max_replicas.get().into()
    }

    pub fn open_in(&self, zone: &Name) -> impl Iterator<Item = &'a Host> {
        self.layout.hosts.iter().filter(move |host| host.zone == *zone && self.open.contains_key(&host.name))
    }

    /// The hosts that could be a standby for the cell, if they had its bundles.
    pub fn spare(&self, cell: &Name, zone: &Name) -> impl Iterator<Item = &'a Host> {
        self.outsiders(cell, zone).filter(|host| self.has_room(host))
    }

    pub fn standbys(&self, cell: &Name, zone: &Name) -> impl Iterator<Item = &'a Host> {
        self.spare(cell, zone).filter(move |host| self.can_run(host, cell))
    }

    pub fn take(&mut self, step: Step<'a>) {
        self.seats.entry(step.cell).and_modify(|seats| seats[step.slot] = &step.to.name);
    }

    /// Moves of which any one brings the zone nearer to even. There are none once it is as even as it can be.
    ///
    /// A light host may lack the bundles of a heavy one's cells. So this finds the shortest chains of moves between
    /// the two, and gives their last moves.
    pub fn spreading(&self, zone: &Name) -> Vec<Step<'a>> {
        let loads = BTreeMap::from_iter(self.open_in(zone).map(|host| (&host.name, self.load(host))));
        let least = loads.values().copied().min().unwrap_or(0);
        let levels = BTreeSet::from_iter(loads.values().copied().filter(|load| *load > least + 1));
        for heavy in levels.into_iter().rev() {
            let mut reached = BTreeSet::from_iter(loads.keys().copied().filter(|host| loads[host] == heavy));
            while let steps @ [_, ..] = &self.steps_out_of(&reached, zone)[..] {
                let ends = || {
                    steps.iter().filter(|step| loads[&step.to.name] + 2 <= heavy && self.has_room(step.to))
                };
                if let Some(lightest) = ends().map(|step| loads[&step.to.name]).min() {
                    return ends().filter(|step| loads[&step.to.name] == lightest).copied().collect();
                }
                reached.extend(steps.iter().map(|step| &step.to.name));
            }
        }
        Vec::new()
    }

    fn steps_out_of(&self, hosts: &BTreeSet<&Name>, zone: &Name) -> Vec<Step<'a>> {
        let mut steps = Vec::new();
        for (&cell, seats) in &self.seats {
            for slot in (0..REPLICAS).filter(|slot| hosts.contains(seats[*slot])) {
                if !self.pinned.contains(&(cell, slot)) {
                    let takers = self.outsiders(cell, zone).filter(|to| self.can_run(to, cell));
                    steps.extend(takers.filter(|to| !hosts.contains(&to.name)).map(|to| Step {
                        cell,
                        slot,
                        to,
                    }));
                }
            }
        }
        steps
    }

    fn outsiders(&self, cell: &Name, zone: &Name) -> impl Iterator<Item = &'a Host> {
        self.open_in(zone).filter(move |host| !self.seats[cell].contains(&&host.name))
    }

    pub fn can_run(&self, host: &Host, cell: &Name) -> bool {
        self.open[&host.name].contains(cell)
    }
}
