//! Which part of the fee wallet is set aside for which HTLCs.
//!
//! [`Ledger::reserve`] is a pure function of the obligations, the wallet, the rates and the height. It goes by
//! confirmed data alone, and is never stored. A transaction may spend its own reservation, and then the surplus.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use channel::ChannelName;
use policy::{HtlcBatch, Prices};

use crate::plan::charges::Charges;
use crate::plan::exposure::{Exposure, RESERVED_PERCENT, Rates, Sums};
use crate::plan::obligations::{Obligation, Obligations, value_sat};

/// The least that beats a rate, and leaves room for a replacement.
const BARE_PERCENT: u64 = 103;
/// A satoshi of margin counts so many times less than one that wins an HTLC.
const MARGIN_DISCOUNT: u64 = 4;
/// An HTLC that is due in so many blocks counts half, since a top-up may come first.
const HALF_WEIGHT_BLOCKS: u64 = 144;

/// The rate at which each HTLC output of a confirmed commitment is reserved for, if at any.
pub(crate) type RatesByOutput = BTreeMap<u32, Prices>;

#[derive(Debug, Default)]
pub(crate) struct Ledger {
    /// Those of the channels that may have claims. The others' are only missing from the surplus.
    pub reservations: BTreeMap<ChannelName, Reservation>,
    pub reserved_sat: u64,
    pub surplus_sat: u64,
    /// What the HTLCs would need of that at the stress rate.
    pub cushion_sat: u64,
    /// What small, distant HTLCs would need of the rest.
    pub for_orders_sat: u64,
    /// Some HTLC has less than its whole reservation.
    pub is_short: bool,
    /// The wallet holds less than all of the above.
    pub lacks_cover: bool,
}

/// What is set aside for one channel.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Reservation {
    pub close_sat: u64,
    pub claims_sat: u64,
    pub outputs: RatesByOutput,
}

/// A channel's reservation, as it grows.
struct Account<'a> {
    channel: &'a Obligations,
    /// The worthwhile HTLCs, each with the rate that it has been given.
    htlcs: Vec<(&'a Obligation, Option<Prices>)>,
    overheads_sat: BTreeMap<HtlcBatch, u64>,
    close_sat: u64,
    claims_sat: u64,
}

impl<'a> Account<'a> {
    fn new(channel: &'a Obligations, rates: Rates) -> Self {
        let htlcs = channel.worthwhile(rates.least).map(|htlc| (htlc, None)).collect();
        Self { channel, htlcs, overheads_sat: BTreeMap::new(), close_sat: 0, claims_sat: 0 }
    }

    fn total_sat(&self) -> u64 {
        self.close_sat + self.claims_sat
    }

    /// Gives one HTLC this rate, if that is more than it has and what is `left` pays for it.
    fn raise(&mut self, place: usize, prices: Prices, left_sat: &mut u64) {
        let (htlc, had) = self.htlcs[place];
        if had >= Some(prices) {
            return;
        }
        let (batch, alone_sat) = (htlc.batch(), prices.claim_sat(htlc.sat, false));
        let had_overhead_sat = self.overheads_sat.get(&batch).copied().unwrap_or(0);
        let overhead_sat = had_overhead_sat.max(prices.claim_sat(htlc.sat, true) - alone_sat);
        let had_sat = had.map_or(0, |had| had.claim_sat(htlc.sat, false)) + had_overhead_sat;
        let claims_sat = self.claims_sat + alone_sat + overhead_sat - had_sat;
        let close_sat = self.close_sat.max(self.channel.close_sat(prices));
        if let Some(rest_sat) = (*left_sat + self.total_sat()).checked_sub(close_sat + claims_sat) {
            self.overheads_sat.insert(batch, overhead_sat);
            self.htlcs[place].1 = Some(prices);
            (self.close_sat, self.claims_sat, *left_sat) = (close_sat, claims_sat, rest_sat);
        }
    }

    /// Puts the HTLCs in the order in which they are to be reserved for, and gives each one's value over its cost.
    /// The first ones have to pay for the close, so they all count as the best run of them does.
    fn rank(&mut self, prices: Prices, height: u32) -> Vec<u64> {
        let weighed = |htlc: &Obligation| {
            let blocks_left = u64::from(htlc.expiry.saturating_sub(height));
            htlc.sat.saturating_mul(1000 * HALF_WEIGHT_BLOCKS) / (HALF_WEIGHT_BLOCKS + blocks_left)
        };
        self.htlcs.sort_by_key(|(htlc, _)| Reverse(weighed(htlc)));
        let mut batches = BTreeSet::new();
        let (mut value, mut cost_sat, mut best) = (0_u64, self.channel.close_sat(prices), 0);
        let mut merits = Vec::with_capacity(self.htlcs.len());
        for (htlc, _) in &self.htlcs {
            let claim_sat = prices.claim_sat(htlc.sat, batches.insert(htlc.batch())).max(1);
            (value, cost_sat) = (value.saturating_add(weighed(htlc)), cost_sat + claim_sat);
            best = best.max(value / cost_sat);
            merits.push((htlc.batch(), weighed(htlc) / claim_sat));
        }
        // Likewise, none goes before the one that pays for its transaction.
        let mut openers = BTreeMap::new();
        merits
            .into_iter()
            .map(|(batch, merit)| merit.min(*openers.entry(batch).or_insert(merit)).min(best))
            .collect()
    }

