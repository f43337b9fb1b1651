//! What each channel is given of a wallet that has enough for all, or too little.

mod exact;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use channel::{ChannelName, NodeId};
use policy::{HtlcBatch, Prices, in_proportion};
use rustc_hash::FxHashSet;

use super::Reservation;
use crate::plan::distant::Lot;
use crate::plan::exposure::{BARE_PERCENT, Exposure, RESERVED_PERCENT, Rates};
use crate::plan::obligations::{Obligation, Obligations, Title, value_sat};
use crate::plan::own_payments::OwnPayments;
use crate::tracker::deadlines::RECEIVED_LEAD;

/// A satoshi of margin counts so many times less than one that wins an HTLC.
const MARGIN_DISCOUNT: u64 = 4;
/// An HTLC that is due in so many blocks counts half, since a top-up may come first.
const HALF_WEIGHT_BLOCKS: u64 = 144;
/// So many of the channels that a plan leaves out are each tried in first place.
const SECOND_THOUGHTS: usize = 4;
/// It wins the tie, and leaves no room for a replacement.
const THIN_THOUSANDTHS: u64 = 1005;
/// A plan gives way to one that saves a twentieth more.
const WORTH_A_CHANGE: u64 = 20;

/// Those of the channels that may have claims.
pub(super) struct Accounts<'a>(Vec<(ChannelName, Account<'a>)>);

/// The most that own payments may be given, alone and together with the distant HTLCs, among which they may be too.
#[derive(Clone, Copy)]
pub(super) struct Purses {
    pub own_sat: u64,
    pub with_distant_sat: u64,
}

pub(super) struct Rations<'a> {
    pub accounts: Accounts<'a>,
    /// What the channels have been given that only a forward came in on.
    pub incoming_sat: u64,
    pub left_sat: u64,
    /// The most of that which own payments may spend.
    pub for_own_sat: u64,
}

/// One rise of a reservation. They sort in the order in which they are made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    merit: Reverse<u64>,
    prices: Prices,
    /// The lots are numbered after the channels.
    account: usize,
    /// `None` for the close of a channel that a forward came in on.
    htlc: Option<usize>,
}

/// The accounts once the steps are taken.
struct Outcome<'a> {
    accounts: Vec<(ChannelName, Account<'a>)>,
    left_sat: u64,
    purses: Purses,
    saved: u64,
}

fn weighed(htlc: &Obligation, height: u32) -> u64 {
    weighed_at(htlc.sat, htlc.expiry, height)
}

fn weighed_at(sat: u64, expiry: u32, height: u32) -> u64 {
    sat.saturating_mul(1000 * HALF_WEIGHT_BLOCKS)
        / (HALF_WEIGHT_BLOCKS + u64::from(expiry.saturating_sub(height)))
}

/// The reservation of a lot of distant HTLCs, as it grows.
#[derive(Clone, Copy)]
struct LotAccount {
    node: NodeId,
    lot: Lot,
    weighed: u64,
    /// How many of its claims have been given anything, and how much in all.
    claims: u64,
    given_sat: u64,
}

impl LotAccount {
    fn raise(&mut self, prices: Prices, left_sat: &mut u64) {
        let each_sat = self.lot.cost_sat(prices).div_ceil(self.lot.claims).max(1);
        let margin_sat = (each_sat * self.claims).saturating_sub(self.given_sat).min(*left_sat);
        let more = (self.lot.claims - self.claims).min((*left_sat - margin_sat) / each_sat);
        let taken_sat = margin_sat + more * each_sat;
        (self.claims, self.given_sat, *left_sat) =
            (self.claims + more, self.given_sat + taken_sat, *left_sat - taken_sat);
    }

    fn weighed_gain(&self, prices: Prices) -> u64 {
        let gain =
            in_proportion(self.weighed, self.lot.value_sat - self.lot.cost_sat(prices), self.lot.value_sat);
        in_proportion(gain, self.claims, self.lot.claims)
    }
}

