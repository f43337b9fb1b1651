//! Taking claims, most urgent first, through the survey of the mempool and the majority round.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::Weight;
use bitcoind::Error;
use quorum::Time;

use crate::broadcaster::docket::Trouble;
use crate::broadcaster::survey::Standing;
use crate::engine::{Engine, Purpose};
use crate::resolver::bidding::Bid;
use crate::resolver::claim::Claim;
use crate::resolver::market::Market;
use crate::resolver::plan::{Plan, Planner};
use crate::resolver::reserve::Reserve;
use crate::task::{MAX_SENDS, MAX_SURVEYS, Work};

/// Enough to keep the node busy, and few enough that a penalty or a higher bid waits only briefly.
const MAX_ATTEMPTS: usize = 192;
pub(crate) const BATCH_CLAIMS: usize = 32;
pub(crate) const BATCH_WEIGHT: Weight = Weight::from_wu(100_000);
/// A plan walks every claim and coin, so changes are gathered for this long.
const MIN_PLAN_GAP: Duration = Duration::from_millis(20);
/// Turns and retries fall due with no event to announce them.
const MAX_PLAN_GAP: Duration = Duration::from_millis(100);
/// After a round finds no majority, only penalties try again sooner than this.
const PAUSE_WITHOUT_MAJORITY: Duration = Duration::from_millis(100);
/// Another close in the mempool is left to confirm until our own deadline is this near.
const RIVAL_PATIENCE: u32 = 1;

#[derive(Default)]
pub(crate) struct Attempts {
    pub plan: Plan,
    planned: Option<Time>,
    is_outdated: bool,
    wallet_changed: bool,
    pub running: usize,
    surveys: usize,
    pub sends: usize,
    /// Those that a majority round has cleared, and when.
    pub cleared: Vec<(Cleared, Time)>,
    paused_until: Time,
    pub has_sent: bool,
    pub checking_coins: bool,
    pub wants_coin_check: bool,
    /// A claim found no coin where the plan had counted one.
    pub ran_short: bool,
    /// The height at which the mempool was last searched for withdrawals.
    pub searched_at: Option<u32>,
}

/// A claim that the mempool lacks at its bid.
pub(crate) struct Cleared {
    pub claim: Arc<Claim>,
    pub standing: Standing,
    /// Fixed before the round, so that the round follows whatever called for it.
    pub bid: Bid,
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
    pub(crate) fn block_passed(&mut self, had_room: bool) {
        let height = self.tracker.height();
        for entry in self.docket.entries.values_mut().filter(|entry| had_room && entry.paid.is_some()) {
            entry.missed += u32::from(entry.claim.is_penalty || height >= entry.claim.deadline);
        }
        self.attempts.wants_coin_check |= !self.wallet.taken.is_empty();
        self.attempts.wallet_changed();
        self.retry_claims();
    }

    pub(crate) fn retry_claims(&mut self) {
        self.docket.entries.values_mut().for_each(|entry| entry.retry_now());
        self.attempts.replan();
    }

    pub(crate) fn advance_attempts(&mut self, market: &Market) {
        let gap = if self.attempts.is_outdated { MIN_PLAN_GAP } else { MAX_PLAN_GAP };
        if self.attempts.planned.is_none_or(|planned| self.now >= planned + gap) {
            self.make_plan(market);
        }
        self.start_coin_check();
        self.start_withdrawal_search();
        while self.attempts.sends < MAX_SENDS && self.start_send(market) {}
        while self.attempts.surveys < MAX_SURVEYS && self.start_survey() {}
    }

