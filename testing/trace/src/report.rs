//! What the checker found: the contents of `report.json`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Event;
use crate::record::{Effort, LagLine, Usage};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub nodes: u32,
    pub updates: Updates,
    /// Of saved updates, from the event's time to the answer.
    pub wait_ms: Waits,
    /// The same, leaving out channels that were closed or held 100 HTLCs or more.
    pub other_channels_wait_ms: Waits,
    /// The same as `wait_ms`, leaving out node 0.
    pub other_nodes_wait_ms: Waits,
    /// For each node, to two digits.
    pub node_wait_ms: Vec<Waits>,
    /// Each time that a connected majority, trusted or not, kept a node's updates waiting and saved none for a second or more.
    #[serde(default)]
    pub stalls: Vec<Stall>,
    pub closes: Closes,
    pub cheats: Cheats,
    /// Absent unless the run was settled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub coins: Option<Coins>,
    pub catch_up_ms_max: f64,
    /// In a pool: the longest time from a host's loss or drain until all that it held was ready elsewhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repair_ms_max: Option<f64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<Cell>,
    pub replicas: Vec<Usage>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub while_playing: Option<Effort>,
    /// Empty exactly when nothing was broken.
    pub violations: Vec<String>,
    pub verdicts: Vec<Verdict>,
    pub notes: Vec<String>,
    /// Each tenth of a run of five minutes or more.
    pub stretches: Vec<Period>,
    pub waits_over_time: Vec<Period>,
    /// For the page only. The record has them in files of their own.
    #[serde(skip)]
    pub(crate) faults: Vec<Event>,
    #[serde(skip)]
    pub(crate) lag: Vec<LagLine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    pub wait_ms: Waits,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Updates {
    pub offered: u64,
    pub saved: u64,
    pub refused_closing: u64,
    pub unfinished: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub t: f64,
    pub ms: f64,
    /// For most of that time.
    pub cause: StallCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StallCause {
    LostDisk,
    Reboot,
    Exclusion,
    Unexplained,
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = match self.cause {
            StallCause::LostDisk => "an empty or old disk had to rejoin",
            StallCause::Reboot => "a machine that had lost power had to prove its disk current",
            StallCause::Exclusion => "a replica had been away for long enough to be excluded",
            StallCause::Unexplained => "no fault in the record explains it",
        };
        write!(f, "a connected majority saved nothing for {:.0} ms from {:.0} ms: {cause}", self.ms, self.t)
    }
}

/// The saved updates that were offered in a part of the run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Period {
    pub second: u64,
    pub seconds: u64,
    pub saved: u64,
    pub wait_ms: Waits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closes {
    pub asked: u64,
    pub frozen: u64,
    pub confirmed: u64,
    /// Channels whose commitment we broadcast with no request.
    pub unasked: u64,
    /// Those of them that had no HTLC near its deadline.
    pub needless: u64,
    /// Closes that missed their deadline because the blocks could not hold all that was due.
    pub did_not_fit: u64,
    pub freeze_ms_max: f64,
    pub blocks_max: u32,
    /// Paid by our confirmed commitments and their children.
    pub fees_sat: u64,
    /// What they would have cost with one smallest child each, just over the going rate, in the earliest blocks with room.
    pub least_fees_sat: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cheats {
    pub confirmed: u64,
    /// On every output that was worth its fee.
    pub punished: u64,
    pub blocks_max: u32,
    pub unclaimed_sat: u64,
    #[serde(default)]
    pub fees_sat: u64,
    /// The same penalties at the cheapest rate of their three blocks.
    #[serde(default)]
    pub least_fees_sat: u64,
}

/// Where our share of the closed channels went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coins {
    /// Taken from commitments, or paid to us by cooperative closes.
    pub collected_sat: u64,
    /// Paid to the operator's address.
    pub swept_sat: u64,
    /// Paid by the replicas' transactions, out of the channels or the fee wallet.
    pub fees_sat: u64,
    /// In HTLCs that had not yet expired.
    pub locked_sat: u64,
    pub missing_sat: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub id: Promise,
    pub promise: String,
    pub status: Status,
    /// What was looked at.
    pub evidence: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Durable,
    NeverRevoked,
    InOrder,
    MinorityRefuses,
    MajorityServes,
    Punished,
    ClosesInTime,
    CoinsAddUp,
    Placed,
}