fn weighed_sum<'a>(htlcs: impl Iterator<Item = &'a Obligation>, height: u32) -> u64 {
    htlcs.map(|htlc| weighed(htlc, height)).fold(0, u64::saturating_add)
}

/// A channel's reservation, as it grows.
#[derive(Clone)]
struct Account<'a> {
    channel: &'a Obligations,
    /// The worthwhile HTLCs, each with the rate that it has been given.
    htlcs: Vec<(&'a Obligation, Option<Prices>)>,
    overheads_sat: BTreeMap<HtlcBatch, u64>,
    close_sat: u64,
    claims_sat: u64,
    /// What the close has been given for the forwards that came in on it.
    incoming_sat: u64,
}

impl<'a> Account<'a> {
    fn new(channel: &'a Obligations, rates: Rates) -> Self {
        let htlcs = channel.worthwhile(rates.least).map(|htlc| (htlc, None)).collect();
        Self { channel, htlcs, overheads_sat: BTreeMap::new(), close_sat: 0, claims_sat: 0, incoming_sat: 0 }
    }

    fn total_sat(&self) -> u64 {
        self.close_sat + self.claims_sat
    }

    fn take(&mut self, step: &Step, left_sat: &mut u64) {
        if let Some(place) = step.htlc {
            return self.raise(place, step.prices, left_sat);
        }
        let incoming_sat = self.incoming_sat.max(self.channel.close_sat(step.prices));
        if let Some(rest_sat) = left_sat.checked_sub(incoming_sat.saturating_sub(self.close_sat)) {
            (self.close_sat, self.incoming_sat, *left_sat) =
                (self.close_sat.max(incoming_sat), incoming_sat, rest_sat);
        }
    }

    /// Returns what that frees.
    fn give_up_htlcs(&mut self) -> u64 {
        let freed_sat = self.total_sat() - self.incoming_sat;
        self.htlcs.iter_mut().for_each(|(_, rate)| *rate = None);
        (self.close_sat, self.claims_sat) = (self.incoming_sat, 0);
        freed_sat
    }

    fn chosen(&self) -> impl Iterator<Item = &'a Obligation> {
        self.htlcs.iter().filter_map(|(htlc, rate)| rate.map(|_| *htlc))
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

    /// Gives one HTLC the highest rate up to `most` that what is `left` pays for.
    fn raise_towards(&mut self, place: usize, most: Prices, left_sat: &mut u64) {
        for bit in (0..=most.sat_per_kwu.max(1).ilog2()).rev() {
            let sat_per_kwu = self.htlcs[place].1.unwrap_or_default().sat_per_kwu + (1 << bit);
            self.raise(place, most.min(Prices { sat_per_kwu }), left_sat);
        }
    }

    /// Puts the HTLCs in the order in which they are to be reserved for, and gives each one's value over its cost.
    /// The first ones have to pay for the close, so they all count as the best run of them does.
    fn rank(&mut self, prices: Prices, height: u32) -> Vec<u64> {
        let weighed = |htlc| weighed(htlc, height);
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

    /// Nothing, if the wallet ran out before the channel had enough HTLCs to repay its close.
    fn gain_sat(&self, prices: Prices) -> u64 {
        let mut chosen = Vec::from_iter(self.chosen());
        chosen.sort_by_key(|htlc| htlc.batch());
        value_sat(chosen.iter().copied())
            .saturating_sub(self.channel.cost_sat(prices, chosen.iter().copied()))
    }

    fn weighed_gain(&self, prices: Prices, height: u32) -> u64 {
        in_proportion(
            weighed_sum(self.chosen(), height),
            self.gain_sat(prices),
            value_sat(self.chosen()).max(1),
        )
    }

    fn into_reservation(self) -> Reservation {
        let outputs = self.htlcs.iter().filter_map(|(htlc, rate)| htlc.vout.zip(*rate)).collect();
        Reservation { close_sat: self.close_sat, claims_sat: self.claims_sat, outputs }
    }
}

impl Accounts<'_> {
    /// Raises the HTLCs that have a reservation and are `meant` to each of `steps` in turn, the largest first, while `sat`
    /// lasts. Returns what is left if that is too little for the first step.
    pub fn raise(
        &mut self,
        steps: [Prices; 3],
        mut sat: u64,
        meant: impl Fn(NodeId, &Obligation) -> bool,
    ) -> u64 {
        let mut places = Vec::new();
        for (number, (id, account)) in self.0.iter().enumerate().take_while(|_| sat > 0) {
            let htlcs = account.htlcs.iter().enumerate();
            let htlcs = htlcs.filter(|(_, (htlc, rate))| rate.is_some() && meant(id.node, htlc));
            places.extend(htlcs.map(|(place, (htlc, _))| (Reverse(htlc.sat), number, place)));
        }
        places.sort_unstable();
        for prices in steps {
            places.iter().for_each(|&(_, number, place)| self.0[number].1.raise(place, prices, &mut sat));
            if places.iter().any(|&(_, number, place)| self.0[number].1.htlcs[place].1 < Some(steps[0])) {
                return sat;
            }
        }
        // Nobody else may spend the rest, and it may be a few satoshis short of a whole step.
        let lowest = places.iter().min_by_key(|&&(_, number, place)| self.0[number].1.htlcs[place].1);
        if let Some(&(_, number, place)) = lowest {
            self.0[number].1.raise_towards(place, steps[2], &mut sat);
        }
        0
    }

