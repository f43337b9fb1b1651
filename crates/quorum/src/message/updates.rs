//! The parts of the messages that save updates and facts.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, Digest, EncodedUpdate};
use signer::{Receipt, Voucher};

use crate::{Channel, Fact, Stamp};

/// Above this many signatures or points, a job would hold up its neighbours by a millisecond or more.
pub const HEAVY_SIGNATURES: usize = channel::MAX_HTLCS_ON_ONE_THREAD;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    #[borsh(serialize_with = "EncodedUpdate::write_sized", deserialize_with = "EncodedUpdate::read_sized")]
    pub update: EncodedUpdate,
    /// The node's `cltv_expiry_delta`, for the HTLCs that the update adds.
    pub expiry_delta: u16,
    pub stamp: Stamp,
    /// Proves that the update before is saved.
    pub receipt: Option<Receipt>,
    /// The replica does its duties, but stores nothing and gives no share. An opening goes out so first, since a
    /// record keeps its place for good, and any peer can have an invalid opening sent.
    pub is_trial: bool,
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