    fn make_plan(&mut self, market: &Market) {
        if std::mem::take(&mut self.attempts.wallet_changed) {
            let wanted = Reserve::recommended(self.channels.index.len()).coins;
            let split = self.wallet.plan_split(wanted, self.tracker.height());
            self.docket.set(None, split.into_iter().collect());
        }
        let (wallet, roster, height) = (&self.wallet, &self.roster, self.tracker.height());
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

    pub(crate) fn surveyed(
        &mut self,
        claims: Vec<Arc<Claim>>,
        found: Result<(Market, Vec<Standing>), Error>,
    ) {
        self.attempts.surveys -= 1;
        let (market, refusal) = (self.tracker.market(self.now), Trouble::of(&found));
        // If fees have risen since the bids were set, what went out now would only have to be replaced.
        let found = found
            .ok()
            .filter(|(fresh, _)| market.is_some_and(|known| fresh.estimate(1) <= known.estimate(1)));
        let mut standings = found.into_iter().flat_map(|(_, standings)| standings);
        for claim in claims {
            let goes_on = match standings.next().zip(market) {
                Some((standing, market)) => self.judge(&claim, standing, &market),
                None => self.fail(&claim, refusal.clone()),
            };
            self.attempts.running -= usize::from(!goes_on);
        }
    }

    /// Starts the majority round if the mempool lacks the claim. Returns whether it did.
    fn judge(&mut self, claim: &Arc<Claim>, standing: Standing, market: &Market) -> bool {
        let (height, channel) = (self.tracker.height(), claim.key.channel);
        let Some(entry) = self.docket.current(claim) else { return false };
        let Some(bid) = entry.bid else { return false };
        let inputs = standing.coins.iter().filter(|_| claim.takes_coins());
        entry.coins = inputs.filter_map(|input| self.wallet.coin(*input)).collect();
        (entry.paid, entry.trouble) = (standing.paid, None);
        entry.spends_nothing &= standing.covered.is_empty() && standing.contested.is_empty();

        if let Some(spent) = standing.spent.first() {
            // Usually a block that we are about to read. Asking also mends a spend that was ever missed.
            self.tracker.ask(*spent, channel);
            return self.fail(claim, None);
        }
        let coins_under = |bid: Bid| if bid.needs_coins(claim) { entry.coins.len().max(1) } else { 0 };
        let would_pay = |bid: Bid, coins| bid.would_pay(claim, &standing, market, coins, entry.refusals);
        // What cannot be replaced must not hold up the rest.
        let is_contested = !standing.contested.is_empty();
        let is_blocked =
            standing.paid.is_none() && !standing.covered.is_empty() && !would_pay(bid, coins_under(bid));
        if let Some(id) = channel.filter(|_| (is_contested || is_blocked) && claim.outpoints.len() > 1) {
            entry.retry_later(self.now);
            self.set_apart(id, if is_contested { &standing.contested } else { &standing.covered });
            return false;
        }
        // A sender that met its bid as of when the wait began is alive, and is not raced for a newer one.
        let overdue = entry.unchecked_since.filter(|_| entry.is_deputy);
        if let Some((_, then, old)) = overdue.filter(|(_, _, old)| !would_pay(*old, coins_under(*old))) {
            entry.settle(old.rate, then);
            return false;
        }
        let was_confirmed =
            channel.and_then(|id| self.channels.undone.get(&id)).is_some_and(|until| height < *until);
        let yields = is_contested
            && claim.is_commitment()
            && (height + RIVAL_PATIENCE < claim.deadline || was_confirmed);
        let wants_to_pay = !yields && would_pay(bid, coins_under(bid));
        // With no coins, all that can be done is to send a commitment alone.
        let lacks_coins =
            coins_under(bid) > 0 && !entry.funded && entry.coins.is_empty() && !would_pay(bid, 0);
        if !wants_to_pay || lacks_coins {
            entry.settle(bid.rate, height);
            entry.trouble = wants_to_pay.then_some(Trouble::NoCoins);
            return false;
        }
        // The fee wallet belongs to no channel, and a round for any id shows that a majority is there.
        let cleared = Cleared { claim: claim.clone(), standing, bid };
        self.look(channel.unwrap_or_default(), claim.is_commitment(), Purpose::Send(cleared));
        true
    }

    pub(crate) fn cleared(&mut self, cleared: Cleared, by_majority: bool) {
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

    /// Ends an attempt, to be made again. Returns false, for "it does not go on".
    pub(crate) fn fail(&mut self, claim: &Arc<Claim>, trouble: Option<Trouble>) -> bool {
        if let Some(entry) = self.docket.current(claim) {
            entry.retry_later(self.now);
            entry.trouble = trouble;
        }
        false
    }
}
