//! Incoming HTLCs that must not be refunded: those that the node [collects](crate::payments::collecting), and those whose
//! preimages the cluster had when the node started from a store that may be a backup.
//!
//! Since the backup the node may have claimed one, or paid for it on a channel that is now pruned. Neither moves the
//! HTLC's own channel on while its peer is away, so nothing shows the store to be old.

use std::collections::{HashMap, HashSet};

use bitcoin::hex::DisplayHex;
use channel::{ChannelId, Direction, Htlc, PaymentHash, Preimage};

use crate::node_store::Store;

/// Its keys are payment hashes. A store that has moved into the cluster counts as current after its first start.
const NAMESPACE: &str = "quorumwatch_earned";

#[derive(Default)]
pub(crate) struct Earned {
    /// By the HTLC and not by its hash, or a payer could close any channel by sending a known hash over it.
    htlcs: HashMap<ChannelId, Vec<Htlc>>,
    /// Those that a pruned channel may have carried, while LDK takes them for waiting.
    forwarded: HashSet<PaymentHash>,
}

impl Earned {
    pub fn insert(&mut self, id: ChannelId, live: impl Iterator<Item = Htlc>, paid: &HashSet<PaymentHash>) {
        live.filter(|htlc| htlc.direction == Direction::Received && paid.contains(&htlc.payment_hash))
            .for_each(|htlc| self.add(id, htlc));
    }

    pub fn add(&mut self, id: ChannelId, htlc: Htlc) {
        self.htlcs.entry(id).or_default().push(htlc);
    }

    pub fn has(&self, id: ChannelId, htlc: &Htlc) -> bool {
        self.htlcs.get(&id).is_some_and(|htlcs| htlcs.contains(htlc))
    }

    /// Undoes one `add`.
    pub fn remove(&mut self, id: ChannelId, htlc: &Htlc) {
        let Some(htlcs) = self.htlcs.get_mut(&id) else { return };
        htlcs.iter().position(|other| other == htlc).map(|place| htlcs.remove(place));
        if htlcs.is_empty() {
            self.forget(id);
        }
    }

    pub fn forbid_forwards(&mut self, hashes: HashSet<PaymentHash>) {
        self.forwarded = hashes;
    }

    pub fn is_empty(&self) -> bool {
        self.htlcs.is_empty()
    }

    pub fn may_object_on(&self, id: ChannelId) -> bool {
        self.htlcs.contains_key(&id) || !self.forwarded.is_empty()
    }

    /// None of them is on that channel any more.
    pub fn forget(&mut self, id: ChannelId) {
        self.htlcs.remove(&id);
        if self.is_empty() {
            self.forwarded.clear();
        }
    }

    /// Why the commitment with the HTLCs `next` must not follow the one with `signed`.
    pub fn objection(
        &mut self,
        id: ChannelId,
        signed: &[Htlc],
        next: &[Htlc],
        collected: &[Preimage],
    ) -> Option<&'static str> {
        let count = |htlcs: &[Htlc], htlc: &Htlc| htlcs.iter().filter(|other| *other == htlc).count();
        let is_repeat = |htlc: &Htlc| {
            htlc.direction == Direction::Offered
                && self.forwarded.contains(&htlc.payment_hash)
                && count(next, htlc) > count(signed, htlc)
        };
        if next.iter().any(is_repeat) {
            return Some("the node would forward a payment that it may have paid for before");
        }
        let earned = self.htlcs.get_mut(&id)?;
        let is_collected =
            |htlc: &Htlc| collected.iter().any(|preimage| preimage.hash() == htlc.payment_hash);
        let is_refunded =
            earned.iter().any(|htlc| count(next, htlc) < count(signed, htlc) && !is_collected(htlc));
        earned.retain(|htlc| signed.contains(htlc) || next.contains(htlc));
        if earned.is_empty() {
            self.forget(id);
        }
        is_refunded.then_some("the node would refund a payment that it may have claimed or paid for")
    }
}

/// Adds `new` to the hashes of earlier starts, and returns those that are still `incoming`.
pub(crate) fn carry_over(
    store: &Store,
    new: HashSet<PaymentHash>,
    incoming: &HashSet<PaymentHash>,
) -> Result<HashSet<PaymentHash>, String> {
    let decode = |_: &str, bytes: &[u8]| {
        bytes.try_into().map(PaymentHash).map_err(|_| "it is not 32 bytes long".to_owned())
    };
    let earlier: HashSet<_> = store.read_all(NAMESPACE, decode)?.into_iter().collect();
    for hash in earlier.difference(incoming) {
        store.remove(NAMESPACE, &hash.0.to_lower_hex_string());
    }
    for hash in new.difference(&earlier) {
        store.write(NAMESPACE, &hash.0.to_lower_hex_string(), hash.0.to_vec());
    }
    Ok(&(&earlier & incoming) | &new)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::htlc;

    #[test]
    fn only_the_htlc_that_was_there_at_the_start_is_not_refunded() {
        let (id, other, got) = (ChannelId(1), ChannelId(2), htlc(Direction::Received, 1));
        let mut earned = Earned::default();
        earned.insert(id, [got].into_iter(), &[got.payment_hash].into());
        assert!(earned.objection(id, &[got], &[], &[]).is_some());
        assert!(earned.objection(other, &[got], &[], &[]).is_none());
        assert!(earned.objection(id, &[got], &[], &[Preimage([1; 32])]).is_none());
        assert!(earned.objection(id, &[], &[], &[]).is_none());
        assert!(earned.objection(id, &[got], &[], &[]).is_none());
    }

    #[test]
    fn one_that_may_have_been_forwarded_is_not_sent_again_while_it_lasts() {
        let [got, sent] = [Direction::Received, Direction::Offered].map(|direction| htlc(direction, 1));
        let (mut earned, [incoming, outgoing]) = (Earned::default(), [1, 2].map(ChannelId));
        earned.insert(incoming, [got].into_iter(), &[got.payment_hash].into());
        assert!(earned.objection(outgoing, &[], &[sent], &[]).is_none());
        earned.forbid_forwards([got.payment_hash].into());
        assert!(earned.objection(outgoing, &[], &[sent], &[]).is_some());
        assert!(earned.objection(outgoing, &[sent], &[sent], &[]).is_none());
        earned.forget(incoming);
        assert!(earned.objection(outgoing, &[], &[sent], &[]).is_none());
    }
}
