//! How and by when a channel is to close.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::Closing;

use crate::{Cause, Origin};

/// The last that a lock time can name. It leaves room to add any delay.
const LAST_HEIGHT: u32 = 499_999_999;

/// All that has been asked of one channel's close, merged. Its order serves only for sorting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Intent {
    pub(crate) manner: Manner,
    pub(crate) deadline: Deadline,
    /// A cooperative close may have been signed, and can confirm even once the close is forced.
    pub(crate) was_cooperative: bool,
    pub(crate) shortest_order: Option<Order>,
    /// Only for the story. It is unknown until the close is forced.
    pub(crate) cause: Cause,
}

/// A forced close within so many blocks. Empty ones do not count, so a later order may be due before one with a lower
/// deadline. Of two, the lesser wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub blocks: u32,
    /// The height that they count from.
    pub since: u32,
}

/// Of two, the later one here wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub(crate) enum Manner {
    /// Our commitment goes out only if the cooperative close has not confirmed by the deadline.
    Cooperative = 0,
    /// Forced by a deadline or by the peer, so it may cost no more than the channel is worth to us.
    Unasked = 1,
    /// Forced at the wish of the application or the operator.
    Ordered = 2,
}

/// Of two, the lesser wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Deadline {
    Height(u32) = 0,
    /// No replica knew the height. The first that does counts from there.
    InBlocks(u32) = 1,
}

/// The close that a client asks for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CloseKind {
    Ordered,
    /// Also signs this transaction.
    Cooperative(Arc<Closing>),
    /// The peer has brought it about.
    Unasked,
}

impl CloseKind {
    pub fn closing(&self) -> Option<&Arc<Closing>> {
        if let Self::Cooperative(closing) = self { Some(closing) } else { None }
    }

    /// Undated.
    pub fn within(&self, blocks: u32) -> Intent {
        let manner = match self {
            Self::Ordered => Manner::Ordered,
            Self::Cooperative(_) => Manner::Cooperative,
            Self::Unasked => Manner::Unasked,
        };
        Intent::new(manner, Deadline::InBlocks(blocks))
    }
}

impl Deadline {
    pub fn at(height: u32) -> Self {
        Self::Height(height.min(LAST_HEIGHT))
    }
}

impl Intent {
    pub(crate) fn new(manner: Manner, deadline: Deadline) -> Self {
        Self {
            manner,
            deadline,
            was_cooperative: manner == Manner::Cooperative,
            shortest_order: None,
            cause: Cause::Unknown,
        }
    }

    pub fn cooperative(height: u32) -> Self {
        Self::new(Manner::Cooperative, Deadline::at(height))
    }

    pub fn unasked(height: u32) -> Self {
        Self::new(Manner::Unasked, Deadline::at(height))
    }

    pub fn ordered(height: u32) -> Self {
        Self::new(Manner::Ordered, Deadline::at(height))
    }

    /// The same with this cause, if it is forced.
    pub fn because(self, cause: Cause) -> Self {
        if self.is_cooperative() { self } else { Self { cause, ..self } }
    }

    pub fn origin(self) -> Origin {
        Origin {
            was_cooperative: self.was_cooperative,
            forced: (!self.is_cooperative()).then_some(self.cause),
        }
    }

    /// Whether it has not been forced yet.
    pub fn is_cooperative(self) -> bool {
        self.manner == Manner::Cooperative
    }

    pub fn was_cooperative(self) -> bool {
        self.was_cooperative
    }

    /// Whether it is forced, and nobody has ordered that.
    pub fn is_unasked(self) -> bool {
        self.manner == Manner::Unasked
    }

    /// `None` if nobody has ordered it, or only before 0.7.0.
    pub fn shortest_order(self) -> Option<Order> {
        self.shortest_order
    }

    pub fn is_dated(self) -> bool {
        matches!(self.deadline, Deadline::Height(_))
    }

    /// By which the close should confirm. Until it is dated, that is never.
    pub fn height(self) -> u32 {
        match self.deadline {
            Deadline::Height(height) => height,
            Deadline::InBlocks(_) => LAST_HEIGHT,
        }
    }

    /// The same, with its blocks counted from `height` if it is undated.
    pub fn dated(self, height: u32) -> Self {
        match self.deadline {
            Deadline::Height(_) => self,
            Deadline::InBlocks(blocks) => {
                let order = (self.manner == Manner::Ordered).then_some(Order { blocks, since: height });
                Self { deadline: Deadline::at(height.saturating_add(blocks)), shortest_order: order, ..self }
            }
        }
    }

    pub fn merged(self, other: Self) -> Self {
        Self {
            manner: self.manner.max(other.manner),
            deadline: self.deadline.min(other.deadline),
            was_cooperative: self.was_cooperative || other.was_cooperative,
            shortest_order: self.shortest_order.into_iter().chain(other.shortest_order).min(),
            cause: self.cause.min(other.cause),
        }
    }

    /// Whether it asks all that `other` does, whoever asked.
    pub fn covers(self, other: Self) -> bool {
        Self { cause: self.cause, ..self.merged(other) } == self
    }
}
