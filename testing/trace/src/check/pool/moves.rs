//! Judges where a pool put its replicas, and when.

use std::collections::{BTreeMap, BTreeSet};

use super::state::{Standing, State};
use super::{Duty, Step, Story};
use crate::check::findings::Findings;
use crate::record::{Milestone, PlacementLine, Process};
use crate::report::Promise;
use crate::{Life, REPLICAS, zone_of};

/// A host was last heard up to this long before its fault, and a move that is decided takes as long to start.
const HEARSAY_MS: f64 = 1500.0;

/// Returns the longest repair.
pub fn judge(story: &Story, awaited: &[f64], findings: &mut Findings) -> f64 {
    let mut state = story.start.clone();
    let mut faults: Vec<String> =
        state.holders().filter_map(|holder| misplaced(&state, holder.who)).collect();
    let zones: BTreeSet<_> = (0..REPLICAS as u8).map(zone_of).filter(|zone| !state.is_even(zone)).collect();
    faults.extend(zones.iter().map(|zone| format!("the first hosts of zone {zone} were not evenly filled")));

    let (mut repairs, mut is_hasty, mut moves) = (Repairs::default(), BTreeMap::new(), 0);
    for &step in &story.steps {
        if let Step::Placement(&PlacementLine { t, event, who }) = step {
            let name = format!("process {} at {t:.0} ms", who.process);
            let member = &state.members[&who.process];
            match event {
                Milestone::Started if state.harm_of(member).life == Life::Stopped => {
                    faults.push(format!("{name} ran between a kill and its start"));
                }
                Milestone::Started => {
                    _ = is_hasty.entry(who.process).or_insert_with(|| is_too_soon(&state, who, t))
                }
                Milestone::Joined | Milestone::Began
                    if matches!(member.standing, Standing::Superseded { .. }) =>
                {
                    faults.push(format!("{name} won back a slot that it had lost"));
                }
                Milestone::Joined => {
                    moves += 1;
                    faults.extend(misplaced(&state, who));
                    // One that only evens a zone out may set out just after a fault, and must then wait.
                    if is_hasty.get(&who.process) == Some(&true) && is_too_soon(&state, who, t) {
                        faults.push(format!("{name} replaced a replica whose host was not yet given up"));
                    }
                }
                _ => {}
            }
        }
        state.apply(step);
        repairs.follow(&state, step.t());
    }
    for member in state.members.values().filter(|member| member.standing == Standing::Voting) {
        if state.holder(member.who.cell, member.who.replica).who != member.who {
            faults.push(format!("process {} never ceased to vote beside its successor", member.who.process));
        }
    }

    let mut undone = BTreeMap::new();
    for &t in awaited {
        let (overdue, early): (Vec<_>, Vec<_>) = story.duties(t).into_iter().partition(|duty| duty.due < t);
        if !overdue.is_empty() {
            repairs.count_unfinished(t);
        }
        for Duty { due, what } in overdue {
            undone.entry(what).or_insert(format!("was due at {due:.0} ms, and had not ended at {t:.0} ms"));
        }
        if !early.is_empty() && Some(&t) == awaited.last() {
            findings.note(format!("repairs that were not yet due when the run ended: {}", early.len()));
        }
    }
    faults.extend(undone.into_iter().map(|(what, when)| format!("{what} {when}")));
    faults.into_iter().for_each(|how| findings.broken(Promise::Placed, how));
    findings.examined(Promise::Placed, "processes", state.members.len() as u64);
    findings.examined(Promise::Placed, "moves", moves);
    repairs.longest_ms
}

fn misplaced(state: &State, Process { cell, replica, host, .. }: Process) -> Option<String> {
    let mut others = state
        .holders()
        .map(|holder| holder.who)
        .filter(|other| other.cell == cell && other.replica != replica);
    let cause = if zone_of(host) != zone_of(replica) {
        "is in another zone"
    } else if others.any(|other| other.host == host) {
        "has another of that cell"
    } else {
        return None;
    };
    Some(format!("replica {replica} of cell {cell} was put on host {host}, which {cause}"))
}

/// Whether this successor is after the slot of a host that is silent, but not for `repair_after_s`.
fn is_too_soon(state: &State, who: Process, t: f64) -> bool {
    let number = state.holder(who.cell, who.replica).who.host;
    let host = state.host(number);
    host.drained_at.is_none()
        && host.silent_since.is_some_and(|since| t > since + HEARSAY_MS)
        && state.given_up_at(number).is_some_and(|due| t < due - HEARSAY_MS)
}

/// A host's loss or drain, until all that it held votes elsewhere.
struct Repair {
    since: f64,
    /// Its slots that are not ready yet, by cell and replica.
    slots: BTreeSet<(u8, u8)>,
}

#[derive(Default)]
struct Repairs {
    open: BTreeMap<u8, Repair>,
    longest_ms: f64,
}

impl Repairs {
    fn follow(&mut self, state: &State, t: f64) {
        for Process { cell, replica, host, .. } in state.holders().map(|holder| holder.who) {
            let troubles = [state.host(host).silent_since, state.host(host).drained_at];
            if let Some(since) = troubles.into_iter().flatten().reduce(f64::min) {
                self.open
                    .entry(host)
                    .or_insert(Repair { since, slots: BTreeSet::new() })
                    .slots
                    .insert((cell, replica));
            } else if let Some(repair) = self.open.get_mut(&host) {
                // The host came back in time to keep it.
                repair.slots.remove(&(cell, replica));
            }
        }
        for (host, Repair { since, slots }) in &mut self.open {
            let is_ready = |&(cell, replica): &(u8, u8)| {
                let holder = state.holder(cell, replica);
                holder.who.host != *host && holder.standing == Standing::Voting
            };
            if slots.extract_if(.., is_ready).count() > 0 {
                self.longest_ms = self.longest_ms.max(t - *since);
            }
        }
        self.open.retain(|_, repair| !repair.slots.is_empty());
    }

    fn count_unfinished(&mut self, t: f64) {
        self.longest_ms = self.open.values().map(|repair| t - repair.since).fold(self.longest_ms, f64::max);
    }
}
