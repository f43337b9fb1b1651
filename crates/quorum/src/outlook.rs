//! What the writer asks the replicas, to decide whether a forward could be defended on chain.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, DUST_SAT, Direction, Htlc, NodeId, PaymentHash};
use policy::{HtlcBatch, Prices};
use smallvec::SmallVec;

use crate::Epoch;

/// The start of a payment hash. A payer who makes two collide gains no more than by using one hash twice.
pub type HashPrefix = u64;

pub fn prefix(hash: &PaymentHash) -> HashPrefix {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Inquiry {
    /// With how far the asker has read the list of closed channels of this run of the replica.
    Outlook { run: u64, read: u64 },
    /// Whether any channel of the asker's has received an HTLC with one of these hashes.
    Incoming(Vec<HashPrefix>),
    /// The hashes of the HTLCs that the asker's channels have received, in order from this one on.
    Received { epoch: Epoch, first: HashPrefix },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Insight {
    Outlook(Box<Outlook>),
    /// For each hash.
    Incoming(Vec<bool>),
    /// With the first that did not fit.
    Received {
        hashes: Vec<HashPrefix>,
        next: Option<HashPrefix>,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outlook {
    pub run: u64,
    /// `None` unless the replica knows which channels are open and what the fee wallet holds.
    pub cover: Option<Cover>,
    /// The next of the asker's channels that are closed or closing, with the hashes of the HTLCs that they received.
    pub closed: Vec<(ChannelName, Vec<HashPrefix>)>,
    /// The places in the list that those follow and reach.
    pub after: u64,
    pub read: u64,
    /// The place of the list's last channel, and how many it has.
    pub end: u64,
    pub closed_channels: u64,
}

/// How the whole fee wallet stands, before it is divided among the nodes.
#[derive(Clone, Debug)]
pub struct WalletMeasure {
    /// Its need is that of the promised closes alone.
    pub common: Cover,
    pub needs: BTreeMap<NodeId, NodeNeed>,
    /// Each node's [`Cover::slots`].
    pub slots: BTreeMap<NodeId, u16>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct NodeNeed {
    pub htlcs_sat: u64,
    /// Its part of what the pending closes cost beyond the promised ones.
    pub closes_sat: u64,
}

impl NodeNeed {
    pub fn total_sat(self) -> u64 {
        self.htlcs_sat + self.closes_sat
    }
}

/// How the fee wallet stands for one node. The other nodes' parts and needs are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cover {
    pub held_sat: u64,
    /// For our HTLCs, and for the closes that are pending or promised.
    pub needed_sat: u64,
    /// The HTLCs' part of that.
    pub htlcs_sat: u64,
    /// What a further close adds to it, which is nothing while every channel's is promised.
    pub close_sat: u64,
    /// What it takes to win at the insured rate. Every sum here goes by it.
    pub prices: Prices,
    /// While stuck claims hold every coin, a smaller HTLC may be unable to pay for replacing one. Otherwise zero.
    pub least_htlc_sat: u64,
    /// The going rate, or [`Cover::LEAST_SAT_VB`] if that is more. A commitment's padding is judged by it.
    pub padding_prices: Prices,
    /// The most that a peer can fill on any one channel of the node.
    pub slots: u16,
    /// The need counts every update that the replica held this long ago.
    pub age_ms: u64,
}

impl Cover {
    /// In a calm, what depends on the going rate allows for this one.
    pub const LEAST_SAT_VB: u32 = 50;

    /// The same, for costs that leave out what peers may add.
    pub fn unpadded(self) -> Self {
        Self { slots: 0, ..self }
    }

    /// Of one channel's forwards whose onward expiries are not known, so that each may take a transaction and a channel
    /// of its own.
    pub fn cost_of_forwards(&self, amounts_sat: impl Iterator<Item = u64>) -> u64 {
        self.cost_of((0..).zip(amounts_sat), [1, usize::MAX])
    }

    /// Of forwards with the expiries and amounts of these, which come in and go out on at most so many channels.
    pub fn cost_of_offers<'a>(&self, htlcs: impl IntoIterator<Item = &'a Htlc>, channels: [usize; 2]) -> u64 {
        self.cost_of(htlcs.into_iter().map(|htlc| (htlc.cltv_expiry, htlc.amount_sat())), channels)
    }

    /// A forward may take both of its channels on chain, but only one of its two HTLCs is ours to claim.
    fn cost_of(&self, forwards: impl Iterator<Item = (u32, u64)>, channels: [usize; 2]) -> u64 {
        let offers = forwards.map(|(expiry, sat)| (HtlcBatch::of(Direction::Offered, expiry, sat), sat));
        let mut offers: SmallVec<[_; 4]> = offers.collect();
        offers.sort_unstable_by_key(|(batch, sat)| (*batch, Reverse(*sat)));
        let outputs = offers.iter().filter(|(_, sat)| *sat >= DUST_SAT).count() as u64;
        let close_sat =
            if offers.is_empty() { 0 } else { self.close_sat + outputs * self.prices.output_sat() };
        let value_sat = offers.iter().fold(0, |sum, (_, sat)| sat.saturating_add(sum));
        let [incoming, onward] = channels.map(|count| count.min(offers.len()) * usize::from(self.slots));
        let onward_sat = close_sat + self.prices.claims_sat(offers.into_iter());
        self.prices.padded_sat(close_sat, incoming.saturating_sub(outputs as usize), value_sat)
            + self.prices.padded_sat(onward_sat, onward, value_sat)
    }

    /// Of a payment to the node with these parts. Each may have come on a channel of its own.
    pub fn cost_of_payment(&self, parts_sat: impl Iterator<Item = u64>) -> u64 {
        let listed = parts_sat.filter(|sat| *sat >= DUST_SAT);
        let cost_sat = |sat| self.close_sat + self.prices.output_sat() + self.prices.claim_sat(sat, true);
        listed.map(|sat| self.prices.padded_sat(cost_sat(sat), self.slots.into(), sat)).sum()
    }

    /// What the wallet must hold to take on this much more.
    pub fn wanted_sat(&self, more_sat: u64) -> u64 {
        self.needed_sat.saturating_add(more_sat)
    }

    pub fn age(&self) -> Duration {
        Duration::from_millis(self.age_ms)
    }
}