    pub fn into_reservations(self) -> BTreeMap<ChannelName, Reservation> {
        self.0.into_iter().map(|(id, account)| (id, account.into_reservation())).collect()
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

/// With enough for all, the open channels need not be looked at.
pub(super) fn in_full(exposure: &Exposure, height: u32) -> Accounts<'_> {
    let (rates, mut left_sat) = (exposure.rates(), exposure.sums().reserved_sat);
    let reserve = |(id, channel)| {
        let mut account = Account::new(channel, rates);
        (0..account.htlcs.len()).for_each(|place| account.raise(place, rates.reserved(), &mut left_sat));
        (id, account)
    };
    Accounts(exposure.claiming(height).map(reserve).collect())
}

/// Greedily, by value over cost: first within each node's part, and then with what they all leave. That alone could give
/// up any sum for a cheaper one, so the dearest channels that it leaves out are also tried first.
pub(super) fn ration<'a>(
    exposure: &'a Exposure,
    own: &OwnPayments,
    (parts, supply_sat, purses): (BTreeMap<NodeId, u64>, u64, Purses),
    height: u32,
) -> Rations<'a> {
    let rates = exposure.rates();
    let mut accounts =
        Vec::from_iter(exposure.near().map(|(id, channel)| (id, Account::new(channel, rates))));
    accounts.sort_unstable_by_key(|(id, _)| *id);
    let lots = exposure.distant().lots().filter(|(.., lot)| lot.value_sat > lot.cost_sat(rates.least));
    let lots = Vec::from_iter(lots.map(|(node, expiry, lot)| LotAccount {
        node,
        lot,
        weighed: weighed_at(lot.value_sat, expiry, height),
        claims: 0,
        given_sat: 0,
    }));
    let steps = steps(&mut accounts, &lots, exposure, height);
    let plan = |first: &[Step]| {
        Outcome::of(
            (accounts.clone(), lots.clone()),
            first.iter().chain(&steps),
            (parts.clone(), supply_sat, purses),
            own,
            rates,
            height,
        )
    };
    let mut best = plan(&[]);
    let left_out = best.accounts.iter().enumerate().filter(|(_, (_, account))| {
        account.claims_sat == 0 && account.channel.close_sat(rates.least) < supply_sat
    });
    let left_out = left_out.map(|(number, (_, account))| {
        (weighed_sum(account.htlcs.iter().map(|(htlc, _)| *htlc), height), number)
    });
    let left_out = BTreeSet::from_iter(left_out.filter(|(value, _)| *value > best.saved / WORTH_A_CHANGE));
    for (_, number) in left_out.into_iter().rev().take(SECOND_THOUGHTS) {
        let its_own = Vec::from_iter(
            steps.iter().copied().filter(|step| step.account == number && step.htlc.is_some()),
        );
        let other = plan(its_own.chunk_by(|one, next| one.merit == next.merit).next().unwrap_or_default());
        if other.saved > best.saved.saturating_add(best.saved / WORTH_A_CHANGE) {
            best = other;
        }
    }
    // The exact choice knows nothing of other nodes, distant HTLCs or incoming closes.
    if parts.len() == 1 && lots.is_empty() && steps.iter().all(|step| step.htlc.is_some()) {
        let thin = Prices { sat_per_kwu: (rates.least.sat_per_kwu * THIN_THOUSANDTHS).div_ceil(1000) };
        for (prices, worth_a_change) in
            [(rates.least.times_percent(BARE_PERCENT), 50), (thin, WORTH_A_CHANGE)]
        {
            let accounts = accounts.iter().map(|(_, account)| account);
            let other = plan(&exact::best_steps(accounts, supply_sat, [rates.least, prices], height));
            if other.saved > best.saved.saturating_add(best.saved / worth_a_change) {
                best = other;
            }
        }
    }
    let only_incoming = best.accounts.iter().filter(|(_, account)| account.htlcs.is_empty());
    let incoming_sat = only_incoming.map(|(_, account)| account.close_sat).sum();
    let mut kept =
        BTreeMap::from_iter(best.accounts.into_iter().filter(|(_, account)| account.total_sat() > 0));
    let closing = exposure.claiming(height).filter_map(|(id, _)| kept.remove_entry(&id));
    let for_own_sat = best.purses.own_sat;
    Rations { accounts: Accounts(closing.collect()), incoming_sat, left_sat: best.left_sat, for_own_sat }
}

