//! A pool's overview as a screen of text.

use console::style;
use pool::{CellView, HostState, HostView, Name, Overview};
use quorum::{MAJORITY, REPLICAS};

use crate::text::{count, grouped, named, table};

pub fn render(pool: &Overview) -> String {
    let hosts =
        table(["HOST", "ZONE", "STATE", "REPLICAS", "OLD STORES"], &[3, 4], pool.hosts.iter().map(host));
    let cells = table(["CELL", "READY", "0", "1", "2", "3", "4"], &[1], pool.cells.iter().map(cell));
    let moves = Vec::from_iter(pool.cells.iter().filter_map(progress));
    let warnings = warnings(pool).into_iter().map(|text| format!("{} {text}", style("warning:").yellow()));
    let sections = [headline(pool), hosts, cells, moves.join("\n"), Vec::from_iter(warnings).join("\n")];
    Vec::from_iter(sections.into_iter().filter(|section| !section.is_empty())).join("\n\n")
}

/// Those with no majority that is ready.
pub fn short_cells(pool: &Overview) -> Vec<&Name> {
    cells_where(pool, |cell| cell.ready < MAJORITY)
}

fn cells_where(pool: &Overview, holds: impl Fn(&CellView) -> bool) -> Vec<&Name> {
    pool.cells.iter().filter(|cell| holds(cell)).map(|cell| &cell.name).collect()
}

fn headline(pool: &Overview) -> String {
    let word = match (short_cells(pool).is_empty(), pool.settled) {
        (false, _) => style("NOT READY").red(),
        (true, false) => style("SERVING").yellow(),
        (true, true) => style("SERVING").green(),
    };
    let whole = cells_where(pool, |cell| cell.ready == REPLICAS).len();
    let placer = pool.placer.as_ref().map(|placer| format!(" The placer is {placer}.")).unwrap_or_default();
    format!(
        "{}. All five are ready in {whole} of {}.{placer}",
        word.bold(),
        count(pool.cells.len() as u64, "cell")
    )
}

fn host(host: &HostView) -> [String; 5] {
    let state = match (host.state, host.draining, host.replicas) {
        (HostState::Silent, ..) => "silent",
        (HostState::Lost, ..) => "lost",
        (HostState::Up, false, _) => "up",
        (HostState::Up, true, 0) => "drained",
        (HostState::Up, true, _) => "draining",
    };
    [&host.name as &dyn ToString, &host.zone, &state, &host.replicas, &host.old_stores]
        .map(ToString::to_string)
}

/// Each slot is its host and its generation.
fn cell(cell: &CellView) -> [String; 7] {
    let [a, b, c, d, e] = cell.slots.each_ref().map(|slot| {
        let notes = [(!slot.ready, ",unready"), (slot.pinned, ",pinned")];
        let notes = String::from_iter(notes.into_iter().filter_map(|(holds, note)| holds.then_some(note)));
        format!("{}/{}{notes}", slot.host, slot.generation)
    });
    [cell.name.to_string(), cell.ready.to_string(), a, b, c, d, e]
}

fn progress(cell: &CellView) -> Option<String> {
    let pool::MoveView { slot, from, to, reason, channels_copied, channels, .. } = cell.moving.as_ref()?;
    let (copied, all) = (grouped(*channels_copied), count(*channels, "channel"));
    Some(format!(
        "{reason:?}: slot {slot} of {} moves from {from} to {to}, which has {copied} of {all}.",
        cell.name
    ))
}

fn warnings(pool: &Overview) -> Vec<String> {
    let mut lines = Vec::new();
    lines.extend(pool.placer.is_none().then(|| "No placer runs, so nothing is repaired.".to_owned()));
    lines.extend(pool.paused.then(|| "The pool is paused, so nothing is repaired.".to_owned()));
    let mut about = |noun, names: Vec<&Name>, before: &str, after: &str| {
        lines.extend((!names.is_empty()).then(|| format!("{before} {}{after}", named(noun, &names))));
    };
    about("zone", pool.zones_down.iter().collect(), "No host reports in", ", so nothing moves.");
    let silent = pool.hosts.iter().filter(|host| host.state != HostState::Up && !host.draining);
    about(
        "host",
        silent.map(|host| &host.name).collect(),
        "Nothing is heard from",
        ". Drain one that is gone for good.",
    );
    let unready = cells_where(pool, |cell| cell.ready + usize::from(cell.moving.is_some()) < REPLICAS);
    about("cell", unready, "A replica is not ready in", ". `quorumwatch status --cell` says why.");
    let lacking = cells_where(pool, |cell| !cell.lacks_standby.is_empty());
    about("cell", lacking, "A zone has no standby for", ". Run `quorumwatch pool renew`.");
    let outdated = cells_where(pool, |cell| cell.slots.iter().any(|slot| slot.outdated));
    about("cell", outdated, "A new program or setting awaits `quorumwatch pool upgrade` in", ".");
    about("name", pool.unknown_here.iter().collect(), "This bundle is old, and lacks the", ".");
    about("name", pool.unknown_to_placer.iter().collect(), "The placer's bundle is old, and lacks the", ".");
    let waiting =
        pool.cells.iter().filter_map(|cell| Some(format!("A move of {} waits: {}.", cell.name, cell.waits?)));
    let faults = pool.cells.iter().flat_map(|cell| {
        cell.slots.iter().filter_map(|slot| {
            Some(format!(
                "The replica of {} on {} would not start again: {}.",
                cell.name,
                slot.host,
                slot.fault.as_ref()?
            ))
        })
    });
    let replaced = pool.cells.iter().filter(|cell| !cell.replaced_on.is_empty()).map(|cell| {
        let hosts = named("host", &cell.replaced_on);
        format!("A replaced replica of {} still runs on {hosts}, and bars a move there.", cell.name)
    });
    let old = pool.cells.iter().filter_map(old_wire);
    lines.into_iter().chain(old).chain(waiting).chain(replaced).chain(faults).collect()
}

/// What a cell lacks for the new wire version, if it awaits that.
pub fn old_wire(cell: &CellView) -> Option<String> {
    let bar = match &cell.wire_awaits[..] {
        [] if cell.may_restart_all => String::new(),
        [] => " That needs three of its replicas to answer.".to_owned(),
        hosts => format!(" That needs this release's agent and a passed check on {}.", named("host", hosts)),
    };
    let name = &cell.name;
    cell.awaits_new_wire()
        .then(|| format!("No move of {name} can end before `pool upgrade` changes its wire version.{bar}"))
}
