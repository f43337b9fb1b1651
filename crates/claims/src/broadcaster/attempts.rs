//! Taking claims, most urgent first, through the survey of the mempool and the majority round.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, Weight};
use bitcoind::{Error, Tip};
use quorum::Time;
use signer::onchain::Payment;

use crate::broadcaster::mempool_watch::MempoolWatch;
use crate::broadcaster::pace::{Change, Pace, Pass};
use crate::broadcaster::pending::{Entry, Trouble};

use crate::broadcaster::draft::Draft;
use crate::broadcaster::echoes::Echoes;
use crate::broadcaster::health::Health;
use crate::broadcaster::misses::Block;
use crate::broadcaster::preimages::PreimageWatch;
use crate::broadcaster::shared::Shared;
use crate::broadcaster::state::State;
use crate::broadcaster::survey::{Sighting, Survey};
use crate::broadcaster::waiting_closes::WaitingCloses;
use crate::engine::{Engine, Purpose};

use crate::broadcaster::plan::{Plan, Planner};
use crate::plan::grants::Grants;
use crate::plan::market::{Market, fee_at};
use crate::priority::{ByPriority, Priority};
use crate::resolver::claim::Claim;
use crate::task::{MAX_SURVEYS, Work};
use crate::tracker::deadlines::{PENALTY, PROMPT};

/// For each priority. Enough to keep the node busy, and few enough that a higher bid waits only briefly.
const MAX_ATTEMPTS: usize = 192;
pub(crate) const BATCH_CLAIMS: usize = 32;
pub(crate) const BATCH_WEIGHT: Weight = Weight::from_wu(100_000);
/// After a round finds no majority, only penalties try again sooner than this.
const PAUSE_WITHOUT_MAJORITY: Duration = Duration::from_millis(100);
/// Time for the others to see a real rise in the floor, before this replica takes its own for wild and stands aside.
const WILD_FLOOR_PATIENCE: Duration = Duration::from_secs(1);
/// The others stop waiting for a replica whose surveys and broadcasts have all been out for this long.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// The most calls that a survey makes, one after the other.
const CALLS_IN_A_SURVEY: u32 = 13;
/// Another close in the mempool is left to confirm until our own deadline is this near.
const RIVAL_PATIENCE: u32 = 1;

/// Each announcement raises a fee a little, so a claim with no HTLC at risk stops after so many blocks. Where blocks
/// do not say that they took less, it stops once a penalty is late, unless the cheater can evict it at any time.
const ANNOUNCED_MISSES: u32 = 40;

/// One block may have been made before the claim reached its miner.
pub(super) const SKIPS_BEFORE_OUTBIDDING_SPLIT: u32 = 2;

#[derive(Default)]
pub(crate) struct Attempts {
    pub(super) plan: Plan,
    pace: Pace,
    wallet_changed: bool,
    pub(super) loads: ByPriority<Load>,
    /// How many tasks the last tick left out, and when one last ended or none was out.
    tasks_left: usize,
    last_progress: Time,
    is_stalled: bool,
    pub(super) surveys: Health,
    pub(super) sends: Health,
    /// Those that a majority round has cleared, and when.
    pub(super) cleared: Vec<(Cleared, Time)>,
    paused_until: Time,
    pub(super) has_sent: bool,
    wild_floor_since: Option<Time>,
    pub(super) checking_coins: bool,
    pub(super) wants_coin_check: bool,
    /// A claim found no coin where the plan had counted one.
    pub(super) ran_short: bool,
    pub(super) echoes: Echoes,
    pub(super) mempool_watch: MempoolWatch,
    pub(super) preimage_watch: PreimageWatch,
    pub(super) waiting_closes: WaitingCloses,
    pub(super) shared: Shared,
}

/// The claims that are being attempted, and the tasks that are out for them.
#[derive(Default)]
pub(super) struct Load {
    pub claims: usize,
    surveys: usize,
    pub sends: usize,
}

/// A claim that the mempool lacks at its bid.
pub(crate) struct Cleared {
    pub(super) priority: Priority,
    pub(super) claim: Arc<Claim>,
    pub(super) draft: Draft,
    pub have_all_had_a_turn: bool,
}

impl Attempts {
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn replan(&mut self) {
        self.pace.note(Change::Some);
    }

