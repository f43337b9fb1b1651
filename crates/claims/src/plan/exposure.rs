//! Every channel's obligations, with running sums, so that a change costs only the channel that it touches.

use std::collections::{BTreeMap, BTreeSet};

use channel::{ChannelName, NodeId};
use policy::Prices;
use quorum::Cover;

use crate::plan::obligations::{Close, Obligations, Title, value_sat};
use crate::plan::rush::Crowd;

/// A reservation allows for a claim's premium, or for a rise in fees.
pub(crate) const RESERVED_PERCENT: u64 = 125;
/// A distant HTLC is reserved for only at rates at which it brings this much of its cost. Many that barely repay their
/// fees would otherwise keep the wallet from closes that are due now.
const DISTANT_GAIN_PERCENT: u64 = 200;

/// What the next block may ask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Rates {
    pub going: Prices,
    /// What the last block took, if that was less. An estimate lags a fall in fees.
    pub least: Prices,
    /// That block's.
    pub height: u32,
}

impl Rates {
    pub fn reserved(self) -> Prices {
        self.going.times_percent(RESERVED_PERCENT)
    }

    /// What admission goes by.
    pub fn stress(self) -> Prices {
        self.going.max(Self::covered())
    }

    /// What every forward has been admitted at, or more.
    fn covered() -> Prices {
        Prices::at_sat_vb(Cover::LEAST_SAT_VB.into())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sums {
    pub htlcs: u64,
    pub offered: u64,
    /// At the going rate. Every HTLC counts, since a preimage may yet make it ours.
    pub need_sat: u64,
    /// The same at the stress rate.
    pub worst_sat: u64,
    /// Of those that are ours, at the stress rate.
    pub stress_sat: u64,
    /// How many closes that includes.
    pub closes: u64,
    /// What the ledger reserves if the wallet has enough.
    pub reserved_sat: u64,
    /// What those HTLCs need beyond that at the stress rate.
    pub cushion_sat: u64,
    /// What small, distant HTLCs need beyond both, and lend to closes that can repay it in time.
    for_orders_sat: u64,
    /// What it would reserve for closing every channel whose HTLCs are not ours yet.
    upstream_sat: u64,
}

#[derive(Default)]
pub(crate) struct Exposure {
    /// Only those that have HTLCs.
    channels: BTreeMap<ChannelName, Obligations>,
    /// Those of them that may have claims.
    closing: BTreeSet<ChannelName>,
    rates: Rates,
    sums: Sums,
    /// Only those that have HTLCs.
    nodes: BTreeMap<NodeId, NodeExposure>,
    pub crowd: Crowd,
}

#[derive(Default)]
pub(crate) struct NodeExposure {
    pub sums: Sums,
    /// How many open channels have so many HTLCs, none of which is ours yet.
    upstream: BTreeMap<usize, u64>,
}

/// What one channel keeps of the wallet.
#[derive(Clone, Copy)]
struct SetAside {
    reserved_sat: u64,
    at_stress_sat: u64,
    /// For its close, should a preimage make its HTLCs ours.
    close_sat: u64,
}

fn close_sat(channel: &Obligations, prices: Prices) -> u64 {
    match channel.close {
        Close::Unconfirmed { outputs, .. } => prices.close_sat(outputs),
        Close::Confirmed => 0,
    }
}

impl SetAside {
    fn in_full(channel: &Obligations, rates: Rates) -> Self {
        let cost_sat = |prices| channel.cost_sat(prices, channel.worthwhile(rates.least));
        Self {
            reserved_sat: cost_sat(rates.reserved()),
            at_stress_sat: cost_sat(rates.stress()),
            close_sat: close_sat(channel, rates.reserved()),
        }
    }

    fn while_distant(channel: &Obligations, rates: Rates) -> Self {
        let at = |rate: Prices, percent| {
            let (prices, to_repay) = (rate.times_percent(percent), rate.times_percent(DISTANT_GAIN_PERCENT));
            let repays_close = value_sat(channel.htlcs.iter()) > close_sat(channel, to_repay);
            (
                channel.cost_sat(prices, channel.worthwhile(to_repay)),
                if repays_close { close_sat(channel, prices) } else { 0 },
            )
        };
        let [least, going] = [rates.least, rates.going].map(|rate| at(rate, RESERVED_PERCENT));
        Self {
            reserved_sat: least.0.max(going.0),
            at_stress_sat: at(Rates::covered(), 100).0,
            close_sat: least.1.max(going.1),
        }
    }

    fn with_cushion_sat(self) -> u64 {
        self.reserved_sat.max(self.at_stress_sat)
    }
}

impl Sums {
    fn of(channel: &Obligations, rates: Rates) -> Self {
        let htlcs = || channel.htlcs.iter();
        let ours = || htlcs().filter(|htlc| htlc.is_ours());
        let worth_claiming = htlcs().filter(|htlc| rates.going.is_worth_claiming(htlc.sat));
        let closes = u64::from(ours().next().is_some() && matches!(channel.close, Close::Unconfirmed { .. }));
        let full = SetAside::in_full(channel, rates);
        let kept =
            if channel.is_distant(rates.height) { SetAside::while_distant(channel, rates) } else { full };
        Self {
            htlcs: channel.htlcs.len() as u64,
            offered: htlcs().filter(|htlc| htlc.title == Title::Offered).count() as u64,
            // An HTLC of any size forces the close.
            need_sat: channel.cost_sat(rates.going, worth_claiming).max(channel.close_sat(rates.going)),
            worst_sat: channel.cost_sat(rates.stress(), htlcs()),
            stress_sat: channel.cost_sat(rates.stress(), ours()),
            closes,
            reserved_sat: kept.reserved_sat,
            cushion_sat: kept.with_cushion_sat() - kept.reserved_sat,
            for_orders_sat: full.with_cushion_sat().saturating_sub(kept.with_cushion_sat()),
            upstream_sat: if closes == 0 { kept.close_sat } else { 0 },
        }
    }

    fn apply(&mut self, change: fn(u64, u64) -> u64, other: Self) {
        *self = Self {
            htlcs: change(self.htlcs, other.htlcs),
            offered: change(self.offered, other.offered),
            need_sat: change(self.need_sat, other.need_sat),
            worst_sat: change(self.worst_sat, other.worst_sat),
            stress_sat: change(self.stress_sat, other.stress_sat),
            closes: change(self.closes, other.closes),
            reserved_sat: change(self.reserved_sat, other.reserved_sat),
            cushion_sat: change(self.cushion_sat, other.cushion_sat),
            for_orders_sat: change(self.for_orders_sat, other.for_orders_sat),
            upstream_sat: change(self.upstream_sat, other.upstream_sat),
        };
    }
}

impl Exposure {
    pub fn rates(&self) -> Rates {
        self.rates
    }

    pub fn sums(&self) -> Sums {
        self.sums
    }

    /// The reservation of every HTLC, however small, at another rate.
    pub fn worst_reserved_sat(&self, prices: Prices) -> u64 {
        let wu = self.sums.worst_sat * 1000 / self.rates.stress().sat_per_kwu;
        prices.times_percent(RESERVED_PERCENT).fee_sat(wu)
    }

    pub fn nodes(&self) -> &BTreeMap<NodeId, NodeExposure> {
        &self.nodes
    }

    pub fn channels(&self) -> impl Iterator<Item = (ChannelName, &Obligations)> {
        self.channels.iter().map(|(id, channel)| (*id, channel))
    }

    pub fn closing(&self) -> impl Iterator<Item = (ChannelName, &Obligations)> {
        self.closing.iter().map(|id| (*id, &self.channels[id]))
    }

    pub fn of(&self, id: ChannelName) -> Option<&Obligations> {
        self.channels.get(&id)
    }

    /// What one channel adds to the sums.
    pub fn sums_of(&self, id: ChannelName) -> Sums {
        self.channels.get(&id).map(|channel| Sums::of(channel, self.rates)).unwrap_or_default()
    }

    /// Returns whether anything has changed.
    pub fn set(&mut self, id: ChannelName, new: Option<Obligations>, is_closing: bool) -> bool {
        let new = new.filter(|new| !new.htlcs.is_empty()).map(|new| Obligations { is_closing, ..new });
        if self.channels.get(&id) == new.as_ref() {
            return false;
        }
        if let Some(old) = self.channels.remove(&id) {
            self.closing.remove(&id);
            self.count(id.node, &old, |sum, part| sum - part);
        }
        if let Some(new) = new {
            self.count(id.node, &new, |sum, part| sum + part);
            self.channels.insert(id, new);
            self.closing.extend(is_closing.then_some(id));
        }
        true
    }

    fn count(&mut self, node: NodeId, channel: &Obligations, change: fn(u64, u64) -> u64) {
        let sums = Sums::of(channel, self.rates);
        self.sums.apply(change, sums);
        self.crowd.count(channel, change);
        let own = self.nodes.entry(node).or_default();
        own.sums.apply(change, sums);
        if let (Close::Unconfirmed { outputs, .. }, 0) = (channel.close, sums.closes) {
            let channels = own.upstream.entry(outputs).or_default();
            *channels = change(*channels, 1);
        }
        if own.sums.htlcs == 0 {
            self.nodes.remove(&node);
        }
    }

    /// Returns whether they are new.
    pub fn set_rates(&mut self, rates: Rates) -> bool {
        if std::mem::replace(&mut self.rates, rates) == rates {
            return false;
        }
        self.sums = Sums::default();
        for (node, own) in &mut self.nodes {
            own.sums = Sums::default();
            for (_, channel) in self.channels.range(node.channels()) {
                own.sums.apply(|sum, part| sum + part, Sums::of(channel, rates));
            }
            self.sums.apply(|sum, part| sum + part, own.sums);
        }
        true
    }

    /// A preimage can turn an offered HTLC into one that we are owed upstream, which takes that channel's close.
    pub fn reserved_upstream_sat(&self) -> u64 {
        self.sums.upstream_sat.min(self.full_upstream_sat())
    }

    fn full_upstream_sat(&self) -> u64 {
        self.nodes.values().map(|node| node.upstream_sat(self.rates.reserved())).sum()
    }

    pub fn for_orders_sat(&self) -> u64 {
        self.sums.for_orders_sat + self.full_upstream_sat().saturating_sub(self.sums.upstream_sat)
    }
}

impl NodeExposure {
    /// The closes of the channels that its offered HTLCs came in on. Those are not known, so the dearest count.
    pub fn upstream_sat(&self, prices: Prices) -> u64 {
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
