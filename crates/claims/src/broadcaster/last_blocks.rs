//! Coins for the HTLCs that have one block to spare, or none.
//!
//! Their claims appear one by one, as freezes end and closes are read. So the deal goes by the obligations, or the first
//! to appear would take what the others need.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use bitcoin::{Amount, FeeRate, OutPoint, Weight};
use channel::{ChannelName, commitment_weight};
use policy::Prices;
use signer::onchain::{FeeCoin, HtlcClaim};

use crate::broadcaster::draws::{Need, for_further_coins};
use crate::broadcaster::pending::Entry;
use crate::broadcaster::plan::Planner;
use crate::plan::exposure::RESERVED_PERCENT;
use crate::plan::grants::Grants;
use crate::plan::holdings::{Holder, Kind};
use crate::plan::ledger::Ledger;
use crate::plan::market::scaled;
use crate::plan::obligations::{Close, Title};
use crate::plan::rehearsal::{Deal, INSURED, Runner, Stock, rehearse};
use crate::resolver::budget::less;
use crate::resolver::claim::Recipe;
use crate::resolver::wallet::{MIN_CHANGE, worth};
use crate::tracker::deadlines::{PREIMAGE_MARGIN, RECEIVED_LEAD};

/// A transaction that an HTLC needs soon.
#[derive(Clone)]
pub(super) struct Due {
    channel: ChannelName,
    /// Among the ranked entries. `None` while it has no claim.
    place: Option<usize>,
    /// With what has to follow it.
    granted: Amount,
    runner: Runner,
    /// The same without the HTLCs of its batches that can wait, if it is in its last chance and has such.
    cut: Option<Runner>,
}

impl Due {
    /// For one that has no claim yet, and a block to spare.
    pub fn as_holder(&self, rate: FeeRate) -> Option<Holder> {
        let Self { granted, runner, .. } = self;
        let fee = |percent: u64| worth(runner.fee(scaled(rate, percent * 10), 1), rate).max(MIN_CHANGE);
        (self.place.is_none() && runner.spare == 1).then(|| Holder {
            reserved: *granted,
            held: Amount::ZERO,
            wanted: fee(RESERVED_PERCENT),
            least: fee(100),
            cap: runner.value().max(*granted),
            is_pinnable: true,
            may_borrow: false,
            awaits_cheap_block: false,
            replaceable_fee: Amount::ZERO,
            kind: Kind::Pressed,
        })
    }
}

/// The dearest go first, and the nodes take turns.
fn in_order(mut dues: Vec<Due>) -> Vec<Due> {
    let order = |due: &Due| (due.runner.spare.min(2), due.granted == Amount::ZERO);
    dues.sort_by_cached_key(|due| (order(due), Reverse(due.runner.value()), due.channel));
    let mut turns = BTreeMap::<_, usize>::new();
    let mut turn = |due: &Due| *turns.entry(due.channel.node).and_modify(|turn| *turn += 1).or_default();
    let mut dues = Vec::from_iter(dues.into_iter().map(|due| ((order(&due), turn(&due)), due)));
    dues.sort_by_key(|(turn, _)| *turn);
    dues.into_iter().map(|(_, due)| due).collect()
}

/// Those that have no block to spare.
fn last_of(dues: &[Due]) -> &[Due] {
    &dues[..dues.partition_point(|due| due.runner.spare == 0)]
}

