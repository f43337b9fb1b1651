//! Taking claims through survey, look and send, most urgent first.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, OutPoint, Txid, Weight};
use bitcoind::{Error, RejectionKind};
use quorum::Time;
use signer::onchain::{FeeCoin, Payment};

use super::{Engine, Purpose};
use crate::bidding::{Bid, Offer};
use crate::claim::Claim;
use crate::docket::Trouble;
use crate::market::Market;
use crate::plan::{Plan, Planner};
use crate::reserve::Reserve;
use crate::send::{Order, Verdict};
use crate::survey::Standing;
use crate::task::{MAX_SENDS, MAX_SURVEYS, Work};

/// Enough to keep the node busy, and few enough that a penalty or a higher bid waits only briefly.
const MAX_ATTEMPTS: usize = 192;
const BATCH_CLAIMS: usize = 32;
const BATCH_WEIGHT: Weight = Weight::from_wu(100_000);
/// A plan walks every claim and coin, so changes are gathered for this long.
const MIN_PLAN_GAP: Duration = Duration::from_millis(20);
/// Turns and retries fall due with no event to announce them.
const MAX_PLAN_GAP: Duration = Duration::from_millis(100);
/// After a round finds no majority, only penalties try again sooner than this.
const PAUSE_WITHOUT_MAJORITY: Duration = Duration::from_millis(100);
/// A claim that has waited this long since its majority round needs a new one.
const CLEARANCE: Duration = Duration::from_secs(1);
/// A commitment with 966 HTLCs then reaches 590 sat/vB.
const MAX_COINS: usize = 100;
/// Change stays large enough to relay.
const MIN_CHANGE: Amount = Amount::from_sat(330);
/// Another close in the mempool is left to confirm until our own deadline is this near.
const RIVAL_PATIENCE: u32 = 1;

#[derive(Default)]
pub(super) struct Attempts {
    pub plan: Plan,
    planned: Option<Time>,
    is_outdated: bool,
    wallet_changed: bool,
    running: usize,
    surveys: usize,
    sends: usize,
    /// Those that a majority round has cleared, and when.
    cleared: Vec<(Cleared, Time)>,
    paused_until: Time,
    has_sent: bool,
    checking_coins: bool,
    wants_coin_check: bool,
}

/// A claim that the mempool lacks at its bid.
pub(super) struct Cleared {
    claim: Arc<Claim>,
    standing: Standing,
    /// Fixed before the round, so that the round follows whatever called for it.
    bid: Bid,
}

impl Attempts {
    pub fn replan(&mut self) {
        self.is_outdated = true;
    }

    pub fn wallet_changed(&mut self) {
        (self.wallet_changed, self.is_outdated) = (true, true);
    }

    /// Whether anything got into the mempool since the last call.
    pub fn take_sending(&mut self) -> bool {
        std::mem::take(&mut self.has_sent) || self.sends > 0
    }
}

impl Engine {
    /// `had_room` is false if the new blocks were full of our own claims, which a higher bid cannot mend.
    pub(super) fn block_passed(&mut self, had_room: bool) {
        let height = self.follower.height();
        for entry in self.docket.entries.values_mut().filter(|entry| had_room && entry.paid.is_some()) {
            entry.missed += u32::from(entry.claim.is_penalty || height >= entry.claim.deadline);
        }
        self.attempts.wants_coin_check |= !self.wallet.taken.is_empty();
        self.attempts.wallet_changed();
        self.retry_claims();
    }

    pub(super) fn retry_claims(&mut self) {
        self.docket.entries.values_mut().for_each(|entry| entry.retry_now());
        self.attempts.replan();
    }

    pub(super) fn advance_attempts(&mut self, market: &Market) {
        let gap = if self.attempts.is_outdated { MIN_PLAN_GAP } else { MAX_PLAN_GAP };
        if self.attempts.planned.is_none_or(|planned| self.now >= planned + gap) {
            self.make_plan(market);
        }
        self.start_coin_check();
        while self.attempts.sends < MAX_SENDS && self.start_send(market) {}
        while self.attempts.surveys < MAX_SURVEYS && self.start_survey() {}
    }

