//! Every channel's obligations, with running sums, so that a change costs only the channel that it touches.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;
use std::ops::Range;

use bitcoin::FeeRate;
use channel::{ChannelName, NodeId};
use policy::Prices;
use quorum::Cover;
use rustc_hash::FxHashMap;

use crate::plan::distant::Distant;
use crate::plan::obligations::{Close, Obligations, Title, count_batches, value_sat};
use crate::resolver::rush::Crowd;
use crate::tracker::deadlines::{LEISURELY, RECEIVED_LEAD};

/// A reservation allows for a claim's premium, or for a rise in fees.
pub(crate) const RESERVED_PERCENT: u64 = Prices::TO_WIN_PERCENT;
/// The least that beats a rate, and leaves room for a replacement.
pub(crate) const BARE_PERCENT: u64 = 103;

/// What the next block may ask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Rates {
    pub going: Prices,
    /// What the last block took, if that was less. An estimate lags a fall in fees.
    pub least: Prices,
    /// The highest that admission allows for.
    pub insured: Prices,
    /// What it allows for in a calm, or the going rate if that is more. An HTLC that is pending may have no more.
    pub surely_insured: Prices,
}

impl Rates {
    pub fn reserved(self) -> Prices {
        self.going.times_percent(RESERVED_PERCENT)
    }

    /// What admission goes by.
    pub fn to_win_insured(self) -> Prices {
        self.insured.times_percent(RESERVED_PERCENT)
    }

    /// After a small rise.
    pub fn risen(self) -> FeeRate {
        FeeRate::from_sat_per_kwu(self.stress().times_percent(150).sat_per_kwu)
    }