impl Planner<'_> {
    /// What the HTLCs with these expiries count for, the dearest first. One that is not at risk only adds its weight.
    fn stakes(&self, htlcs: &[(Amount, u32)], expiries: impl RangeBounds<u32>) -> Vec<Amount> {
        let at_risk_until = self.height + RECEIVED_LEAD + PREIMAGE_MARGIN;
        let htlcs = htlcs.iter().filter(|(_, expiry)| expiries.contains(expiry));
        let stakes =
            htlcs.map(|(value, expiry)| if *expiry <= at_risk_until { *value } else { Amount::ZERO });
        let mut stakes = Vec::from_iter(stakes);
        stakes.sort_by_key(|stake| Reverse(*stake));
        stakes
    }

    /// The same for those that expire after this height, and are at risk.
    fn stakes_after(&self, htlcs: &[(Amount, u32)], height: u32) -> impl Iterator<Item = Amount> {
        self.stakes(htlcs, height + 1..).into_iter().filter(|stake| *stake > Amount::ZERO)
    }

    /// A close with each batch of earned HTLCs of which one expires by this height, and the same with only those HTLCs.
    fn with_batches(&self, close: Runner, id: ChannelName, last_expiry: u32) -> (Runner, Option<Runner>) {
        let htlcs =
            self.exposure.of(id).into_iter().flat_map(|own| own.worthwhile(self.exposure.rates().least));
        let htlcs = Vec::from_iter(htlcs.filter(|htlc| htlc.title == Title::Earned));
        let batches = htlcs.chunk_by(|one, next| one.batch() == next.batch());
        let (mut whole, mut cut) = (close.clone(), close);
        for batch in batches.filter(|batch| batch.iter().any(|htlc| htlc.expiry <= last_expiry)) {
            let htlcs = Vec::from_iter(batch.iter().map(|htlc| (Amount::from_sat(htlc.sat), htlc.expiry)));
            whole.later.push(self.stakes(&htlcs, ..));
            cut.later.push(self.stakes(&htlcs, ..=last_expiry));
            cut.afterwards.extend(self.stakes_after(&htlcs, last_expiry));
        }
        let can_be_cut = cut.spare == 0 && cut.later != whole.later;
        (whole, can_be_cut.then_some(cut))
    }

    /// A claim with its own HTLCs, and the same with only those that are in their last chance.
    fn with_htlcs(&self, claim: Runner, entry: &Entry) -> (Runner, Option<Runner>) {
        let htlcs = entry.claim.stake.contested.iter().map(|htlc| (htlc.value, htlc.due + PREIMAGE_MARGIN));
        let htlcs = Vec::from_iter(htlcs);
        let whole = Runner { saves: self.stakes(&htlcs, ..).into_iter().sum(), ..claim };
        let second = self.height + 2;
        let (last, next) = (self.stakes(&htlcs, ..second), self.stakes(&htlcs, second..=second));
        let is_unsent = entry.claim.is_for_htlcs() && entry.coins.is_empty() && !entry.was_offered();
        let cut = (whole.spare == 0 && is_unsent && last.len() < htlcs.len()).then(|| Runner {
            top_rate: whole.top_rate,
            later: Vec::from_iter((!next.is_empty()).then_some(next)),
            afterwards: self.stakes_after(&htlcs, second).collect(),
            ..whole.follower(&last)
        });
        (whole, cut)
    }

    /// What the obligations call for that is not among the `ranked`.
    fn expected(&self, ranked: &[&mut Entry], ledger: &Ledger) -> Vec<Due> {
        let (to_beat, mut dues) = (self.market.planning_rate(), Vec::new());
        let channels = self.exposure.nearly_expired(self.height);
        let pending = ranked.iter().filter(|entry| entry.claim.is_commitment() || entry.claim.is_for_htlcs());
        let pending = pending.take_while(|_| !channels.is_empty());
        let pending =
            BTreeSet::from_iter(pending.map(|entry| (entry.claim.key.channel, entry.claim.is_commitment())));
        for (id, expiry) in channels {
            let Some(channel) = self.exposure.of(id) else { continue };
            let is_close = channel.close != Close::Confirmed;
            let spare =
                (expiry - self.height).checked_sub(1 + u32::from(is_close)).filter(|spare| *spare < 2);
            let (Some(spare), false) = (spare, pending.contains(&(Some(id), is_close))) else { continue };
            if dues.last().is_some_and(|last: &Due| last.channel == id) {
                continue;
            }
            let (outputs, own_fee_sat) = match channel.close {
                Close::Unconfirmed { outputs, own_fee_sat } => (outputs, own_fee_sat),
                Close::Confirmed => (0, 0),
            };
            let close = Runner {
                weight: commitment_weight(outputs) + Weight::from_wu(Prices::CHILD_WU)
                    - FeeCoin::INPUT_WEIGHT,
                parent_fee: Amount::from_sat(own_fee_sat),
                to_beat,
                top_rate: scaled(to_beat, INSURED),
                limit: Amount::MAX_MONEY,
                held: Vec::new(),
                paid: Amount::ZERO,
                saves: Amount::ZERO,
                later: Vec::new(),
                afterwards: Vec::new(),
                spare,
            };
            let (close, cut) = self.with_batches(close, id, expiry);
            let runners = match is_close {
                _ if close.later.is_empty() => continue,
                true => vec![(close, cut)],
                false => {
                    // The first stands for all that are left until afterwards.
                    let mut afterwards = cut.as_ref().map(|cut| cut.afterwards.clone()).unwrap_or_default();
                    let claim = |(place, htlcs): (usize, &Vec<Amount>)| {
                        let afterwards = std::mem::take(&mut afterwards);
                        let cut = cut
                            .as_ref()
                            .map(|cut| Runner { afterwards, ..close.follower(&cut.later[place]) });
                        (Runner { spare, ..close.follower(htlcs) }, cut)
                    };
                    close.later.iter().enumerate().map(claim).collect()
                }
            };
            let granted_sat = ledger.reservations.get(&id).map_or(0, |own| own.close_sat + own.claims_sat);
            let granted = Amount::from_sat(granted_sat) / runners.len() as u64;
            let due = |(runner, cut)| Due { channel: id, place: None, granted, runner, cut };
            dues.extend(runners.into_iter().map(due));
        }
        dues
    }

    /// In the order in which they are served. Claims that exist count only beside one that is in its last chance.
    pub(super) fn dues(&self, ranked: &[&mut Entry], ledger: &Ledger) -> Vec<Due> {
        let expected = if ranked.is_empty() { Vec::new() } else { self.expected(ranked, ledger) };
        let is_any_last = expected.iter().any(|due| due.runner.spare == 0)
            || ranked.iter().any(|entry| entry.is_last_chance(self.height));
        let due = |(place, entry): (usize, &&mut Entry)| {
            let spare =
                entry.blocks_to_spare(self.height).filter_map(|spare| u32::try_from(spare).ok()).min()?;
            let bid =
                entry.bid.filter(|_| entry.claim.takes_coins() && (spare == 0 || entry.coins.is_empty()))?;
            let (claim, channel) = (&entry.claim, entry.claim.key.channel?);
            if entry.need(self.height) != Need::AtRisk || !self.is_live(entry) {
                return None;
            }
            entry.fee_from_coins(bid)?;
            let runner = Runner {
                weight: claim.weight_with(0),
                parent_fee: claim.parent.fee,
                to_beat: bid.to_beat,
                top_rate: if spare == 0 { bid.rate.max(scaled(bid.to_beat, INSURED)) } else { bid.rate },
                limit: bid.limit,
                held: entry.coins.clone(),
                paid: if entry.coins.is_empty() { Amount::ZERO } else { entry.paid.unwrap_or(entry.offered) },
                saves: Amount::ZERO,
                later: Vec::new(),
                afterwards: Vec::new(),
                spare,
            };
            let close = claim
                .is_commitment()
                .then(|| self.with_batches(runner.clone(), channel, self.height + 3 + spare));
            let (runner, cut) = close
                .filter(|(close, _)| !close.later.is_empty())
                .unwrap_or_else(|| self.with_htlcs(runner, entry));
            let granted = entry.grant.most + entry.grant.for_later;
            Some(Due { channel, place: Some(place), granted, runner, cut })
        };
        let mut dues = Vec::from_iter(ranked.iter().take_while(|_| is_any_last).enumerate().filter_map(due));
        dues.extend(expected);
        // One that can wait and has no reservation gets only what all others leave.
        let unreserved = dues.iter_mut().filter(|due| due.granted == Amount::ZERO && due.runner.spare == 1);
        unreserved.for_each(|due| due.runner.spare += 1);
        in_order(dues)
    }

    /// Gives the claims in their last chance their coins and their rates, unless there are plenty. Returns those coins,
    /// and the channels whose batches have to be divided first.
    pub(super) fn deal_last_coins(
        &self,
        ranked: &mut [&mut Entry],
        dues: &[Due],
        grants: &mut Grants,
    ) -> (BTreeSet<OutPoint>, Vec<ChannelName>) {
        ranked.iter_mut().for_each(|entry| entry.dealt = None);
        let mut last = last_of(dues);
        if last.is_empty() || !grants.ledger.is_short && self.has_plenty(ranked, last) {
            return Default::default();
        }
        let (mut deal, mut to_divide) = (self.sparing_deal(ranked, dues, grants.surplus), Vec::new());
        let cut = last
            .iter()
            .any(|due| due.cut.is_some())
            .then(|| in_order(dues.iter().map(|due| self.cut(due, ranked)).collect()));
        // A division costs a further transaction, so it has to save an HTLC.
        if let Some(cut) = &cut
            && let other = self.sparing_deal(ranked, cut, grants.surplus)
            && other.saved > deal.saved
        {
            let is_batch = |due: &&Due| {
                due.cut.is_some() && due.place.is_some_and(|place| ranked[place].claim.is_for_htlcs())
            };
            to_divide.extend(last.iter().filter(is_batch).map(|due| due.channel));
            (deal, last) = (other, last_of(cut));
        }
        let (mut coins, mut left) = (BTreeSet::new(), deal.budget_left);
        grants.surplus = grants.surplus.min(left);
        left -= grants.surplus;
        for (due, part) in last.iter().zip(deal.parts) {
            let its_own = part.iter().flat_map(|part| part.coins.iter().chain(&due.runner.held));
            coins.extend(its_own.map(|coin| coin.outpoint));
            let Some(entry) = due.place.map(|place| &mut ranked[place]) else { continue };
            let Some(part) = part else {
                // The others may have spent its reservation.
                entry.grant.most = entry.grant.most.min(left);
                left -= entry.grant.most;
                continue;
            };
            // A sender keeps a little of its grant in hand.
            let further =
                for_further_coins(entry.coins.len() + part.coins.len(), self.market.planning_rate());
            entry.grant.most = entry.grant.most.max(less(part.fee + part.fee / 40, further));
            if let Some(bid) = entry.bid.as_mut().filter(|_| entry.rival_fee.is_none()) {
                bid.set_rate(part.rate);
            }
            entry.dealt = Some(part.coins);
        }
        (coins, to_divide)
    }

    /// The HTLCs that leave a claim and are not at risk take their reservations with them.
    fn cut(&self, due: &Due, ranked: &[&mut Entry]) -> Due {
        let Some(runner) = due.cut.clone() else { return due.clone() };
        let is_batch = due.place.is_some_and(|place| ranked[place].claim.is_for_htlcs());
        let (part, all) = (
            runner.whole().weight.to_wu() + HtlcClaim::MAX_WEIGHT.to_wu() * runner.afterwards.len() as u64,
            due.runner.weight.to_wu(),
        );
        let granted = if is_batch { due.granted * part.min(all) / all } else { due.granted };
        Due { granted, runner, cut: None, ..*due }
    }

    /// Whether each transaction of both blocks can have a coin that pays for the dearest.
    fn has_plenty(&self, ranked: &[&mut Entry], last: &[Due]) -> bool {
        let runners = Vec::from_iter(last.iter().map(|due| &due.runner));
        let later = runners.iter().flat_map(|runner| runner.later.iter().map(|htlcs| runner.follower(htlcs)));
        let fee = |runner: &Runner| runner.fee(scaled(runner.to_beat, INSURED), 1);
        let fees =
            Vec::from_iter(runners.iter().copied().map(fee).chain(later.map(|follower| fee(&follower))));
        let others =
            ranked.iter().filter(|entry| entry.claim.takes_coins() && !entry.is_last_chance(self.height));
        let dearest = fees.iter().max().copied();
        let coins = self.wallet.staying().filter(|coin| !self.wallet.splitting.contains(&coin.outpoint));
        coins.filter(|coin| Some(coin.value) > dearest).count() >= fees.len() + others.count()
    }

    fn stock(&self, ranked: &[&mut Entry], last: &[Due], budget: Amount) -> Stock {
        let rate = self.market.planning_rate();
        let held = BTreeSet::from_iter(ranked.iter().flat_map(|entry| &entry.coins));
        let free = self.wallet.spendable(rate);
        let free = free.filter(|coin| !held.contains(coin) && !self.wallet.is_taken(coin.outpoint));
        let running = BTreeSet::from_iter(last.iter().filter_map(|due| due.place));
        let others = (0..ranked.len()).filter(|place| !running.contains(place)).map(|place| &ranked[place]);
        let others = others.filter(|entry| !entry.need(self.height).is_stuck() && self.is_live(entry));
        let change = |entry: &&mut Entry| {
            less(entry.coins.iter().map(|coin| coin.value).sum(), entry.paid.unwrap_or(entry.offered))
        };
        let returning = others.map(change).filter(|change| *change > Amount::ZERO).collect();
        Stock { free: free.collect(), returning, budget, rate, changes: 0 }
    }

    /// What is reserved for the same channels' later batches may save an HTLC, but buys no margin.
    fn sparing_deal(&self, ranked: &[&mut Entry], dues: &[Due], surplus: Amount) -> Deal {
        let (runners, last) = (&Vec::from_iter(dues.iter().map(|due| due.runner.clone())), last_of(dues));
        let stock = self.stock(ranked, last, surplus + last.iter().map(|due| due.granted).sum());
        let rate = scaled(self.market.planning_rate(), RESERVED_PERCENT * 10);
        let cost = |own: &Runner| {
            own.left_behind(true).iter().chain([&own.whole()]).map(|part| part.fee(rate, 1)).sum()
        };
        let kept: Amount = last.iter().map(|due| less(due.granted, cost(&due.runner))).sum();
        let with_all = self.choose_deal(runners, stock.clone());
        if kept == Amount::ZERO {
            return with_all;
        }
        let mut without = self.choose_deal(runners, Stock { budget: stock.budget - kept, ..stock });
        without.budget_left += kept;
        if without.saved >= with_all.saved { without } else { with_all }
    }

    /// Coins that a split or a withdrawal spends are taken only if that saves more.
    fn choose_deal(&self, runners: &[Runner], mut stock: Stock) -> Deal {
        let with_all = rehearse(runners, &stock);
        let is_spoken_for = |coin: &FeeCoin| {
            self.wallet.splitting.contains(&coin.outpoint)
                || self.wallet.leaving.may_be_at_miners(coin.outpoint)
        };
        if !with_all.parts.iter().flatten().flat_map(|part| &part.coins).any(is_spoken_for) {
            return with_all;
        }
        stock.free.retain(|coin| !is_spoken_for(coin));
        if let Some(Recipe::Split { pieces, .. }) = self.split {
            stock.returning.extend(pieces);
        }
        let without = rehearse(runners, &stock);
        if without.saved >= with_all.saved { without } else { with_all }
    }
}