    fn make_plan(&mut self, market: &Market) {
        if std::mem::take(&mut self.attempts.wallet_changed) {
            let split = self.wallet.plan_split(Reserve::recommended(self.channels.index.len()).coins);
            self.docket.set(None, split.into_iter().collect());
        }
        let (wallet, roster, height) = (&self.wallet, &self.roster, self.follower.height());
        self.attempts.plan = Planner { wallet, roster, market, height, now: self.now }.plan(&mut self.docket);
        (self.attempts.planned, self.attempts.is_outdated) = (Some(self.now), false);
    }

    fn start_survey(&mut self) -> bool {
        let attempts = &mut self.attempts;
        // Waiting for room for a whole batch saves calls to the node.
        let has_room = attempts.running + BATCH_CLAIMS <= MAX_ATTEMPTS && self.now >= attempts.paused_until;
        let has_room_for_penalties = attempts.running < 2 * MAX_ATTEMPTS;
        let (mut batch, mut weight) = (Vec::new(), Weight::ZERO);
        while batch.len() < BATCH_CLAIMS
            && weight < BATCH_WEIGHT
            && let Some(key) = attempts.plan.queue.front()
        {
            if let Some(entry) =
                self.docket.entries.get_mut(key).filter(|entry| !entry.busy && entry.bid.is_some())
            {
                if !(has_room || entry.claim.is_penalty && has_room_for_penalties) {
                    break;
                }
                entry.busy = true;
                weight += entry.claim.weight_with(0);
                batch.push(entry.claim.clone());
            }
            attempts.plan.queue.pop_front();
        }
        if batch.is_empty() {
            return false;
        }
        attempts.running += batch.len();
        attempts.surveys += 1;
        self.start(Work::Survey(batch));
        true
    }

    pub(super) fn surveyed(&mut self, claims: Vec<Arc<Claim>>, standings: Result<Vec<Standing>, Error>) {
        self.attempts.surveys -= 1;
        let mut standings = standings.into_iter().flatten();
        for claim in claims {
            let market = self.follower.market(self.now);
            let goes_on = match standings.next().zip(market) {
                Some((standing, market)) => self.judge(&claim, standing, &market),
                None => self.fail(&claim, None),
            };
            self.attempts.running -= usize::from(!goes_on);
        }
    }

    /// Starts the majority round if the mempool lacks the claim. Returns whether it did.
    fn judge(&mut self, claim: &Arc<Claim>, standing: Standing, market: &Market) -> bool {
        let height = self.follower.height();
        let Some(entry) = self.docket.current(claim) else { return false };
        let Some(bid) = entry.bid else { return false };
        entry.paid = standing.paid;
        entry.coins = standing
            .coins
            .iter()
            .filter(|_| claim.takes_coins())
            .filter_map(|coin| self.wallet.coin(*coin))
            .collect();
        if !standing.spent.is_empty() {
            // Usually a block that we are about to read. Asking also mends a spend that was ever missed.
            self.look_ups
                .urgent
                .extend(standing.spent.first().map(|outpoint| (*outpoint, claim.key.channel)));
            return self.fail(claim, None);
        }
        if let (Some(id), true) =
            (claim.key.channel, !standing.contested.is_empty() && claim.outpoints.len() > 1)
        {
            entry.retry_later(self.now);
            self.set_apart(id, &standing.contested);
            return false;
        }

        let yields = claim.is_commitment()
            && !standing.contested.is_empty()
            && height + RIVAL_PATIENCE < claim.deadline;
        let coins = if bid.needs_coins(claim) { entry.coins.len().max(1) } else { 0 };
        let limit = if coins == 0 && claim.takes_coins() { Amount::ZERO } else { Amount::MAX_MONEY };
        let offer = bid.offer(claim, &standing, market, (coins, limit), entry.refusals);
        if yields || !matches!(offer, Offer::Pay(_)) {
            entry.settle(bid.rate, height);
            entry.trouble = None;
            return false;
        }
        // With no coins, all that can be done is to send a commitment alone.
        if coins > 0
            && !entry.funded
            && entry.coins.is_empty()
            && !matches!(bid.offer(claim, &standing, market, (0, Amount::ZERO), 0), Offer::Pay(_))
        {
            entry.settle(bid.rate, height);
            entry.trouble = Some(Trouble::NoCoins);
            return false;
        }
        // The fee wallet belongs to no channel, and a round for any id shows that a majority is there.
        let cleared = Cleared { claim: claim.clone(), standing, bid };
        self.look(claim.key.channel.unwrap_or_default(), claim.is_commitment(), Purpose::Send(cleared));
        true
    }

