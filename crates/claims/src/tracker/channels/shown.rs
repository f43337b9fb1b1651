//! The preimages that the chain has shown. Each is kept as long as a channel that showed it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use channel::{ChannelName, Direction, Htlc, NodeId, PaymentHash, Preimage};

#[derive(Default)]
pub(crate) struct Shown {
    of_ours: BTreeMap<(PaymentHash, ChannelName), Preimage>,
    /// What a search of whole blocks and of our channels' other ends has found, until the next start. They only defend received HTLCs.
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

    /// It is public, so it claims any node's output that is there to take. But it closes only its own node's channels.
    pub fn by_any_channel(&self, hash: PaymentHash) -> Option<&Preimage> {
        self.by(ChannelName::MIN..=ChannelName::MAX, hash).or(self.of_strangers.get(&hash))
    }

    /// One that the node's own closes have shown. If the channel that paid a received HTLC onward `may_be_lost`, so
    /// does one that a search has found.
    pub fn for_htlc(&self, node: NodeId, htlc: &Htlc, may_be_lost: bool) -> Option<&Preimage> {
        let may_be_paid_onward = may_be_lost && htlc.direction == Direction::Received;
        let found = || self.of_strangers.get(&htlc.payment_hash).filter(|_| may_be_paid_onward);
        self.by(node.channels(), htlc.payment_hash).or_else(found)
    }

    fn by(&self, names: RangeInclusive<ChannelName>, hash: PaymentHash) -> Option<&Preimage> {
        self.of_ours.range((hash, *names.start())..=(hash, *names.end())).next().map(|(_, preimage)| preimage)
    }
}
