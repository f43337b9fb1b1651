//! Payments of which the cluster knows more than LDK, because they passed over a channel that LDK is behind on.

use std::collections::{HashMap, HashSet};

use channel::{ChannelId, ChannelState, Direction, Htlc, PaymentHash, Preimage};

use crate::convert::LdkChannelId;

#[derive(Default)]
pub(crate) struct Contested {
    by_channel: HashMap<ChannelId, Payments>,
    /// What the cluster held at the start for incoming HTLCs. Nothing says which channel paid for each.
    pub paid: Vec<Preimage>,
    /// Of the incoming HTLCs that are claimable on a channel with a [loss](crate::losses).
    pub lost: HashSet<PaymentHash>,
    /// Those of them whose loss is proven. LDK would forward one that it takes for waiting over another channel.
    pub maybe_forwarded: HashSet<PaymentHash>,
    /// The HTLCs of the last commitment that each adopted channel has signed, while anything is contested.
    pub adopted: HashMap<LdkChannelId, Vec<Htlc>>,
}

struct Payments {
    /// The peer has been paid for these, or can still claim them.
    claimable: HashSet<PaymentHash>,
    /// LDK may take these for waiting, though they have been forwarded or refunded since.
    handled: HashSet<PaymentHash>,
}

pub(crate) fn hashes<'a>(
    htlcs: impl Iterator<Item = &'a Htlc>,
    direction: Direction,
) -> HashSet<PaymentHash> {
    htlcs.filter(|htlc| htlc.direction == direction).map(|htlc| htlc.payment_hash).collect()
}

/// Whether the commitment with the HTLCs `next` drops that one without collecting it.
pub(crate) fn is_refunded(htlc: &Htlc, signed: &[Htlc], next: &[Htlc], collected: &[Preimage]) -> bool {
    htlc.direction == Direction::Received
        && count(next, htlc) < count(signed, htlc)
        && !collected.iter().any(|preimage| preimage.hash() == htlc.payment_hash)
}

fn count(htlcs: &[Htlc], htlc: &Htlc) -> usize {
    htlcs.iter().filter(|other| *other == htlc).count()
}

impl Contested {
    pub fn insert(&mut self, saved: &ChannelState, known_to_node: &[Htlc]) {
        let mut claimable = hashes(saved.live_htlcs(), Direction::Offered);
        claimable.extend(self.paid.iter().map(Preimage::hash));
        let handled = &claimable | &hashes(known_to_node.iter(), Direction::Received);
        self.by_channel.insert(saved.id, Payments { claimable, handled });
    }

    /// For a channel whose payments LDK would take for failed, though it would send none again.
    pub fn forbid_refunds(&mut self, id: ChannelId, claimable: HashSet<PaymentHash>) {
        self.forbid_refunds_and_repeats(id, claimable, HashSet::new());
    }

    pub fn forbid_refunds_and_repeats(
        &mut self,
        id: ChannelId,
        claimable: HashSet<PaymentHash>,
        handled: HashSet<PaymentHash>,
    ) {
        self.by_channel.insert(id, Payments { claimable, handled });
    }

    pub fn is_empty(&self) -> bool {
        self.by_channel.is_empty() && self.lost.is_empty()
    }

    pub fn remove(&mut self, id: ChannelId) {
        self.by_channel.remove(&id);
    }

    /// An incoming HTLC can outlast the channel that paid for it. Returns whether the channel is contested.
    pub fn pruned(&mut self, id: ChannelId) -> bool {
        let is_paid = |hash: &PaymentHash| self.paid.iter().any(|preimage| preimage.hash() == *hash);
        self.by_channel.get_mut(&id).map(|payments| payments.handled.retain(is_paid)).is_some()
    }

    /// [`objection`](Self::objection), for a channel that signs at once unless there is one.
    pub fn objection_on_adopted(
        &mut self,
        id: LdkChannelId,
        next: &[Htlc],
        preimages: &[Preimage],
    ) -> Option<&'static str> {
        let cause = self.objection(self.adopted.get(&id)?, next, preimages);
        if cause.is_none() {
            self.adopted.insert(id, next.to_vec());
        }
        cause
    }

    /// Why the commitment with the HTLCs `next` must not follow the one with `signed`. `preimages` are of those that
    /// it collects.
    pub fn objection(&self, signed: &[Htlc], next: &[Htlc], preimages: &[Preimage]) -> Option<&'static str> {
        let all = || self.by_channel.values();
        let is_claimable = |hash| self.lost.contains(&hash) || all().any(|it| it.claimable.contains(&hash));
        if signed
            .iter()
            .any(|htlc| is_claimable(htlc.payment_hash) && is_refunded(htlc, signed, next, preimages))
        {
            return Some("the node would refund a payment that the next peer has got or can still claim");
        }
        let is_handled =
            |hash| self.maybe_forwarded.contains(&hash) || all().any(|it| it.handled.contains(&hash));
        let is_sent_again = |htlc: &Htlc| {
            htlc.direction == Direction::Offered
                && is_handled(htlc.payment_hash)
                && count(next, htlc) > count(signed, htlc)
        };
        let cause = "the node would forward a payment that it may have forwarded or refunded before";
        next.iter().any(is_sent_again).then_some(cause)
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
            contested.objection(signed, next, preimages).is_some()
        };
        assert!(objects(&[got(1)], &[], &[]));
        assert!(objects(&[got(1), got(1)], &[got(1)], &[Preimage([3; 32])]));
        assert!(!objects(&[got(1)], &[], &[Preimage([1; 32])]));
        assert!(!objects(&[got(1), got(2), got(3)], &[got(1), sent(3)], &[]));
        assert!(objects(&[], &[sent(1)], &[]));
        assert!(objects(&[], &[sent(2)], &[]));
        assert!(!objects(&[sent(2)], &[sent(2)], &[]));
    }

    #[test]
    fn a_prune_lets_no_paid_forward_be_sent_again() {
        let (id, [paid, other]) = (ChannelId(1), [1, 2].map(|n| htlc(Direction::Offered, n)));
        let mut contested = Contested { paid: vec![Preimage([1; 32])], ..Contested::default() };
        contested.forbid_refunds_and_repeats(
            id,
            HashSet::new(),
            [paid.payment_hash, other.payment_hash].into(),
        );
        assert!(contested.pruned(id));
        assert!(contested.objection(&[], &[paid], &[]).is_some());
        assert!(contested.objection(&[], &[other], &[]).is_none());
    }
}
