//! Giving cleared claims their fee and their coins, and sending them.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, FeeRate, Weight};
use quorum::Time;
use signer::onchain::{FeeCoin, Payment};

use super::attempts::{BATCH_CLAIMS, BATCH_WEIGHT, Cleared};
use crate::broadcaster::draft::Draft;
use crate::broadcaster::draws::{Need, for_further_coins};
use crate::broadcaster::mempool_watch::Probe;
use crate::broadcaster::pending::{Entry, Trouble};
use crate::broadcaster::send::Order;
use crate::broadcaster::state::State;
use crate::engine::Engine;
use crate::plan::bidding::Offer;
use crate::plan::grants::Grant;
use crate::plan::market::{Market, fee_at};
use crate::resolver::budget::less;
use crate::resolver::claim::Claim;
use crate::resolver::wallet::{MAX_COINS, MIN_CHANGE, worth, worth_of};
use crate::task::{MAX_SENDS, Work};

/// A claim that has waited this long since its majority round needs a new one.
const CLEARANCE: Duration = Duration::from_secs(1);

/// The most that a claim can pay with these coins.
pub(crate) fn means(claim: &Claim, coins: &[FeeCoin]) -> Amount {
    let total: Amount = coins.iter().map(|coin| coin.value).sum();
    claim.own_means + total.checked_sub(MIN_CHANGE).unwrap_or(Amount::ZERO)
}

/// Nodes do not announce a transaction to a peer twice, so one that was evicted has to come back as another.
fn varied(fee: Amount, most: Amount, last: Option<Amount>, height: u32) -> Amount {
    const SPAN: Amount = Amount::from_sat(100);
    let has_room = fee + SPAN <= most;
    match last {
        Some(last) if (fee..fee + SPAN).contains(&last) && has_room => last + Amount::ONE_SAT,
        Some(last) if (last..last + SPAN).contains(&fee) && !has_room => {
            last.checked_sub(Amount::ONE_SAT).unwrap_or(fee)
        }
        // It may have paid exactly this before it was last replaced, or before a block that passed it over.
        _ if has_room => fee + Amount::from_sat(1 + u64::from(height) % (SPAN.to_sat() / 2)),
        _ => fee,
    }
}

impl Engine {
    pub(crate) fn start_send(&mut self, market: &Market) -> bool {
        let urgency = |(cleared, _): &(Cleared, Time)| (cleared.priority, cleared.claim.deadline);
        self.attempts.cleared.sort_by_key(urgency);
        let first = self.attempts.cleared.first().map(|(first, _)| first.priority);
        let Some(priority) = first.filter(|first| self.attempts.loads[*first].sends < MAX_SENDS) else {
            return false;
        };
        let mut waiting = std::mem::take(&mut self.attempts.cleared).into_iter().peekable();
        let (mut orders, mut weight) = (Vec::new(), Weight::ZERO);
        while orders.len() < BATCH_CLAIMS
            && weight < BATCH_WEIGHT
            && let Some((Cleared { claim, draft, .. }, at)) =
                waiting.next_if(|(next, _)| next.priority == priority)
        {
            let order = if self.now < at + CLEARANCE {
                self.make_order(&claim, draft, market)
            } else {
                self.fail(&claim, None);
                None
            };
            weight += order.as_ref().map_or(Weight::ZERO, |_| claim.weight_with(0));
            self.attempts.loads[priority].claims -= usize::from(order.is_none());
            orders.extend(order);
        }
        self.attempts.cleared = waiting.collect();
        if orders.is_empty() {
            return !self.attempts.cleared.is_empty();
        }
        self.attempts.loads[priority].sends += 1;
        self.start(Work::Send(priority, orders));
        true
    }

    /// Announcing a claim again takes a little more, and a further coin would then have to be paid for at its whole rate. So
    /// one that replaces a rival keeps a twentieth in hand.
    fn wants_spare_coin(
        &self,
        draft: &Draft,
        fee: Amount,
        coins: &[FeeCoin],
        market: &Market,
        refusals: u32,
    ) -> bool {
        draft.standing.has_rival
            && fee + fee / 20 > means(&draft.priced, coins)
            && coins.len() < MAX_COINS
            && self.attempts.plan.free_coins.last().is_some_and(|coin| !coins.contains(coin))
            && draft.would_pay_with(coins.len() + 1, market, refusals)
    }

