//! What etcd holds: the placer's map, each agent's report and the operator's orders.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use quorum::SlotReport;
use serde::{Deserialize, Serialize};
use wire::REPLICAS;

use crate::Name;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Map {
    pub hosts: BTreeMap<Name, HostState>,
    pub cells: BTreeMap<Name, CellMap>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    Up,
    Silent,
    /// Has been silent for the whole wait before a repair, and has not been heard since.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellMap {
    pub slots: [Place; REPLICAS],
    pub work: Option<Work>,
    /// Why a replica that should leave its host does not.
    pub waits: Option<Wait>,
    /// All five have been ready for so long that no old store is needed.
    pub drops_old_stores: bool,
    #[serde(default)]
    pub wire: Wire,
}

/// A new wire version cannot roll, so the placer decides once for the whole cell. It is no work, and bars none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wire {
    #[default]
    Undecided,
    /// `pool upgrade` asks for the change, and only checks that name this round count for it.
    Checking { round: u64 },
    /// Every process of the cell that speaks an older version is stopped, whenever and wherever it turns up.
    Decided { version: u8 },
}

impl Wire {
    /// For this release's version, or a later one.
    pub fn is_decided(self) -> bool {
        matches!(self, Self::Decided { version } if version >= wire::WIRE_VERSION)
    }

    pub fn round(self) -> Option<u64> {
        match self {
            Self::Checking { round } => Some(round),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub host: Name,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    Move(Move),
    Restart { slot: usize },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub slot: usize,
    pub from: Name,
    pub to: Place,
    pub reason: Reason,
}

/// The most urgent is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Repair,
    Drain,
    Order,
    Spread,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    Paused,
    ZoneDown,
    TooFewReady,
    HostSilent,
    NoRoom,
    UnknownHost,
    OtherSuccessor,
    Leftover,
    Turn,
    NotBegun,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Paused => "the pool is paused",
            Self::ZoneDown => "a zone is down",
            Self::TooFewReady => "too few of its other replicas are ready",
            Self::HostSilent => "the agent of the host that it should leave is silent",
            Self::NoRoom => "no standby in the zone has room; run `pool renew`, or add a host",
            Self::UnknownHost => "a replica runs on a host that the placer's pool.toml lacks",
            Self::OtherSuccessor => "another successor waits for its peers' votes, or for `admit`",
            Self::Leftover => "its standby still has another replica of the cell, whose log says why",
            Self::NotBegun => "its last successor was not accepted in time",
            Self::Turn => "its standby is busy with another move",
        })
    }
}

impl Map {
    /// Whether that cell is to speak this release's wire version.
    pub(crate) fn has_decided(&self, cell: &Name) -> bool {
        self.cells.get(cell).is_some_and(|mapped| mapped.wire.is_decided())
    }

    /// A repair rests on a silence that only a placer which is still listening can vouch for.
    pub(crate) fn without_repairs(mut self) -> Self {
        for cell in self.cells.values_mut() {
            cell.work.take_if(|work| matches!(work, Work::Move(moving) if moving.reason == Reason::Repair));
        }
        self
    }
}

impl CellMap {
    pub fn moving(&self) -> Option<&Move> {
        match &self.work {
            Some(Work::Move(moving)) => Some(moving),
            _ => None,
        }
    }
}

/// An agent's account of its host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Differs each time. A report counts only while it changes, which a restored one does not.
    pub beat: u32,
    /// The agent's own, and 0 from one before 0.7.0.
    #[serde(default)]
    pub wire_version: u8,
    /// The cells whose bundles it has.
    pub bundles: BTreeSet<Name>,
    /// By cell.
    pub replicas: BTreeMap<Name, Running>,
    pub old_stores: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Running {
    pub slot: usize,
    pub generation: u64,
    pub pid: Option<u32>,
    pub freshness: Freshness,
    /// What would stop its next start.
    pub fault: Option<String>,
    /// The placer's round in which the installed program's last check began, if that has passed.
    #[serde(default)]
    pub passed_round: Option<u64>,
    /// How many cells it shares block space with, its own included.
    pub siblings: usize,
    /// `None` if it does not answer.
    pub says: Option<SlotReport>,
}

impl Running {
    /// Whether it answers, in this release's wire version.
    pub(crate) fn speaks_own_wire(&self) -> bool {
        let process = self.says.as_ref().and_then(|says| says.process);
        process.is_some_and(|process| process.wire_version == wire::WIRE_VERSION)
    }
}

/// Whether a restart would change a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Freshness {
    Current,
    LacksSibling,
    /// Another program or other settings are installed, or may be, which only `pool upgrade` puts to use.
    Outdated,
    /// It speaks another wire version than its agent, and would be alone if it restarted by itself.
    OtherWire,
}

/// What `pool upgrade` lets restart in one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Upgrade {
    Slot(usize),
    All,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    /// Rises with each change, so that a placer notices older orders and puts the newer back.
    pub version: u64,
    pub paused: bool,
    pub draining: BTreeSet<Name>,
    pub pins: Vec<Pin>,
}

/// The operator wants that slot on that host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pin {
    pub cell: Name,
    pub slot: usize,
    pub host: Name,
}
