//! Where no block says what it took, the market may be anywhere up to the insured rate. So a claim for HTLCs bids that
//! rate in time, and until a block has left that out, it bids no more than the wallet could pay for every HTLC.
//!
//! At or under the insured rate no block leaves that bid out. The claims then stay under their [`Ceiling`], and so
//! cannot spend each other's insurance.

use bitcoin::{Amount, FeeRate};
use policy::in_proportion;
use signer::onchain::FeeCoin;

use crate::plan::bidding::Bid;
use crate::plan::exposure::{BARE_PERCENT, Exposure, RESERVED_PERCENT, Rates};
use crate::plan::market::{Market, scaled};
use crate::plan::own_payments::OwnPayments;
use crate::plan::price::{Cause, Miss, most_unseen};
use crate::resolver::claim::Claim;
use crate::resolver::reserve::close_cost;
use crate::resolver::wallet::Wallet;

/// A divided batch costs under so many times the whole: one part replaces that, and each pays its own overhead.
const IF_DIVIDED: u64 = 3;

/// In thousandths: how much further a sum that was counted with its margin goes at a bare bid.
const WITH_MARGIN: u64 = 1000 * RESERVED_PERCENT / BARE_PERCENT;

/// What a climb, an announcement and a last block's margin all stay under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ceiling {
    /// The wallet could pay this for all of its HTLCs even in divided batches, or a block has left out the insured rate.
    Above(FeeRate),
    /// The wallet has little more than admission counted, which is whole batches at the insured rate.
    Insured(FeeRate),
}

impl Ceiling {
    pub const NONE: Self = Self::Above(FeeRate::MAX);

    pub fn rate(self) -> FeeRate {
        match self {
            Self::Above(rate) | Self::Insured(rate) => rate,
        }
    }

    pub fn allows_division(self) -> bool {
        matches!(self, Self::Above(_))
    }
}

pub(crate) struct Unseen {
    insured: FeeRate,
    ceiling: Ceiling,
    /// An HTLC is in its last blocks, and the wallet has no coins to leave in bids that a block may not take.
    needs_its_change: bool,
    /// How many closes could climb to their top, and pay as much again for a split, and still leave the insurance.
    spare_closes: u64,
    height: u32,
}

fn just_above(rate: FeeRate) -> FeeRate {
    scaled(rate, 10 * BARE_PERCENT)
}

/// The highest rate up to the insured one at which the wallet pays for every HTLC. That rises with the estimates, and
/// the wallet may have been filled before they rose, or without admission.
fn covered_rate(rates: Rates, insured_sat: u64, wallet: &Wallet) -> FeeRate {
    let [going, least, most] = [rates.going, rates.surely_insured, rates.insured]
        .map(|prices| FeeRate::from_sat_per_kwu(prices.sat_per_kwu));
    let covered_at = |rate| {
        let covered = in_proportion(most.to_sat_per_kwu(), wallet.can_pay(rate).to_sat(), insured_sat);
        FeeRate::from_sat_per_kwu(covered)
    };
    match wallet.staying().map(|coin| coin.value).max() {
        // Such coins have insured nothing, and would go wholly on their own inputs.
        Some(largest) if wallet.can_pay(least) == Amount::ZERO => {
            going.max(largest / 2 / FeeCoin::INPUT_WEIGHT)
        }
        // Up to the least rate, a wallet also stakes its margin.
        _ => covered_at(most).min(most).max(scaled(covered_at(least), WITH_MARGIN).min(least)).max(going),
    }
}

impl Unseen {
    pub fn new(
        market: &Market,
        exposure: &Exposure,
        (wallet, own): (&Wallet, &OwnPayments),
        height: u32,
    ) -> Option<Self> {
        market.is_unseen().then(|| {
            let rates = exposure.rates();
            let insured_sat: u64 = exposure.nodes().values().map(|node| node.insured_sat(rates)).sum();
            let others_sat =
                in_proportion(own.others_sat, rates.insured.sat_per_kwu, own.insured.sat_per_kwu);
            let for_all = covered_rate(rates, if others_sat > 0 { others_sat } else { insured_sat }, wallet);
            // Distant HTLCs that nobody admitted must not lower what the near ones were admitted with.
            let least = FeeRate::from_sat_per_kwu(rates.surely_insured.sat_per_kwu);
            let insured = if for_all >= least {
                for_all
            } else {
                let near = exposure.near().map(|(id, channel)| (id.node, channel.clone()));
                for_all.max(covered_rate(rates, Exposure::needs_sat(near, rates).0, wallet).min(least))
            };
            let insured_sat = in_proportion(insured_sat, insured.to_sat_per_kwu(), rates.insured.sat_per_kwu);
            let held_sat = wallet.can_pay(insured).to_sat();
            let ceiling = match held_sat.checked_div(IF_DIVIDED * insured_sat) {
                None => Ceiling::NONE,
                Some(0) => Ceiling::Insured(just_above(insured)),
                Some(times) => Ceiling::Above(scaled(just_above(insured), 1000 * times)),
            };
            let needs_its_change =
                matches!(ceiling, Ceiling::Insured(_)) && exposure.has_last_block_in(height + 1..height + 4);
            let close_sat = 2 * close_cost(insured.max(most_unseen(market, market.planning_rate()))).to_sat();
            let spare_closes =
                if insured_sat == 0 { u64::MAX } else { held_sat.saturating_sub(insured_sat) / close_sat };
            Self { insured, ceiling, needs_its_change, spare_closes, height }
        })
    }

