//! Everything that crosses the wire.
//!
//! Any change here raises the wire version, so both ends of a connection always have the same messages.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{
    Announcement, Basepoints, ChannelName, ChannelState, Digest, HistoryRow, Invalid, NodeId, Point, Secret,
    Signature, Step, Update,
};
use policy::{Ledger, Limits, OverLimit, Undefended};
use signer::{
    Certificate, LockedRelease, LockedSignatures, Recalled, Receipt, Share, SignError, Vote, Voucher,
};

use crate::{
    Ballot, Birth, Channel, ChannelBrief, CloseKind, Damage, Epoch, Event, Fact, Gap, GivenShares, Inquiry,
    Insight, Intent, Lineage, Loss, NodeReport, OnChain, PromisesByNode, Proof, RecordId, RecordSummary,
    ReplicaSet, Rows, Shipment, Stamp, Status, Summary, Value, ValueName, ValueQuota, ValueSummary, Vector,
    Verdict, json,
};

/// Above this many signatures or points, a job would hold up its neighbours by a millisecond or more.
pub const HEAVY_SIGNATURES: usize = channel::MAX_HTLCS_ON_ONE_THREAD;
/// A preimage for each HTLC, and the revocations, with room to spare.
pub const MAX_FACTS: usize = 1024;
/// A replica reads no more of one [`Request::Settle`], which keeps it to about a millisecond.
pub const MAX_RECEIPTS: usize = 1024;
/// Keeps one request for points to about 10 ms of a worker's time.
pub const MAX_POINTS: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Replica(u8),
    /// A node's or an operator's connection, numbered by the shell.
    Client(u64),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message {
    /// Chosen by the asker, and repeated in each answer. A request may get several answers, or none.
    pub id: u64,
    pub head: Head,
    pub body: Body,
}

