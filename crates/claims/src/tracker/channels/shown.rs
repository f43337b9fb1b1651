//! The preimages that the chain has shown. Each is kept as long as a channel that showed it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use channel::{ChannelName, Direction, Htlc, NodeId, PaymentHash, Preimage};

#[derive(Default)]
pub(crate) struct Shown {
    of_ours: BTreeMap<(PaymentHash, ChannelName), Preimage>,
    /// What a search of whole blocks has found, until the next start. They only defend received HTLCs.
    pub of_strangers: BTreeMap<PaymentHash, Preimage>,
}

impl Shown {
    pub fn insert(&mut self, id: ChannelName, preimage: Preimage) {
        self.of_ours.insert((preimage.hash(), id), preimage);
    }

    pub fn remove(&mut self, id: ChannelName, hash: PaymentHash) {
        self.of_ours.remove(&(hash, id));
    }

    pub fn is_empty(&self) -> bool {
        self.of_ours.is_empty()
    }

    pub fn by_any_channel(&self, hash: PaymentHash) -> Option<&Preimage> {
        self.by(ChannelName::MIN..=ChannelName::MAX, hash).or(self.of_strangers.get(&hash))
    }

    /// Any node's preimage defends a received HTLC, but says nothing of what became of an offered one.
    pub fn for_htlc(&self, node: NodeId, htlc: &Htlc) -> Option<&Preimage> {
        match htlc.direction {
            Direction::Received => self.by_any_channel(htlc.payment_hash),
            Direction::Offered => self.by(node.channels(), htlc.payment_hash),
        }
    }

    fn by(&self, names: RangeInclusive<ChannelName>, hash: PaymentHash) -> Option<&Preimage> {
        self.of_ours.range((hash, *names.start())..=(hash, *names.end())).next().map(|(_, preimage)| preimage)
    }
}
