//! Dealing few coins to the claims that have no block left for a split.
//!
//! A coin pays for one transaction a block, and a close's change has to pay for its HTLCs in the next. So both blocks are
//! rehearsed at a number of premiums, and the deal that saves the most is taken. [`rehearse`] is a pure function.

use std::collections::BTreeSet;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, FeeRate, OutPoint, Txid, Weight};
use signer::onchain::{FeeCoin, HtlcClaim};

use crate::plan::exposure::RESERVED_PERCENT;
use crate::plan::holdings::below;
use crate::plan::market::{fee_at, scaled};
use crate::resolver::budget::{OVERHEAD_WEIGHT, less};
use crate::resolver::wallet::{MAX_COINS, MIN_CHANGE, worth, worth_of};

/// In thousandths of the rate to beat, and the most telling first, since a crowd of claims tries only some.
const RATES: [u64; 16] = [
    ANY_RATE, 1020, 1250, 1130, INSURED, SOUND, BARE, 1180, 1350, 1040, 1090, 1750, 2000, 3000, 5000, 10_000,
];
const ANY_RATE: u64 = 1_000_000;
/// Paying exactly the going rate loses the tie.
const BARE: u64 = 1005;
/// No block can correct a last bid, so it allows for this rise if the coins do.
pub(crate) const INSURED: u64 = 1500;
/// The claims times the rates that are tried, which bounds the time that a plan takes.
const MOST_TRIALS: usize = 1_000;
/// A satoshi of margin counts so many times less than one that wins an HTLC, and for nothing beyond a reservation's.
const MARGIN_DISCOUNT: u64 = 3;
/// While all HTLCs can be won at this rate, no further margin is worth one of them.
const SOUND: u64 = 1060;

/// A transaction that an HTLC needs soon.
#[derive(Clone)]
pub(crate) struct Runner {
    /// With a parent's, and without coins.
    pub weight: Weight,
    pub parent_fee: Amount,
    pub to_beat: FeeRate,
    /// What it bids and pays at most.
    pub top_rate: FeeRate,
    pub limit: Amount,
    pub held: Vec<FeeCoin>,
    pub paid: Amount,
    /// The HTLCs that it wins itself.
    pub saves: Amount,
    /// Those of each transaction that has to follow it, the largest first.
    pub later: Vec<Vec<Amount>>,
    /// Those that are at risk, and that it leaves to a transaction after both blocks.
    pub afterwards: Vec<Amount>,
    /// The blocks that it can wait. Only a runner with none is dealt coins.
    pub spare: u32,
}

#[derive(Clone)]
pub(crate) struct Stock {
    pub free: BTreeSet<FeeCoin>,
    /// What other transactions give back with the next block.
    pub returning: Vec<Amount>,
    /// How much of the wallet's worth at `rate` may go.
    pub budget: Amount,
    pub rate: FeeRate,
    /// How many coins the rehearsal has made.
    pub changes: u32,
}

/// What one runner is dealt.
#[derive(Clone)]
pub(crate) struct Part {
    /// Beside those that it holds.
    pub coins: Vec<FeeCoin>,
    pub rate: FeeRate,
    pub fee: Amount,
}

#[derive(Default)]
pub(crate) struct Deal {
    pub parts: Vec<Option<Part>>,
    pub saved: Amount,
    /// What is saved, with each HTLC's margin against a rise.
    insured: Amount,
    least_margin: Option<u64>,
    /// No transaction of the second block has gone without.
    is_whole: bool,
    pub budget_left: Amount,
    /// The worth of the free coins that no transaction in its last chance takes, in either block.
    pub untouched: Amount,
}

/// Which coin a close takes first. The largest leaves change that is of use, and the smallest leaves the others whole.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fit {
    Smallest,
    Largest,
}

impl Runner {
    pub fn fee(&self, rate: FeeRate, coins: usize) -> Amount {
        less(fee_at(rate, self.weight_with(coins)), self.parent_fee).min(self.limit)
    }

    fn weight_with(&self, coins: usize) -> Weight {
        self.weight + FeeCoin::INPUT_WEIGHT * coins as u64
    }

    pub fn value(&self) -> Amount {
        self.saves + self.later.iter().flatten().copied().sum()
    }

    /// The transaction for these of its later HTLCs.
    pub fn follower(&self, htlcs: &[Amount]) -> Self {
        Self {
            weight: OVERHEAD_WEIGHT - FeeCoin::INPUT_WEIGHT + HtlcClaim::MAX_WEIGHT * htlcs.len() as u64,
            parent_fee: Amount::ZERO,
            to_beat: self.to_beat,
            top_rate: scaled(self.to_beat, INSURED),
            limit: htlcs.iter().copied().sum(),
            held: Vec::new(),
            paid: Amount::ZERO,
            saves: htlcs.iter().copied().sum(),
            later: Vec::new(),
            afterwards: Vec::new(),
            spare: 0,
        }
    }

