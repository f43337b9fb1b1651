//! What should move or restart next, as a pure function of what the placer sees.

use std::collections::{BTreeMap, BTreeSet};

use quorum::{MAJORITY, Service};
use wire::REPLICAS;

use super::attempts::Attempts;
use crate::{
    CellMap, Freshness, Host, HostState, Map, Move, Name, Place, Reason, Running, Upgrade, Wait, Wire, Work,
    seating::{Seating, Step},
    view::{Holder, View, zones_down},
};

pub(crate) fn next_map(view: &View, attempts: &Attempts) -> Map {
    let mut plan = Plan::new(view, attempts);
    plan.change_wire();
    plan.keep_unfinished_moves();
    plan.vacate();
    if plan.halt().is_none() {
        view.layout.zones().into_iter().for_each(|zone| plan.spread(zone));
        plan.restart();
    }
    plan.map
}

fn host_states(view: &View) -> BTreeMap<Name, HostState> {
    let was_lost = |host: &Host| view.snapshot.map.hosts.get(&host.name) == Some(&HostState::Lost);
    let state = |host: &Host| match view.silences.get(&host.name) {
        None => HostState::Up,
        Some(_) if view.is_given_up(&host.name) || was_lost(host) => HostState::Lost,
        Some(_) => HostState::Silent,
    };
    view.layout.hosts.iter().map(|host| (host.name.clone(), state(host))).collect()
}

struct Plan<'a> {
    view: &'a View<'a>,
    attempts: &'a Attempts,
    seating: Seating<'a>,
    map: Map,
}

impl<'a> Plan<'a> {
    fn new(view: &'a View<'a>, attempts: &'a Attempts) -> Self {
        let seating = view.seating();
        let cells = view.cells.iter().map(|(&name, cell)| {
            let slots = cell.slots.each_ref().map(Holder::place);
            let waits = cell.has_stranger.then_some(Wait::UnknownHost);
            (
                name.clone(),
                CellMap { slots, work: None, waits, drops_old_stores: false, wire: Wire::Undecided },
            )
        });
        Self { view, attempts, map: Map { hosts: host_states(view), cells: cells.collect() }, seating }
    }

    fn halt(&self) -> Option<Wait> {
        if !zones_down(self.view.layout, self.view.silences).is_empty() {
            return Some(Wait::ZoneDown);
        }
        self.view.snapshot.orders.paused.then_some(Wait::Paused)
    }

    /// Why the slot should leave its host.
    fn need(&self, cell: &Name, slot: usize) -> Option<Reason> {
        let holder = &self.view.cells[cell].slots[slot];
        let host = &holder.host.name;
        // No repair begins beside a lost store, and this one is not being rebuilt.
        let blocks_repair = holder.service == Service::Lost
            && !holder.is_copying()
            && (0..REPLICAS).any(|other| self.needs_repair(cell, other));
        if self.needs_repair(cell, slot) {
            Some(Reason::Repair)
        } else if self.view.snapshot.orders.draining.contains(host) || blocks_repair {
            Some(Reason::Drain)
        } else {
            self.view.pin(cell, slot).filter(|pin| *pin != host).map(|_| Reason::Order)
        }
    }

    fn needs_repair(&self, cell: &Name, slot: usize) -> bool {
        self.view.needs_repair(&self.view.cells[cell].slots[slot])
    }

    fn change_wire(&mut self) {
        for &cell in self.view.cells.keys() {
            self.cell(cell).wire = self.wire(cell);
        }
    }

    /// A decision stands whatever the orders, because half a cell serves nobody.
    fn wire(&self, cell: &Name) -> Wire {
        let (snapshot, decided) = (self.view.snapshot, Wire::Decided { version: wire::WIRE_VERSION });
        let last = snapshot.map.cells.get(cell).map_or(Wire::Undecided, |mapped| mapped.wire);
        if last.is_decided() {
            return last;
        }
        // So a lost map is made again. Fewer may only have crashed, and the others still serve.
        let holders = self.view.cells[cell].slots.iter();
        if holders.filter(|holder| holder.running.is_some_and(Running::speaks_own_wire)).count() >= MAJORITY {
            return decided;
        }
        let Some(beat) = snapshot.upgrade_beat.filter(|_| self.halt().is_none()) else {
            return Wire::Undecided;
        };
        let is_granted = snapshot.upgrades.get(cell) == Some(&Upgrade::All);
        match last.round() {
            Some(round) if is_granted && self.view.may_restart_all(cell, Some(round)) => decided,
            // Also with no grant, since commands for two cells overwrite each other's.
            Some(round) => Wire::Checking { round },
            None if is_granted => Wire::Checking { round: beat },
            None => Wire::Undecided,
        }
    }

