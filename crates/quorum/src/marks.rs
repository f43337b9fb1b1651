//! What shows, after a reboot, that a store is no old image.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// A shorter period narrows the window in which an image passes, and costs as many more puts. See journal/marks.md.
pub const MARK_EVERY: Duration = Duration::from_secs(1);

/// Random, and drawn anew for each mark. The default stands for a bucket that has no mark of the slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Token(pub [u64; 2]);

/// What the durable witness keeps of a store's marks. A token is flushed there before its put sets out, so the bucket
/// holds one of the two whenever the power goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tokens {
    pub old: Token,
    pub new: Token,
    /// False once the marks have lapsed, since an image of any age would then hold the same tokens.
    pub is_proven: bool,
    /// How long the store has been voting since it drew the last token that the bucket confirmed.
    pub unconfirmed_ms: u32,
}

impl Tokens {
    /// A founding store passes until the slot has its first mark.
    pub const OF_FOUNDER: Self =
        Self { old: Token([0; 2]), new: Token([0; 2]), is_proven: true, unconfirmed_ms: 0 };
}

/// Orders the shares, puts and seals of all the stores that have held one slot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct LastVote {
    pub life: Incarnation,
    pub count: u64,
}

/// What speaks for a store being the one that last voted in its slot. It lasts for one run of the process.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub enum Vouching {
    #[default]
    Nothing,
    /// The bucket holds one of its tokens. That vouches for it once it has swapped in a new one.
    Passes,
    Mark,
    /// Its machine has stayed up since it was trusted.
    Memory,
    /// By `attest`.
    Operator,
}

impl Vouching {
    pub fn is_vouched(self) -> bool {
        !matches!(self, Self::Nothing | Self::Passes)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default)]
pub struct MarkStatus {
    /// The replica has a bucket.
    pub is_kept: bool,
    pub vouching: Vouching,
    /// Its marks have lapsed or have yet to begin, so they would not vouch for it after a blackout.
    pub is_unproven: bool,
    /// Its slot's mark tells of votes that the store lacks.
    pub is_exposed: bool,
    /// Since the newest token was drawn that the bucket has confirmed in this run.
    pub confirmed_ms_ago: Option<u64>,
    /// Why the last request failed, until a put succeeds.
    pub failure: Option<String>,
    /// How often the object was found emptied, put back or another's after a confirmed put.
    pub surprises: u64,
}

/// A mark in a place that the cluster file no longer names. It vouches for images with the old file until it is void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub enum LeftMark {
    Pending,
    /// With the cause, and what to do.
    Failed(String),
}

impl MarkStatus {
    /// Whether a trusted replica's first mark has neither landed nor failed.
    pub fn is_pending(&self) -> bool {
        self.is_kept && self.is_unproven && self.failure.is_none()
    }
}
