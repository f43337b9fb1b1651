//! The times in which three replicas and the client were connected, a node's updates waited, and none was saved.

use std::collections::BTreeMap;

use super::Evidence;
use super::faults::{Conditions, IN_FLIGHT_MS, Timeline};
use super::findings::Findings;
use crate::report::{Promise, Stall, StallCause};

/// A shorter wait shows only in the percentiles.
const SHORTEST_STALL_MS: f64 = 1000.0;
/// Requests are pooled by when they ended, so that memory does not grow with the rate.
const SLOT_MS: f64 = 250.0;

/// When one node's updates waited, and when any was saved.
#[derive(Default)]
pub struct Progress {
    /// For each slot, the first and last save in it.
    saves: BTreeMap<i64, (f64, f64)>,
    /// For each slot, the earliest start and latest end of the long waits that ended in it.
    waits: BTreeMap<i64, (f64, f64)>,
}

impl Progress {
    pub fn add(&mut self, t: f64, done: f64, is_saved: bool) {
        let widen = |slots: &mut BTreeMap<i64, (f64, f64)>, from: f64| {
            let span = slots.entry((done / SLOT_MS) as i64).or_insert((from, done));
            *span = (span.0.min(from), span.1.max(done));
        };
        if is_saved {
            widen(&mut self.saves, done);
        }
        if done - t >= SHORTEST_STALL_MS {
            widen(&mut self.waits, t);
        }
    }

    /// The stretches in which some update waited and none was saved.
    fn standstills(&self) -> Vec<(f64, f64)> {
        let mut waits: Vec<(f64, f64)> = Vec::new();
        for &(t, done) in self.waits.values().rev() {
            match waits.last_mut() {
                Some(later) if later.0 <= done => later.0 = later.0.min(t),
                _ => waits.push((t, done)),
            }
        }
        let mut standstills = Vec::new();
        for (mut from, until) in waits.into_iter().rev() {
            let saves = self.saves.range((from / SLOT_MS) as i64..=(until / SLOT_MS) as i64);
            for (first, last) in saves.map(|(_, span)| *span).chain([(until, until)]) {
                if first.min(until) - from >= SHORTEST_STALL_MS {
                    standstills.push((from, first.min(until)));
                }
                from = from.max(last);
            }
        }
        standstills
    }
}

/// Every stall is reported. One breaks the promise if three replicas that needed no rejoin let it go on.
pub fn judge(evidence: &Evidence, findings: &mut Findings) -> Vec<Stall> {
    (0..evidence.run.header.cell_count()).flat_map(|cell| judge_cell(evidence, cell, findings)).collect()
}

fn judge_cell(evidence: &Evidence, cell: u8, findings: &mut Findings) -> Vec<Stall> {
    let timeline = &evidence.timelines.cells[usize::from(cell)];
    let nodes = (0..).zip(&evidence.requests.progress);
    let mut spans = Vec::new();
    for (node, progress) in nodes.filter(|(node, _)| evidence.run.header.cell_of_node(*node) == cell) {
        let standstills = progress.standstills().into_iter();
        let spells =
            standstills.flat_map(|(from, to)| timeline.spells(Conditions::client_has_majority, from, to));
        for (from, to) in spells.filter(|(from, to)| to - from >= SHORTEST_STALL_MS) {
            spans.push(Span { from, to, node, unexcused: timeline.longest_duty_to_save(node, from, to) });
        }
    }
    let mut stalls = Vec::new();
    for Span { from, to, node, unexcused } in merged(spans) {
        let stall = Stall { t: from, ms: to - from, cause: main_cause(timeline, from, to) };
        if unexcused > IN_FLIGHT_MS {
            let how = format!(
                "three replicas with current disks saved nothing of node {node} for {unexcused:.0} ms"
            );
            findings.broken(Promise::MajorityServes, format!("{how}, in the stall from {from:.0} ms"));
        } else {
            findings.stalled(Promise::MajorityServes, stall.to_string());
        }
        stalls.push(stall);
    }
    stalls
}

struct Span {
    from: f64,
    to: f64,
    /// The node that waited longest with no excuse, and how long that was.
    node: u32,
    unexcused: f64,
}

/// A stall of a whole cell is one stall, however many nodes it holds up.
fn merged(mut spans: Vec<Span>) -> Vec<Span> {
    spans.sort_by(|a, b| a.from.total_cmp(&b.from));
    spans.dedup_by(|later, earlier| {
        let overlaps = later.from < earlier.to;
        if overlaps {
            earlier.to = earlier.to.max(later.to);
            if later.unexcused > earlier.unexcused {
                (earlier.node, earlier.unexcused) = (later.node, later.unexcused);
            }
        }
        overlaps
    });
    spans
}

fn main_cause(timeline: &Timeline, from: f64, to: f64) -> StallCause {
    let lasted = |cause| timeline.ms_while(|conditions| conditions.stall_cause() == cause, from, to);
    [StallCause::LostDisk, StallCause::Reboot, StallCause::Exclusion, StallCause::Unexplained]
        .into_iter()
        .max_by(|a, b| lasted(*a).total_cmp(&lasted(*b)))
        .expect("there are causes")
}