/// A forward whose channels are both open most likely needs no fee, and seldom both closes. So what only insures such
/// forwards comes after their node's HTLCs that are due. The dearest one's incoming close stays, and insures them all.
fn steps(
    accounts: &mut [(ChannelName, Account)],
    lots: &[LotAccount],
    exposure: &Exposure,
    height: u32,
) -> Vec<Step> {
    let (rates, closing) = (exposure.rates(), FxHashSet::from_iter(exposure.closing().map(|(id, _)| id)));
    let [mut offered, mut received, mut on_chain] = [(); 3].map(|()| FxHashSet::default());
    for (id, channel) in exposure.near() {
        for htlc in &channel.htlcs {
            if htlc.title == Title::Offered { &mut offered } else { &mut received }
                .insert((id.node, htlc.hash));
            on_chain.extend(closing.contains(&id).then_some((id.node, htlc.hash)));
        }
    }
    let (mut steps, mut nodes) = (Vec::new(), BTreeMap::<NodeId, Insurance>::new());
    for (number, (id, account)) in accounts.iter_mut().enumerate() {
        let (channel, insurance) = (account.channel, nodes.entry(id.node).or_default());
        let is_healthy = |htlc: &Obligation| {
            let key = (id.node, htlc.hash);
            offered.contains(&key) && received.contains(&key) && !on_chain.contains(&key)
        };
        let steps_of = |htlc, merit| {
            steps_up(rates, merit).map(|(prices, merit)| Step {
                merit: Reverse(merit),
                prices,
                account: number,
                htlc,
            })
        };
        for (place, merit) in account.rank(rates.least, height).into_iter().enumerate() {
            let ([bare, margins @ ..], (htlc, _)) = (steps_of(Some(place), merit), account.htlcs[place]);
            steps.push(bare);
            if is_healthy(htlc) { &mut insurance.steps } else { &mut steps }.extend(margins);
            if closing.contains(id) && htlc.expiry <= height + RECEIVED_LEAD {
                insurance.after = insurance.after.max(Some(bare.merit));
            }
        }
        let forwarded =
            channel.htlcs.iter().filter(|htlc| !htlc.is_ours() && offered.contains(&(id.node, htlc.hash)));
        let cost_sat = channel.cost_sat(rates.least, forwarded.clone()).max(1);
        if value_sat(forwarded.clone()) > cost_sat {
            let incoming = steps_of(None, weighed_sum(forwarded.clone(), height) / cost_sat);
            if forwarded.clone().all(is_healthy) { &mut insurance.steps } else { &mut steps }
                .extend(incoming);
        }
    }
    for (account, LotAccount { node, lot, weighed, .. }) in (accounts.len()..).zip(lots) {
        let [bare, margins @ ..] = steps_up(rates, weighed / lot.cost_sat(rates.least).max(1))
            .map(|(prices, merit)| Step { merit: Reverse(merit), prices, account, htlc: Some(0) });
        steps.push(bare);
        nodes.entry(*node).or_default().steps.extend(margins);
    }
    steps.extend(nodes.into_values().flat_map(Insurance::into_steps));
    steps.sort_unstable();
    steps
}

