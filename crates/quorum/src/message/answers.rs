//! What a replica answers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{Basepoints, ChannelName, ChannelParams, Point, Signature, Update};
use policy::{Ledger, Limits};
use signer::{LockedRelease, LockedSignatures, Recalled, Share, Vote, Voucher};

use crate::{
    Ballot, ChannelBrief, ClaimsPage, Cursor, Epoch, Event, GivenShares, Insight, Lineage, Listing, Loss,
    NodeReport, OnChain, Page, Position, RecordCopy, Refusal, ReplicaSet, Rows, Shipment, Stamp, Standing,
    Status, Value, ValueName, ValueQuota, ValueSummary, Verdict, extensible,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Answer {
    Refused(
        #[borsh(
            serialize_with = "extensible::refusal::write",
            deserialize_with = "extensible::refusal::read"
        )]
        Refusal,
    ) = 0,
    /// The replica cannot vouch for its disk yet.
    Doubted = 1,
    /// Ask again: the replica is fetching the update before, or a freeze is under way.
    Behind = 2,
    /// The channel is frozen or pruned.
    Sealed = 3,
    /// Another writer has been here.
    Superseded {
        promised: Epoch,
        announced: Epoch,
    } = 4,
    /// Another freeze has been here.
    Outbid(Ballot) = 5,

    Pong {
        serving: bool,
        /// Its disk has room for new updates.
        has_room: bool,
        height: u32,
        events: Cursor,
        promised: Epoch,
        /// Of the vector in this message's head.
        endorsement: Vote,
        /// The peers that have long been silent.
        unheard: ReplicaSet,
        /// For a client.
        advice: Option<Box<Advice>>,
        load: Load,
        /// What is left of its [`PROOF_WAIT`](crate::PROOF_WAIT).
        proof_wait_ms: u32,
        tombstones: Tombstones,
        /// It may serve, but not for every channel.
        doubts_channels: bool,
        /// What its store has tripped on.
        loss: Option<Box<Loss>>,
        /// See [`Setback::Marked`](crate::Setback::Marked).
        has_accepted_a_loss: bool,
    } = 6,
    Status(
        #[borsh(serialize_with = "extensible::json::write", deserialize_with = "extensible::json::read")]
        Box<Status>,
    ) = 7,
    /// Answers a look or a seal.
    Record {
        /// `None`: the asker has it all.
        copy: Option<RecordCopy>,
        /// The tail's stamp, if its writer would get a share for it now.
        accepts: Option<Stamp>,
        gave: Option<Box<GivenShares>>,
    } = 8,
    List(Vec<ChannelBrief>) = 9,
    Events {
        #[borsh(serialize_with = "extensible::list::write", deserialize_with = "extensible::list::read")]
        events: Vec<Event>,
        next: Cursor,
    } = 10,
    Frozen {
        holder_number: Option<u64>,
        signature: Option<Signature>,
    } = 11,

    Keys {
        basepoints: Box<Basepoints>,
        points: Vec<Point>,
    } = 12,
    Epochs {
        promised: Epoch,
        announced: Epoch,
    } = 13,
    Tip {
        saved: Option<Position>,
        tail: Option<(Stamp, Arc<Update>)>,
        /// As of the saved update.
        ledger: Option<Box<Ledger>>,
        veto: Option<Epoch>,
        /// From a [`Fact::Fee`].
        earlier_excess_sat: u64,
    } = 14,
    /// The update is flushed here.
    Accepted(Share) = 15,
    Checked(LockedRelease) = 16,
    Signed(LockedSignatures) = 17,
    /// With a standing if they hold a preimage.
    FactsSaved(Option<Standing>) = 18,

    Vote(Vote) = 19,
    Changes(Listing) = 20,
    /// Answers the first `covered` records of a fetch, leaving out those with nothing to add.
    Copies {
        copies: Vec<RecordCopy>,
        values: Vec<Value>,
        covered: u32,
    } = 21,
    Page(Page) = 22,
    AnnouncementSigned(Signature) = 23,
    Unsettled(Vec<ChannelName>) = 24,
    Lineage(Box<Lineage>) = 25,
    Rows(Rows) = 26,

    /// Each value, or a later one for its id, is flushed here.
    ValuesSaved = 27,
    ValuePage {
        summaries: Vec<ValueSummary>,
        /// The first value that did not fit.
        end: Option<ValueName>,
    } = 28,
    /// One for each secret.
    Vouchers(Vec<Voucher>) = 29,
    Echo = 30,
    /// The first values of a peer's fetch, whose bytes are all damaged here.
    Damaged(Vec<ValueSummary>) = 91,
    Verdict(Verdict) = 32,
    Stance(Box<crate::Stance>) = 60,
    /// Goes with each pong for a while after a move.
    Roster(Box<crate::Roster>) = 61,

    Recalled(Box<Recalled>) = 40,
    OnChain(Box<OnChain>) = 41,
    Openings(Vec<(ChannelName, Arc<ChannelParams>)>) = 83,

    Insight(Insight) = 48,
    /// The veto is flushed here.
    Vetoed = 53,
    Shipment(Shipment) = 55,
    Nodes(Vec<NodeReport>) = 70,
    Claims(Box<ClaimsPage>) = 90,
}

/// How many channels a replica has pruned. After a restart it tells the events of all others again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tombstones {
    pub at_start: u64,
    pub now: u64,
}

/// Several events for each channel of a node whose channels all close at once.
pub const EVENTS_KEPT: usize = 1 << 18;

impl Answer {
    pub fn copies(&self) -> &[RecordCopy] {
        match self {
            Self::Record { copy, .. } => copy.as_slice(),
            Self::Copies { copies, .. } => copies,
            _ => &[],
        }
    }

    pub fn copies_mut(&mut self) -> &mut [RecordCopy] {
        match self {
            Self::Record { copy, .. } => copy.as_mut_slice(),
            Self::Copies { copies, .. } => copies,
            _ => &mut [],
        }
    }
}

/// One replica's say in which new updates are admitted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Advice {
    pub limits: Limits,
    pub unfunded_channels: u64,
    /// What the asking node's values add up to.
    pub value_bytes: u64,
    pub value_quota: ValueQuota,
    /// See [`DiskStatus::unpaid_htlcs_an_hour`](crate::DiskStatus::unpaid_htlcs_an_hour).
    pub unpaid_htlcs_an_hour: Option<u64>,
    /// Some of the channels whose funding output has another script or value. That holds for as long as it runs.
    pub misfunded: Vec<ChannelName>,
}

/// How much curve work there is, and how much of it a replica can do. All zero from one that does not say.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Load {
    /// The workers, in thousandths, that it would take to check and sign every writer's updates once.
    pub needed_milliworkers: u32,
    pub workers: u16,
    /// How often an update has come from another node than the one before it. A lone node makes none.
    pub turns_a_second: u32,
}