    pub fn replan_at_once(&mut self) {
        self.pace.note(Change::Urgent);
    }

    pub fn wallet_changed(&mut self) {
        self.wallet_changed = true;
        self.replan();
    }

    /// Whether anything got into the mempool since the last call.
    pub fn take_sending(&mut self) -> bool {
        std::mem::take(&mut self.has_sent)
            || !self.is_stalled && self.loads.0.iter().any(|load| load.sends > 0)
    }

    fn tasks_out(&self) -> usize {
        self.loads.0.iter().map(|load| load.surveys + load.sends).sum()
    }

    fn note_progress(&mut self, now: Time) {
        if self.tasks_left == 0 || self.tasks_out() < self.tasks_left {
            self.last_progress = now;
        }
        self.is_stalled = now >= self.last_progress + STALLED_AFTER;
        self.surveys.note_tasks(now, self.loads.0.iter().any(|load| load.surveys > 0));
        self.sends.note_tasks(now, self.loads.0.iter().any(|load| load.sends > 0));
    }

    /// An outage has its own alarm, and passes the turns on for just as long as it lasts.
    pub fn excuse_failures(&mut self) {
        self.surveys.forget_failure();
        self.sends.forget_failure();
    }
}

impl Engine {
    pub(crate) fn block_passed(&mut self, block: Block) {
        self.judge_block(block);
        (self.peers.block_read, self.attempts.echoes) = (self.now, Echoes::after_block(self.now));
        self.attempts.shared.block_passed(self.tracker.height());
        self.attempts.wants_coin_check |= self.wallet.spent_in_mempool().next().is_some();
        self.attempts.wallet_changed();
        self.retry_claims();
    }

    /// Whether the others should leave this replica its claims and its fee coins.
    pub(crate) fn is_able_to_send(&self) -> bool {
        self.tracker.takes_turns(self.now)
            && !self.tracker.do_look_ups_fail()
            && self.attempts.surveys.is_sound(self.now, self.tracker.node_delay() * CALLS_IN_A_SURVEY)
            && self.attempts.sends.is_sound(self.now, Duration::ZERO)
            && self.attempts.wild_floor_since.is_none_or(|since| self.now < since + WILD_FLOOR_PATIENCE)
    }

    pub(crate) fn retry_claims(&mut self) {
        self.pending.entries.values_mut().for_each(|entry| entry.retry_now());
        self.attempts.replan();
    }

    /// Takes the market that claims are now to go by.
    pub(crate) fn follow_market(&mut self, market: Market) {
        let since = self.attempts.wild_floor_since.unwrap_or(self.now);
        self.attempts.wild_floor_since = market.has_wild_floor.then_some(since);
        let rates = |market: Market| [true, false].map(|is_penalty| market.grouping_rate(is_penalty));
        let before = self.gauge.planned_for().map(rates);
        if self.gauge.take_change(market) {
            self.attempts.replan();
        }
        if before != Some(rates(market)) {
            self.attempts.replan_at_once();
            let may_regroup = self
                .pending
                .of_channels()
                .filter(|entry| entry.claim.outpoints.len() > 1 || entry.claim.is_penalty);
            let channels: BTreeSet<_> = may_regroup.filter_map(|entry| entry.claim.key.channel).collect();
            channels.into_iter().for_each(|id| self.refresh(id));
        }
    }

    pub(crate) fn advance_attempts(&mut self, market: &Market) {
        self.attempts.note_progress(self.now);
        self.echo_skipped_claims(market);
        if !self.has_current_bids() {
            self.attempts.replan_at_once();
        }
        let Attempts { pace, plan, .. } = &mut self.attempts;
        match pace.take(self.now, self.pending.entries.len(), !plan.queue.is_empty()) {
            Some(Pass::Whole) => self.make_plan(market),
            Some(Pass::Prompt) => plan.take_prompt_turns(&mut self.pending, &self.peers, self.now),
            None => {}
        }
        self.attempts.plan.is_punishing &= !self.attempts.is_stalled;
        self.start_mempool_watch();
        self.start_coin_check();
        self.start_withdrawal_search();
        while self.start_send(market) {}
        while self.has_current_bids() && self.start_survey() {}
        self.attempts.tasks_left = self.attempts.tasks_out();
    }

    fn has_current_bids(&self) -> bool {
        self.attempts.plan.height == self.tracker.height()
    }