/// What every message says of its sender.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// `None` from an empty store, or from a client that has yet to learn the birth.
    pub birth: Option<Birth>,
    /// The node whose epoch `writer` is. For a client the shell takes it from the certificate, and an operator has none.
    pub node: Option<NodeId>,
    /// From a node, its epoch. From a replica, the newest that it knows to have been announced.
    pub writer: Option<Epoch>,
    /// A replica ignores a client's.
    pub vector: Vector,
    /// To a client: the microseconds that a new duty would wait at this replica, to be read and then for a worker.
    /// The shell fills it in as the answer leaves.
    pub queue_us: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Request(Request),
    Answer(Answer),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Request {
    Ping = 0,
    Status = 1,
    /// A channel's record, if it adds to what the asker has.
    Look {
        have: Have,
        trusted_only: bool,
    } = 2,

    List {
        from: ChannelName,
        limit: u32,
    } = 3,
    Events {
        after: Cursor,
    } = 4,
    /// Freezes the channel.
    Close {
        channel: ChannelName,
        within_blocks: u32,
        kind: CloseKind,
    } = 5,

    Keys {
        channel: ChannelName,
        first: u64,
        count: u32,
    } = 6,
    Promise(Epoch) = 7,
    Announce(Epoch) = 8,
    /// Where a channel stands, for a writer that has not touched it under this epoch.
    Read {
        channel: ChannelName,
        epoch: Epoch,
    } = 9,
    Update(Proposal, Duties) = 10,
    Facts(FactSet) = 11,
    /// These tails are saved. Not answered.
    Settle(Vec<(ChannelName, Receipt)>) = 12,
    /// This channel's tail failed its check elsewhere. Not answered.
    Withdraw(ChannelName) = 13,

    Seal {
        have: Have,
        ballot: Ballot,
        intent: Intent,
    } = 14,
    Choose {
        channel: ChannelName,
        state: Option<Arc<ChannelState>>,
        /// The proposer knows that the state is saved.
        is_saved: bool,
        ballot: Ballot,
        intent: Intent,
    } = 15,
    /// Not answered.
    Certify {
        channel: ChannelName,
        certificate: Certificate,
    } = 16,
    Changes(Cursor) = 17,
    /// Each with the count of updates wanted. A tail beyond that is sent only if it needs no check.
    Fetch(Vec<(Have, u64)>) = 18,
    /// For a rejoin or an exclusion.
    Page {
        scope: Scope,
        /// The asker's [`Meta::rejoined`](crate::Meta::rejoined).
        rejoined: Box<Vector>,
        /// Ends the asker's exclusion first.
        readmit: bool,
    } = 19,
    /// Between chain watchers. Not answered.
    Gossip(Vec<u8>) = 20,
    /// The sender has work or news, so its peer is not to rest. Not answered.
    Nudge = 110,
    SignAnnouncement {
        channel: ChannelName,
        announcement: Box<Announcement>,
    } = 21,
    /// Which channels need a receipt to lift an HTLC's deadline. Not answered if none does.
    Unsettled = 22,
    Lineage = 23,
    /// Founds a cluster on the five empty stores that have these names. Answered with the lineage.
    Found(Box<Vector>) = 24,
    /// One channel's history, for a replica that has a gap there.
    Rows {
        wanted: Gap,
        /// With fewer saved updates, the answer cannot be whole.
        least_saved: u64,
        /// Proves that the asker's newest update is saved.
        receipt: Option<Receipt>,
    } = 25,
    /// Another replica's vector, with that replica's endorsement. Not answered.
    Relay(Box<(Vector, Vote)>) = 26,

    /// A value that is written back has an earlier epoch in its stamp.
    PutValues {
        epoch: Epoch,
        values: Vec<Value>,
    } = 27,
    ListValues {
        epoch: Epoch,
        from: ValueName,
    } = 28,
    /// Answered with copies.
    FetchValues(Vec<ValueName>) = 29,
    /// The same, for a peer that must also know which are absent.
    InspectValues(Vec<ValueName>) = 80,
    /// Has one replica do the curve arithmetic for these revocation secrets. It changes nothing.
    Vouch(Vec<Secret>) = 30,
    /// Shows that a stream works.
    Echo = 31,
    /// Answered with the status.
    Decide(Decision) = 32,
    /// Shows how far channels have come, in case the cluster has lost updates. Answered with the gravest verdict.
    Prove(Vec<Proof>) = 33,
    /// The sender's [`Meta::rejoined`](crate::Meta::rejoined). Not answered.
    Rejoined(Box<Vector>, crate::Incarnation, Box<crate::Resumptions>) = 35,

    /// The answer to a step that the channel's frozen state includes.
    Recall {
        channel: ChannelName,
        step: Box<Step>,
    } = 40,
    OnChain(ChannelName) = 41,
    Inquire(Inquiry) = 48,
    Stance = 60,

    /// [`Request::Choose`] for a large state that the replica should hold already. If not, it is behind.
    ChooseHeld {
        channel: ChannelName,
        state: Digest,
        ballot: Ballot,
        intent: Intent,
    } = 52,
    /// A majority has shown this epoch's writer no tail after `tip`, so none that an earlier writer left there may
    /// be adopted.
    Veto {
        channel: ChannelName,
        epoch: Epoch,
        /// `None` for a channel that is not open.
        tip: Option<Box<Position>>,
    } = 53,
    /// A stretch of a channel's history in bulk. Any answer but a shipment declines.
    Ship {
        channel: ChannelName,
        from: crate::Place,
    } = 55,
    /// A node is told only of itself.
    Nodes = 70,
    /// It gets no answer.
    Report(crate::Trouble) = 90,
    /// What has yet to confirm, from this channel on.
    Claims(ChannelName) = 91,
    Stories(crate::StoryQuery) = 92,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Answer {
    Refused(Refusal) = 0,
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
        /// 0 while it believes no Bitcoin node.
        height: u32,
        /// The last that it has believed since its start.
        last_height: Option<crate::AgedHeight>,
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
        /// As its store opened. Told only to peers.
        last_vote: Option<Box<crate::LastVote>>,
    } = 6,
    Status(#[borsh(serialize_with = "json::write", deserialize_with = "json::read")] Box<Status>) = 7,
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
        /// A tail after the saved update has given way, and a copy of it may still be on its way to a peer.
        has_lost_tail: bool,
        /// Part of the ledger.
        ended_offers: policy::EndedOffers,
    } = 14,
    /// The update is flushed here.
    Accepted(Share) = 15,
    Checked(LockedRelease) = 16,
    Signed(LockedSignatures) = 17,
    /// With a standing if they hold a preimage, and a voucher if they are one revocation that was news.
    FactsSaved(Option<Standing>, Option<Voucher>) = 18,
    /// Goes just before the answer to a preimage.
    SharedWith(Receivers) = 90,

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
    /// Also the answer to a peer's fetch that meets an unreadable value.
    Inspected(crate::Inspection) = 80,
    /// One for each secret.
    Vouchers(Vec<Voucher>) = 29,
    Echo = 30,
    Verdict(Verdict) = 32,
    Stance(Box<crate::Stance>) = 60,
    /// Goes with each pong for a while after a move.
    Roster(Box<crate::Roster>) = 61,

    Recalled(Box<Recalled>) = 40,
    OnChain(OnChain) = 41,

    Insight(Insight) = 48,
    /// The veto is flushed here.
    Vetoed = 53,
    /// The close is flushed here as a [`Fact::HeldClose`].
    Held = 54,
    Shipment(Shipment) = 55,
    Nodes(Vec<NodeReport>) = 70,
    Claims(Box<crate::ClaimsPage>) = 91,
    Stories(Box<crate::StoriesPage>) = 92,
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

/// Why a request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("fewer than three trusted replicas can be reached")]
    NoMajority,
    #[error("too many requests are waiting")]
    Overloaded,
    #[error("this certificate's role may not make that request")]
    Forbidden,
    #[error("bad request: {0}")]
    BadRequest(String),
    #[error("the replicas run on stores of another birth, so this is not the cluster that this client knew")]
    OtherBirth,
    #[error("the replicas' disks are too full for new updates")]
    DisksFull,
    #[error(transparent)]
    OverLimit(#[from] OverLimit),
    #[error("the node's values add up to its quota, so none may grow")]
    ValuesFull,
    #[error("the cooperative close cannot be signed: {0}")]
    BadClosing(SignError),
    #[error("the cluster is proven to have lost updates, so a close could publish a revoked commitment")]
    ClusterBehind,
    #[error("an HTLC is declined, which closes nothing: {0}")]
    Forward(Undefended),
    #[error("the operator has removed this node from the cluster")]
    NodeRemoved,
}

/// What only the operator can know. Each names what it is about, so a late copy decides nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decision {
    /// The disk that this run's lost store stands in for is gone for good.
    Replace { run: u64 },
    /// This run's unwitnessed store holds everything that its replica last wrote.
    Attest { run: u64 },
    /// This other replica will be away for long.
    Exclude(u8),
    /// This added node is shut out for good.
    RemoveNode(NodeId),
    /// This generation is to give way to a successor.
    Drain { generation: u64 },
    /// Some more of this removed node's values are to be freed.
    FreeValues(NodeId),
    /// The stores have not been rolled back, whatever this channel's node fears.
    LiftDoubt(ChannelName),
    /// At most two stores were old or lost when the cluster resumed, whichever newer disks this run has heard of.
    Dismiss { run: u64 },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub update: Arc<Update>,
    /// The node's `cltv_expiry_delta`, for the HTLCs that the update adds.
    pub expiry_delta: u16,
    pub stamp: Stamp,
    /// Proves that the update before is saved.
    pub receipt: Option<Receipt>,
    /// The replica does its duties, but stores nothing and gives no share. An opening goes out so first, since a
    /// record keeps its place for good, and any peer can have an invalid opening sent.
    pub is_trial: bool,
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

/// The id of a request that three other replicas have confirmed already. It is carried out, and gets no answer.
pub const UNANSWERED: u64 = u64::MAX;

/// The longest that a writer keeps such a request back. It is just short of TCP's delayed acknowledgement, so that
/// it seldom adds a packet.
pub const LONGEST_DELAY: std::time::Duration = std::time::Duration::from_millis(35);

/// What a writer needs to know to share a replica with others.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Load {
    pub workers: u16,
    /// How often an update has come from another node than the one before it. A lone node makes none.
    pub turns_a_second: u32,
}