    /// What closes without HTLCs must leave even the HTLCs that came without room in the wallet.
    pub fn stress(self) -> Prices {
        self.going.max(Prices::at_sat_vb(Cover::LEAST_SAT_VB.into()))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sums {
    pub htlcs: u64,
    pub offered: u64,
    offered_sat: u64,
    /// At the going rate. Every HTLC counts, since a preimage may yet make it ours.
    pub need_sat: u64,
    /// The same as admission counts it, and the virtual bytes that it is for.
    pub worst_sat: u64,
    pub worst_vb: u64,
    /// Of those that are ours, as admission counts it and at the stress rate.
    pub insured_sat: u64,
    pub stress_sat: u64,
    /// What padding could add to that, should the received ones become ours.
    incoming_padding_sat: u64,
    /// How many closes that includes.
    pub closes: u64,
    /// The transactions that they may need in one block, each of which takes a coin.
    pub transactions: u64,
    /// What the ledger reserves if the wallet has enough.
    pub reserved_sat: u64,
    /// The closes that are not worth their HTLCs of ours, and would be worth a received one whose preimage may come.
    incoming_sat: u64,
    /// What the timeouts that blocks have passed over may pay against pins.
    pub against_pins_sat: u64,
}

#[derive(Default)]
pub(crate) struct Exposure {
    /// Only those that have HTLCs.
    channels: FxHashMap<ChannelName, Obligations>,
    /// Those of them that may have claims.
    closing: BTreeSet<ChannelName>,
    /// How many HTLCs of ours have each last block.
    last_blocks: BTreeMap<u32, u64>,
    horizon: u32,
    /// Keeping it in step costs more than all the rest, and only some claims need it. Making it takes as long as a
    /// change of the rates.
    order: OnceCell<Order>,
    rates: Rates,
    sums: Sums,
    /// Only those that have HTLCs.
    nodes: BTreeMap<NodeId, NodeExposure>,
    pub crowd: Crowd,
}

/// The channels by how soon they need a fee.
#[derive(Default)]
struct Order {
    /// By [`first_need`]. Those above the horizon are `distant`, and the others near.
    by_need: BTreeSet<(u32, ChannelName)>,
    distant: Distant,
    /// Those that have HTLCs of ours, by the last block of each.
    by_last_block: BTreeSet<(u32, ChannelName)>,
}

#[derive(Default)]
pub(crate) struct NodeExposure {
    pub sums: Sums,
    /// How many open channels have so many HTLCs, none of which is ours yet.
    upstream: BTreeMap<usize, u64>,
}

impl Sums {
    fn of(channel: &Obligations, rates: Rates) -> Self {
        let htlcs = || channel.htlcs.iter();
        let ours = || htlcs().filter(|htlc| htlc.is_ours());
        let worth_claiming = htlcs().filter(|htlc| rates.going.is_worth_claiming(htlc.sat));
        let worthwhile = channel.worthwhile(rates.least);
        let (reserved_sat, close_sat) =
            (channel.cost_sat(rates.reserved(), worthwhile.clone()), channel.close_sat(rates.reserved()));
        let may_be_incoming = reserved_sat == 0
            && ours().next().is_some()
            && value_sat(htlcs().filter(|htlc| !htlc.is_ours())) > 2 * close_sat;
        let offered = || htlcs().filter(|htlc| htlc.title == Title::Offered);
        let (insured, all_sat) = (rates.to_win_insured(), value_sat(htlcs()));
        let padded_sat = |cost_sat, value_sat| insured.padded_sat(cost_sat, channel.free_slots(), value_sat);
        let admitted_sat = channel.admitted_cost_sat(insured);
        let insured_sat = padded_sat(admitted_sat, value_sat(ours()));
        let closed_sat = admitted_sat.max(channel.close_sat(insured));
        Self {
            htlcs: channel.htlcs.len() as u64,
            offered: offered().count() as u64,
            offered_sat: value_sat(offered()),
            // An HTLC of any size forces the close.
            need_sat: channel.cost_sat(rates.going, worth_claiming).max(channel.close_sat(rates.going)),
            worst_sat: padded_sat(channel.cost_sat(insured, htlcs()), all_sat),
            worst_vb: channel.size_vb(),
            insured_sat,
            incoming_padding_sat: padded_sat(closed_sat, all_sat) - insured_sat.max(closed_sat),
            stress_sat: channel.admitted_cost_sat(rates.stress()),
            closes: u64::from(ours().next().is_some() && matches!(channel.close, Close::Unconfirmed { .. })),
            transactions: count_batches(worthwhile.clone()),
            reserved_sat,
            incoming_sat: if may_be_incoming { close_sat } else { 0 },
            against_pins_sat: value_sat(worthwhile.filter(|htlc| htlc.is_overdue)),
        }
    }

    fn apply(&mut self, change: fn(u64, u64) -> u64, other: Self) {
        *self = Self {
            htlcs: change(self.htlcs, other.htlcs),
            offered: change(self.offered, other.offered),
            offered_sat: change(self.offered_sat, other.offered_sat),
            incoming_padding_sat: change(self.incoming_padding_sat, other.incoming_padding_sat),
            need_sat: change(self.need_sat, other.need_sat),
            worst_sat: change(self.worst_sat, other.worst_sat),
            worst_vb: change(self.worst_vb, other.worst_vb),
            insured_sat: change(self.insured_sat, other.insured_sat),
            stress_sat: change(self.stress_sat, other.stress_sat),
            closes: change(self.closes, other.closes),
            transactions: change(self.transactions, other.transactions),
            reserved_sat: change(self.reserved_sat, other.reserved_sat),
            incoming_sat: change(self.incoming_sat, other.incoming_sat),
            against_pins_sat: change(self.against_pins_sat, other.against_pins_sat),
        };
    }
}

/// The first expiry, or zero if the channel may need a fee at once.
fn first_need(channel: &Obligations, is_closing: bool) -> u32 {
    let has_claim = if channel.close == Close::Confirmed { channel.has_earned() } else { is_closing };
    channel.htlcs.iter().map(|htlc| htlc.expiry).min().filter(|_| !has_claim).unwrap_or(0)
}

impl Exposure {
    fn order(&self) -> &Order {
        self.order.get_or_init(|| {
            let needs = self.channels().map(|(id, it)| (first_need(it, self.closing.contains(&id)), id, it));
            let mut distant = Distant::default();
            let by_need = BTreeSet::from_iter(needs.map(|(need, id, channel)| {
                if need > self.horizon {
                    distant.count(id.node, channel, self.rates, |sum, part| sum + part);
                }
                (need, id)
            }));
            let lasts = self.channels().flat_map(|(id, it)| it.last_blocks().map(move |last| (last, id)));
            Order { by_need, distant, by_last_block: lasts.collect() }
        })
    }

    /// For when no claim is pending.
    pub fn drop_order(&mut self) {
        self.order.take();
    }

    pub fn near(&self) -> impl Iterator<Item = (ChannelName, &Obligations)> {
        let near = self.order().by_need.range(..(self.horizon + 1, ChannelName::MIN));
        near.map(|(_, id)| (*id, &self.channels[id]))
    }

    pub fn distant(&self) -> &Distant {
        &self.order().distant
    }

    pub fn set_height(&mut self, height: u32) {
        let new = height + RECEIVED_LEAD + LEISURELY;
        let old = std::mem::replace(&mut self.horizon, new);
        let Some(Order { by_need, distant, .. }) = self.order.get_mut() else { return };
        let change: fn(u64, u64) -> u64 =
            if new > old { |sum, part| sum - part } else { |sum, part| sum + part };
        for (_, id) in
            by_need.range((old.min(new) + 1, ChannelName::MIN)..(old.max(new) + 1, ChannelName::MIN))
        {
            distant.count(id.node, &self.channels[id], self.rates, change);
        }
    }

    pub fn rates(&self) -> Rates {
        self.rates
    }

    pub fn sums(&self) -> Sums {
        self.sums
    }

    pub fn nodes(&self) -> &BTreeMap<NodeId, NodeExposure> {
        &self.nodes
    }

    /// In no order.
    pub fn channels(&self) -> impl Iterator<Item = (ChannelName, &Obligations)> {
        self.channels.iter().map(|(id, channel)| (*id, channel))
    }

    pub fn closing(&self) -> impl Iterator<Item = (ChannelName, &Obligations)> {
        self.closing.iter().map(|id| (*id, &self.channels[id]))
    }

    /// Each channel with the last block of each HTLC of ours that leaves time for no more than a split, a close and a claim.
    pub fn nearly_expired(&self, height: u32) -> BTreeSet<(ChannelName, u32)> {
        if !self.has_last_block_in(height + 1..height + 4) {
            return BTreeSet::new();
        }
        let near = (height + 1, ChannelName::MIN)..(height + 4, ChannelName::MIN);
        self.order().by_last_block.range(near).map(|(last, id)| (*id, *last)).collect()
    }

    pub fn has_last_block_in(&self, heights: Range<u32>) -> bool {
        self.last_blocks.range(heights).next().is_some()
    }

    /// Those that may have claims, or are about to.
    pub fn claiming(&self, height: u32) -> impl Iterator<Item = (ChannelName, &Obligations)> {
        let due = BTreeSet::from_iter(self.nearly_expired(height).into_iter().map(|(id, _)| id));
        let open = due.into_iter().filter(|id| !self.closing.contains(id));
        self.closing().chain(open.map(|id| (id, &self.channels[&id])))
    }

    pub fn of(&self, id: ChannelName) -> Option<&Obligations> {
        self.channels.get(&id)
    }

    /// What one channel adds to the sums.
    pub fn sums_of(&self, id: ChannelName) -> Sums {
        self.channels.get(&id).map(|channel| Sums::of(channel, self.rates)).unwrap_or_default()
    }

    /// As [`quorum::read_ahead`], for the channels that are about to be set.
    pub fn read_ahead(&self, ids: &[ChannelName]) {
        let held = Vec::from_iter(ids.iter().filter_map(|id| self.channels.get(id)));
        black_box(held.iter().flat_map(|it| it.htlcs.iter().take(4)).fold(0, |all, htlc| all ^ htlc.sat));
    }

    /// Returns whether anything has changed.
    pub fn set(&mut self, id: ChannelName, new: Option<Obligations>, is_closing: bool) -> bool {
        let new = new.filter(|new| !new.htlcs.is_empty());
        let was_closing = self.closing.contains(&id);
        if self.channels.get(&id) == new.as_ref() && (was_closing == is_closing || new.is_none()) {
            return false;
        }
        // The new ones first, so that no sum that both are in is dropped and made again.
        if let Some(new) = &new {
            self.count(id.node, new, |sum, part| sum + part);
        }
        let has_htlcs = new.is_some();
        let old = match new {
            Some(new) => self.channels.insert(id, new),
            None => self.channels.remove(&id),
        };
        if let Some(old) = &old {
            self.count(id.node, old, |sum, part| sum - part);
        }
        if is_closing && has_htlcs {
            self.closing.insert(id);
        } else if was_closing {
            self.closing.remove(&id);
        }
        let Some(Order { by_need, distant, by_last_block }) = self.order.get_mut() else { return true };
        if let Some(old) = &old {
            let need = first_need(old, was_closing);
            by_need.remove(&(need, id));
            old.last_blocks().for_each(|last| _ = by_last_block.remove(&(last, id)));
            if need > self.horizon {
                distant.count(id.node, old, self.rates, |sum, part| sum - part);
            }
        }
        if let Some(new) = self.channels.get(&id) {
            let need = first_need(new, is_closing);
            by_need.insert((need, id));
            by_last_block.extend(new.last_blocks().map(|last| (last, id)));
            if need > self.horizon {
                distant.count(id.node, new, self.rates, |sum, part| sum + part);
            }
        }
        true
    }

    fn count(&mut self, node: NodeId, channel: &Obligations, change: fn(u64, u64) -> u64) {
        for last in channel.last_blocks() {
            let htlcs = self.last_blocks.entry(last).or_default();
            *htlcs = change(*htlcs, 1);
            if *htlcs == 0 {
                self.last_blocks.remove(&last);
            }
        }
        let sums = Sums::of(channel, self.rates);
        self.sums.apply(change, sums);
        self.crowd.count(channel, change);
        let own = self.nodes.entry(node).or_default();
        own.count(channel, sums, change);
        if own.sums.htlcs == 0 {
            self.nodes.remove(&node);
        }
    }

    /// What these channels alone would be insured with, and have reserved.
    pub fn needs_sat(channels: impl Iterator<Item = (NodeId, Obligations)>, rates: Rates) -> (u64, u64) {
        let mut nodes = BTreeMap::<_, NodeExposure>::new();
        for (node, channel) in channels.filter(|(_, channel)| !channel.htlcs.is_empty()) {
            nodes.entry(node).or_default().count(&channel, Sums::of(&channel, rates), |sum, part| sum + part);
        }
        let sum = |of: fn(&NodeExposure, Rates) -> u64| nodes.values().map(|node| of(node, rates)).sum();
        (sum(NodeExposure::insured_sat), sum(NodeExposure::wanted_sat))
    }

    /// Returns whether they are new.
    pub fn set_rates(&mut self, rates: Rates) -> bool {
        if std::mem::replace(&mut self.rates, rates) == rates {
            return false;
        }
        if let Some(Order { by_need, distant, .. }) = self.order.get_mut() {
            let ids = by_need.range((self.horizon + 1, ChannelName::MIN)..);
            distant.set_rates(ids.map(|(_, id)| &self.channels[id]), rates);
        }
        self.sums = Sums::default();
        self.nodes.values_mut().for_each(|own| own.sums = Sums::default());
        for (id, channel) in &self.channels {
            let sums = Sums::of(channel, rates);
            self.sums.apply(|sum, part| sum + part, sums);
            self.nodes.entry(id.node).or_default().sums.apply(|sum, part| sum + part, sums);
        }
        true
    }
}

impl NodeExposure {
    fn count(&mut self, channel: &Obligations, sums: Sums, change: fn(u64, u64) -> u64) {
        self.sums.apply(change, sums);
        if let (Close::Unconfirmed { outputs, .. }, 0) = (channel.close, sums.closes) {
            // No close pays for more outputs than all of them are worth.
            let output_sat = Prices::at_sat_vb(Cover::LEAST_SAT_VB.into()).output_sat();
            let outputs = outputs.min(value_sat(channel.htlcs.iter()).div_ceil(output_sat) as usize);
            let channels = self.upstream.entry(outputs).or_default();
            *channels = change(*channels, 1);
        }
    }

    /// All that the ledger reserves for it, if the wallet has enough.
    pub fn wanted_sat(&self, rates: Rates) -> u64 {
        self.sums.reserved_sat + self.incoming_sat(rates)
    }

    /// A preimage can turn an offered HTLC into one that we are owed upstream, which takes that channel's close.
    pub fn incoming_sat(&self, rates: Rates) -> u64 {
        self.upstream_sat(rates.reserved()) + self.sums.incoming_sat
    }

    /// What wins its HTLCs at the insured rate, whatever their peers add.
    pub fn insured_sat(&self, rates: Rates) -> u64 {
        let Sums { insured_sat, incoming_padding_sat, offered_sat, .. } = self.sums;
        insured_sat + self.upstream_sat(rates.to_win_insured()) + incoming_padding_sat.min(offered_sat)
    }

    /// The closes of the channels that its offered HTLCs came in on. Those are not known, so the dearest count.
    fn upstream_sat(&self, prices: Prices) -> u64 {
        self.upstream_closes().map(|(outputs, channels)| channels * prices.close_sat(outputs)).sum()
    }

    /// With those that its own HTLCs take.
    pub fn closes(&self) -> u64 {
        self.sums.closes + self.upstream_closes().map(|(_, closes)| closes).sum::<u64>()
    }

    /// How many upstream closes have so many HTLC outputs.
    fn upstream_closes(&self) -> impl Iterator<Item = (usize, u64)> {
        self.upstream.iter().rev().scan(self.sums.offered, |left, (outputs, channels)| {
            let counted = u64::min(*channels, *left);
            *left -= counted;
            Some((*outputs, counted))
        })
    }
}
