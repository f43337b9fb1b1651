//! What should move or restart next, as a pure function of what the placer sees.

use std::collections::BTreeMap;

use quorum::MAJORITY;
use wire::REPLICAS;

use crate::{
    CellMap, Freshness, Host, HostState, Map, Move, Name, Place, Reason, Wait, Work,
    seating::{Seating, Step},
    view::{Holder, View, zones_down},
};

pub(crate) fn next_map(view: &View) -> Map {
    let mut plan = Plan::new(view);
    plan.keep_unfinished_work();
    for reason in [Reason::Repair, Reason::Drain, Reason::Order] {
        plan.vacate(reason);
    }
    if plan.halt().is_none() {
        view.layout.zones().into_iter().for_each(|zone| plan.spread(zone));
        plan.restart();
    }
    plan.map
}

fn host_states(view: &View) -> BTreeMap<Name, HostState> {
    let state = |host: &Host| match view.silences.get(&host.name) {
        None => HostState::Up,
        Some(silence) if *silence < view.layout.repair_after() => HostState::Silent,
        Some(_) => HostState::Lost,
    };
    view.layout.hosts.iter().map(|host| (host.name.clone(), state(host))).collect()
}

struct Plan<'a> {
    view: &'a View<'a>,
    seating: Seating<'a>,
    map: Map,
}

impl<'a> Plan<'a> {
    fn new(view: &'a View<'a>) -> Self {
        let seating = view.seating();
        let cells = view.cells.iter().map(|(&name, cell)| {
            let slots = cell.slots.each_ref().map(Holder::place);
            let waits = cell.has_stranger.then_some(Wait::UnknownHost);
            (name.clone(), CellMap { slots, work: None, waits, drops_old_stores: false })
        });
        Self { view, map: Map { hosts: host_states(view), cells: cells.collect() }, seating }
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
        let is_lost = self.map.hosts.get(host).is_none_or(|state| *state == HostState::Lost);
        if is_lost && !holder.is_ready {
            Some(Reason::Repair)
        } else if self.view.snapshot.orders.draining.contains(host) {
            Some(Reason::Drain)
        } else {
            self.view.pin(cell, slot).filter(|pin| *pin != host).map(|_| Reason::Order)
        }
    }

    fn keep_unfinished_work(&mut self) {
        for &cell in self.view.cells.keys() {
            match self.view.snapshot.map.cells.get(cell).and_then(|mapped| mapped.work.as_ref()) {
                Some(Work::Move(moving)) => {
                    if let Some(to) = self.target_if_unfinished(cell, moving) {
                        self.seating.take(Step { cell, slot: moving.slot, to });
                        self.cell(cell).work = Some(Work::Move(moving.clone()));
                    }
                }
                // Once it has stopped, the cell lacks five ready replicas, and that holds back the next.
                Some(&Work::Restart { slot }) if self.wants_restart(cell, slot) && !self.needs_move(cell) => {
                    self.cell(cell).work = Some(Work::Restart { slot });
                }
                _ => {}
            }
        }
    }