    /// Settles the fee and takes the coins for it. With `None` the attempt has ended.
    fn make_order(&mut self, claim: &Arc<Claim>, mut draft: Draft, market: &Market) -> Option<Order> {
        let entry = self.pending.current(claim)?;
        // A large batch takes a while to sign, and the higher bid that has to follow would wait behind it.
        if entry.bid.is_some_and(|bid| !bid.is_priced_out && bid.going_rate > draft.bid.rate) {
            entry.retry_later(self.now);
            return None;
        }
        if let Some(payment) = draft.copy.clone() {
            entry.coins.clone_from(&payment.coins);
            entry.progress.enter(State::Sending);
            return Some(Order { claim: claim.clone(), draft, payment, new_coins: Vec::new() });
        }
        let height = self.tracker.height();
        let (funded, refusals, need) = (entry.funded, entry.refusals, entry.need(height));
        let taker = (need, entry.last_in_time(height), claim.key.channel.map(|id| id.node));
        let (mut coins, mut grant, paid) = (entry.coins.clone(), entry.grant, entry.paid);
        let (rate, plan) = (market.planning_rate(), &self.attempts.plan);
        let can_wait = claim.stake.contested.is_empty() && grant.reserved == Amount::ZERO;
        let surplus = if can_wait { less(plan.surplus, plan.cushion) } else { plan.surplus };
        let draws_on_wallet = claim.takes_coins() || claim.key.channel.is_none();
        let allowed = |grant: Grant, coins: usize| {
            if draws_on_wallet {
                grant.most_with(surplus) + for_further_coins(coins, rate)
            } else {
                Amount::MAX_MONEY
            }
        };
        let fair_price =
            if claim.deadline <= height + 2 { Amount::MAX_MONEY } else { draft.bid.fee(claim, 1) * 2 };
        // The plan counts coins and splits at the estimate, which a blind claim for HTLCs may have left far behind.
        let insured = FeeRate::from_sat_per_kwu(self.forecast.exposure.rates().insured.sat_per_kwu);
        let is_blind = market.is_unseen() && !claim.is_penalty && !claim.stake.contested.is_empty();
        let blind_rate = is_blind.then(|| draft.bid.rate.min(insured));
        // If too few coins pay their way, the others still reach a lower rate.
        let blind_rate =
            blind_rate.filter(|rate| self.wallet.can_pay(*rate) >= fee_at(*rate, claim.weight_with(1)));
        let pay_their_way =
            |coins: &[FeeCoin]| blind_rate.is_none_or(|rate| worth_of(coins, rate) > Amount::ZERO);
        let cannot_await_split = is_blind && need < Need::CanWait && draft.bid.going_rate > rate;
        let mut dealt = Vec::from_iter(entry.dealt.iter().flatten().rev().copied());
        let may_grow = coins.is_empty() || !entry.cannot_grow;
        let (mut new_coins, mut replaced) = (Vec::new(), Vec::new());
        let (needs_coins, mut is_short) = (may_grow && draft.needs_coins(market, refusals), false);
        while needs_coins
            && let Offer::Pay(fee) = draft.offer(market, (coins.len().max(1), Amount::MAX_MONEY), refusals)
            && (coins.is_empty()
                || fee.min(allowed(grant, coins.len())) > means(claim, &coins)
                || funded && self.wants_spare_coin(&draft, fee, &coins, market, refusals))
        {
            if draft.would_overshoot(market, (coins.len(), means(claim, &coins)), refusals) {
                break;
            }
            let plan = &mut self.attempts.plan;
            let opening_fee = fee_at(draft.bid.opening_rate, draft.priced.weight_with(coins.len()));
            let is_climb = !coins.is_empty() && means(claim, &coins) + draft.priced.parent.fee >= opening_fee;
            let room = less(grant.holding.most, worth_of(&coins, rate)).min(grant.holding.more);
            let fitting = plan
                .free_coins
                .iter()
                .rposition(|coin| worth(coin.value, rate) <= room && pay_their_way(&[*coin]));
            let gives_way = |other: &Entry| {
                // The coin that it was provided with may be free only in this replica's view.
                let is_as_good = other.grant.reserved == Amount::ZERO && worth_of(&other.coins, rate) <= room;
                (is_as_good
                    || cannot_await_split && other.is_idling()
                    || grant.holding.may_take_from(other.grant.reserved))
                    && pay_their_way(&other.coins)
                    && other.gives_way_to(taker, fair_price, height)
            };
            if is_climb && dealt.is_empty() && fitting.is_none() && !plan.free_coins.is_empty() {
                break;
            }
            is_short = true;
            if !funded || coins.len() >= MAX_COINS {
                break;
            } else if let Some(coin) = dealt.pop().or_else(|| Some(plan.free_coins.remove(fitting?))) {
                // The claim may have been told of it since the plan was made.
                if coins.contains(&coin) {
                    continue;
                }
                let idle = self.wallet.idle_spend(coin.outpoint);
                let spender = idle.map(|idle| idle.txid);
                if let Some(idle) =
                    idle.filter(|_| new_coins.iter().all(|new: &Probe| new.spender != spender))
                {
                    draft.standing.conflicts += idle.fee;
                    draft.standing.add_other(Some(idle.rate));
                }
                new_coins.push(Probe { outpoint: coin.outpoint, spender });
                grant.holding.more = less(grant.holding.more, worth(coin.value, rate));
                coins.push(coin);
            } else if let Some(other) = self.attempts.plan.take_yielding(&mut self.pending, gives_way) {
                // Taking a less urgent claim's coins replaces its transaction.
                replaced.push((other.claim.clone(), other.coins.clone(), other.paid));
                grant.most += other.frees_for(claim, height, rate);
                if need == Need::AtRisk && other.need(height).is_stuck() && !draft.standing.has_rival {
                    draft.bid.limit = draft.bid.limit.max(claim.stake.for_coins(draft.bid.going_rate));
                }
                draft.standing.coins = None;
                draft.standing.add_other(other.rate_paid());
                other.coins.retain(|coin| !coins.contains(coin));
                coins.append(&mut other.coins);
                // The parts of one batch replace the same transaction.
                let is_counted =
                    |fee: &Amount| other.claim.key.channel == claim.key.channel && Some(*fee) == paid;
                draft.standing.conflicts += other
                    .paid
                    .take()
                    .max(Some(other.offered))
                    .filter(|fee| !is_counted(fee))
                    .unwrap_or_default();
            } else {
                break;
            }
            is_short = false;
            // Its limit was set before its coins were known, and may be less than the going rate takes with them.
            if !claim.is_penalty && coins.len() > 1 {
                let (going, weight) = (draft.bid.going_rate, claim.weight_with(coins.len()));
                draft.bid.limit = draft.bid.limit.max(claim.stake.with_its_coins(going, weight));
            }
        }

        self.attempts.ran_short |= is_short && funded && self.wallet.spent_in_mempool().next().is_some();
        let allowed = allowed(grant, coins.len());
        let within = |most: Amount| {
            draft.offer(market, (coins.len(), means(&draft.priced, &coins).min(most)), refusals)
        };
        // A little is kept for replacements, which announce the claim again or drop HTLCs from it after a rise.
        let is_in_vain = |offer: &Offer| match offer {
            Offer::Pay(_) => false,
            Offer::Leave => draft.standing.needs_announcing,
            Offer::Unaffordable => true,
        };
        // But never so much that the rest is under the going rate.
        let to_beat = less(fee_at(draft.bid.to_beat, claim.weight_with(coins.len())), claim.parent.fee);
        let caps = [50, 100, 400].into_iter().map(|part| allowed - allowed / part);
        let mut offers = caps.filter(|most| *most > to_beat || allowed <= to_beat).map(within);
        let offer = offers.find(|offer| !is_in_vain(offer)).unwrap_or_else(|| within(allowed));
        let entry = self.pending.current(claim)?;
        entry.trouble = is_short.then_some(Trouble::NoCoins);
        let since = entry.ran_short.map_or(self.now, |(since, _)| since);
        entry.ran_short = (is_short && funded && self.wallet.is_ready()).then_some((since, self.now));
        match offer {
            Offer::Pay(fee) => {
                entry.coins.clone_from(&coins);
                entry.progress.enter(State::Sending);
                let returns =
                    draft.evicted_fee.is_some() || entry.since.is_some() && draft.standing.paid.is_none();
                let most = means(&draft.priced, &coins).min(draft.bid.limit).min(allowed);
                let fee = if returns { varied(fee, most, draft.evicted_fee, height) } else { fee };
                if draws_on_wallet {
                    grant.extend(
                        less(fee, for_further_coins(coins.len(), rate)),
                        &mut self.attempts.plan.surplus,
                    );
                    (entry.grant, entry.offered) = (grant, fee);
                }
                return Some(Order {
                    claim: claim.clone(),
                    draft,
                    payment: Payment { fee, coins },
                    new_coins,
                });
            }
            _ if is_short && funded => entry.retry_later(self.now),
            _ => entry.rest(draft.into_rest()),
        }
        // Their transactions stay, so their coins must not pass for free.
        for (other, coins, paid) in replaced {
            let other = self.pending.current(&other)?;
            (other.coins, other.paid) = (coins, paid);
        }
        None
    }
}
