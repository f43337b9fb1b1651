//! Which hosts get a cell's seed: as few as allow an even spread, and a repair in each zone.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use wire::REPLICAS;

use crate::{
    Cell, Host, HostState, Layout, Name, Overview,
    seating::{Seating, Step},
};

/// The emptiest hosts for a new cell. `running` is `None` for a pool that has never run.
pub fn first_hosts(layout: &Layout, running: Option<&Overview>) -> Result<[Name; REPLICAS]> {
    let (seating, mut chosen) = (seating(layout, running), Vec::new());
    for zone in layout.slots.iter().map(|slot| &slot.zone) {
        let up = seating.open_in(zone).filter(|host| running.is_none_or(|pool| pool.hears(&host.name)));
        let free = up.filter(|host| seating.has_room(host) && !chosen.contains(&host.name));
        let host = free.min_by_key(|host| seating.load(host));
        let host = host.with_context(|| {
            format!("zone {zone} has no room on a host that is up: add a host, or raise max_replicas")
        })?;
        chosen.push(host.name.clone());
    }
    Ok(chosen.try_into().expect("the layout was checked"))
}

/// Adds to each cell's hosts. None is ever taken off, since a host that has had a seed may still have it.
pub fn renew(layout: &mut Layout, running: Option<&Overview>) {
    let before = layout.clone();
    let mut now = seating(&before, running);
    for zone in before.zones() {
        let mut even = now.clone();
        vacate(&mut even, zone);
        loop {
            let mut steps = even.spreading(zone);
            if steps.is_empty() {
                let mut unbound = even.clone();
                unbound.open.values_mut().for_each(|cells| cells.extend(even.seats.keys()));
                steps = unbound.spreading(zone);
            }
            let exposure = |cell| even.open.values().filter(|cells| cells.contains(cell)).count();
            let Some(step) = steps.into_iter().min_by_key(|step| exposure(step.cell)) else { break };
            hand_over(&mut even, step);
        }
        add_standbys(&mut even, zone);
        // A repair cannot wait for the spreading, which may be waiting for the repair.
        now.open = even.open;
        add_standbys(&mut now, zone);
    }
    for cell in &mut layout.cells {
        let hosts = now.open.iter().filter(|(_, cells)| cells.contains(&cell.name));
        cell.hosts.extend(hosts.map(|(&host, _)| host.clone()));
    }
}

/// Finds a place for every replica on a host that is lost or draining, which may be both of a cell's in the zone.
fn vacate(seating: &mut Seating, zone: &Name) {
    for (cell, seats) in seating.seats.clone() {
        for (slot, _) in seating.layout.slots.iter().enumerate().filter(|(_, slot)| slot.zone == *zone) {
            let rank = |host: &&Host| (!seating.can_run(host, cell), seating.load(host));
            let best = seating.spare(cell, zone).min_by_key(rank);
            if let Some(to) = best.filter(|_| !seating.open.contains_key(seats[slot])) {
                hand_over(seating, Step { cell, slot, to });
            }
        }
    }
}

fn hand_over<'a>(seating: &mut Seating<'a>, step: Step<'a>) {
    seating.open.entry(&step.to.name).or_default().insert(step.cell);
    seating.take(step);
}

fn add_standbys(seating: &mut Seating, zone: &Name) {
    for cell in seating.layout.cells.iter().map(|cell| &cell.name) {
        let spare = seating.spare(cell, zone).min_by_key(|host| seating.open[&host.name].len());
        if let Some(host) = spare.filter(|_| seating.standbys(cell, zone).next().is_none()) {
            seating.open.entry(&host.name).or_default().insert(cell);
        }
    }
}

fn seating<'a>(layout: &'a Layout, running: Option<&'a Overview>) -> Seating<'a> {
    let (hosts, cells) = running.map_or((&[][..], &[][..]), |pool| (&pool.hosts, &pool.cells));
    let seats = |cell: &'a Cell| match cells.iter().find(|seen| seen.name == cell.name) {
        None => cell.first.each_ref(),
        Some(seen) => std::array::from_fn(|slot| {
            let moving = seen.moving.as_ref().filter(|moving| moving.slot == slot);
            moving.map_or(&seen.slots[slot].host, |moving| &moving.to)
        }),
    };
    // A host that is only silent may be a new one, whose agent has yet to start.
    let is_closed = |host: &Host| {
        hosts.iter().any(|seen| seen.name == host.name && (seen.draining || seen.state == HostState::Lost))
    };
    let cells_of = |host: &Host| {
        layout.cells.iter().filter(|cell| cell.hosts.contains(&host.name)).map(|cell| &cell.name).collect()
    };
    let mut pinned = BTreeSet::new();
    for cell in cells {
        pinned.extend((0..REPLICAS).filter(|slot| cell.slots[*slot].pinned).map(|slot| (&cell.name, slot)));
    }
    Seating {
        layout,
        seats: layout.cells.iter().map(|cell| (&cell.name, seats(cell))).collect(),
        open: layout
            .hosts
            .iter()
            .filter(|host| !is_closed(host))
            .map(|host| (&host.name, cells_of(host)))
            .collect(),
        pinned,
    }
}
