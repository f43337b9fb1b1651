//! What a caller asks of the writer, and what it gets back.

use std::{fmt, sync::Arc};

use channel::{
    Announcement, Basepoints, ChannelName, Closing, CommitmentSignatures, Htlc, Point, Revocation, Secret,
    Signature, Step,
};
use policy::Limits;
use quorum::{
    AgedHeight, Birth, ChannelBrief, Cover, Decision, Epoch, Fact, Lineage, NodeReport, OnChain, Refusal,
    Status, ValueId, Vector, Verdict,
};

use crate::View;

/// Ties a result to its operation. Every ticket gets exactly one result.
pub type Ticket = u64;

/// What only the node knows of a step. The writer alone reads it, so it is no part of the step, and is not stored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    pub order: Order,
    /// The HTLCs that the node first offers with this step. Commitments give an HTLC no id, so without this one can
    /// pass for the twin whose place it takes. Trimmed ones may be listed or not.
    pub new_offers: Vec<Htlc>,
    /// For an opening: the counterparty's `dust_limit_satoshis`, or the most that the node accepts for it.
    pub counterparty_dust_limit_sat: Option<u64>,
}

/// What is known of where a step belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Order {
    /// After the steps that were handed in before it.
    #[default]
    AsCalled,
    /// After the update with this `seq`. It is refused if the channel has moved on.
    Follows(u64),
    /// Nothing: a later step may have overtaken it. It is refused if it would replace a commitment.
    Unknown,
}

impl From<Order> for Statement {
    fn from(order: Order) -> Self {
        Self { order, ..Self::default() }
    }
}

#[derive(Clone, Debug)]
pub enum Operation {
    /// Ends when a majority answers and, for a node, has heard its epoch announced.
    Connect,
    /// Succeeds only if no later node had connected when it began.
    Confirm,
    /// The epoch of the last node to take over. It needs the node's certificate, and disturbs nobody.
    LastWriter,
    /// A channel's basepoints, and `count` of our per-commitment points from number `first` on.
    Keys {
        channel: ChannelName,
        first: u64,
        count: u32,
    },
    SignAnnouncement {
        channel: ChannelName,
        announcement: Box<Announcement>,
    },
    /// Saves a step, after the channel's earlier ones. The newest step sent again gets the same answer.
    Update {
        channel: ChannelName,
        step: Step,
    },
    /// The same, with what the node knows beside the step.
    UpdateWith {
        channel: ChannelName,
        step: Step,
        statement: Statement,
    },
    /// Succeeds if the cluster could defend these offered HTLCs on chain, and books what that would cost.
    MayForward(Vec<Htlc>),
    /// The same for the received HTLCs of a payment whose preimage the node is about to release.
    MaySettle(Vec<Htlc>),
    /// From now on no step is refused for its forwards, since the node asks beforehand.
    AskBeforeForwarding,
    /// The node's own tip, by which offers are judged while no replica has a Bitcoin node.
    SetTip(AgedHeight),
    /// Begins a takeover that was held.
    TakeOver(crate::Succession),
    /// Succeeds once one replica has this fact. While too few are live to save it, it goes to all that are.
    Scatter {
        channel: ChannelName,
        fact: Fact,
    },
    Facts {
        channel: ChannelName,
        facts: Vec<Fact>,
    },
    /// Has the cluster weigh one of our own secrets that a peer has shown.
    CheckSecret {
        channel: ChannelName,
        revocation: Revocation,
    },
    /// The channel after the node's earlier steps, with no update that could still be lost, and none missing that
    /// could still be saved. An operator cannot decide those, so for one this is a [`Look`](Self::Look).
    Read {
        channel: ChannelName,
    },
    /// The channel as a majority holds it now, with an update whose fate may be open.
    Look {
        channel: ChannelName,
    },
    /// What any of a majority has seen of the channel on the chain.
    OnChain {
        channel: ChannelName,
    },
    /// Tells the live ones of these replicas, and ends at once.
    Report(quorum::ReplicaSet, quorum::Trouble),
    /// The limits that new updates are held to.
    Limits,
    /// It is answered from memory, also with no majority.
    Tidings,
    /// Freezes the channel. With `closing`, also signs that cooperative close.
    Close {
        channel: ChannelName,
        within_blocks: u32,
        closing: Option<Arc<Closing>>,
    },
    /// A forced close that the peer has brought about, which is [no order](quorum::Intent::is_unasked).
    CloseUnordered {
        channel: ChannelName,
        within_blocks: u32,
    },
    /// The channels from `from` on, as a majority holds them. An empty list is the end.
    List {
        from: ChannelName,
        limit: u32,
    },
    Status {
        replica: u8,
    },
    Claims {
        replica: u8,
        from: ChannelName,
    },
    Stories {
        replica: u8,
        query: quorum::StoryQuery,
    },
    Nodes {
        replica: u8,
    },
    Lineage {
        replica: u8,
    },
    /// Carries out [`Bootstrap::Found`](quorum::Bootstrap::Found). The founder's lineage says whether it did.
    Found(Box<Vector>),
    /// Tells one replica, whose status then shows whether it applied.
    Decide {
        replica: u8,
        decision: Decision,
    },
    /// Replaces a value. Empty bytes free it.
    PutValue {
        id: ValueId,
        bytes: Arc<[u8]>,
    },
    /// The same, and it may take the values past their limit, by [`VALUE_RESERVE_BYTES`](quorum::VALUE_RESERVE_BYTES).
    PutValueInReserve {
        id: ValueId,
        bytes: Arc<[u8]>,
    },
    ReadValues,
    CheckValues,
}