    /// The move comes from etcd, so nothing about it is taken on trust.
    fn target_if_unfinished(&self, cell: &Name, moving: &Move) -> Option<&'a Host> {
        let holder = self.view.cells[cell].slots.get(moving.slot)?;
        let need = self.need(cell, moving.slot);
        let needs_repair = (0..REPLICAS).any(|slot| self.need(cell, slot) == Some(Reason::Repair));
        if holder.place() == moving.to {
            // It may never be ready, as without its Bitcoin node, so a repair waits only for its copying.
            let is_copying =
                !holder.is_trusted && holder.running.is_some_and(|running| running.says.is_some());
            let is_unfinished = if needs_repair { is_copying } else { !holder.is_ready };
            return (is_unfinished && need.is_none()).then_some(holder.host);
        }
        let blocks_repair = moving.reason != Reason::Repair && needs_repair;
        let is_wanted = moving.reason == need.unwrap_or(Reason::Spread)
            && holder.generation.checked_add(1) == Some(moving.to.generation)
            && self.halt().is_none()
            && !blocks_repair;
        let standbys = || self.seating.standbys(cell, &holder.host.zone);
        let to = standbys().find(|host| is_wanted && host.name == moving.to.host)?;
        let has_better = matches!(moving.reason, Reason::Repair | Reason::Drain)
            && standbys().any(|other| self.refusals(other, cell) < self.refusals(to, cell));
        (!has_better).then_some(to)
    }

    fn vacate(&mut self, reason: Reason) {
        for &cell in self.view.cells.keys() {
            for slot in 0..REPLICAS {
                if self.has_no_work(cell) && self.need(cell, slot) == Some(reason) {
                    match self.target(cell, slot, reason) {
                        Ok(Some(to)) => self.start(Step { cell, slot, to }, reason),
                        Ok(None) => {}
                        Err(wait) => _ = self.cell(cell).waits.get_or_insert(wait),
                    }
                }
            }
        }
    }

    /// `None` while it is another move's turn.
    fn target(&self, cell: &Name, slot: usize, reason: Reason) -> Result<Option<&'a Host>, Wait> {
        self.halt().or_else(|| self.obstacle(cell, slot, reason)).map_or(Ok(()), Err)?;
        let is_pin = |host: &Host| self.view.pin(cell, slot) == Some(&host.name);
        let standbys = self.seating.standbys(cell, &self.view.layout.slots[slot].zone);
        let allowed = standbys.filter(|host| reason != Reason::Order || is_pin(host));
        let best = allowed
            .min_by_key(|host| {
                (
                    self.has_leftover(host, cell),
                    self.refusals(host, cell),
                    !is_pin(host),
                    self.seating.load(host),
                )
            })
            .ok_or(Wait::NoRoom)?;
        Ok(self.can_receive(best, cell, reason).then_some(best))
    }

    fn obstacle(&self, cell: &Name, slot: usize, reason: Reason) -> Option<Wait> {
        let standing = &self.view.cells[cell];
        let holder = &standing.slots[slot];
        let others_ready = standing.ready() - usize::from(holder.is_ready);
        let trusted = standing.slots.iter().filter(|other| other.is_trusted).count();
        match reason {
            Reason::Repair => (trusted < MAJORITY).then_some(Wait::TooFewReady),
            _ if standing.has_candidate => Some(Wait::OtherSuccessor),
            _ if others_ready < REPLICAS - 1 => Some(Wait::TooFewReady),
            _ => self.view.report(&holder.host.name).is_none().then_some(Wait::HostSilent),
        }
    }

    /// A host copies one store at a time, unless a cell is short of a replica. What is leaving it still takes room.
    fn can_receive(&self, host: &Host, cell: &Name, reason: Reason) -> bool {
        let cells = || self.map.cells.values();
        let is_coming = |mapped: &CellMap| mapped.moving().is_some_and(|moving| moving.to.host == host.name);
        let present =
            cells().filter(|mapped| is_coming(mapped) || mapped.slots.iter().any(|at| at.host == host.name));
        present.count() < host.max_replicas.get().into()
            && (reason == Reason::Repair || !cells().any(is_coming))
            && !self.has_leftover(host, cell)
    }

    /// An agent runs one replica of a cell at a time.
    fn has_leftover(&self, host: &Host, cell: &Name) -> bool {
        self.view.report(&host.name).is_some_and(|report| report.replicas.contains_key(cell))
    }

    /// The cell's replicas may be unable to reach a host that the placer hears.
    fn refusals(&self, host: &Host, cell: &Name) -> u32 {
        self.view.report(&host.name).and_then(|report| report.refusals.get(cell).copied()).unwrap_or(0)
    }

    fn spread(&mut self, zone: &Name) {
        // What is even depends on whether a silent host returns.
        let mut hosts = self.view.layout.hosts.iter().filter(|host| host.zone == *zone);
        if hosts.any(|host| self.map.hosts[&host.name] == HostState::Silent && self.seating.load(host) > 0) {
            return;
        }
        while let Some(step) = self.seating.spreading(zone).into_iter().find(|step| {
            self.is_idle(step.cell)
                && self.obstacle(step.cell, step.slot, Reason::Spread).is_none()
                && self.can_receive(step.to, step.cell, Reason::Spread)
        }) {
            self.start(step, Reason::Spread);
        }
    }

    fn restart(&mut self) {
        for (&cell, standing) in &self.view.cells {
            if self.is_idle(cell) && standing.ready() == REPLICAS {
                let slot = (0..REPLICAS).find(|slot| self.wants_restart(cell, *slot));
                self.cell(cell).work = slot.map(|slot| Work::Restart { slot });
            }
        }
    }

    fn wants_restart(&self, cell: &Name, slot: usize) -> bool {
        let running = self.view.cells[cell].slots.get(slot).and_then(|holder| holder.running);
        running.is_some_and(|running| match running.freshness {
            Freshness::Current => false,
            Freshness::LacksSibling => true,
            Freshness::Outdated => self.view.snapshot.is_upgrading,
        })
    }

    /// A restart that cannot go ahead must not keep a cell from being mended.
    fn needs_move(&self, cell: &Name) -> bool {
        let slots = &self.view.cells[cell].slots;
        (0..REPLICAS).any(|slot| !slots[slot].is_ready && self.need(cell, slot).is_some())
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
