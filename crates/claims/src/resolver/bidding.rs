//! What a claim pays. Replicas that see the same chain and the same claims work out the same fee, and none
//! replaces a transaction that already pays it, so they never bid against each other.

use bitcoin::{Amount, FeeRate};

use crate::broadcaster::survey::Standing;
use crate::resolver::claim::Claim;
use crate::resolver::market::{Market, fee_at};

// Premiums over the node's estimate, in thousandths.
/// Paying exactly the going rate loses the tie.
const BASE_PREMIUM: u64 = 20;
/// Reached at the deadline, and shared out as 1/(blocks left + 1) before it. Since it falls with every
/// block of time left, miners take our own claims in order of deadline.
const DEADLINE_PREMIUM: u64 = 600;
/// Keeps that order among claims that are already late.
const PREMIUM_PER_BLOCK_LATE: u64 = 10;
const MAX_BLOCKS_LATE: u64 = 50;
/// Reached when our own claims need every block that is left: then a rise in fees must not cost a block.
const BACKLOG_PREMIUM: u64 = 300;
const PENALTY_PREMIUM: u64 = 1000;

// Growth for each block that passed a claim over, in thousandths. It shows that the estimate is too low.
const LATE_GROWTH: u64 = 1250;
const PENALTY_GROWTH: u64 = 1500;
/// Far past any budget, and far from overflow.
const MAX_MISSES: u32 = 40;

/// How pressed a claim is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Urgency {
    /// Negative once the deadline has passed.
    pub blocks_left: i64,
    /// The blocks that can be lost before this claim, or one behind it, is late. `None` while all of our
    /// claims fit in one block.
    pub slack: Option<i64>,
    /// The blocks that left it in the mempool when it was due, and were not full of our own claims.
    pub missed: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bid {
    pub rate: FeeRate,
    /// The estimate that `rate` rests on.
    pub going_rate: FeeRate,
    /// There is time and room, so a commitment that beats the going rate needs no child.
    pub relaxed: bool,
}

/// What to do about a claim, given what is in the mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Offer {
    /// What is there pays enough, or as much as it may.
    Leave,
    Pay(Amount),
    /// No fee within the limit gets it into the mempool.
    Unaffordable,
}

fn scaled(rate: FeeRate, thousandths: u64) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate.to_sat_per_kwu().saturating_mul(thousandths).div_ceil(1000))
}

fn grown(rate: FeeRate, growth: u64, missed: u32) -> FeeRate {
    (0..missed.min(MAX_MISSES)).fold(rate, |rate, _| scaled(rate, growth))
}

impl Bid {
    pub fn ordinary(market: &Market, urgency: Urgency) -> Self {
        let left = urgency.blocks_left.max(0).unsigned_abs();
        let late = urgency.blocks_left.min(0).unsigned_abs().min(MAX_BLOCKS_LATE);
        let backlog = urgency.slack.map_or(0, |slack| BACKLOG_PREMIUM / (slack.max(0).unsigned_abs() + 1));
        let premium = BASE_PREMIUM + DEADLINE_PREMIUM / (left + 1) + PREMIUM_PER_BLOCK_LATE * late + backlog;
        let target = urgency.slack.map_or(urgency.blocks_left, |slack| slack + 1);
        let going_rate = market.going_rate(target.try_into().unwrap_or(0));
        Self {
            rate: grown(scaled(going_rate, 1000 + premium), LATE_GROWTH, urgency.missed),
            going_rate,
            relaxed: urgency.slack.is_none() && urgency.blocks_left > 0,
        }
    }

    /// Aims at the next block, and stays a tenth above `others`, the most that any other claim of ours pays.
    pub fn penalty(market: &Market, missed: u32, others: FeeRate) -> Self {
        let going_rate = market.going_rate(1);
        let rate = grown(scaled(going_rate, 1000 + PENALTY_PREMIUM), PENALTY_GROWTH, missed);
        Self { rate: rate.max(scaled(others, 1100)), going_rate, relaxed: false }
    }

    /// The rate once the claim's budget has capped it.
    pub fn capped_rate(&self, claim: &Claim) -> FeeRate {
        self.rate.min((claim.budget + claim.parent.fee) / claim.usual_weight())
    }

    /// Whether the claim has to draw on the fee wallet.
    pub fn needs_coins(&self, claim: &Claim) -> bool {
        if !claim.is_commitment() {
            return self.fee(claim, 0) > claim.own_means;
        }
        let parent_beats = |rate| claim.parent.fee > fee_at(rate, claim.parent.weight);
        let child_helps = self.capped_rate(claim) > claim.parent.fee / claim.parent.weight;
        child_helps && !parent_beats(if self.relaxed { self.going_rate } else { self.rate })
    }

    /// The fee that reaches this bid, not counting a parent's.
    pub fn fee(&self, claim: &Claim, coins: usize) -> Amount {
        let whole = fee_at(self.rate, claim.weight_with(coins));
        whole.checked_sub(claim.parent.fee).unwrap_or(Amount::ZERO).min(claim.budget)
    }

    /// Whether anything would be sent, given so many coins of any size.
    pub fn would_pay(
        &self,
        claim: &Claim,
        standing: &Standing,
        market: &Market,
        coins: usize,
        refusals: u32,
    ) -> bool {
        let limit = if coins == 0 { claim.own_means } else { Amount::MAX_MONEY };
        matches!(self.offer(claim, standing, market, (coins, limit), refusals), Offer::Pay(_))
    }

    /// `limit` is what the claim and the coins at hand can pay. Each earlier `refusal` adds a quarter to what a
    /// replacement pays, since a node may ask for more than the fees it loses.
    pub fn offer(
        &self,
        claim: &Claim,
        standing: &Standing,
        market: &Market,
        (coins, limit): (usize, Amount),
        refusals: u32,
    ) -> Offer {
        let (weight, limit) = (claim.weight_with(coins), limit.min(claim.budget));
        let wanted = self.fee(claim, coins).min(limit);
        // A commitment with no coins goes out alone.
        let relayed = if claim.is_commitment() && coins == 0 { claim.parent.weight } else { weight };
        let mut least = fee_at(market.floor, relayed).checked_sub(claim.parent.fee).unwrap_or(Amount::ZERO);
        if standing.conflicts > Amount::ZERO {
            let mut replacing = standing.conflicts + fee_at(market.increment, weight);
            // A large transaction can pay more than a small one in all, and still be worse for a miner.
            if let Some(rate) = standing.top_rate.filter(|_| standing.paid.is_none()) {
                replacing = replacing.max(fee_at(rate, weight));
            }
            least = least.max((0..refusals.min(MAX_MISSES)).fold(replacing, |fee, _| fee + fee / 4));
        }
        if let Some(paid) = standing.paid {
            let competes = paid + claim.parent.fee > fee_at(self.going_rate, weight);
            if paid >= wanted || least > limit || (least > wanted && competes) {
                return Offer::Leave;
            }
        }
        let lacks_coins = limit == Amount::ZERO && !claim.is_commitment();
        if least > limit || lacks_coins { Offer::Unaffordable } else { Offer::Pay(wanted.max(least)) }
    }
}
