//! The pool as its replicas describe it. The map is believed only where none of them speaks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorum::{Service, SlotReport, Tenancy};
use wire::REPLICAS;

use crate::{Cell, Freshness, Host, Layout, Name, Place, Report, Running, Snapshot, seating::Seating};

/// For how long each host that is not up has been silent.
pub(crate) type Silences = BTreeMap<Name, Duration>;

pub(crate) struct View<'a> {
    pub layout: &'a Layout,
    pub snapshot: &'a Snapshot,
    pub silences: &'a Silences,
    pub cells: BTreeMap<&'a Name, Standing<'a>>,
}

pub(crate) struct Standing<'a> {
    pub slots: [Holder<'a>; REPLICAS],
    /// A successor is asking for votes.
    pub has_candidate: bool,
    /// A slot is at an address that no known host has.
    pub has_stranger: bool,
}

pub(crate) struct Holder<'a> {
    pub host: &'a Host,
    pub generation: u64,
    pub running: Option<&'a Running>,
    pub is_ready: bool,
    pub service: Service,
}

impl Holder<'_> {
    pub fn place(&self) -> Place {
        Place { host: self.host.name.clone(), generation: self.generation }
    }

    pub fn answers(&self) -> bool {
        self.running.is_some_and(|running| running.says.is_some())
    }

    pub fn speaks_other_wire(&self) -> bool {
        self.running.is_some_and(|running| running.freshness == Freshness::OtherWire)
    }

    /// Whether it is rejoining, on a disk that lets it.
    pub fn is_copying(&self) -> bool {
        self.service < Service::Trusted
            && self
                .running
                .and_then(|running| running.says.as_ref())
                .is_some_and(|says| !says.is_full && !says.is_hung)
    }
}

impl Standing<'_> {
    pub fn ready(&self) -> usize {
        self.slots.iter().filter(|holder| holder.is_ready).count()
    }

    pub fn is_spare(&self, slot: usize) -> bool {
        Service::is_spare(self.slots.each_ref().map(|at| at.service), slot)
    }

    pub fn may_restart(&self, slot: usize) -> bool {
        Service::may_restart(self.slots.each_ref().map(|at| at.service), slot)
    }
}

impl<'a> View<'a> {
    pub fn new(layout: &'a Layout, snapshot: &'a Snapshot, silences: &'a Silences) -> Self {
        let mut view = Self { layout, snapshot, silences, cells: BTreeMap::new() };
        view.cells = layout.cells.iter().map(|cell| (&cell.name, view.standing(cell))).collect();
        view
    }

