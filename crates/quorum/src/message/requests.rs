//! What each role may ask.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{Announcement, ChannelName, ChannelState, Digest, NodeId, Secret, Step};
use signer::{Certificate, Receipt, Vote};

use crate::{
    Ballot, CloseKind, Cursor, Duties, Epoch, FactSet, Gap, Have, Inquiry, Intent, Position, Proof, Proposal,
    Scope, Value, ValueName, Vector,
};

/// A preimage for each HTLC, and the revocations, with room to spare.
pub const MAX_FACTS: usize = 1024;

/// Keeps one request for points to about 10 ms of a worker's time.
pub const MAX_POINTS: u32 = 1024;

/// What several roles may ask, and each role's own requests.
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
    Lineage = 23,
    /// Another replica's vector, with that replica's endorsement. Not answered.
    Relay(Box<(Vector, Vote)>) = 26,
    /// Answered with copies.
    FetchValues(Vec<ValueName>) = 29,
    /// Shows that a stream works.
    Echo = 31,
    OnChain(ChannelName) = 41,
    /// For the static backup. The answer has those whose opening the replica knows to be saved.
    Openings(Vec<ChannelName>) = 83,
    /// A node is told only of itself.
    Nodes = 70,
    /// A page of every node's pending claims, from this channel on.
    Claims(ChannelName) = 90,

    Node(NodeRequest) = 80,
    Peer(PeerRequest) = 81,
    Operator(OperatorRequest) = 82,
}

/// What only a node may ask, about its own channels and values.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum NodeRequest {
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
    SignAnnouncement {
        channel: ChannelName,
        announcement: Box<Announcement>,
    } = 21,
    /// Which channels need a receipt to lift an HTLC's deadline. Not answered if none does.
    Unsettled = 22,
    /// A value that is written back has an earlier epoch in its stamp.
    PutValues {
        epoch: Epoch,
        values: Vec<Value>,
    } = 27,
    ListValues {
        epoch: Epoch,
        from: ValueName,
    } = 28,
    /// Has one replica do the curve arithmetic for these revocation secrets. It changes nothing.
    Vouch(Vec<Secret>) = 30,
    /// Shows how far channels have come, in case the cluster has lost updates. Answered with the gravest verdict.
    Prove(Vec<Proof>) = 33,
    /// The answer to a step that the channel's frozen state includes.
    Recall {
        channel: ChannelName,
        step: Box<Step>,
    } = 40,
    Inquire(Inquiry) = 48,
    /// Gets no answer.
    Report(crate::Trouble) = 90,
    /// A majority has shown this epoch's writer no tail after `tip`, so none that an earlier writer left there may
    /// be adopted.
    Veto {
        channel: ChannelName,
        epoch: Epoch,
        /// `None` for a channel that is not open.
        tip: Option<Box<Position>>,
    } = 53,
}

/// What only another replica may ask.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum PeerRequest {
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
    /// One channel's history, for a replica that has a gap there.
    Rows {
        wanted: Gap,
        /// With fewer saved updates, the answer cannot be whole.
        least_saved: u64,
        /// Proves that the asker's newest update is saved.
        receipt: Option<Receipt>,
    } = 25,
    /// The sender's [`Meta::rejoined`](crate::Meta::rejoined). Not answered.
    Rejoined(Box<Vector>) = 35,
    Stance = 60,
    /// [`Self::Choose`] for a large state that the replica should hold already. If not, it is behind.
    ChooseHeld {
        channel: ChannelName,
        state: Digest,
        ballot: Ballot,
        intent: Intent,
    } = 52,
    /// A stretch of a channel's history in bulk. Any answer but a shipment declines.
    Ship {
        channel: ChannelName,
        from: crate::Place,
    } = 55,
    /// The sender has news, so it should be pinged and asked for its changes. It has no answer.
    Nudge = 75,
}

/// What only the operator may ask.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum OperatorRequest {
    /// Founds a cluster on the five empty stores that have these names. Answered with the lineage.
    Found(Box<Vector>) = 24,
    /// Answered with the status.
    Decide(Decision) = 32,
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
}
