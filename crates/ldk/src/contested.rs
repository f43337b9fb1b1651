//! Payments of which the cluster knows more than LDK, because they passed over a channel that LDK is behind on.

use std::collections::{HashMap, HashSet};

use channel::{ChannelId, ChannelState, Commitment, Direction, Htlc, PaymentHash, Preimage};

#[derive(Default)]
pub(crate) struct Contested(HashMap<ChannelId, Payments>);

struct Payments {
    /// The peer can still claim these.
    claimable: HashSet<PaymentHash>,
    /// LDK may take these for waiting, though they have been forwarded or refunded since.
    handled: HashSet<PaymentHash>,
}

fn hashes<'a>(htlcs: impl Iterator<Item = &'a Htlc>, direction: Direction) -> HashSet<PaymentHash> {
    htlcs.filter(|htlc| htlc.direction == direction).map(|htlc| htlc.payment_hash).collect()
}

impl Contested {
    pub fn insert(&mut self, saved: &ChannelState, known_to_node: &[Htlc]) {
        let claimable = hashes(saved.live_htlcs(), Direction::Offered);
        let handled = &claimable | &hashes(known_to_node.iter(), Direction::Received);
        self.0.insert(saved.id.id, Payments { claimable, handled });
    }

    /// The cluster would close at a commitment of ours that LDK has lost, and LDK would then fail all its HTLCs.
    pub fn insert_unknown_holder(&mut self, id: ChannelId, ours: &Commitment) {
        let claimable = hashes(ours.htlcs.iter(), Direction::Offered);
        self.0.insert(id, Payments { claimable, handled: HashSet::new() });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remove(&mut self, id: ChannelId) {
        self.0.remove(&id);
    }

    /// Why the commitment that follows `signed` must get no signature. `preimages` are of the HTLCs that it collects.
    pub fn objection(
        &self,
        signed: &Commitment,
        next: &Commitment,
        preimages: &[Preimage],
    ) -> Option<&'static str> {
        self.0.values().find_map(|Payments { claimable, handled }| {
            let count = |commitment: &Commitment, htlc| {
                commitment.htlcs.iter().filter(|other| **other == htlc).count()
            };
            let is_refunded = |htlc: &Htlc| {
                htlc.direction == Direction::Received
                    && claimable.contains(&htlc.payment_hash)
                    && count(next, *htlc) < count(signed, *htlc)
                    && !preimages.iter().any(|preimage| preimage.hash() == htlc.payment_hash)
            };
            let is_sent_again = |htlc: &Htlc| {
                htlc.direction == Direction::Offered
                    && handled.contains(&htlc.payment_hash)
                    && count(next, *htlc) > count(signed, *htlc)
            };
            if signed.htlcs.iter().any(is_refunded) {
                return Some("the node would refund a payment that the next peer can still claim");
            }
            let cause = "the node would forward a payment that it may have forwarded or refunded before";
            next.htlcs.iter().any(is_sent_again).then_some(cause)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{holder, htlc, state, theirs};

    #[test]
    fn a_contested_payment_may_be_collected_but_neither_refunded_nor_sent_again() {
        let (sent, got) = (|n| htlc(Direction::Offered, n), |n| htlc(Direction::Received, n));
        let mut contested = Contested::default();
        contested.insert(&state(holder(1, 1), &[theirs(1, &[sent(1)])]), &[got(2)]);
        let objects = |signed: &[Htlc], next: &[Htlc], preimages: &[Preimage]| {
            contested
                .objection(&theirs(1, signed).commitment, &theirs(2, next).commitment, preimages)
                .is_some()
        };
        assert!(objects(&[got(1)], &[], &[]));
        assert!(objects(&[got(1), got(1)], &[got(1)], &[Preimage([3; 32])]));
        assert!(!objects(&[got(1)], &[], &[Preimage([1; 32])]));
        assert!(!objects(&[got(1), got(2), got(3)], &[got(1), sent(3)], &[]));
        assert!(objects(&[], &[sent(1)], &[]));
        assert!(objects(&[], &[sent(2)], &[]));
        assert!(!objects(&[sent(2)], &[sent(2)], &[]));
    }
}