    /// A split is sized and paid for at the estimate. At the insured rate its pieces are worthless, and its fee may be
    /// many times as much, so one for closes without HTLCs could use up the insurance.
    pub fn allows_split_for(&self, closes: usize) -> bool {
        closes as u64 <= self.spare_closes
    }

    /// For a claim with HTLCs, or a split that claims wait for.
    pub fn steer(&self, bid: &mut Bid, claim: &Claim, miss: Option<Miss>, waited: u32) {
        if claim.takes_coins() || claim.key.channel.is_none() {
            bid.ceiling = self.ceiling_after(miss);
        }
        let most = bid.ceiling.rate();
        if bid.rate <= most && !self.cannot_wait(claim, waited > 0 || miss.is_some()) {
            bid.echo_rate = bid.echo_rate.min(most);
            return;
        }
        let worthwhile = self.highest_worthwhile(claim);
        let going_rate = if bid.rate > most { self.insured } else { worthwhile };
        let least = just_above(going_rate);
        (bid.rate, bid.opening_rate) = (bid.rate.clamp(least, most), bid.opening_rate.clamp(least, most));
        bid.echo_rate = bid.echo_rate.max(scaled(least, 2000)).min(most);
        (bid.going_rate, bid.to_beat) =
            (bid.going_rate.max(going_rate), bid.to_beat.max(going_rate).min(bid.rate));
        bid.limit = bid.limit.max(claim.limit(self.height, just_above(worthwhile), worthwhile));
    }

    /// For a close without HTLCs. Admission left it the insured rate, so while others' HTLCs are insured its climb
    /// tries that before any higher one.
    pub fn hold_back(&self, bid: &mut Bid, miss: Option<Miss>) {
        let has_tried = miss.is_some_and(|miss| miss.cause != Cause::Untested && miss.rate > self.insured);
        if self.ceiling != Ceiling::NONE && !has_tried {
            let most = just_above(self.insured.max(bid.going_rate));
            bid.set_rate(bid.rate.min(most));
            (bid.echo_rate, bid.to_beat) = (bid.echo_rate.min(most), bid.to_beat.min(most));
        }
    }

    /// A block that leaves out the insured rate shows a pin or a dearer market. The ceiling then only doubles, or one
    /// step of a close's climb could take the coins that its HTLCs need.
    fn ceiling_after(&self, miss: Option<Miss>) -> Ceiling {
        match miss.filter(|miss| miss.cause != Cause::Untested && miss.rate > self.insured) {
            Some(miss) => Ceiling::Above(self.ceiling.rate().max(scaled(miss.rate, 2000))),
            None => self.ceiling,
        }
    }

    /// Its HTLCs are due and a block has left it out, or it has no block in which to try less, or another needs its coin.
    fn cannot_wait(&self, claim: &Claim, was_left_out: bool) -> bool {
        let claimed_in = self.height + 1 + u32::from(claim.is_commitment());
        let mut outputs = claim.stake.contested.iter();
        self.needs_its_change && claim.takes_coins()
            || outputs.any(|it| was_left_out && it.due <= self.height + 1 || it.last_block == claimed_in)
    }

    /// The highest rate up to the insured one at which its HTLCs bring more than they take.
    fn highest_worthwhile(&self, claim: &Claim) -> FeeRate {
        let gains = |rate| claim.stake.if_gainful(FeeRate::from_sat_per_kwu(rate), claim.usual_weight());
        let (mut low, mut high) = (0, self.insured.to_sat_per_kwu());
        while low < high {
            let middle = (low + high).div_ceil(2);
            (low, high) = if gains(middle) > Amount::ZERO { (middle, high) } else { (low, middle - 1) };
        }
        FeeRate::from_sat_per_kwu(low)
    }
}
