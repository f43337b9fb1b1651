//! How a channel ended on the chain. It is for people to read, and no decision rests on it.
//!
//! While a reorg can still change a story, each replica reads it from its chain. Pruning stores it in the tombstone.

mod origin;
mod packed;
mod pending;
mod period;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::Funding;

pub use self::{
    origin::{Cause, OperatorName, Origin},
    packed::PackedStory,
    pending::{ClaimState, ClaimsPage, PendingClaim, Unconfirmed},
    period::{StoriesPage, StoryCursor, StoryQuery},
};
use crate::{Channel, Spender};

/// Of two tellings of one close, the greater knows more.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Story {
    pub close: ConfirmedClose,
    /// Ours, oldest first.
    pub transactions: Box<[Confirmed]>,
    /// `None` in a tombstone from before 0.7.0.
    pub holder_is_funder: Option<bool>,
}

/// The spend of a funding output, and what has come of it. The sums come first, since they order stories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ConfirmedClose {
    pub swept_sat: u64,
    /// `None` if any one fee is unknown.
    pub fees_sat: Option<u64>,
    pub by: Spender,
    /// The number of the commitment, if it is one.
    pub number: Option<u64>,
    /// In wire order.
    pub txid: [u8; 32],
    pub height: u32,
    pub funding: Funding,
}

/// A transaction of ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Confirmed {
    pub height: u32,
    pub kind: TransactionKind,
    /// In wire order.
    pub txid: [u8; 32],
    /// What it spends of the channel's outputs.
    pub claimed_sat: u64,
    /// What it pays out to us, at whichever address was in force.
    pub swept_sat: u64,
    pub fee_sat: Option<u64>,
}

/// It is stored, so the order of the variants is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum TransactionKind {
    Commitment,
    CooperativeClose,
    Anchor,
    Penalty,
    HtlcSuccess,
    HtlcTimeout,
    Sweep,
    StraySweep,
    /// The fee wallet's own.
    Split,
}

impl TransactionKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Commitment => "commitment",
            Self::CooperativeClose => "cooperative_close",
            Self::Anchor => "anchor",
            Self::Penalty => "penalty",
            Self::HtlcSuccess => "htlc_success",
            Self::HtlcTimeout => "htlc_timeout",
            Self::Sweep => "sweep",
            Self::StraySweep => "stray_sweep",
            Self::Split => "split",
        }
    }
}

/// Whether a channel's close is in a block. `as_of` is the height up to which a replica has read its chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CloseStatus<T> {
    /// An open channel is not reported on either.
    #[default]
    Unknown,
    Unconfirmed {
        as_of: u32,
    },
    Confirmed {
        as_of: u32,
        close: T,
    },
    /// From the tombstone.
    Buried(T),
}

impl<T> CloseStatus<T> {
    pub fn confirmed(&self) -> Option<&T> {
        match self {
            Self::Unknown | Self::Unconfirmed { .. } => None,
            Self::Confirmed { close, .. } | Self::Buried(close) => Some(close),
        }
    }

    /// Of two replicas' words, the one from further along the chain.
    pub fn newer(self, other: Self) -> Self
    where
        T: Ord,
    {
        let height = |status: &Self| match status {
            Self::Unknown => None,
            Self::Unconfirmed { as_of } | Self::Confirmed { as_of, .. } => Some(*as_of),
            Self::Buried(_) => Some(u32::MAX),
        };
        if (height(&other), other.confirmed()) > (height(&self), self.confirmed()) { other } else { self }
    }
}

impl CloseStatus<Arc<Story>> {
    pub fn in_brief(&self) -> CloseStatus<ConfirmedClose> {
        match *self {
            Self::Unknown => CloseStatus::Unknown,
            Self::Unconfirmed { as_of } => CloseStatus::Unconfirmed { as_of },
            Self::Confirmed { as_of, ref close } => CloseStatus::Confirmed { as_of, close: close.close },
            Self::Buried(ref story) => CloseStatus::Buried(story.close),
        }
    }

    /// A tombstone has the last word. One from a release that kept no story leaves the close unknown.
    pub fn unless_pruned(self, record: &Channel) -> Self {
        if record.pruned {
            record.story.unpack().map(Arc::new).map_or(Self::Unknown, Self::Buried)
        } else {
            self
        }
    }
}
