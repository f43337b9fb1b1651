//! What is fixed when a channel opens.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ChannelLimits, Point};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Side {
    Holder,
    Counterparty,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Holder, Self::Counterparty];

    pub fn other(self) -> Self {
        match self {
            Self::Holder => Self::Counterparty,
            Self::Counterparty => Self::Holder,
        }
    }
}

/// One side's public keys (BOLT 2, `open_channel`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Basepoints {
    pub funding: Point,
    pub revocation: Point,
    pub payment: Point,
    pub delayed_payment: Point,
    pub htlc: Point,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Party {
    pub keys: Basepoints,
    /// The blocks that this side waits for its own money after publishing its own commitment.
    pub to_self_delay: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Funding {
    /// In wire order, the reverse of how explorers show it.
    pub txid: [u8; 32],
    pub vout: u16,
    pub value_sat: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChannelParams {
    pub funding: Funding,
    pub holder_is_funder: bool,
    pub holder: Party,
    pub counterparty: Party,
    /// Without them the channel has 483 slots each way, and the fee limit of the cluster's settings.
    pub limits: Option<ChannelLimits>,
    /// Where a cooperative close may pay the holder besides the sweep address, or empty. It counts only while the
    /// cluster file's `close_script_nodes` names the channel's node.
    pub close_script: Vec<u8>,
}

impl Basepoints {
    pub fn all(&self) -> [Point; 5] {
        [self.funding, self.revocation, self.payment, self.delayed_payment, self.htlc]
    }
}

impl ChannelParams {
    /// The longest that BOLT 2 allows in `shutdown`, other than an `OP_RETURN`.
    pub const MAX_CLOSE_SCRIPT_BYTES: usize = 42;

    pub fn closes_to(&self, script: &[u8]) -> bool {
        !script.is_empty() && self.close_script == script
    }

    pub fn party(&self, side: Side) -> &Party {
        match side {
            Side::Holder => &self.holder,
            Side::Counterparty => &self.counterparty,
        }
    }

    pub fn funder(&self) -> Side {
        if self.holder_is_funder { Side::Holder } else { Side::Counterparty }
    }
}
