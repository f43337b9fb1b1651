//! Going on chain early, when more HTLCs near their expiry than the usual lead has room for.

use std::collections::BTreeMap;

use bitcoin::Weight;
use channel::{Direction, Htlc, commitment_weight};
use policy::Prices;
use signer::onchain::HtlcClaim;

use crate::plan::deadlines::RECEIVED_LEAD;
use crate::plan::obligations::{Close, Obligations, Title};

/// What we count on getting of each block.
const ROOM_PER_BLOCK: Weight = Weight::from_wu(2_000_000);
/// So many blocks of claims fit in the usual lead, beside its margins.
const BLOCKS_IN_LEAD: u64 = 3;
/// Bounds how much sooner one peer's flood closes the channel of another that is away.
const MAX_EXTRA_LEAD: u64 = 72;

/// The weight that has to confirm before each expiry, for the HTLCs whose preimages we hold.
#[derive(Default)]
pub(crate) struct Crowd(BTreeMap<u32, Weight>);

/// From this height, a received HTLC that expires no later than this calls for a close.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rush {
    height: u32,
    last_expiry: u32,
}

impl Crowd {
    /// Adds a channel, or takes it away.
    pub fn count(&mut self, channel: &Obligations, change: fn(u64, u64) -> u64) {
        let Close::Unconfirmed { outputs, .. } = channel.close else { return };
        let expiries =
            channel.htlcs.iter().filter(|htlc| htlc.title == Title::Earned).map(|htlc| htlc.expiry);
        let close = expiries
            .clone()
            .min()
            .map(|first| (first, commitment_weight(outputs).to_wu() + Prices::CHILD_WU));
        for (expiry, wu) in expiries.map(|expiry| (expiry, HtlcClaim::MAX_WEIGHT.to_wu())).chain(close) {
            let sum = change(self.0.remove(&expiry).map_or(0, Weight::to_wu), wu);
            self.0.extend((sum > 0).then_some((expiry, Weight::from_wu(sum))));
        }
    }

    /// The room is shared with so many clusters, this one included.
    pub fn rush(&self, height: u32, clusters: u64) -> Option<Rush> {
        let (mut ahead, mut rush) = (Weight::ZERO, None);
        for (&expiry, &weight) in &self.0 {
            ahead += weight * clusters;
            let blocks = ahead.to_wu().div_ceil(ROOM_PER_BLOCK.to_wu());
            let extra_lead = blocks.saturating_sub(BLOCKS_IN_LEAD).min(MAX_EXTRA_LEAD) as u32;
            if extra_lead > 0 && expiry <= height + RECEIVED_LEAD + extra_lead {
                rush = Some(Rush { height, last_expiry: expiry });
            }
        }
        rush
    }
}

impl Rush {
    /// Brings forward the height at which an HTLC calls for a close.
    pub fn hasten(self, due: u32, htlc: &Htlc) -> u32 {
        let is_in_crowd = htlc.direction == Direction::Received && htlc.cltv_expiry <= self.last_expiry;
        if is_in_crowd { due.min(self.height) } else { due }
    }
}