impl Load {
    /// From here on packets are worth saving, and writers ask only three replicas at once.
    pub const BUSY_TURNS: u32 = 1000;
}

/// One channel's facts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FactSet {
    pub channel: ChannelName,
    /// Proves that the channel's newest update is saved.
    pub receipt: Option<Receipt>,
    pub facts: Vec<Fact>,
    /// A replica with fewer saved updates must catch up before it answers, or store a [`Fact::KeepUntil`].
    pub least_saved: u64,
    /// For its revocation. With none that fits, the replica does the curve arithmetic itself.
    pub voucher: Option<Voucher>,
}

/// How far a replica had come in a channel when it took a preimage.
///
/// It drops the preimage with the first saved state that has no HTLC for it. That is right only if no such
/// state is older than the newest that was saved when the preimage came.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// The `seq` of the next update that it can learn is saved.
    pub saved_count: u64,
    /// The `seq` of the newest update that it held: saved, a tail or a freeze's choice.
    pub newest: u64,
}

/// A digest of the node's other channels that had a preimage's hash when a replica took it, and so got it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receivers(pub u64);

/// The costly work that a writer gives to this replica, beside flushing the update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Duties {
    pub check: bool,
    pub sign: bool,
}

impl Duties {
    pub fn among(self, wanted: Self) -> Self {
        Self { check: self.check && wanted.check, sign: self.sign && wanted.sign }
    }
}