impl Operation {
    /// The channel that it opens.
    pub fn opening(&self) -> Option<(ChannelName, Arc<channel::ChannelParams>)> {
        match self {
            Self::Update { step, .. } | Self::UpdateWith { step, .. } => {
                self.channel().zip(step.open.clone())
            }
            _ => None,
        }
    }

    pub fn channel(&self) -> Option<ChannelName> {
        match self {
            Self::Keys { channel, .. }
            | Self::SignAnnouncement { channel, .. }
            | Self::Update { channel, .. }
            | Self::UpdateWith { channel, .. }
            | Self::Scatter { channel, .. }
            | Self::Facts { channel, .. }
            | Self::CheckSecret { channel, .. }
            | Self::Read { channel }
            | Self::Look { channel }
            | Self::OnChain { channel }
            | Self::Close { channel, .. }
            | Self::CloseUnordered { channel, .. } => Some(*channel),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    Connected(Birth),
    Keys {
        basepoints: Box<Basepoints>,
        points: Vec<Point>,
    },
    AnnouncementSigned(Signature),
    Saved(Saved),
    FactsSaved,
    Verdict(Verdict),
    Confirmed,
    LastWriter(Epoch),
    /// The measure by which a forward was allowed, with its age as of now.
    Covered(Cover),
    Channel(View),
    OnChain(OnChain),
    Limits(Limits),
    Tidings(crate::Tidings),
    Frozen {
        holder_number: Option<u64>,
        signature: Option<Signature>,
    },
    List(Vec<ChannelBrief>),
    Status(Box<Status>),
    Lineage(Box<Lineage>),
    Claims(Box<quorum::ClaimsPage>),
    Stories(Box<quorum::StoriesPage>),
    Nodes(Vec<NodeReport>),
    ValueSaved,
    Values(Values),
    ValuesChecked(bool),
}

/// Every value that is not empty. Each is on a majority.
#[derive(Clone, PartialEq, Eq)]
pub struct Values {
    /// The writer's epoch as one number, above that of any earlier writer.
    pub epoch: u64,
    /// In the order of their ids.
    pub values: Vec<(ValueId, Arc<[u8]>)>,
}

/// The bytes may hold the node's secrets.
impl fmt::Debug for Values {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} values under epoch {:x}", self.values.len(), self.epoch)
    }
}

/// An update that a majority has flushed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Saved {
    pub seq: u64,
    /// The number and secret of our newest revoked commitment.
    pub secret: Option<(u64, Secret)>,
    /// That commitment's point, from another answer than the secret's.
    pub secret_point: Option<Point>,
    /// Our signatures on the counterparty's commitment, if the step had one.
    pub signatures: Option<CommitmentSignatures>,
    /// The point of our next commitment.
    pub next_point: Point,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("refused, and nothing changed: {0}")]
    Refused(#[from] Refusal),
    #[error("the outcome is unknown because no majority answered: send the same request again")]
    Unknown,
    #[error("the channel is closing, and takes no more updates")]
    Closing,
    #[error("another writer has taken over: this one must stop")]
    Fenced,
}
