//! Running sums for the HTLCs that need no fee for a day, so that no ledger has to visit their channels.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use channel::NodeId;
use policy::Prices;

use crate::plan::exposure::{BARE_PERCENT, Rates};
use crate::plan::obligations::{Close, Obligations};
use crate::tracker::deadlines::LEISURELY;

/// At this rate a cost is a weight.
const BY_WEIGHT: Prices = Prices { sat_per_kwu: 1000 };

#[derive(Default)]
pub(crate) struct Distant {
    /// By node, by the day of the expiry, and by value over weight to within a fifth.
    lots: BTreeMap<(NodeId, u32, i32), Lot>,
    /// What just wins them all, at the least rate and at the going rate.
    bare_sat: [u64; 2],
}

/// Claims that are about as well worth their fee. Each is an HTLC, or a close with the HTLCs that best repay it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lot {
    pub claims: u64,
    pub value_sat: u64,
    wu: u64,
    /// What the commitments pay themselves.
    own_fee_sat: u64,
}

impl Lot {
    pub fn cost_sat(&self, prices: Prices) -> u64 {
        prices.fee_sat(self.wu).saturating_sub(self.own_fee_sat)
    }

    fn apply(self, change: fn(u64, u64) -> u64, other: Self) -> Self {
        Self {
            claims: change(self.claims, other.claims),
            value_sat: change(self.value_sat, other.value_sat),
            wu: change(self.wu, other.wu),
            own_fee_sat: change(self.own_fee_sat, other.own_fee_sat),
        }
    }

    fn density(&self) -> f64 {
        self.value_sat as f64 / self.wu as f64
    }

    /// Those of one channel, with their expiries.
    fn of(channel: &Obligations) -> Vec<(u32, Self)> {
        let mut ours = Vec::from_iter(channel.htlcs.iter().filter(|htlc| htlc.is_ours()));
        ours.sort_by_key(|htlc| Reverse(htlc.sat));
        let (mut lots, mut batches) = (Vec::<(u32, Self)>::new(), BTreeSet::new());
        for htlc in ours {
            let wu = BY_WEIGHT.claim_sat(u64::MAX, batches.insert(htlc.batch()));
            let lot = Self { claims: 1, value_sat: htlc.sat, wu, own_fee_sat: 0 };
            match (&mut lots[..], channel.close) {
                ([], Close::Unconfirmed { outputs, own_fee_sat, .. }) => lots
                    .push((htlc.expiry, Self { wu: wu + BY_WEIGHT.close_sat(outputs), own_fee_sat, ..lot })),
                // None is worth more than the one that pays for its close or its transaction.
                ([.., (_, last)], _) if lot.density() > last.density() => {
                    *last = last.apply(|sum, part| sum + part, Self { claims: 0, ..lot })
                }
                _ => lots.push((htlc.expiry, lot)),
            }
        }
        lots
    }
}

impl Distant {
    /// Adds a channel, or takes it away.
    pub fn count(&mut self, node: NodeId, channel: &Obligations, rates: Rates, change: fn(u64, u64) -> u64) {
        for (expiry, lot) in Lot::of(channel) {
            let key = (node, expiry / LEISURELY, (lot.density().log2() * 4.0) as i32);
            let sum = self.lots.remove(&key).unwrap_or_default().apply(change, lot);
            self.lots.extend((sum.claims > 0).then_some((key, sum)));
        }
        self.price(channel, rates, change);
    }

    fn price(&mut self, channel: &Obligations, rates: Rates, change: fn(u64, u64) -> u64) {
        let bare_sat = |prices: Prices| channel.defence_sat(prices, prices.times_percent(BARE_PERCENT));
        let least_sat = bare_sat(rates.least);
        let going_sat = if rates.going == rates.least { least_sat } else { bare_sat(rates.going) };
        self.bare_sat = [change(self.bare_sat[0], least_sat), change(self.bare_sat[1], going_sat)];
    }

    pub fn set_rates<'a>(&mut self, channels: impl Iterator<Item = &'a Obligations>, rates: Rates) {
        self.bare_sat = [0; 2];
        channels.for_each(|channel| self.price(channel, rates, |sum, part| sum + part));
    }

    /// With which they are still won at today's rates.
    pub fn bare_sat(&self) -> u64 {
        self.bare_sat[0].max(self.bare_sat[1])
    }

    /// Each with its node, and about when it expires.
    pub fn lots(&self) -> impl Iterator<Item = (NodeId, u32, Lot)> {
        self.lots
            .iter()
            .map(|((node, day, _), lot)| (*node, (day * LEISURELY).saturating_add(LEISURELY / 2), *lot))
    }
}