    fn keep_unfinished_moves(&mut self) {
        for &cell in self.view.cells.keys() {
            if let Some(Work::Move(moving)) = self.last_work(cell)
                && let Some(to) = self.target_if_unfinished(cell, moving)
            {
                self.seating.take(Step { cell, slot: moving.slot, to });
                self.cell(cell).work = Some(Work::Move(moving.clone()));
            }
        }
    }

    fn last_work(&self, cell: &Name) -> Option<&'a Work> {
        self.view.snapshot.map.cells.get(cell)?.work.as_ref()
    }

    /// The move comes from etcd, so nothing about it is taken on trust.
    fn target_if_unfinished(&self, cell: &Name, moving: &Move) -> Option<&'a Host> {
        let holder = self.view.cells[cell].slots.get(moving.slot)?;
        let need = self.need(cell, moving.slot);
        if holder.place() == moving.to {
            // It may never be ready, or only after a restart with new settings, so other work waits only for its copying.
            let needs_move = (0..REPLICAS).any(|slot| self.need(cell, slot).is_some());
            let needs_restart = self.halt().is_none() && self.next_restart(cell).is_some();
            let is_unfinished =
                if needs_move || needs_restart { holder.is_copying() } else { !holder.is_ready };
            return (is_unfinished && need.is_none()).then_some(holder.host);
        }
        // A repair that cannot go ahead may be waiting for this move.
        let can_be_repaired = |slot| self.needs_repair(cell, slot) && self.view.cells[cell].is_spare(slot);
        let blocks_repair = moving.reason != Reason::Repair && (0..REPLICAS).any(can_be_repaired);
        let is_wanted = moving.reason == need.unwrap_or(Reason::Spread)
            && holder.generation.checked_add(1) == Some(moving.to.generation)
            && self.halt().is_none()
            && !blocks_repair;
        self.seating.standbys(cell, &holder.host.zone).find(|host| is_wanted && host.name == moving.to.host)
    }

    /// Gives each need a move or a wait. A slot whose moves have failed lets the others go first.
    fn vacate(&mut self) {
        let slots = self.view.cells.keys().flat_map(|&cell| (0..REPLICAS).map(move |slot| (cell, slot)));
        let needs = BTreeSet::from_iter(slots.filter_map(|(cell, slot)| {
            Some((self.need(cell, slot)?, self.attempts.failures(cell, slot, |_| true), cell, slot))
        }));
        for (reason, _, cell, slot) in needs {
            if self.has_no_work(cell) {
                match self.target(cell, slot, reason) {
                    Ok(to) => self.start(Step { cell, slot, to }, reason),
                    Err(wait) => _ = self.cell(cell).waits.get_or_insert(wait),
                }
            }
        }
    }

    fn target(&self, cell: &Name, slot: usize, reason: Reason) -> Result<&'a Host, Wait> {
        self.halt().or_else(|| self.obstacle(cell, slot, reason)).map_or(Ok(()), Err)?;
        let is_pin = |host: &Host| self.view.pin(cell, slot) == Some(&host.name);
        let standbys = self.seating.standbys(cell, &self.view.layout.slots[slot].zone);
        let allowed = standbys.filter(|host| reason != Reason::Order || is_pin(host));
        let best = allowed
            .min_by_key(|host| {
                (
                    self.has_leftover(host, cell, slot),
                    self.attempts.failures(cell, slot, |tried| *tried == host.name),
                    !is_pin(host),
                    self.seating.load(host),
                )
            })
            .ok_or(Wait::NoRoom)?;
        self.check_receiver(Step { cell, slot, to: best }, reason).map(|()| best)
    }

    fn obstacle(&self, cell: &Name, slot: usize, reason: Reason) -> Option<Wait> {
        let standing = &self.view.cells[cell];
        let holder = &standing.slots[slot];
        match reason {
            Reason::Repair => (!standing.is_spare(slot)).then_some(Wait::TooFewReady),
            _ if standing.has_candidate => Some(Wait::OtherSuccessor),
            _ if !standing.is_spare(slot) => Some(Wait::TooFewReady),
            // Its host may have fallen silent a moment ago, and then has the whole wait before a repair.
            Reason::Spread if !holder.is_ready => Some(Wait::TooFewReady),
            _ => self.view.report(&holder.host.name).is_none().then_some(Wait::HostSilent),
        }
    }

    /// A host copies one store at a time, unless a cell is short of a replica. What is leaving it still takes room.
    fn check_receiver(&self, Step { cell, slot, to: host }: Step, reason: Reason) -> Result<(), Wait> {
        if self.has_leftover(host, cell, slot) {
            return Err(Wait::Leftover);
        }
        let cells = || self.map.cells.values();
        let is_coming = |mapped: &CellMap| mapped.moving().is_some_and(|moving| moving.to.host == host.name);
        let present =
            cells().filter(|mapped| is_coming(mapped) || mapped.slots.iter().any(|at| at.host == host.name));
        let is_free = present.count() < host.max_replicas.get().into()
            && (reason == Reason::Repair || !cells().any(is_coming));
        if is_free { Ok(()) } else { Err(Wait::Turn) }
    }

    /// An agent runs one replica of a cell at a time. The successor of an earlier attempt is the one that is sought.
    fn has_leftover(&self, host: &Host, cell: &Name, slot: usize) -> bool {
        let sought = (slot, self.view.cells[cell].slots[slot].generation.saturating_add(1));
        let running = self.view.report(&host.name).and_then(|report| report.replicas.get(cell));
        running.is_some_and(|running| (running.slot, running.generation) != sought)
    }

    fn spread(&mut self, zone: &Name) {
        // What is even depends on whether a silent host returns.
        let mut hosts = self.view.layout.hosts.iter().filter(|host| host.zone == *zone);
        if hosts.any(|host| self.map.hosts[&host.name] == HostState::Silent && self.seating.load(host) > 0) {
            return;
        }
        while let Some(step) = self
            .seating
            .spreading(zone)
            .into_iter()
            .filter(|step| {
                self.is_idle(step.cell)
                    && self.obstacle(step.cell, step.slot, Reason::Spread).is_none()
                    && self.check_receiver(*step, Reason::Spread).is_ok()
            })
            .min_by_key(|step| self.attempts.failures(step.cell, step.slot, |tried| *tried == step.to.name))
        {
            self.start(step, Reason::Spread);
        }
    }

    /// Comes last in each turn, so a restart that cannot go ahead holds up no move.
    fn restart(&mut self) {
        for &cell in self.view.cells.keys() {
            if self.is_idle(cell) {
                self.cell(cell).work = self.next_restart(cell).map(|slot| Work::Restart { slot });
            }
        }
    }

    /// One with a fault goes last, since it may never restart.
    fn next_restart(&self, cell: &Name) -> Option<usize> {
        let standing = &self.view.cells[cell];
        let is_due = |slot: &usize| self.wants_restart(cell, *slot);
        let has_fault =
            |slot: &usize| standing.slots[*slot].running.is_some_and(|running| running.fault.is_some());
        match self.last_work(cell) {
            // It may be stopping already, so no other takes its turn.
            Some(Work::Restart { slot }) if is_due(slot) && !has_fault(slot) => {
                Some(*slot).filter(|slot| standing.may_restart(*slot))
            }
            _ => {
                (0..REPLICAS).filter(|slot| is_due(slot) && standing.may_restart(*slot)).min_by_key(has_fault)
            }
        }
    }

    fn wants_restart(&self, cell: &Name, slot: usize) -> bool {
        let Some(holder) = self.view.cells[cell].slots.get(slot) else { return false };
        holder.running.is_some_and(|running| match running.freshness {
            Freshness::Current | Freshness::OtherWire => false,
            Freshness::LacksSibling => !holder.is_copying(),
            Freshness::Outdated => self.view.snapshot.upgrades.get(cell) == Some(&Upgrade::Slot(slot)),
        })
    }

    fn is_idle(&self, cell: &Name) -> bool {
        self.has_no_work(cell) && !self.view.cells[cell].has_candidate
    }

    fn has_no_work(&self, cell: &Name) -> bool {
        self.map.cells[cell].work.is_none() && !self.view.cells[cell].has_stranger
    }

    fn start(&mut self, step: Step<'a>, reason: Reason) {
        let from = self.view.cells[step.cell].slots[step.slot].place();
        let to = Place { host: step.to.name.clone(), generation: from.generation.saturating_add(1) };
        let mapped = self.cell(step.cell);
        mapped.work = Some(Work::Move(Move { slot: step.slot, from: from.host, to, reason }));
        mapped.waits = None;
        self.seating.take(step);
    }

    fn cell(&mut self, name: &Name) -> &mut CellMap {
        self.map.cells.get_mut(name).expect("the map has every cell")
    }
}
