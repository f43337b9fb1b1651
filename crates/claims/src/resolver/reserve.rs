//! How much the fee wallet should hold.

use bitcoin::{Amount, FeeRate};
use channel::ChannelLimits;
use policy::{MassClose, Prices, in_proportion};
use quorum::{ChainStatus, Cover, Status};
use signer::onchain::FeeCoin;

use crate::plan::market::{HIGHEST_BELIEVED, fee_at};
use crate::resolver::wallet::{is_spendable, worth};

/// A fee wallet, split into coins ahead of need. A close takes one coin until it confirms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reserve {
    pub coins: usize,
    pub coin_sat: u64,
}

impl Reserve {
    pub const COIN_SAT: u64 = 250_000;
    /// The highest at which such a coin pays for a close.
    pub(crate) const COIN_RATE: FeeRate = FeeRate::from_sat_per_vb_u32(540);
    /// The least cover for HTLCs, which is room for 200 forwards on a few channels.
    pub(crate) const SPARE_COINS: u64 = 100;
    /// Two blocks' worth. A close that must wait for another's change is signed only after a block, and the next may
    /// come at once.
    const CLOSES_AT_ONCE: u64 = 4_400;
    /// Of a wallet that is too small for the promised closes anyway, so that it does not stop every forward.
    const MOST_PROMISED_PERCENT: u64 = 67;

    /// For the default mass close, with no HTLC pending.
    pub fn recommended(channels: usize) -> Self {
        Self::covering(MassClose::default(), channels as u64, 0, 0)
    }

    /// For what a replica holds now.
    pub fn recommended_for(status: &Status) -> Self {
        let chain = &status.chain;
        Self::covering(chain.mass_close, unclosed(status), chain.htlc_cover_sat, chain.fee_reserve_needed_sat)
    }

    /// The promised closes and the HTLCs' cover, and at least twice what is `needed` at today's rate.
    pub fn covering(mass_close: MassClose, channels: u64, htlc_cover_sat: u64, needed_sat: u64) -> Self {
        let sat = mass_close.closes(channels) * Self::for_a_promised_close_sat(mass_close);
        let at_once = mass_close.closes(channels).min(Self::CLOSES_AT_ONCE);
        let coins = (Self::SPARE_COINS + sat.div_ceil(Self::COIN_SAT)).max(at_once)
            + htlc_cover_sat.div_ceil(Self::COIN_SAT);
        let coins = coins.max(needed_sat.saturating_mul(2).div_ceil(Self::COIN_SAT));
        Self { coins: coins as usize, coin_sat: Self::COIN_SAT }
    }

    /// What admission keeps of `held_sat` for the promised closes, with so many channels idle and in all. HTLCs get no
    /// more of a small wallet than of the recommended one, which leaves the closes their whole bid.
    pub(crate) fn for_promised_closes_sat(
        mass_close: MassClose,
        insured: Prices,
        [idle, channels]: [u64; 2],
        held_sat: u64,
    ) -> u64 {
        let promised = Prices::at_sat_vb(mass_close.feerate_sat_vb.into());
        let bid_sat = |prices: Prices| prices.times_percent(Prices::TO_WIN_PERCENT).close_sat(0);
        let coin_sat = Self::COIN_SAT.saturating_sub(promised.fee_sat(FeeCoin::INPUT_WEIGHT.to_wu()));
        let recommended_sat = Self::covering(mass_close, channels, 0, 0).coins as u64 * coin_sat;
        let for_htlcs_sat = recommended_sat
            .saturating_sub(mass_close.closes(channels) * bid_sat(promised))
            .max(Self::SPARE_COINS * Self::COIN_SAT);
        let closes = mass_close.closes(idle);
        let whole_sat = (closes * bid_sat(promised)).min(held_sat.saturating_sub(for_htlcs_sat));
        let each_sat = bid_sat(insured).min(Self::for_a_promised_close_sat(mass_close));
        (closes * each_sat).min(held_sat / 100 * Self::MOST_PROMISED_PERCENT).max(whole_sat)
    }

    /// How many of the dearest forwards one node is admitted beside the promised closes, on channels with the usual slots.
    pub fn least_forwards(&self, mass_close: MassClose, channels: u64) -> u64 {
        let insured = mass_close.insured(Prices::default());
        let input_sat = insured.fee_sat(FeeCoin::INPUT_WEIGHT.to_wu());
        let held_sat = self.coins as u64 * self.coin_sat.saturating_sub(input_sat);
        let needed_sat = Self::for_promised_closes_sat(mass_close, insured, [channels; 2], held_sat);
        let prices = insured.times_percent(Prices::TO_WIN_PERCENT);
        let slots = ChannelLimits::USUAL.htlcs_each_way;
        let cover = Cover { close_sat: prices.close_sat(0), prices, slots, ..Cover::default() };
        (held_sat - needed_sat) / cover.cost_of_forwards([u64::MAX].into_iter())
    }

    /// With a margin of a half.
    fn for_a_promised_close_sat(mass_close: MassClose) -> u64 {
        Prices::at_sat_vb(mass_close.feerate_sat_vb.into()).close_sat(0) * 3 / 2
    }

    /// Whether a rise in fees by half would leave pending HTLCs or claims unpaid.
    pub fn is_nearly_short(chain: &ChainStatus) -> bool {
        Self::usable_sat(chain) < chain.fee_reserve_needed_sat.saturating_mul(3) / 2
    }

