//! Collects violations and evidence, and turns them into verdicts.

use std::collections::BTreeMap;

use crate::Report;
use crate::report::{Promise, Status, Verdict};

/// One bug can break a promise millions of times. The first few show what it is.
const LISTED: u64 = 20;

const PROMISES: [Promise; 8] = [
    Promise::Durable,
    Promise::NeverRevoked,
    Promise::InOrder,
    Promise::MinorityRefuses,
    Promise::MajorityServes,
    Promise::Punished,
    Promise::ClosesInTime,
    Promise::CoinsAddUp,
];

#[derive(Default)]
pub struct Findings {
    cases: BTreeMap<Promise, Case>,
    notes: Vec<String>,
}

#[derive(Default)]
struct Case {
    breaches: u64,
    listed: Vec<String>,
    stalls: u64,
    evidence: Vec<String>,
}

impl Findings {
    pub fn broken(&mut self, promise: Promise, how: String) {
        let case = self.cases.entry(promise).or_default();
        case.breaches += 1;
        if case.breaches <= LISTED {
            case.listed.push(how);
        }
    }

    /// A connected majority kept work waiting, but briefly or because safety needed it. That fails no run.
    pub fn stalled(&mut self, promise: Promise, how: String) {
        let case = self.cases.entry(promise).or_default();
        case.stalls += 1;
        if case.stalls <= LISTED {
            self.notes.push(how);
        }
    }

    /// Says that `count` of `what` put the promise to the test.
    pub fn examined(&mut self, promise: Promise, what: &str, count: u64) {
        if count > 0 {
            self.cases.entry(promise).or_default().evidence.push(format!("{what}: {count}"));
        }
    }

    pub fn note(&mut self, note: String) {
        self.notes.push(note);
    }

    pub fn conclude(mut self, report: &mut Report) {
        report.notes.append(&mut self.notes);
        for id in PROMISES.into_iter().chain(report.repair_ms_max.map(|_| Promise::Placed)) {
            let Case { breaches, mut listed, stalls, mut evidence } =
                self.cases.remove(&id).unwrap_or_default();
            report.violations.append(&mut listed);
            if breaches > LISTED {
                report.violations.push(format!("and {} more against \"{}\"", breaches - LISTED, id.text()));
            }
            let status = if breaches > 0 {
                evidence.insert(0, format!("violations: {breaches}"));
                Status::Broken
            } else if stalls > 0 {
                evidence.insert(0, format!("stalls: {stalls}"));
                Status::Stalled
            } else if evidence.is_empty() {
                evidence.push("nothing in this run tested it".into());
                Status::Untested
            } else {
                Status::Kept
            };
            report.verdicts.push(Verdict {
                id,
                promise: id.text().into(),
                status,
                evidence: evidence.join(", "),
            });
        }
    }
}
