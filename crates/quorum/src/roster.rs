//! Which process holds each of the five slots, once replicas have moved.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::Digest;
use serde::{Deserialize, Serialize};
use signer::{Signer, Vote};

use crate::{REPLICAS, Service, replicas};

/// How far a generation may be above the accepted one. With no limit, one wrong map could use them all up.
pub const MAX_GENERATION_STEP: u64 = 1000;

/// One generation of a slot. Generation 0 has no address, since each cluster file may name it differently.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Placement {
    pub generation: u64,
    pub address: String,
}

/// How a process stands to its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tenancy {
    /// Its generation is not accepted yet.
    Waiting,
    Holding,
    Superseded,
}

/// A generation that has been accepted. The endorsement lets a client pass that on, and make none up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accepted {
    pub placement: Placement,
    pub endorsement: Vote,
}

/// The highest accepted generation of each slot that has ever moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster(pub [Option<Accepted>; REPLICAS]);

/// What both ends of a connection say first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    pub roster: Roster,
    /// From a replica, its own. From an operator, the word that the replica which it has dialled is to be admitted.
    pub claim: Option<Claim>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub placement: Placement,
    pub seeks_votes: bool,
    /// It does not yet hold what its peers do, so it replaces no replica that answers.
    pub is_copying: bool,
    /// It replaces no replica that is silent.
    pub awaits_drain: bool,
}

/// A process that waits for a slot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Successor {
    pub slot: u8,
    pub placement: Placement,
}

/// Why an incumbent may be replaced. The more urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Vacancy {
    Silent,
    Draining,
}

/// What a replica tells its peers so that they can judge a move.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Stance {
    pub roster: Roster,
    pub vote: Option<(Vacancy, Successor)>,
    pub is_ready: bool,
    pub is_lost: bool,
    pub is_draining: bool,
    pub channels: u64,
    /// It is doubted or hung, and so gives no vote.
    pub is_idle: bool,
}

impl Stance {
    pub fn service(&self) -> Service {
        Service::of(self.is_ready, !self.is_idle, self.is_lost)
    }
}

/// What a replica tells its host's agent, at `/slot`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotReport {
    pub replica: u8,
    /// The one that this process was started with.
    pub generation: u64,
    pub tenancy: Tenancy,
    pub is_trusted: bool,
    pub is_draining: bool,
    /// The slots whose holders are ready, this one's included.
    pub ready: Vec<u8>,
    /// The accepted ones.
    pub placements: [Placement; REPLICAS],
    /// How many of `channels` a rebuild has brought back.
    pub channels_trusted: u64,
    pub channels: u64,
    /// Its disk, which stops a rebuild.
    #[serde(default)]
    pub is_full: bool,
    /// Why it would not start again.
    #[serde(default)]
    pub start_obstacle: Option<String>,
    #[serde(default)]
    pub is_hung: bool,
    #[serde(default)]
    pub is_lost: bool,
    /// Rises while a successor copies ahead of its votes.
    #[serde(default)]
    pub copied: u64,
    /// `None` from a release before 0.7.0.
    #[serde(default)]
    pub process: Option<ServerProcess>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerProcess {
    pub pid: u32,
    pub wire_version: u8,
}

impl SlotReport {
    /// Its peers may know better whether it is ready.
    pub fn service(&self, is_ready: bool) -> Service {
        Service::of(is_ready, self.is_trusted && !self.is_hung, self.is_lost)
    }
}

impl Roster {
    pub fn placement(&self, slot: u8) -> &Placement {
        static FIRST: Placement = Placement { generation: 0, address: String::new() };
        self.0[usize::from(slot)].as_ref().map_or(&FIRST, |accepted| &accepted.placement)
    }

    pub fn tenancy(&self, slot: u8, claimed: &Placement) -> Tenancy {
        let accepted = self.placement(slot);
        match claimed.generation.cmp(&accepted.generation) {
            Ordering::Greater => Tenancy::Waiting,
            Ordering::Equal if claimed.address == accepted.address => Tenancy::Holding,
            _ => Tenancy::Superseded,
        }
    }

    pub fn may_accept(&self, slot: u8, claimed: &Placement) -> bool {
        let step = claimed.generation.saturating_sub(self.placement(slot).generation);
        (1..=MAX_GENERATION_STEP).contains(&step)
    }

    pub fn with(mut self, Successor { slot, placement }: Successor, signer: &Signer) -> Self {
        let endorsement = endorse(signer, slot, &placement);
        self.0[usize::from(slot)] = Some(Accepted { placement, endorsement });
        self
    }

    /// Leaves out what no replica of this cluster has accepted.
    pub fn endorsed_by(mut self, signer: &Signer) -> Self {
        for (slot, entry) in replicas().zip(&mut self.0) {
            entry.take_if(|accepted| accepted.endorsement != endorse(signer, slot, &accepted.placement));
        }
        self
    }

    /// Keeps the higher of each slot, and returns whether that changed any.
    pub fn merge(&mut self, other: &Self) -> bool {
        let newer = Vec::from_iter(replicas().filter(|slot| other.placement(*slot) > self.placement(*slot)));
        newer.iter().map(|slot| usize::from(*slot)).for_each(|at| self.0[at].clone_from(&other.0[at]));
        !newer.is_empty()
    }
}

fn endorse(signer: &Signer, slot: u8, placement: &Placement) -> Vote {
    signer.endorse(&Digest::of(&("placement", slot, placement)))
}