    fn make_plan(&mut self, market: &Market) {
        if std::mem::take(&mut self.attempts.wallet_changed) {
            self.split_for_reserve();
            self.outdate_ledger();
        }
        self.update_ledger(market);
        let grants = Grants::new(&self.forecast.ledger, self.reserved_for_split());
        let (wallet, peers, height) = (&self.wallet, &self.peers, self.tracker.height());
        let (exposure, charges) = (&self.forecast.exposure, &self.forecast.charges);
        let (empty_blocks, has_several_channels) = (&self.tracker.empty_blocks, self.funded_channels() > 1);
        let split = self.pending.split().map(|split| split.recipe.clone());
        let planner = Planner {
            wallet,
            peers,
            empty_blocks,
            market,
            exposure,
            own_payments: &self.forecast.own_payments,
            charges,
            cases: &self.channels.cases,
            split: split.as_ref(),
            has_several_channels,
            admission_awaits_split: self.forecast.cover.awaits_split,
            height,
            now: self.now,
        };
        self.attempts.plan = planner.plan(&mut self.pending, grants);
        if self.send_last_htlcs_alone() {
            return self.make_plan(market);
        }
        self.split_for_claims();
        self.gauge.note_own_bids(self.attempts.plan.crowd_rate);
    }

    fn has_room_to_survey(&mut self, priority: Priority) -> bool {
        let is_bulk = self.attempts.plan.queue.len() > BATCH_CLAIMS;
        let gives_way = self.now < self.attempts.paused_until
            || is_bulk && (self.is_answering_cheats() || self.attempts.plan.owes_penalty_bid(&self.pending));
        let Load { claims, surveys, .. } = self.attempts.loads[priority];
        // Waiting for room for a whole batch saves calls to the node.
        let has_room = match priority {
            Priority::Penalty => claims < 2 * MAX_ATTEMPTS,
            Priority::Pressing | Priority::Routine => claims + BATCH_CLAIMS <= MAX_ATTEMPTS && !gives_way,
        };
        has_room && surveys < MAX_SURVEYS
    }

    /// Returns whether it has taken anything from the queue.
    fn start_survey(&mut self) -> bool {
        let first = self.attempts.plan.queue.front().map(|(priority, _)| *priority);
        let Some(priority) = first.filter(|first| self.has_room_to_survey(*first)) else { return false };
        let (mut batch, mut weight) = (Vec::new(), Weight::ZERO);
        while batch.len() < BATCH_CLAIMS
            && weight < BATCH_WEIGHT
            && let Some((_, key)) = self.attempts.plan.queue.pop_front_if(|(next, _)| *next == priority)
        {
            let entry = self.pending.entries.get_mut(&key);
            if let Some(entry) =
                entry.filter(|entry| entry.progress.is_ready(self.now) && entry.bid.is_some())
            {
                entry.progress.enter(State::Surveying);
                weight += entry.claim.weight_with(0);
                batch.push(entry.claim.clone());
            }
        }
        if !batch.is_empty() {
            let load = &mut self.attempts.loads[priority];
            (load.claims, load.surveys) = (load.claims + batch.len(), load.surveys + 1);
            let told =
                batch.iter().map(|claim| self.attempts.shared.told_child(claim, &self.wallet)).collect();
            self.start(Work::Survey(priority, batch, told, self.tracker.siblings.clone()));
        }
        true
    }