    pub(super) fn cleared(&mut self, cleared: Cleared, by_majority: bool) {
        if by_majority {
            return self.attempts.cleared.push((cleared, self.now));
        }
        self.attempts.paused_until = self.now + PAUSE_WITHOUT_MAJORITY;
        self.attempts.running -= 1;
        if let Some(entry) = self.docket.current(&cleared.claim) {
            // It is no fault of this claim's, so its own waits do not grow.
            entry.retry_now();
            entry.retry_later(self.now);
        }
    }

    fn start_send(&mut self, market: &Market) -> bool {
        let urgency = |(cleared, _): &(Cleared, Time)| (!cleared.claim.is_penalty, cleared.claim.deadline);
        self.attempts.cleared.sort_by_key(urgency);
        let mut waiting = std::mem::take(&mut self.attempts.cleared).into_iter();
        let (mut orders, mut weight) = (Vec::new(), Weight::ZERO);
        while orders.len() < BATCH_CLAIMS
            && weight < BATCH_WEIGHT
            && let Some((Cleared { claim, standing, bid }, at)) = waiting.next()
        {
            let order = if self.now < at + CLEARANCE {
                self.make_order(&claim, standing, bid, market)
            } else {
                self.fail(&claim, None);
                None
            };
            weight += order.as_ref().map_or(Weight::ZERO, |_| claim.weight_with(0));
            self.attempts.running -= usize::from(order.is_none());
            orders.extend(order);
        }
        self.attempts.cleared = waiting.collect();
        if orders.is_empty() {
            return false;
        }
        self.attempts.sends += 1;
        self.start(Work::Send(orders));
        true
    }

    /// Settles the fee and takes the coins for it. With `None` the attempt has ended.
    fn make_order(
        &mut self,
        claim: &Arc<Claim>,
        mut standing: Standing,
        bid: Bid,
        market: &Market,
    ) -> Option<Order> {
        let entry = self.docket.current(claim)?;
        let (funded, refusals) = (entry.funded, entry.refusals);
        let mut coins = entry.coins.clone();
        let mut new_coins = Vec::new();
        let means = |coins: &[FeeCoin]| {
            let total: Amount = coins.iter().map(|coin| coin.value).sum();
            if claim.takes_coins() {
                total.checked_sub(MIN_CHANGE).unwrap_or(Amount::ZERO)
            } else {
                Amount::MAX_MONEY
            }
        };
        let mut is_short = false;
        while bid.needs_coins(claim)
            && let Offer::Pay(fee) =
                bid.offer(claim, &standing, market, (coins.len().max(1), Amount::MAX_MONEY), refusals)
            && (coins.is_empty() || fee > means(&coins))
        {
            is_short = true;
            if !funded || coins.len() >= MAX_COINS {
                break;
            } else if let Some(coin) = self.attempts.plan.free_coins.pop() {
                new_coins.push(coin.outpoint);
                coins.push(coin);
            } else if let Some(key) = self.attempts.plan.yielding.pop() {
                // Taking a less urgent claim's coins replaces its transaction.
                let Some(other) = self.docket.entries.get_mut(&key).filter(|other| !other.busy) else {
                    continue;
                };
                coins.append(&mut other.coins);
                standing.conflicts += other.paid.take().unwrap_or(Amount::ZERO);
            } else {
                break;
            }
            is_short = false;
        }

        let offer = bid.offer(claim, &standing, market, (coins.len(), means(&coins)), refusals);
        let entry = self.docket.current(claim)?;
        entry.trouble = is_short.then_some(Trouble::NoCoins);
        match offer {
            Offer::Pay(fee) => {
                entry.coins.clone_from(&coins);
                return Some(Order {
                    claim: claim.clone(),
                    payment: Payment { fee, coins },
                    new_coins,
                    rate: bid.rate,
                });
            }
            _ if is_short && funded => entry.retry_later(self.now),
            _ => entry.settle(bid.rate, self.follower.height()),
        }
        None
    }

