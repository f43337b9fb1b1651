//! Coins for the HTLCs that have no block to spare.

use std::collections::BTreeSet;

use bitcoin::Amount;
use policy::in_proportion;
use signer::onchain::{FeeCoin, HtlcClaim};

use crate::broadcaster::draws::for_further_coins;
use crate::broadcaster::dues::{Due, in_order};
use crate::broadcaster::pending::Entry;
use crate::broadcaster::plan::{Plan, Planner};
use crate::plan::exposure::RESERVED_PERCENT;
use crate::plan::grants::Grants;
use crate::plan::market::scaled;
use crate::plan::rehearsal::{Deal, INSURED, Runner, Stock, rehearse};
use crate::resolver::budget::less;
use crate::resolver::claim::Recipe;

/// Those that have no block to spare.
fn last_of(dues: &[Due]) -> &[Due] {
    &dues[..dues.partition_point(|due| due.runner.spare == 0)]
}

impl Planner<'_> {
    /// Gives the claims in their last chance their coins and their rates, unless there are plenty.
    pub(super) fn deal_last_coins(
        &self,
        plan: &mut Plan,
        ranked: &mut [&mut Entry],
        dues: &[Due],
        grants: &mut Grants,
    ) {
        ranked.iter_mut().for_each(|entry| entry.dealt = None);
        let mut last = last_of(dues);
        if last.is_empty() || !grants.ledger.is_short && self.has_plenty(ranked, last) {
            return;
        }
        let mut deal = self.sparing_deal(ranked, dues, grants.surplus);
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
            plan.to_divide.extend(last.iter().filter(is_batch).map(|due| due.channel));
            (deal, last) = (other, last_of(cut));
        }
        plan.undealt = deal.untouched;
        let mut left = deal.budget_left;
        grants.surplus = grants.surplus.min(left);
        left -= grants.surplus;
        for (due, part) in last.iter().zip(deal.parts) {
            let its_own = part.iter().flat_map(|part| part.coins.iter().chain(&due.runner.held));
            plan.dealt.extend(its_own.map(|coin| coin.outpoint));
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
    }

    /// The HTLCs that leave a claim and are not at risk take their reservations with them.
    fn cut(&self, due: &Due, ranked: &[&mut Entry]) -> Due {
        let Some(runner) = due.cut.clone() else { return due.clone() };
        let is_batch = due.place.is_some_and(|place| ranked[place].claim.is_for_htlcs());
        let (part, all) = (
            runner.whole().weight.to_wu() + HtlcClaim::MAX_WEIGHT.to_wu() * runner.afterwards.len() as u64,
            due.runner.weight.to_wu(),
        );
        let its_part = Amount::from_sat(in_proportion(due.granted.to_sat(), part.min(all), all));
        let granted = if is_batch { its_part } else { due.granted };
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
