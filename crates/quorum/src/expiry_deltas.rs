//! How long after its expiry each offered HTLC must be resolved.
//!
//! That is the node's `cltv_expiry_delta`. The incoming HTLC cannot tell, since its payer chooses its expiry and its
//! channel may not be guarded. No digest covers a delta, so a step stays the same step when its node's changes.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::PaymentHash;

use crate::Channel;

/// For a node that states none.
pub const DEFAULT_CLTV_EXPIRY_DELTA: u16 = 36;

/// The deltas of the HTLCs in a record's saved state and tail.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ExpiryDeltas {
    /// What came with the newest update.
    pub current: u16,
    /// The HTLCs that were saved under another, by hash and expiry, in order.
    earlier: Box<[((PaymentHash, u32), u16)]>,
}

impl Default for ExpiryDeltas {
    fn default() -> Self {
        Self { current: DEFAULT_CLTV_EXPIRY_DELTA, earlier: Box::default() }
    }
}

impl ExpiryDeltas {
    /// The delta that was in force when this HTLC was first saved.
    pub fn of(&self, hash: PaymentHash, cltv_expiry: u32) -> u16 {
        let place = self.earlier.binary_search_by_key(&(hash, cltv_expiry), |(htlc, _)| *htlc);
        place.map_or(self.current, |place| self.earlier[place].1)
    }
}

impl Channel {
    /// Sets the delta of the HTLCs that are yet to come, and forgets those that have ended.
    pub(crate) fn set_expiry_delta(&mut self, current: u16) {
        if self.expiry_deltas.current == current && self.expiry_deltas.earlier.is_empty() {
            return;
        }
        let htlcs = self.pending_offers().map(|htlc| (htlc.payment_hash, htlc.cltv_expiry));
        let with_deltas = htlcs.map(|(hash, expiry)| ((hash, expiry), self.expiry_deltas.of(hash, expiry)));
        let mut earlier = Vec::from_iter(with_deltas.filter(|(_, delta)| *delta != current));
        earlier.sort_unstable();
        earlier.dedup();
        self.expiry_deltas = ExpiryDeltas { current, earlier: earlier.into() };
    }
}