    /// For the HTLCs that it leaves until afterwards. Without it, they need a close of their own.
    pub fn left_behind(&self, is_paid: bool) -> Option<Self> {
        let mut rest = self.follower(&self.afterwards);
        if !is_paid && self.saves == Amount::ZERO {
            (rest.weight, rest.parent_fee) = (rest.weight + self.weight_with(1), self.parent_fee);
        }
        (!self.afterwards.is_empty()).then_some(rest)
    }

    /// As one transaction with all that follows it.
    pub fn whole(&self) -> Self {
        let later = self.later.iter().map(|htlcs| self.follower(htlcs).weight_with(1));
        let (weight, value) = (self.weight + later.sum(), self.value());
        Self { weight, limit: value, saves: value, later: Vec::new(), ..self.clone() }
    }
}

impl Stock {
    /// Takes coins for a bid of so many thousandths, or for as much of it as they reach. Also returns the change.
    fn pay(&mut self, runner: &Runner, thousandths: u64, fit: Fit) -> Option<(Part, Amount)> {
        let rate = scaled(runner.to_beat, thousandths).min(runner.top_rate);
        let fee = |coins| runner.fee(rate, coins).max(runner.paid);
        let (mut coins, mut total) = (runner.held.clone(), runner.held.iter().map(|coin| coin.value).sum());
        while coins.len() < MAX_COINS && (coins.is_empty() || total < fee(coins.len()) + MIN_CHANGE) {
            let enough = self.free.range(below(less(fee(coins.len() + 1) + MIN_CHANGE, total))..).next();
            let next = enough.filter(|_| fit == Fit::Smallest || !coins.is_empty()).or(self.free.last());
            let Some(coin) = next.copied().filter(|coin| worth(coin.value, rate) > Amount::ZERO) else {
                break;
            };
            coins.extend(self.free.take(&coin));
            total += coin.value;
        }
        let (weight, held) = (runner.weight_with(coins.len()), worth_of(&coins, self.rate));
        let within_budget = less(total, held) + self.budget;
        let most = if self.budget >= held { total } else { less(within_budget, self.input_fee()) };
        let fee = fee(coins.len()).min(less(total, MIN_CHANGE)).min(most);
        let new = coins.split_off(runner.held.len());
        if total == Amount::ZERO || fee + runner.parent_fee < fee_at(scaled(runner.to_beat, BARE), weight) {
            self.free.extend(new);
            return None;
        }
        self.budget = less(self.budget, less(held, worth(total - fee, self.rate)));
        let reached = FeeRate::from_sat_per_kwu((fee + runner.parent_fee).to_sat() * 1000 / weight.to_wu());
        Some((Part { coins: new, rate: rate.min(reached), fee }, total - fee))
    }

    fn input_fee(&self) -> Amount {
        fee_at(self.rate, FeeCoin::INPUT_WEIGHT)
    }

    fn add_changes(&mut self, changes: &mut Vec<Amount>) {
        for value in changes.drain(..) {
            self.changes += 1;
            self.free.insert(FeeCoin { value, outpoint: OutPoint::new(Txid::all_zeros(), self.changes) });
        }
    }

    /// For one that can wait, and has a grant of its own. It may use `changes` early, since it has time for a split.
    fn pay_at_leisure(&mut self, runner: &Runner, changes: &mut Vec<Amount>, deal: &mut Deal) -> bool {
        let budget = std::mem::replace(&mut self.budget, Amount::MAX_MONEY);
        let paid = self.pay(runner, ANY_RATE, Fit::Largest).or_else(|| {
            self.add_changes(changes);
            self.pay(runner, ANY_RATE, Fit::Largest)
        });
        self.budget = budget;
        let Some((_, change)) = paid else { return false };
        deal.add(runner.saves, FeeRate::MAX, runner.to_beat);
        changes.push(change);
        true
    }

