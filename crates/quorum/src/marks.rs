//! What shows, after a reboot, that a store is no old image.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub const MARK_EVERY: Duration = Duration::from_secs(1);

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

impl MarkStatus {
    /// Whether a trusted replica's first mark has neither landed nor failed.
    pub fn is_pending(&self) -> bool {
        self.is_kept && self.is_unproven && self.failure.is_none()
    }
}
