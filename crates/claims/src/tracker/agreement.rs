//! Checking this replica's chain against those of the others.

use borsh::{BorshDeserialize, BorshSerialize};

/// The tracker's part of a heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainView {
    /// The replica may vote on a freeze.
    pub is_trusted: bool,
}