    pub(crate) fn surveyed(
        &mut self,
        priority: Priority,
        claims: Vec<Arc<Claim>>,
        found: Result<(Market, Survey), Error>,
    ) {
        self.attempts.loads[priority].surveys -= 1;
        let health = &mut self.attempts.surveys;
        health.answered();
        if let Err(error) = &found {
            health.failed(self.now, claims[0].key, error.to_string());
            for claim in &claims {
                self.pending.current(claim).into_iter().for_each(|entry| entry.was_tried = true);
            }
        } else if claims.iter().any(|claim| Some(claim.key) == health.failed_claim()) {
            // Another claim's survey may not need the call that fails.
            health.forget_failure();
        }
        let refusal = Trouble::of(&found);
        let is_current = found.as_ref().is_ok_and(|(fresh, survey)| {
            // If fees have risen since the bids were set, what went out now would only have to be replaced.
            self.tracker.market(self.now).is_some_and(|known| fresh.estimate(1) <= known.estimate(1))
                && !self.has_unread_block(survey.tip)
                && self.has_current_bids()
        });
        let market = self.market().filter(|_| is_current);
        let mut sightings = found.into_iter().flat_map(|(_, survey)| survey.sightings);
        for claim in claims {
            let sighting = sightings.next();
            if let Some((id, sighting)) = claim.key.channel.zip(sighting.as_ref()) {
                self.saw_inputs(&sighting.shown);
                self.cede_htlcs(id, sighting);
            }
            let draft = if let Some((mut sighting, market)) = sighting.zip(market) {
                if self.may_lack_updates() {
                    sighting.forgo_publishing();
                }
                self.judge(&claim, &sighting, &market)
            } else {
                self.fail(&claim, refusal.clone());
                None
            };
            self.attempts.loads[priority].claims -= usize::from(draft.is_none());
            if let Some(draft) = draft {
                // A round for any id shows that a majority is there. The fee wallet belongs to no channel, and no view
                // can make a penalty wrong, while the cheater could keep its own channel's slow to come.
                let id = claim.key.channel.filter(|_| !claim.is_penalty).unwrap_or_default();
                let have_all_had_a_turn =
                    self.pending.current(&claim).is_some_and(|entry| entry.have_all_had_a_turn(self.now));
                let publishes = claim.is_commitment() && draft.their_anchor.is_none();
                let cleared = Cleared { priority, claim: claim.clone(), draft, have_all_had_a_turn };
                self.look(id, publishes, Purpose::Send(Box::new(cleared)));
            }
        }
    }

    /// If so, what the node's mempool lacks may have confirmed.
    pub(crate) fn has_unread_block(&self, node: Tip) -> bool {
        node.height > self.tracker.height()
    }

    /// What is to be sent, once a majority round has cleared it. With `None` the attempt has ended.
    fn judge(&mut self, claim: &Arc<Claim>, sighting: &Sighting, market: &Market) -> Option<Draft> {
        let mut draft = self.take_sighting(claim, sighting, market)?.with_means_for_descendants(sighting);
        self.record_spends(claim, sighting, &draft, market);
        self.pending.current(claim)?;
        if self.replaces_batch(claim, sighting, &draft) || self.replaces_split(claim, sighting, &draft) {
            draft = draft.outbidding_our_own();
        }
        let yields = self.yields(claim, sighting, &draft);
        let entry = self.pending.current(claim)?;
        let has_rival =
            draft.standing.has_rival || entry.full_cluster.is_some() && draft.is_past_any_budget(market);
        let is_past_the_wallet =
            draft.standing.conflicts >= entry.most_from_wallet(self.attempts.plan.surplus);
        entry.is_outbid =
            has_rival && entry.paid.is_none() && (is_past_the_wallet || !draft.would_pay(entry, market));
        // Replicas that chose different coins to split would replace each other's transactions in turn.
        if yields || claim.key.channel.is_none() && entry.was_evicted && !sighting.inputs.is_empty() {
            // Blocks that pass over their close say nothing of our bid.
            entry.paid.take_if(|paid| *paid == Amount::ZERO);
            entry.rest(State::Blocked(draft.watch));
            return None;
        }
        // A sender that met its bid as of when the wait began is alive, and is not raced for a newer one.
        let overdue = entry.progress.owed.filter(|_| entry.is_deputy);
        let as_met = |draft: &Draft| {
            let earlier = draft.standing.paid.and(overdue).map(|owed| draft.as_of(owed.bid, owed.height));
            [Some(draft.clone()), earlier].into_iter().flatten().find(|bid| !bid.would_pay(entry, market))
        };
        if let Some(met) = as_met(&draft) {
            return Self::leave_or_announce(entry, sighting, met);
        }
        if let Some(latest) = self.attempts.shared.latest(claim, &self.wallet) {
            if let Some(behind) = draft.behind(latest, market) {
                draft = match as_met(&behind) {
                    Some(met) => met.copying(latest.payment.clone()),
                    None => behind,
                };
            }
            if entry.coins.is_empty() || latest.payment.fee > entry.paid.unwrap_or(Amount::ZERO) {
                entry.coins.clone_from(&latest.payment.coins);
            }
        }
        entry.rival_price = draft.rival_price(market, entry.refusals);
        // With no coins, all that can be done is to send a commitment alone.
        let has_coins = entry.funded || !entry.coins.is_empty();
        if !has_coins && draft.copy.is_none() && !draft.would_pay_with(0, market, entry.refusals) {
            entry.rest(draft.into_rest());
            entry.trouble = Some(Trouble::NoCoins);
            self.attempts.replan();
            return None;
        }
        entry.progress.enter(State::Clearing);
        Some(draft)
    }