    /// Both blocks, for the first `count` runners that can be paid for, and then for those that can wait.
    fn play(mut self, [runners, waiting]: [&[Runner]; 2], count: usize, thousandths: u64, fit: Fit) -> Deal {
        let mut deal = Deal { is_whole: true, ..Deal::default() };
        let (mut changes, mut left) = (std::mem::take(&mut self.returning), count);
        for runner in runners {
            // What is out already cannot be taken back.
            let is_tried = left > 0 || !runner.held.is_empty();
            let paid = is_tried.then(|| self.pay(runner, thousandths, fit)).flatten();
            left -= usize::from(left > 0 && paid.is_some());
            changes.extend(paid.as_ref().map(|(_, change)| *change));
            deal.parts.push(paid.map(|(part, _)| part));
        }
        let (mut put_off, mut pieces) = (Vec::from_iter(waiting), Vec::new());
        put_off.retain(|runner| runner.spare > 1 || !self.pay_at_leisure(runner, &mut pieces, &mut deal));
        self.add_changes(&mut pieces);
        self.add_changes(&mut changes);
        for (place, runner) in runners.iter().enumerate() {
            let Some(rate) = deal.parts[place].as_ref().map(|part| part.rate) else { continue };
            deal.add(runner.saves, rate, runner.to_beat);
            for htlcs in &runner.later {
                // A batch that is too dear is cut down, by a quarter at a time.
                let counts = std::iter::successors(Some(htlcs.len()), |count| Some(count * 3 / 4));
                let paid = counts.take_while(|count| *count > 0).find_map(|count| {
                    let follower = runner.follower(&htlcs[..count]);
                    Some((count, follower.saves, self.pay(&follower, thousandths, Fit::Smallest)?))
                });
                deal.is_whole &= paid.as_ref().is_some_and(|(count, ..)| *count == htlcs.len());
                if let Some((_, saves, (part, change))) = paid {
                    deal.add(saves, rate.min(part.rate), runner.to_beat);
                    changes.push(change);
                }
            }
        }
        let untouched = self.free.iter().filter(|coin| coin.outpoint.txid != Txid::all_zeros());
        deal.untouched = untouched.map(|coin| worth(coin.value, self.rate)).sum();
        for runner in put_off {
            // The second block is the last for some.
            let mut none = Vec::new();
            let is_paid = self.pay_at_leisure(
                runner,
                if runner.spare > 1 { &mut changes } else { &mut none },
                &mut deal,
            );
            deal.is_whole &= is_paid || runner.spare > 1;
            changes.append(&mut none);
        }
        // Their reservations are in the budget, and stay there for them.
        let budget_left = self.budget;
        for (place, runner) in runners.iter().enumerate() {
            let Some(rest) = runner.left_behind(deal.parts[place].is_some()) else { continue };
            self.add_changes(&mut changes);
            let paid = self.pay(&rest, RESERVED_PERCENT * 10, Fit::Smallest);
            deal.is_whole &= paid.is_some();
            if let Some((part, change)) = paid {
                deal.add(rest.saves, part.rate, rest.to_beat);
                changes.push(change);
            }
        }
        Deal { budget_left, ..deal }
    }
}

/// An HTLC's value, with what a margin of so many thousandths adds.
fn insured(value: Amount, thousandths: u64) -> Amount {
    value + value / 1000 * (thousandths.clamp(1000, RESERVED_PERCENT * 10) - 1000) / MARGIN_DISCOUNT
}

impl Deal {
    fn add(&mut self, value: Amount, rate: FeeRate, to_beat: FeeRate) {
        let thousandths = rate.to_sat_per_kwu().saturating_mul(1000) / to_beat.to_sat_per_kwu().max(1);
        self.saved += value;
        self.insured += insured(value, thousandths);
        self.least_margin =
            self.least_margin.into_iter().chain((value > Amount::ZERO).then_some(thousandths)).min();
    }
}

/// `runners` are in the order in which they are served, and so those with the fewest blocks to spare come first.
pub(crate) fn rehearse(runners: &[Runner], stock: &Stock) -> Deal {
    let all: Amount =
        runners.iter().flat_map(|runner| runner.afterwards.iter().copied().chain([runner.value()])).sum();
    let rates = RATES.into_iter().take((MOST_TRIALS / runners.len().max(1)).max(3));
    let (runners, waiting) = runners.split_at(runners.partition_point(|runner| runner.spare == 0));
    let waiting = Vec::from_iter(waiting.iter().map(Runner::whole));
    let mut best = None;
    for (thousandths, fit) in rates.flat_map(|rate| [(rate, Fit::Smallest), (rate, Fit::Largest)]) {
        // A close whose HTLCs then find no coin has only taken one from the others.
        let (mut counts, mut count) = (0..runners.len() + 1, runners.len());
        while !counts.is_empty() {
            let deal = stock.clone().play([runners, &waiting], count, thousandths, fit);
            counts = if deal.is_whole { count + 1..counts.end } else { counts.start..count };
            let has_all_above = |margin| deal.saved == all && deal.least_margin >= Some(margin);
            if thousandths == ANY_RATE && has_all_above(RESERVED_PERCENT * 10) {
                return deal;
            }
            let merit = (has_all_above(SOUND - 5), deal.insured, count, thousandths);
            if best.as_ref().is_none_or(|(most, _)| merit > *most) {
                best = Some((merit, deal));
            }
            count = counts.start.midpoint(counts.end);
        }
    }
    best.map(|(_, deal)| deal).unwrap_or_default()
}