    /// The wallet may have run out before the channel had enough HTLCs to repay its close.
    fn gains(&self, prices: Prices) -> bool {
        let mut chosen = Vec::from_iter(self.htlcs.iter().filter_map(|(htlc, rate)| rate.map(|_| *htlc)));
        chosen.sort_by_key(|htlc| htlc.batch());
        value_sat(chosen.iter().copied()) > self.channel.cost_sat(prices, chosen.iter().copied())
    }

    fn into_reservation(self) -> Reservation {
        let outputs = self.htlcs.iter().filter_map(|(htlc, rate)| htlc.vout.zip(*rate)).collect();
        Reservation { close_sat: self.close_sat, claims_sat: self.claims_sat, outputs }
    }
}

/// The rates by which an HTLC gets to its whole reservation, each with its merit. The first may well win it, and the
/// others only insure it. So a large HTLC gets its margin before a small one gets anything, but not before its equal.
fn steps_up(Rates { going, least, .. }: Rates, merit: u64) -> [(Prices, u64); 4] {
    let if_risen = merit / 2 / going.sat_per_kwu.div_ceil(least.sat_per_kwu.max(1)).max(1);
    [
        (least.times_percent(BARE_PERCENT), merit),
        (least.times_percent(RESERVED_PERCENT), merit / MARGIN_DISCOUNT),
        (going.times_percent(BARE_PERCENT), if_risen),
        (going.times_percent(RESERVED_PERCENT), if_risen / MARGIN_DISCOUNT),
    ]
}

impl Ledger {
    pub fn reserve(exposure: &Exposure, charges: &Charges, held_sat: u64, height: u32) -> Self {
        let Sums { reserved_sat: wanted_sat, cushion_sat, .. } = exposure.sums();
        let (reservations, left_sat) = match held_sat.checked_sub(wanted_sat) {
            Some(left_sat) => (Self::in_full(exposure), left_sat),
            None => Self::ration(exposure, charges, held_sat, height),
        };
        let (upstream_sat, for_orders_sat) = (exposure.reserved_upstream_sat(), exposure.for_orders_sat());
        let surplus_sat = left_sat.saturating_sub(upstream_sat);
        Self {
            reservations,
            reserved_sat: held_sat - surplus_sat,
            surplus_sat,
            cushion_sat,
            for_orders_sat,
            is_short: held_sat < wanted_sat,
            lacks_cover: held_sat < wanted_sat + upstream_sat + cushion_sat + for_orders_sat,
        }
    }

    /// With enough for all, the open channels need not be looked at.
    fn in_full(exposure: &Exposure) -> BTreeMap<ChannelName, Reservation> {
        let (rates, mut left_sat) = (exposure.rates(), exposure.sums().reserved_sat);
        let reserve = |(id, channel)| {
            let mut account = Account::new(channel, rates);
            (0..account.htlcs.len()).for_each(|place| account.raise(place, rates.reserved(), &mut left_sat));
            (id, account.into_reservation())
        };
        exposure.closing().map(reserve).collect()
    }

    /// Greedily, by value over cost: first within each node's share, and then with what they all leave. Returns what is left too.
    fn ration(
        exposure: &Exposure,
        charges: &Charges,
        mut left_sat: u64,
        height: u32,
    ) -> (BTreeMap<ChannelName, Reservation>, u64) {
        let rates = exposure.rates();
        let mut accounts =
            Vec::from_iter(exposure.channels().map(|(id, channel)| (id, Account::new(channel, rates))));
        let mut steps = Vec::new();
        for (number, (_, account)) in accounts.iter_mut().enumerate() {
            for (place, merit) in account.rank(rates.least, height).into_iter().enumerate() {
                steps.extend(
                    steps_up(rates, merit).map(|(prices, merit)| (Reverse(merit), prices, number, place)),
                );
            }
        }
        steps.sort_unstable();
        let nodes = exposure.nodes();
        if nodes.len() > 1 {
            let mut parts = charges
                .divide(left_sat, nodes.iter().map(|(id, node)| (*id, node.sums.reserved_sat)).collect());
            left_sat -= parts.values().sum::<u64>();
            for &(_, prices, number, place) in &steps {
                let (id, account) = &mut accounts[number];
                account.raise(place, prices, parts.entry(id.node).or_default());
            }
            left_sat += parts.values().sum::<u64>();
        }
        for (_, prices, number, place) in steps {
            accounts[number].1.raise(place, prices, &mut left_sat);
        }
        let mut kept = BTreeMap::new();
        for (id, account) in accounts {
            if account.gains(rates.least) {
                kept.insert(id, account);
            } else {
                left_sat += account.total_sat();
            }
        }
        let closing =
            exposure.closing().filter_map(|(id, _)| Some((id, kept.remove(&id)?.into_reservation())));
        (closing.collect(), left_sat)
    }

    /// `None` unless some of the channel's HTLCs may have to be left out of its transactions.
    pub fn rationed(&self, id: ChannelName) -> Option<&RatesByOutput> {
        self.reservations.get(&id).filter(|_| self.is_short).map(|reservation| &reservation.outputs)
    }
}