    /// For a claim that can or need pay no more. With no budget left for a replacement, it is sent again as it is,
    /// which reaches the peers that are new or have forgotten it.
    fn leave_or_announce(entry: &mut Entry, sighting: &Sighting, draft: Draft) -> Option<Draft> {
        let is_one_transaction = sighting.spends.len() == 1
            && sighting.inputs.len() <= entry.claim.outpoints.len() + entry.coins.len()
            && !(sighting.is_contested() && entry.coins.is_empty());
        let Some(fee) = draft.standing.paid.filter(|_| draft.was_skipped && is_one_transaction) else {
            entry.rest(draft.into_rest());
            return None;
        };
        entry.progress.enter(State::Clearing);
        Some(draft.copying(Payment { fee, coins: entry.coins.clone() }))
    }

    /// Brings the claim's entry up to date with the mempool.
    fn take_sighting(&mut self, claim: &Arc<Claim>, sighting: &Sighting, market: &Market) -> Option<Draft> {
        let split = self.pending.split().map(|split| (split.outpoints.clone(), split.weight));
        let heir = claim.key.channel.filter(|_| claim.takes_coins()).and_then(|id| {
            let is_part =
                |part: &&mut Entry| part.claim.outpoints.iter().any(|at| sighting.inputs.contains(at));
            let parts = self.pending.of_channel(id).filter(is_part);
            parts.max_by_key(|part| (part.funded, part.claim.stake.value())).map(|part| part.claim.key)
        });
        let entry = self.pending.current(claim)?;
        let rate_before = entry.rate_paid();
        // A replica that lost a race with another has not been outbid.
        let to_replace = |paid| paid + fee_at(market.increment, claim.weight);
        if sighting.standing.paid.is_some_and(|paid| entry.refused_fee < to_replace(paid)) {
            entry.refusals = 0;
        }
        let mut draft = Draft::cheapest(entry, entry.bid?, sighting, market, self.tracker.height());
        if entry.refusals > 0 && sighting.spends.is_empty() && !claim.is_penalty {
            // Whatever outbid us has gone, or is out of sight. It may be there again when we send, which costs a
            // penalty only time.
            draft.standing.conflicts = draft.bid.fee(claim, entry.coins.len()).max(Amount::ONE_SAT);
        }
        let waited = entry.waited(self.tracker.height());
        let is_pressing = !claim.stake.contested.is_empty()
            || claim.is_penalty
            || claim.deadline <= self.tracker.height() + 1
            || waited >= PROMPT;
        let paid = draft.standing.paid;
        let skipped = entry.passed_over_at().filter(|(_, rate)| {
            is_pressing && !entry.was_on_its_way && *rate > self.gauge.block_took(market)
        });
        draft.was_skipped = skipped.is_some_and(|(fee, _)| paid == Some(fee));
        draft.was_skipped_and_dropped = skipped.is_some() && sighting.spends.is_empty();
        // The parts of a batch leave that to the one that replaces it.
        let is_whole = sighting.spends.len() == 1
            && sighting.inputs.iter().all(|input| {
                claim.is_commitment() || claim.outpoints.contains(input) || self.wallet.coin(*input).is_some()
            });
        let most_misses = if market.last_block.is_some() || claim.takes_revoked_htlcs() {
            ANNOUNCED_MISSES
        } else {
            PENALTY + 1
        };
        let is_worth_it = waited <= most_misses || !claim.is_penalty && !claim.stake.contested.is_empty();
        let is_due = draft.was_skipped && is_worth_it || paid.is_some() && paid == entry.to_echo;
        draft.standing.needs_announcing = is_due && is_whole && !sighting.inputs.is_empty();
        // The coins of a transaction that is being split stay with the part that replaces it, or the parts would conflict.
        let is_heir = claim.is_commitment() || heir == Some(claim.key);
        let inputs = sighting.inputs.iter().filter(|_| claim.takes_coins() && is_heir);
        let claimed = if claim.is_commitment() { 1 } else { claim.outpoints.len() };
        entry.coins_seen = inputs.clone().count().saturating_sub(claimed);
        entry.coins = inputs.filter_map(|input| self.wallet.coin(*input)).collect();
        // Miners may hold a split of its coin that our node never had. That pays less than blocks take.
        if let Some(((coins, weight), took)) = split.zip(market.block_took)
            && draft.standing.needs_announcing
            && waited >= SKIPS_BEFORE_OUTBIDDING_SPLIT
            && entry.coins.iter().any(|held| coins.contains(&held.outpoint))
            && fee_at(took, weight) * 2 <= draft.bid.limit
        {
            // After a reorg, what was paid from the split's pieces hangs on it too.
            let times = if waited > SKIPS_BEFORE_OUTBIDDING_SPLIT { 2 } else { 1 };
            let hidden = (fee_at(took, weight) * times).min(draft.bid.limit * 3 / 4);
            draft.standing.conflicts = draft.standing.conflicts.max(hidden);
        }
        draft.standing.coins = paid.filter(|_| is_whole).map(|_| entry.coins.len());
        if entry.paid.is_some() && paid.is_none() {
            (entry.was_evicted, entry.rate_offered) = (true, entry.rate_offered.max(rate_before));
        }
        entry.rival_fee = sighting.is_contested().then_some(sighting.standing.conflicts);
        entry.is_coming_back = entry.was_evicted && sighting.spends.is_empty();
        (entry.paid, entry.trouble, entry.rival_price) = (paid, None, None);
        entry.note_in_mempool(sighting.carrier(claim));
        (entry.rate_before_reorg, entry.was_tried) = (None, true);
        entry.spends_nothing &= sighting.spends.is_empty();
        if let Some(latest) = self.attempts.shared.latest(claim, &self.wallet) {
            latest.has_arrived |= paid >= Some(latest.payment.fee);
            draft.evicted_fee =
                (latest.has_arrived && sighting.spends.is_empty()).then_some(latest.payment.fee);
        }
        Some(draft)
    }