/// A saved update.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub seq: u64,
    pub digest: Digest,
    pub previous: Digest,
    pub receipt: Receipt,
}

/// What an asker holds of a channel.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Have {
    pub summary: Summary,
    /// The first history row wanted, as `(number, seq)`. `None` asks for no history.
    pub history_from: Option<(u64, u64)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecordCopy {
    /// Its tail is checked.
    pub record: Arc<Channel>,
    pub history: Vec<HistoryRow>,
    /// Where the history goes on, if it did not fit or the sender cannot read it.
    pub more_from: Option<(u64, u64)>,
    /// The sender is not trusted for this channel.
    pub is_doubted: bool,
}

/// A place in a replica's recent changes or events. It means nothing to another run of that replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub run: u64,
    pub index: u64,
    /// For an asker too far behind: the records from this one on must be listed first.
    pub scan_from: Option<RecordId>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub summaries: Vec<RecordSummary>,
    pub next: Cursor,
    pub complete: bool,
    pub last_vote: crate::LastVote,
}

/// The records that a page of a rejoin covers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    From(RecordId),
    Only(Vec<ChannelName>),
    /// None: a lost store asks whether it could rejoin.
    Heading,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub summaries: Vec<RecordSummary>,
    /// The first record that did not fit.
    pub end: Option<RecordId>,
    /// Of every node, so that a rejoin's first page restores them all.
    pub promises: PromisesByNode,
    /// The sender is not trusted for all of the page.
    pub doubted: bool,
    /// It lists nothing, and counts towards no rejoin.
    pub is_heading: bool,
    /// It is not trusted for every page.
    pub is_rejoining: bool,
    pub excluded: ReplicaSet,
    pub blank: bool,
    /// The sender's store is lost only for these records.
    pub damage: Option<Damage>,
    pub rejoined: Box<Vector>,
    /// The operator has given `replace` for the sender's store.
    pub is_replaced: bool,
    pub vouching: crate::Vouching,
    pub cold_start: crate::Incarnation,
    pub last_vote: crate::LastVote,
    /// The same, or the start of its last finished rejoin if that is later.
    pub held: crate::LastVote,
    pub resumptions: Box<crate::Resumptions>,
    /// The asker's life, as the sender's store knew it when that was last trusted. The default if it cannot tell.
    pub askers_life: crate::Incarnation,
}

impl Message {
    /// For a shell that turns a request away before the replica sees it.
    pub fn refusal(id: u64, refusal: Refusal) -> Self {
        Self { id, head: Head::default(), body: Body::Answer(Answer::Refused(refusal)) }
    }
}

impl FactSet {
    pub fn has_preimage(&self) -> bool {
        self.facts.iter().any(|fact| matches!(fact, Fact::Preimage(_)))
    }
}

impl Standing {
    pub fn of(record: &Channel) -> Self {
        // Only the frozen state matters then, and its preimages are never dropped.
        let is_final = record.pruned || record.frozen().is_some();
        Self {
            saved_count: if is_final { u64::MAX } else { record.saved_count() },
            newest: record.states().map(|state| state.seq).max().unwrap_or(0),
        }
    }
}

impl Have {
    pub fn of(record: &Channel) -> Self {
        Self { summary: Summary::of(record), history_from: Some(record.history_end()) }
    }
}
