//! Questions about the HTLCs of commitments.

use std::collections::HashSet;

use channel::{Direction, Htlc, PaymentHash};

pub(crate) fn hashes<'a>(
    htlcs: impl Iterator<Item = &'a Htlc>,
    direction: Direction,
) -> HashSet<PaymentHash> {
    htlcs.filter(|htlc| htlc.direction == direction).map(|htlc| htlc.payment_hash).collect()
}
