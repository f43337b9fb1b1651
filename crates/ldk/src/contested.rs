//! Payments of which the cluster knows more than LDK, because they passed over a channel that LDK is behind on.

use std::collections::{HashMap, HashSet};

use bitcoin::secp256k1::PublicKey;
use channel::{ChannelId, ChannelState, Direction, Htlc, PaymentHash, Preimage};

use crate::{
    Notice,
    convert::{LdkChannelId, LdkName},
    desk::Desk,
    losses::KeysId,
};

#[derive(Default)]
pub(crate) struct Contested {
    by_channel: HashMap<ChannelId, Payments>,
    /// What the cluster held at the start for incoming HTLCs. Nothing says which channel paid for each.
    pub paid: Vec<Preimage>,
    /// The channels with a [loss](crate::losses) that may have carried an incoming HTLC.
    pub lost: HashMap<KeysId, Carried>,
    /// The channels whose next commitment is waiting for a doubt to end.
    pub held: HashSet<LdkName>,
}

pub(crate) struct Carried {
    pub hashes: HashSet<PaymentHash>,
    /// `None` if LDK no longer tells.
    pub peer: Option<PublicKey>,
    pub channel: Option<LdkChannelId>,
    pub is_proven: bool,
}

/// What the next commitment on a channel with `peer` does.
struct Change {
    peer: Option<PublicKey>,
    refunded: HashSet<PaymentHash>,
    sent: HashSet<PaymentHash>,
}

impl Change {
    fn new(peer: Option<PublicKey>, signed: &[Htlc], next: &[Htlc], preimages: &[Preimage]) -> Self {
        let refunded = signed.iter().filter(|htlc| is_refunded(htlc, signed, next, preimages));
        let sent = hashes(next.iter().filter(|it| count(next, it) > count(signed, it)), Direction::Offered);
        Self { peer, refunded: hashes(refunded, Direction::Received), sent }
    }

    fn refunds(&self, carried: &Carried) -> bool {
        !carried.hashes.is_disjoint(&self.refunded)
    }

    /// The onion names the next peer, and LDK picks any channel with that.
    fn repeats(&self, carried: &Carried) -> bool {
        carried.peer.zip(self.peer).is_none_or(|(one, other)| one == other)
            && !carried.hashes.is_disjoint(&self.sent)
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Objection {
    /// The channel has to close.
    Proven(&'static str),
    /// It has to wait.
    InDoubt,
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

    /// Why the commitment with the HTLCs `next` must not follow the one with `signed`, on a channel with `peer`.
    /// `preimages` are of those that it collects.
    pub fn objection(
        &self,
        peer: Option<PublicKey>,
        signed: &[Htlc],
        next: &[Htlc],
        preimages: &[Preimage],
    ) -> Option<Objection> {
        if self.is_empty() {
            return None;
        }
        let change = Change::new(peer, signed, next, preimages);
        let (refunds, repeats) = (|it: &Carried| change.refunds(it), |it: &Carried| change.repeats(it));
        let (known, proven) = (|| self.by_channel.values(), || self.lost.values().filter(|it| it.is_proven));
        if known().any(|it| !it.claimable.is_disjoint(&change.refunded)) || proven().any(refunds) {
            let cause = "the node would refund a payment that the next peer has got or can still claim";
            return Some(Objection::Proven(cause));
        }
        if known().any(|it| !it.handled.is_disjoint(&change.sent)) || proven().any(repeats) {
            let cause = "the node would forward a payment that it may have forwarded or refunded before";
            return Some(Objection::Proven(cause));
        }
        self.lost.values().any(|it| refunds(it) || repeats(it)).then_some(Objection::InDoubt)
    }
}

impl Desk {
    /// [`Contested::objection`]. If the channel has to wait, LDK is made to ask again whenever a doubt ends.
    pub fn objection(
        &self,
        name: impl FnOnce() -> Option<LdkName>,
        signed: &[Htlc],
        next: &[Htlc],
        preimages: &[Preimage],
    ) -> Option<Objection> {
        let mut contested = self.contested.lock();
        if contested.is_empty() && contested.held.is_empty() {
            return None;
        }
        let name = name();
        let peer = name.as_ref().and_then(|name| self.directory.lock().peer_of(name));
        let objection = contested.objection(peer, signed, next, preimages);
        let Some(name) = name else { return objection };
        if objection != Some(Objection::InDoubt) {
            contested.held.remove(&name);
        } else if contested.held.insert(name.clone()) {
            let change = Change::new(peer, signed, next, preimages);
            let awaited = contested.lost.values().filter(|it| change.refunds(it) || change.repeats(it));
            let mut awaited: Vec<_> = awaited.filter_map(|it| Some(it.channel?.to_string())).collect();
            awaited.sort_unstable();
            let text = format!(
                "channel {} is held up, because it would refund or forward a payment that a channel in doubt may \
                 have carried since the backup: have every peer connect, or force-close it. In doubt: {}",
                name.0,
                awaited.join(", ")
            );
            self.news.tell(Notice::Alarm { text });
        }
        objection
    }

    pub fn refuse_adopted(&self, name: &LdkName, cause: &str) {
        self.news.tell_ended(name.clone(), |channel| Notice::Refused { channel, cause: cause.to_owned() });
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::{Secp256k1, SecretKey};

    use super::*;
    use crate::samples::{holder, htlc, state, theirs};

    #[test]
    fn a_contested_payment_may_be_collected_but_neither_refunded_nor_sent_again() {
        let (sent, got) = (|n| htlc(Direction::Offered, n), |n| htlc(Direction::Received, n));
        let mut contested = Contested::default();
        contested.insert(&state(holder(1, 1), &[theirs(1, &[sent(1)])]), &[got(2)]);
        let objects = |signed: &[Htlc], next: &[Htlc], preimages: &[Preimage]| {
            contested.objection(None, signed, next, preimages).is_some()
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
    fn a_doubt_holds_up_and_a_proof_forbids_any_refund_and_a_forward_to_the_same_peer() {
        let [c, d] = [1, 2].map(|n| SecretKey::from_slice(&[n; 32]).unwrap().public_key(&Secp256k1::new()));
        let (sent, got) = ([htlc(Direction::Offered, 1)], [htlc(Direction::Received, 1)]);
        for is_proven in [false, true] {
            let carried =
                Carried { hashes: [got[0].payment_hash].into(), peer: Some(c), channel: None, is_proven };
            let contested = Contested { lost: [([0; 32], carried)].into(), ..Contested::default() };
            let is_final = |peer, signed: &[Htlc], next: &[Htlc]| {
                contested.objection(peer, signed, next, &[]).map(|it| it != Objection::InDoubt)
            };
            assert_eq!(is_final(Some(d), &got, &[]), Some(is_proven));
            assert_eq!(is_final(Some(c), &[], &sent), Some(is_proven));
            assert_eq!(is_final(None, &[], &sent), Some(is_proven));
            assert_eq!(is_final(Some(d), &[], &sent), None);
        }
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
        assert!(contested.objection(None, &[], &[paid], &[]).is_some());
        assert!(contested.objection(None, &[], &[other], &[]).is_none());
    }
}