/// The margins and the incoming closes of one node's healthy forwards.
#[derive(Default)]
struct Insurance {
    steps: Vec<Step>,
    /// The least merit of its HTLCs that are due.
    after: Option<Reverse<u64>>,
}

impl Insurance {
    fn into_steps(self) -> impl Iterator<Item = Step> {
        let dearest = self.steps.iter().filter(|step| step.htlc.is_none()).min().copied();
        let most = Reverse(self.after.map_or(u64::MAX, |Reverse(merit)| merit.saturating_sub(1)));
        self.steps.into_iter().map(move |step| Step { merit: step.merit.max(most), ..step }).chain(dearest)
    }
}

impl<'a> Outcome<'a> {
    fn of<'s>(
        (mut accounts, mut lots): (Vec<(ChannelName, Account<'a>)>, Vec<LotAccount>),
        steps: impl Iterator<Item = &'s Step> + Clone,
        (mut parts, mut left_sat, mut purses): (BTreeMap<NodeId, u64>, u64, Purses),
        own: &OwnPayments,
        rates: Rates,
        height: u32,
    ) -> Self {
        let nodes =
            Vec::from_iter(accounts.iter().map(|(id, _)| id.node).chain(lots.iter().map(|lot| lot.node)));
        let mut take = |step: &Step, left_sat: &mut u64| {
            let Purses { own_sat, with_distant_sat } = &mut purses;
            let Some((id, account)) = accounts.get_mut(step.account) else {
                let lot = &mut lots[step.account - accounts.len()];
                return pay_from([left_sat, with_distant_sat], |sat| lot.raise(step.prices, sat));
            };
            if step.htlc.is_some_and(|place| own.contains(id.node, account.htlcs[place].0)) {
                pay_from([left_sat, own_sat, with_distant_sat], |sat| account.take(step, sat));
            } else {
                account.take(step, left_sat);
            }
        };
        if parts.len() > 1 {
            left_sat -= parts.values().sum::<u64>();
            steps.clone().for_each(|step| take(step, parts.entry(nodes[step.account]).or_default()));
            left_sat += parts.values().sum::<u64>();
        }
        steps.for_each(|step| take(step, &mut left_sat));
        let mut saved = lots.iter().map(|lot| lot.weighed_gain(rates.least)).fold(0, u64::saturating_add);
        for (id, account) in &mut accounts {
            if account.gain_sat(rates.least) == 0 {
                let is_own = account.chosen().all(|htlc| own.contains(id.node, htlc));
                let freed_sat = account.give_up_htlcs();
                left_sat += freed_sat;
                purses.own_sat += if is_own { freed_sat } else { 0 };
            }
            saved = saved.saturating_add(account.weighed_gain(rates.least, height));
        }
        Self { accounts, left_sat, purses, saved }
    }
}

/// Lets `spend` take what all of the purses have, and charges it to each.
fn pay_from<const N: usize>(purses: [&mut u64; N], spend: impl FnOnce(&mut u64)) {
    let had_sat = purses.iter().map(|sat| **sat).min().unwrap_or(0);
    let mut left_sat = had_sat;
    spend(&mut left_sat);
    purses.into_iter().for_each(|sat| *sat -= had_sat - left_sat);
}