    pub(super) fn sent(&mut self, orders: Vec<Order>, verdicts: Result<Vec<Verdict>, Error>) {
        self.attempts.sends -= 1;
        self.attempts.running -= orders.len();
        let mut verdicts = verdicts.into_iter().flatten();
        for Order { claim, payment, rate, .. } in orders {
            let verdict = verdicts.next();
            if let Some(Verdict::CoinsTaken(coins)) = &verdict {
                self.wallet.taken.extend(coins);
                self.attempts.wants_coin_check = true;
            }
            let Some(entry) = self.docket.current(&claim) else { continue };
            let trouble = match verdict {
                Some(Verdict::Accepted) => {
                    self.attempts.has_sent = true;
                    entry.paid = Some(payment.fee);
                    if entry.trouble == Some(Trouble::NoCoins) && entry.funded {
                        entry.retry_later(self.now);
                    } else {
                        entry.settle(rate, self.follower.height());
                        entry.trouble.take_if(|trouble| *trouble != Trouble::NoCoins);
                    }
                    continue;
                }
                Some(Verdict::Rejected(rejection)) => {
                    entry.refusals += u32::from(rejection.kind() == RejectionKind::ReplacementUnderpaid);
                    (rejection.kind() == RejectionKind::Invalid).then(|| rejection.to_string())
                }
                Some(Verdict::Unsignable(error)) => Some(error.to_string()),
                Some(Verdict::CoinsTaken(_)) | None => None,
            };
            self.fail(&claim, trouble.map(Trouble::Refused));
        }
    }

    /// Ends an attempt, to be made again. Returns false, for "it does not go on".
    fn fail(&mut self, claim: &Arc<Claim>, trouble: Option<Trouble>) -> bool {
        if let Some(entry) = self.docket.current(claim) {
            entry.retry_later(self.now);
            entry.trouble = trouble;
        }
        false
    }

    /// After taking over another replica's coins, finds in one call which of them it left in the mempool.
    fn start_coin_check(&mut self) {
        if self.attempts.checking_coins || !std::mem::take(&mut self.attempts.wants_coin_check) {
            return;
        }
        self.attempts.checking_coins = true;
        let free = self.attempts.plan.free_coins.iter().map(|coin| coin.outpoint);
        self.start(Work::CheckCoins(free.chain(self.wallet.taken.iter().copied()).collect()));
    }

    pub(super) fn coins_checked(&mut self, coins: Vec<OutPoint>, taken: Result<Vec<Option<Txid>>, Error>) {
        self.attempts.checking_coins = false;
        for (coin, spender) in coins.into_iter().zip(taken.into_iter().flatten()) {
            let is_taken = spender.is_some() && self.wallet.coin(coin).is_some();
            if is_taken {
                self.wallet.taken.insert(coin)
            } else {
                self.wallet.taken.remove(&coin)
            };
        }
        self.attempts.replan();
    }
}
