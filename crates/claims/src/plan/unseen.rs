//! Where no block says what it took, the market may be anywhere up to the insured rate. Admission has allowed for that
//! rate and no more, so a climb for HTLCs gets there in time, and a short wallet tries it before it goes further.

use bitcoin::{Amount, FeeRate};

use crate::plan::bidding::Bid;
use crate::plan::exposure::{BARE_PERCENT, Exposure};
use crate::plan::market::{Market, scaled};
use crate::plan::price::Miss;
use crate::resolver::claim::Claim;
use crate::resolver::wallet::Wallet;

/// A wallet with so many times what its HTLCs are insured with can afford to overshoot.
const AMPLE: u64 = 4;

pub(crate) struct Unseen {
    insured: FeeRate,
    is_wallet_short: bool,
    height: u32,
}

impl Unseen {
    pub fn new(market: &Market, exposure: &Exposure, wallet: &Wallet, height: u32) -> Option<Self> {
        (market.last_block.is_none() && !market.awaits_blocks).then(|| {
            let insured = FeeRate::from_sat_per_kwu(exposure.rates().insured.sat_per_kwu);
            let is_wallet_short = wallet.can_pay(insured).to_sat() < AMPLE * exposure.sums().insured_sat;
            Self { insured, is_wallet_short, height }
        })
    }

    /// For a claim with HTLCs, or a split that claims wait for.
    pub fn steer(&self, bid: &mut Bid, claim: &Claim, miss: Option<Miss>, waited: u32) {
        let just_above = |rate| scaled(rate, 10 * BARE_PERCENT);
        let overshoots = self.is_wallet_short
            && (claim.takes_coins() || claim.key.channel.is_none())
            && miss.is_none_or(|miss| miss.rate <= self.insured)
            && bid.rate > just_above(self.insured);
        if !overshoots && !self.cannot_wait(claim, waited > 0 || miss.is_some()) {
            return;
        }
        let worthwhile = self.highest_worthwhile(claim);
        let going_rate = if overshoots { self.insured } else { worthwhile };
        let rate = just_above(going_rate);
        if overshoots || bid.rate <= rate {
            (bid.rate, bid.opening_rate, bid.echo_rate) = (rate, rate, scaled(rate, 2000));
            (bid.going_rate, bid.to_beat) = (going_rate, going_rate);
            bid.limit = bid.limit.max(claim.limit(self.height, just_above(worthwhile), worthwhile));
        }
    }

    /// Its HTLCs are due and a block has left it out, or it has no block in which to try less.
    fn cannot_wait(&self, claim: &Claim, was_left_out: bool) -> bool {
        let claimed_in = self.height + 1 + u32::from(claim.is_commitment());
        let mut outputs = claim.stake.contested.iter();
        outputs.any(|it| was_left_out && it.due <= self.height + 1 || it.last_block == claimed_in)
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