    /// `None` unless the host is up.
    pub fn report(&self, host: &Name) -> Option<&'a Report> {
        self.snapshot.reports.get(host).filter(|_| !self.silences.contains_key(host))
    }

    pub fn is_given_up(&self, host: &Name) -> bool {
        self.silences.get(host).is_some_and(|silence| *silence >= self.layout.repair_after())
    }

    pub fn needs_repair(&self, holder: &Holder) -> bool {
        self.is_given_up(&holder.host.name) && !holder.is_ready
    }

    /// The hosts whose replicas run, and are not known to speak the new wire version after a change. With a round,
    /// only a check of that round will do. One that is down bars nothing, since it can only return on what is installed.
    pub fn bars_to_new_wire(&self, cell: &Name, round: Option<u64>) -> Vec<&'a Name> {
        let is_fit = |holder: &Holder| {
            let agent = self.report(&holder.host.name).map(|report| report.wire_version);
            let has_passed = |running: &Running| {
                running.fault.is_none() && round.is_none_or(|round| running.passed_round == Some(round))
            };
            agent == Some(wire::WIRE_VERSION)
                && holder.running.is_some_and(|running| running.speaks_own_wire() || has_passed(running))
        };
        let runs = |holder: &Holder| holder.answers() || holder.is_ready;
        let bars = self.cells[cell].slots.iter().filter(|holder| runs(holder) && !is_fit(holder));
        bars.map(|holder| &holder.host.name).collect()
    }

    pub fn may_restart_all(&self, cell: &Name, round: Option<u64>) -> bool {
        self.cells[cell].slots.iter().filter(|holder| holder.answers()).count() >= quorum::MAJORITY
            && self.bars_to_new_wire(cell, round).is_empty()
    }

    /// The hosts that still run a replica of that cell whose successor has been accepted.
    pub fn replaced(&self, cell: &Name) -> impl Iterator<Item = &'a Name> {
        let is_replaced = move |running: &Running| {
            self.cells[cell].slots.get(running.slot).is_some_and(|at| running.generation < at.generation)
        };
        self.layout.hosts.iter().map(|host| &host.name).filter(move |host| {
            self.report(host).and_then(|report| report.replicas.get(cell)).is_some_and(is_replaced)
        })
    }

    pub fn takes_replicas(&self, host: &Name) -> bool {
        self.report(host).is_some() && !self.snapshot.orders.draining.contains(host)
    }

    /// A pin rests while its host is silent or draining.
    pub fn pin(&self, cell: &Name, slot: usize) -> Option<&'a Name> {
        let pin = self.snapshot.orders.pins.iter().find(|pin| pin.cell == *cell && pin.slot == slot)?;
        self.takes_replicas(&pin.host).then_some(&pin.host)
    }

    pub fn seating(&self) -> Seating<'a> {
        let seats =
            self.cells.iter().map(|(&name, cell)| (name, cell.slots.each_ref().map(|at| &at.host.name)));
        let hosts = self.layout.hosts.iter().map(|host| &host.name).filter(|host| self.takes_replicas(host));
        let open = hosts.filter_map(|host| Some((host, self.report(host)?.bundles.iter().collect())));
        let pins = self.snapshot.orders.pins.iter().map(|pin| (&pin.cell, pin.slot));
        let pinned = pins.filter(|(cell, slot)| self.pin(cell, *slot).is_some()).collect();
        Seating { layout: self.layout, seats: seats.collect(), open: open.collect(), pinned }
    }

    fn standing(&self, cell: &'a Cell) -> Standing<'a> {
        let on = |host: &Host| self.report(&host.name)?.replicas.get(&cell.name);
        let said = Vec::from_iter(self.layout.hosts.iter().filter_map(|host| on(host)?.says.as_ref()));
        let members = || said.iter().filter(|says| says.tenancy == Tenancy::Holding);
        let mut has_stranger = false;
        let slots = std::array::from_fn(|slot| {
            let in_zone =
                || self.layout.hosts.iter().filter(|host| host.zone == self.layout.slots[slot].zone);
            let first = (self.layout.host(&cell.first[slot]).expect("the layout was checked"), 0);
            let mapped = self.snapshot.map.cells.get(&cell.name).map(|mapped| &mapped.slots[slot]);
            let mapped =
                mapped.and_then(|at| Some((in_zone().find(|host| host.name == at.host)?, at.generation)));
            let (host, generation) =
                match members().map(|says| &says.placements[slot]).max_by_key(|at| at.generation) {
                    None => mapped.unwrap_or(first),
                    Some(accepted) if accepted.generation == 0 => first,
                    Some(accepted) => {
                        let host =
                            in_zone().find(|host| host.address_of(cell, slot).as_str() == accepted.address);
                        has_stranger |= host.is_none();
                        host.map(|host| (host, accepted.generation)).or(mapped).unwrap_or(first)
                    }
                };
            let running = on(host).filter(|running| (running.slot, running.generation) == (slot, generation));
            let calls_ready = |says: &SlotReport| {
                says.ready.contains(&(slot as u8)) && says.placements[slot].generation == generation
            };
            // Most of them, since hosts that have just died together still vouch for each other.
            let peers = || members().filter(|peer| usize::from(peer.replica) != slot);
            let peers_agree = 2 * peers().filter(|peer| calls_ready(peer)).count() > peers().count();
            let own = running.and_then(|running| running.says.as_ref());
            // A replica outlives its agent, and then only its peers can tell.
            let is_ready = peers_agree && (self.report(&host.name).is_none() || own.is_some_and(calls_ready));
            let service = own.map_or(Service::of(is_ready, false, false), |says| says.service(is_ready));
            Holder { host, generation, running, is_ready, service }
        });
        let has_candidate = said.iter().any(|says| says.tenancy == Tenancy::Waiting);
        Standing { slots, has_candidate, has_stranger }
    }
}

/// The zones in which no host is up, however few they have.
pub(crate) fn zones_down<'a>(layout: &'a Layout, silences: &Silences) -> BTreeSet<&'a Name> {
    let up = layout.hosts.iter().filter(|host| !silences.contains_key(&host.name));
    &layout.zones() - &up.map(|host| &host.zone).collect()
}
