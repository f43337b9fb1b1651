//! Which channels a preimage would earn money on.

use std::{
    collections::{HashMap, HashSet},
    mem,
};

use channel::{ChannelId, Commitment, Direction, PaymentHash};

/// The HTLCs that we receive. They enter our commitment first and leave it last, so that is all it follows.
#[derive(Default)]
pub(crate) struct Inbound {
    by_channel: HashMap<ChannelId, HashSet<PaymentHash>>,
    /// The channels with each hash, and whether they have yet to be sent the preimage.
    by_hash: HashMap<PaymentHash, HashMap<ChannelId, bool>>,
}

impl Inbound {
    /// Takes note of a channel's newest commitment of ours, or of its end.
    pub fn follow(&mut self, id: ChannelId, ours: Option<&Commitment>) {
        let htlcs = ours.iter().flat_map(|commitment| commitment.htlcs.iter());
        let received = htlcs.filter(|htlc| htlc.direction == Direction::Received);
        let now: HashSet<_> = received.map(|htlc| htlc.payment_hash).collect();
        let before = self.by_channel.remove(&id).unwrap_or_default();
        for hash in before.difference(&now) {
            if let Some(channels) = self.by_hash.get_mut(hash)
                && channels.remove(&id).is_some()
                && channels.is_empty()
            {
                self.by_hash.remove(hash);
            }
        }
        for hash in now.difference(&before) {
            self.by_hash.entry(*hash).or_default().insert(id, true);
        }
        if !now.is_empty() {
            self.by_channel.insert(id, now);
        }
    }

    pub fn channels_with(&self, hash: &PaymentHash) -> impl Iterator<Item = &ChannelId> {
        self.by_hash.get(hash).into_iter().flat_map(HashMap::keys)
    }

    /// Those that have yet to be sent the preimage.
    pub fn waiting_for(&self, hash: &PaymentHash) -> Vec<ChannelId> {
        self.by_hash
            .get(hash)
            .into_iter()
            .flatten()
            .filter_map(|(id, is_waiting)| is_waiting.then_some(*id))
            .collect()
    }

    /// LDK repeats preimages with every retry, so each channel is returned only once.
    pub fn take_waiting(&mut self, hash: &PaymentHash) -> HashSet<ChannelId> {
        let channels = self.by_hash.get_mut(hash).into_iter().flatten();
        channels.filter_map(|(id, is_waiting)| mem::take(is_waiting).then_some(*id)).collect()
    }

    /// The cluster did not take the preimage, perhaps because the HTLC was not saved yet.
    pub fn wait_again(&mut self, id: ChannelId, hash: PaymentHash) {
        if let Some(is_waiting) = self.by_hash.get_mut(&hash).and_then(|channels| channels.get_mut(&id)) {
            *is_waiting = true;
        }
    }

    /// The node claims with the preimage. An HTLC that came after it sets no deadline until it is saved again.
    pub fn claim(&mut self, hash: &PaymentHash) {
        self.by_hash.get_mut(hash).into_iter().flatten().for_each(|(_, is_waiting)| *is_waiting = true);
    }
}

#[cfg(test)]
mod tests {
    use channel::Htlc;

    use super::*;

    const HASH: PaymentHash = PaymentHash([1; 32]);

    fn holding(direction: Direction) -> Commitment {
        let htlcs = vec![Htlc { direction, amount_msat: 1_000_000, payment_hash: HASH, cltv_expiry: 9 }];
        Commitment { number: 1, to_holder_sat: 0, to_counterparty_sat: 0, fee_sat: 0, htlcs: htlcs.into() }
    }

    #[test]
    fn a_preimage_goes_once_to_each_channel_that_pays_us_for_it() {
        let (mut inbound, [first, second, outgoing]) = (Inbound::default(), [1, 2, 3].map(ChannelId));
        inbound.follow(first, Some(&holding(Direction::Received)));
        inbound.follow(second, Some(&holding(Direction::Received)));
        inbound.follow(outgoing, Some(&holding(Direction::Offered)));
        assert_eq!(inbound.take_waiting(&HASH), [first, second].into());
        inbound.follow(first, Some(&holding(Direction::Received)));
        assert_eq!(inbound.take_waiting(&HASH), [].into());
        inbound.wait_again(second, HASH);
        assert_eq!(inbound.take_waiting(&HASH), [second].into());
    }

    #[test]
    fn nothing_is_kept_of_an_htlc_that_has_gone() {
        let (mut inbound, id) = (Inbound::default(), ChannelId(1));
        inbound.follow(id, Some(&holding(Direction::Received)));
        inbound.follow(id, None);
        inbound.wait_again(id, HASH);
        assert!(inbound.by_hash.is_empty() && inbound.by_channel.is_empty());
    }
}
