//! The state of a pool, for its operator. `pool status --json` prints this.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use wire::{HostPort, REPLICAS};

use crate::{
    Cell, CellMap, Freshness, Host, HostState, Layout, Name, Reason, Snapshot, Upgrade, Wait, Wire,
    placer::{attempts::Attempts, rules::next_map},
    seating::Seating,
    view::{Silences, View, zones_down},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    pub placer: Option<Name>,
    pub paused: bool,
    pub zones_down: Vec<Name>,
    /// Every replica is ready on a host that is known to be up and could start again, and none is about to move or restart.
    pub settled: bool,
    pub hosts: Vec<HostView>,
    pub cells: Vec<CellView>,
    /// The hosts and cells that only the placer's pool file has.
    pub unknown_here: Vec<Name>,
    /// Those that it lacks.
    pub unknown_to_placer: Vec<Name>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostView {
    pub name: Name,
    pub zone: Name,
    pub state: HostState,
    pub draining: bool,
    /// Its agent is of a release with another wire version than this program.
    pub other_wire: bool,
    pub replicas: usize,
    pub old_stores: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CellView {
    pub name: Name,
    pub ready: usize,
    pub slots: [SlotView; REPLICAS],
    /// The hosts that could take one of its replicas now.
    pub standbys: Vec<Name>,
    /// The zones in which it has none, and `pool renew` would give it one.
    pub lacks_standby: Vec<Name>,
    pub waits: Option<Wait>,
    /// Each replica is known to start again on the new wire version.
    pub may_restart_all: bool,
    /// The placer has decided that it speaks this program's wire version.
    #[serde(default)]
    pub is_on_this_wire: bool,
    /// The hosts whose replicas bar that decision.
    #[serde(default)]
    pub wire_awaits: Vec<Name>,
    /// The hosts that still run a replica which has a successor.
    #[serde(default)]
    pub replaced_on: Vec<Name>,
    #[serde(rename = "move")]
    pub moving: Option<MoveView>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotView {
    pub host: Name,
    pub generation: u64,
    /// An adopted replica keeps its own until it first moves.
    pub address: HostPort,
    pub metrics: HostPort,
    pub ready: bool,
    pub pinned: bool,
    pub pid: Option<u32>,
    pub outdated: bool,
    /// It speaks another wire version than its agent.
    pub other_wire: bool,
    /// The cell could do without it during a restart.
    pub spare: bool,
    /// What would stop its next start.
    pub fault: Option<String>,
    pub siblings: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveView {
    pub slot: usize,
    pub from: Name,
    pub to: Name,
    pub generation: u64,
    pub reason: Reason,
    pub channels_copied: u64,
    pub channels: u64,
}

impl Overview {
    pub fn of(layout: &Layout, snapshot: &Snapshot) -> Self {
        let state = |host: &Host| {
            let judged = snapshot.placer.as_ref().and(snapshot.map.hosts.get(&host.name));
            match judged.copied().unwrap_or(HostState::Up) {
                HostState::Up if !snapshot.reports.contains_key(&host.name) => HostState::Silent,
                state => state,
            }
        };
        let silences = Silences::from_iter(layout.hosts.iter().filter_map(|host| match state(host) {
            HostState::Up => None,
            HostState::Silent => Some((host.name.clone(), Duration::ZERO)),
            HostState::Lost => Some((host.name.clone(), Duration::MAX)),
        }));
        let view = View::new(layout, snapshot, &silences);
        // The placer may not have seen the newest order yet.
        let (next, seating) = (next_map(&view, &Attempts::default()), view.seating());
        let hosts = Vec::from_iter(layout.hosts.iter().map(|host| HostView {
            name: host.name.clone(),
            zone: host.zone.clone(),
            state: state(host),
            draining: snapshot.orders.draining.contains(&host.name),
            other_wire: view.report(&host.name).is_some_and(|it| it.wire_version != wire::WIRE_VERSION),
            replicas: seating.load(host),
            old_stores: view.report(&host.name).map_or(0, |report| report.old_stores),
        }));
        let cells = Vec::from_iter(
            layout.cells.iter().map(|cell| CellView::of(cell, &view, &seating, next.cells[&cell.name].waits)),
        );
        let only_in = |one: &crate::Map, other: &crate::Map| {
            let hosts = one.hosts.keys().filter(|host| !other.hosts.contains_key(host));
            let cells = one.cells.keys().filter(|cell| !other.cells.contains_key(cell));
            Vec::from_iter(hosts.chain(cells).filter(|_| snapshot.placer.is_some()).cloned())
        };
        Self {
            placer: snapshot.placer.clone(),
            paused: snapshot.orders.paused,
            zones_down: zones_down(layout, &silences).into_iter().cloned().collect(),
            settled: snapshot.placer.is_some()
                && layout.hosts.iter().all(|host| snapshot.map.hosts.contains_key(&host.name))
                && cells.iter().flat_map(|cell| &cell.slots).all(|slot| slot.fault.is_none())
                && !cells.iter().any(|cell| cell.has_leftover(&hosts))
                && zones_down(layout, &silences).is_empty()
                && hosts.iter().all(|host| host.state == HostState::Up || host.replicas == 0)
                && view.cells.values().all(|cell| cell.ready() == REPLICAS && !cell.has_candidate)
                && next.cells.values().all(|cell| cell.work.is_none() && cell.waits.is_none())
                && snapshot.map.cells.values().all(|cell| cell.work.is_none()),
            cells,
            hosts,
            unknown_here: only_in(&snapshot.map, &next),
            unknown_to_placer: only_in(&next, &snapshot.map),
        }
    }

    /// Whether a placer has judged that host to be up.
    pub fn hears(&self, host: &Name) -> bool {
        let is_up = self.hosts.iter().any(|seen| seen.name == *host && seen.state == HostState::Up);
        is_up && self.placer.is_some() && !self.unknown_to_placer.contains(host)
    }

    /// Only then does this show where the replicas are.
    pub fn hears_hosts(&self) -> bool {
        self.hosts.iter().any(|host| self.hears(&host.name))
    }

    /// What may restart now. A slot with a fault goes last, since it may never do so.
    pub fn next_upgrades(&self) -> BTreeMap<Name, Upgrade> {
        let next = |cell: &CellView| {
            let is_due = |slot: &SlotView| slot.outdated && slot.spare && !slot.other_wire;
            let due = (0..REPLICAS).filter(|slot| is_due(&cell.slots[*slot]));
            due.min_by_key(|slot| cell.slots[*slot].fault.is_some()).map(Upgrade::Slot)
        };
        let (old, rolling): (Vec<_>, Vec<_>) = self.cells.iter().partition(|cell| cell.awaits_new_wire());
        let mut upgrades =
            BTreeMap::from_iter(rolling.iter().filter_map(|cell| Some((cell.name.clone(), next(cell)?))));
        // One cell stops at a time, and only while those before it serve.
        let serving =
            |cell: &CellView| cell.slots.iter().filter(|slot| slot.ready && !slot.other_wire).count();
        if rolling.iter().all(|cell| serving(cell) >= quorum::MAJORITY) {
            let first =
                old.iter().min_by_key(|cell| cell.slots.iter().filter(|slot| slot.other_wire).count());
            upgrades.extend(
                first.filter(|cell| cell.may_restart_all).map(|cell| (cell.name.clone(), Upgrade::All)),
            );
        }
        upgrades
    }
}

impl CellView {
    pub fn awaits_new_wire(&self) -> bool {
        !self.is_on_this_wire && self.slots.iter().any(|slot| slot.other_wire)
    }

    /// A replaced replica keeps its host from the next repair. A drained host takes none anyway, and its replica may
    /// be too broken ever to hear of its successor.
    pub fn has_leftover(&self, hosts: &[HostView]) -> bool {
        hosts.iter().any(|host| !host.draining && self.replaced_on.contains(&host.name))
    }

    fn of(cell: &Cell, view: &View, seating: &Seating, waits: Option<Wait>) -> Self {
        let (name, standing) = (&cell.name, &view.cells[&cell.name]);
        let slots = std::array::from_fn(|slot| {
            let holder = &standing.slots[slot];
            SlotView {
                host: holder.host.name.clone(),
                generation: holder.generation,
                address: holder.host.address_of(cell, slot),
                metrics: holder.host.metrics_of(cell, slot),
                ready: holder.is_ready,
                pinned: view.pin(name, slot).is_some(),
                pid: holder.running.and_then(|running| running.pid),
                outdated: holder.running.is_some_and(|running| {
                    matches!(running.freshness, Freshness::Outdated | Freshness::OtherWire)
                }),
                other_wire: holder.speaks_other_wire(),
                spare: standing.may_restart(slot),
                fault: holder.running.and_then(|running| running.fault.clone()),
                siblings: holder.running.map_or(0, |running| running.siblings),
            }
        });
        let moving = view.snapshot.map.cells.get(name).and_then(CellMap::moving).map(|moving| {
            let says = |host: &Name| view.report(host)?.replicas.get(name)?.says.as_ref();
            let counts = standing.slots.iter().filter_map(|holder| Some(says(&holder.host.name)?.channels));
            MoveView {
                slot: moving.slot,
                from: moving.from.clone(),
                to: moving.to.host.clone(),
                generation: moving.to.generation,
                reason: moving.reason,
                channels_copied: says(&moving.to.host).map_or(0, |says| match says.tenancy {
                    quorum::Tenancy::Waiting => says.channels,
                    _ => says.channels_trusted,
                }),
                channels: counts.max().unwrap_or(0),
            }
        });
        let zones = view.layout.zones();
        let standbys =
            zones.iter().flat_map(|zone| seating.standbys(name, zone)).map(|host| host.name.clone());
        let lacking = zones.iter().copied().filter(|zone| {
            seating.standbys(name, zone).next().is_none() && seating.spare(name, zone).next().is_some()
        });
        let (standbys, lacks_standby) = (standbys.collect(), lacking.cloned().collect());
        let wire = view.snapshot.map.cells.get(name).map_or(Wire::Undecided, |mapped| mapped.wire);
        let bars = view.bars_to_new_wire(name, wire.round()).into_iter().filter(|_| !wire.is_decided());
        Self {
            name: name.clone(),
            ready: standing.ready(),
            slots,
            standbys,
            lacks_standby,
            waits,
            may_restart_all: view.may_restart_all(name, None),
            is_on_this_wire: wire.is_decided(),
            wire_awaits: bars.cloned().collect(),
            replaced_on: view.replaced(name).cloned().collect(),
            moving,
        }
    }
}