    /// Whether another close in the mempool is left to confirm by itself.
    fn yields(&self, claim: &Claim, sighting: &Sighting, draft: &Draft) -> bool {
        let height = self.tracker.height();
        let undone = claim.key.channel.and_then(|id| self.channels.undone.get(&id));
        // With HTLCs at stake, a child at the going rate is cheap beside the blocks that waiting would use up.
        let can_wait = draft.their_anchor.is_none() || claim.stake.contested.is_empty();
        // A close that a reorg has undone usually confirms again, but no HTLC waits for that.
        let is_left_to_reconfirm = undone.is_some_and(|until| {
            height < *until && claim.stake.contested.iter().all(|htlc| *until + PROMPT <= htlc.due)
        });
        let has_time = can_wait && height + RIVAL_PATIENCE < claim.deadline || is_left_to_reconfirm;
        // The other end raises its own bid, and a second child would pay for the whole commitment again.
        let is_paid_for = sighting.paid_by_other_end.is_some_and(|rate| {
            rate > draft.bid.to_beat
                && rate.to_sat_per_kwu() >= draft.bid.opening_rate.to_sat_per_kwu() / 10 * 9
        });
        let lacks_parent = claim.is_only_a_child() && draft.their_anchor.is_none();
        is_paid_for || lacks_parent || claim.is_commitment() && sighting.is_contested() && has_time
    }

    pub(crate) fn cleared(&mut self, cleared: Cleared, by_majority: bool) {
        if by_majority {
            return self.attempts.cleared.push((cleared, self.now));
        }
        self.attempts.paused_until = self.now + PAUSE_WITHOUT_MAJORITY;
        self.attempts.loads[cleared.priority].claims -= 1;
        if let Some(entry) = self.pending.current(&cleared.claim) {
            // It is no fault of this claim's, so its own waits do not grow.
            entry.retry_now();
            entry.retry_later(self.now);
        }
    }

    /// Ends an attempt, to be made again.
    pub(crate) fn fail(&mut self, claim: &Arc<Claim>, trouble: Option<Trouble>) {
        if let Some(entry) = self.pending.current(claim) {
            entry.retry_later(self.now);
            entry.trouble = trouble;
        }
    }
}
