//! Who ordered a close, and why. A seal keeps this, and then the tombstone. No decision rests on it.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

/// The default is that of an open channel, and of a tombstone from before 0.7.0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    /// The node has asked for a cooperative close.
    pub was_cooperative: bool,
    pub forced: Option<Cause>,
}

/// What first forced a close. Of two that raced, the earlier one here is kept. It is stored, so the order is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    Operator(OperatorName),
    Node,
    /// The node says that the peer has brought it about.
    NodeForPeer,
    HtlcDeadline,
    /// A cooperative close did not confirm in time.
    Overdue,
    Unfunded,
    FundingSpent,
    /// Releases before 0.7.0 kept none.
    Unknown,
}

/// From the operator's certificate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperatorName([u8; Self::MAX_BYTES]);

impl Origin {
    pub fn merged(self, other: Self) -> Self {
        Self {
            was_cooperative: self.was_cooperative || other.was_cooperative,
            forced: self.forced.into_iter().chain(other.forced).min(),
        }
    }

    pub fn is_known(self) -> bool {
        self.was_cooperative || self.forced.is_some_and(|cause| cause != Cause::Unknown)
    }
}

impl Cause {
    /// Those of a close that neither the node nor an operator wanted.
    pub const UNORDERED: [Self; 4] =
        [Self::NodeForPeer, Self::HtlcDeadline, Self::Overdue, Self::FundingSpent];

    pub fn name(self) -> &'static str {
        match self {
            Self::Operator(_) | Self::Node => "ordered",
            Self::NodeForPeer => "peer_caused",
            Self::HtlcDeadline => "htlc_deadline",
            Self::Overdue => "cooperative_overdue",
            Self::Unfunded => "unfunded",
            Self::FundingSpent => "funding_spent",
            Self::Unknown => "unknown",
        }
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const COOPERATIVE: &str = "the node asked for a cooperative close";
        match (self.was_cooperative, self.forced) {
            (true, None) => f.write_str(COOPERATIVE),
            (true, Some(cause)) => write!(f, "{COOPERATIVE}, and {cause}"),
            (false, cause) => cause.unwrap_or(Cause::Unknown).fmt(f),
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Operator(name) => return write!(f, "operator {name:?} ordered a forced close"),
            Self::Node => "the node ordered a forced close",
            Self::NodeForPeer => "the node forced a close that the peer had brought about",
            Self::HtlcDeadline => "the cluster forced a close, since an HTLC was near its deadline",
            Self::Overdue => "the cluster forced a close, since none had confirmed in time",
            Self::Unfunded => "the cluster gave the channel up, since it was never funded",
            Self::FundingSpent => "the cluster froze the channel, since its funding output was spent",
            Self::Unknown => "who ordered the close is not known",
        })
    }
}

impl OperatorName {
    /// Any longer, and every fact of every channel would take more memory.
    pub const MAX_BYTES: usize = 20;

    /// `None` if it is too long.
    pub fn new(name: &str) -> Option<Self> {
        let mut bytes = [0; Self::MAX_BYTES];
        bytes.get_mut(..name.len())?.copy_from_slice(name.as_bytes());
        Some(Self(bytes))
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it was made of a string").trim_end_matches('\0')
    }
}

impl fmt::Debug for OperatorName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl BorshSerialize for OperatorName {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.as_str().serialize(writer)
    }
}

impl BorshDeserialize for OperatorName {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(&String::deserialize_reader(reader)?)
            .ok_or_else(|| io::Error::other("an operator's name is too long"))
    }
}