impl Promise {
    pub fn text(self) -> &'static str {
        match self {
            Promise::Durable => "A secret is released only once a majority has stored the next state",
            Promise::NeverRevoked => "No replica broadcasts a revoked state",
            Promise::InOrder => "States are saved in order, and nothing is signed from a stale copy",
            Promise::MinorityRefuses => "A minority saves and broadcasts nothing, and no work is lost",
            Promise::MajorityServes => "A connected majority keeps saving",
            Promise::Punished => "Every cheat is punished within 3 blocks, on every output worth its fee",
            Promise::ClosesInTime => "Closes confirm in time",
            Promise::CoinsAddUp => "The coins add up",
            Promise::Placed => "A pool places, repairs and retires its replicas by itself",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Kept,
    /// Work waited beside a connected majority, but briefly or because safety needed it.
    Stalled,
    Broken,
    /// Nothing in the run put it to the test.
    Untested,
}

impl Status {
    pub fn word(self) -> &'static str {
        match self {
            Status::Kept => "kept",
            Status::Stalled => "stalled",
            Status::Broken => "BROKEN",
            Status::Untested => "untested",
        }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(f, "p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, longest {max:.1} ms")
    }
}

impl Report {
    /// The figures worth showing for this run, each with a label.
    pub(crate) fn figures(&self) -> Vec<(&'static str, String)> {
        let Updates { offered, saved, refused_closing, unfinished } = self.updates;
        let updates = format!(
            "{saved} of {offered} saved, {refused_closing} refused as closing, {unfinished} unfinished"
        );
        let mut figures = vec![("updates", updates)];
        if saved > 0 {
            figures.push(("wait", self.wait_ms.to_string()));
        }
        if ![self.wait_ms, Waits::default()].contains(&self.other_channels_wait_ms) {
            figures.push(("others", format!("{} (neither closed nor huge)", self.other_channels_wait_ms)));
        }
        if let [first, others @ ..] = &self.node_wait_ms[..]
            && !others.is_empty()
        {
            figures.push(("node 0", first.to_string()));
            figures.push(("the rest", format!("{} ({} nodes)", self.other_nodes_wait_ms, others.len())));
        }
        if let Some(Effort { seconds, cpu_s }) = self.while_playing {
            let each = if saved > 0 {
                format!(", {:.3} ms an update", cpu_s * 1e3 / saved as f64)
            } else {
                String::new()
            };
            figures.push(("cpu", format!("{:.3} cores in all replicas{each}", cpu_s / seconds)));
        }
        if let Some(longest) = self.stalls.iter().map(|stall| stall.ms).reduce(f64::max) {
            let (count, ms) = (self.stalls.len(), self.stalls.iter().map(|stall| stall.ms).sum::<f64>());
            figures.push((
                "stalls",
                format!("{count}, of {ms:.0} ms in all and {longest:.0} ms at the longest"),
            ));
        }
        if !self.stretches.is_empty() {
            let p99s: Vec<_> = self.stretches.iter().map(|part| format!("{:.1}", part.wait_ms.p99)).collect();
            figures.push(("trend", format!("p99 of each tenth of the run: {} ms", p99s.join(", "))));
        }
        let Closes { asked, frozen, confirmed, unasked, freeze_ms_max, blocks_max, .. } = self.closes;
        if asked + unasked > 0 {
            let frozen = format!("{frozen} frozen within {freeze_ms_max:.0} ms");
            let confirmed = format!("{confirmed} confirmed within {blocks_max} blocks");
            figures.push(("closes", format!("{asked} asked, {frozen}, {confirmed}, {unasked} unasked")));
            let Closes { fees_sat, least_fees_sat, .. } = self.closes;
            figures
                .push(("fees", format!("{fees_sat} sat paid for closes; {least_fees_sat} would have done")));
        }
        let Cheats { confirmed, punished, blocks_max, unclaimed_sat, fees_sat, least_fees_sat } = self.cheats;
        if confirmed > 0 {
            let punished = format!("{punished} punished within {blocks_max} blocks");
            figures.push((
                "cheats",
                format!("{confirmed} confirmed, {punished}, {unclaimed_sat} sat unclaimed"),
            ));
            figures.push((
                "fees",
                format!("{fees_sat} sat paid for penalties; {least_fees_sat} would have done"),
            ));
        }
        if self.catch_up_ms_max > 0.0 {
            figures.push(("catch-up", format!("{:.0} ms at the longest", self.catch_up_ms_max)));
        }
        if let Some(ms) = self.repair_ms_max.filter(|ms| *ms > 0.0) {
            figures.push(("repair", format!("{ms:.0} ms at the longest")));
        }
        figures
    }
}

/// The summary for a terminal.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, figure) in self.figures() {
            writeln!(f, "{label:<9} {figure}")?;
        }
        writeln!(f)?;
        for verdict in &self.verdicts {
            writeln!(f, "{:<9} {} ({})", verdict.status.word(), verdict.promise, verdict.evidence)?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "note      {note}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "violation {violation}"))
    }
}