    /// What a replica's wallet is worth at the going rate, after its coins have paid for their inputs.
    pub fn usable_sat(chain: &ChainStatus) -> u64 {
        Self::worth_sat(chain, chain.feerate_sat_vb)
    }

    fn worth_sat(chain: &ChainStatus, sat_vb: u64) -> u64 {
        let rate = FeeRate::from_sat_per_vb(sat_vb).unwrap_or(FeeRate::MAX).min(HIGHEST_BELIEVED);
        let sizes =
            chain.fee_coin_sizes.iter().map(|(coins, sat)| (*coins, Amount::from_sat(sat / coins.max(&1))));
        sizes
            .filter(|(_, value)| is_spendable(*value, rate))
            .map(|(coins, value)| coins * worth(value, rate).to_sat())
            .sum()
    }

    pub fn total_sat(&self) -> u64 {
        self.coins as u64 * self.coin_sat
    }
}

pub(crate) fn prices_at(rate: FeeRate) -> Prices {
    Prices { sat_per_kwu: rate.to_sat_per_kwu() }
}

/// What one forced close without HTLCs costs at `rate`, the commitment's own fee included.
pub fn close_cost(rate: FeeRate) -> Amount {
    Amount::from_sat(prices_at(rate).close_sat(0))
}

/// How many such closes evenly split coins can have in the mempool at once. An ordered close may spend that much.
pub fn closes_payable(coins: u64, total_sat: u64, rate: FeeRate) -> u64 {
    let each = worth(Amount::from_sat(total_sat / coins.max(1)), rate).to_sat();
    if each == 0 || rate >= HIGHEST_BELIEVED {
        return 0;
    }
    let without_coins = close_cost(rate) - fee_at(rate, FeeCoin::INPUT_WEIGHT);
    coins / without_coins.to_sat().div_ceil(each).max(1)
}

/// The same for a replica's wallet, in which a large coin does not make up for many worn ones.
pub fn closes_payable_by(chain: &ChainStatus, rate: FeeRate) -> u64 {
    chain.fee_coin_sizes.iter().map(|(coins, sat)| closes_payable(*coins, *sat, rate)).sum()
}

fn unclosed(status: &Status) -> u64 {
    (status.open + status.sealed + status.frozen).saturating_sub(status.chain.confirmed_closes)
}

/// The promised closes, at the highest rate at which a replica's wallet covers them beside its HTLCs.
pub fn mass_close_covered_by(status: &Status) -> MassClose {
    let (chain, closes) = (&status.chain, status.chain.mass_close.closes(unclosed(status)));
    let is_covered = |sat_vb: &u32| {
        let prices = Prices::at_sat_vb((*sat_vb).into());
        let input_sat = prices.fee_sat(FeeCoin::INPUT_WEIGHT.to_wu());
        let useful = chain.fee_coin_sizes.iter().filter(|(coins, sat)| *sat > coins * input_sat);
        let (coins, held_sat) = useful.fold((0, 0), |sum, size| (sum.0 + size.0, sum.1 + size.1));
        let needed_sat = closes
            * Reserve::for_a_promised_close_sat(MassClose { feerate_sat_vb: *sat_vb, ..chain.mass_close })
            + chain.htlc_cover_sat;
        // A close's cost includes the input of only one coin.
        needed_sat + u64::saturating_sub(coins, closes) * input_sat <= held_sat
    };
    let rates = Vec::from_iter(1..MassClose::HIGHEST_SAT_VB);
    MassClose { channels: closes as u32, feerate_sat_vb: rates.partition_point(is_covered) as u32 }
}

/// The rate in sat/vB up to which a replica admits only what its wallet can win.
pub fn insured_sat_vb(chain: &ChainStatus) -> u64 {
    chain.mass_close.insured(Prices::at_sat_vb(chain.feerate_sat_vb)).fee_sat(4)
}

/// The part of a replica's wallet that insures the pending HTLCs, and that closes without any may not spend.
pub fn kept_for_htlcs_sat(status: &Status) -> u64 {
    let (chain, insured) = (&status.chain, insured_sat_vb(&status.chain));
    let (held_sat, channels) = (Reserve::worth_sat(chain, insured), [unclosed(status); 2]);
    let promised_sat =
        Reserve::for_promised_closes_sat(chain.mass_close, Prices::at_sat_vb(insured), channels, held_sat);
    chain.htlc_cover_sat.min(held_sat - promised_sat)
}

/// The highest rate in sat/vB at which its wallet could win every pending HTLC.
pub fn htlcs_covered_by(chain: &ChainStatus) -> u64 {
    let insured = insured_sat_vb(chain);
    let is_covered = |sat_vb: &u64| {
        // A small HTLC's cost stops growing with the rate, so both of these are enough.
        let by_size =
            Prices::at_sat_vb(*sat_vb).times_percent(Prices::TO_WIN_PERCENT).fee_sat(4 * chain.htlc_cover_vb);
        let by_cover = in_proportion(chain.htlc_cover_sat, insured.max(*sat_vb), insured);
        by_size.min(by_cover) <= Reserve::worth_sat(chain, *sat_vb)
    };
    Vec::from_iter(1..=MassClose::HIGHEST_SAT_VB.into()).partition_point(is_covered) as u64
}
