//! What forced closes will take from the fee wallet at today's rate, and whether it has that.

use std::collections::BTreeSet;

use bitcoin::FeeRate;
use channel::ChannelId;
use claims::{Reserve, closes_payable_by, kept_for_htlcs_sat};
use client::ChannelBrief;
use policy::{Prices, in_proportion};
use quorum::{ChainStatus, Status};
use signer::onchain::FeeCoin;

use crate::text::{count, grouped};

pub struct Cost {
    chain: ChainStatus,
    /// The named channels that are not frozen yet.
    pub new: Closes,
    /// Those together with every frozen channel whose close has yet to confirm.
    all: Closes,
    /// What insures the HTLCs of other channels.
    kept_sat: u64,
}

pub struct Closes {
    pub channels: u64,
    sat: u64,
    htlcs: u64,
}

impl Cost {
    /// `None` if no replica knows both the rate and the wallet.
    pub fn of(ids: &BTreeSet<ChannelId>, channels: &[ChannelBrief], statuses: &[Status]) -> Option<Self> {
        let informed = statuses.iter().filter(|it| it.chain.reachable && !it.chain.awaits_wallet);
        let status = informed.max_by_key(|it| (it.chain.height, it.chain.fee_reserve_sat))?;
        let chain =
            ChainStatus { feerate_sat_vb: status.chain.feerate_sat_vb.max(1), ..status.chain.clone() };
        let unconfirmed = channels.iter().filter(|it| !it.pruned && it.close.confirmed().is_none());
        let named = unconfirmed.clone().filter(|it| !it.frozen && ids.contains(&it.id));
        // A list does not say which channels lack their funding, but the replica has counted them.
        let under_way =
            (status.sealed + status.frozen).saturating_sub(chain.confirmed_closes).max(chain.claims_pending);
        let earlier = unconfirmed.filter(|it| it.frozen).take(under_way as usize);
        let (new, all) = (Closes::of(&chain, named.clone()), Closes::of(&chain, named.chain(earlier)));
        let pending: u64 = channels.iter().filter(|it| !it.pruned).map(|it| u64::from(it.htlcs)).sum();
        let others_sat = in_proportion(chain.htlc_cover_sat, pending - all.htlcs, pending.max(1));
        let kept_sat = kept_for_htlcs_sat(status).min(others_sat);
        Some(Self { chain, new, all, kept_sat })
    }

    pub fn describe(&self) -> String {
        let earlier = match self.all.channels - self.new.channels {
            0 => String::new(),
            closes => format!(
                ", beside {} sat for {} under way",
                grouped(self.all.sat - self.new.sat),
                count(closes, "close")
            ),
        };
        format!(
            "Closing {} takes about {} sat at {} sat/vB{earlier}. The fee wallet has {} sat in {}.",
            count(self.new.channels, "channel"),
            grouped(self.new.sat),
            grouped(self.chain.feerate_sat_vb),
            grouped(self.chain.fee_reserve_sat),
            count(self.chain.fee_coins, "coin")
        )
    }

    /// Why the wallet cannot get them all confirmed within so many blocks.
    pub fn shortfall(&self, within: u32) -> Option<String> {
        // A close's cost includes the input of one coin.
        let input_sat = Prices::at_sat_vb(self.chain.feerate_sat_vb).fee_sat(FeeCoin::INPUT_WEIGHT.to_wu());
        let usable_sat = Reserve::usable_sat(&self.chain);
        let held_sat =
            (usable_sat + usable_sat.min(self.all.channels * input_sat)).min(self.chain.fee_reserve_sat);
        if self.all.sat > held_sat {
            return Some(format!("The fee wallet is {} sat short.", grouped(self.all.sat - held_sat)));
        }
        if self.all.sat + self.kept_sat > held_sat {
            let (short, kept) = (grouped(self.all.sat + self.kept_sat - held_sat), grouped(self.kept_sat));
            return Some(format!(
                "The fee wallet is {short} sat short, since {kept} sat insure pending HTLCs."
            ));
        }
        // A close holds its coin until it confirms, and the change then pays for the next.
        let rate = FeeRate::from_sat_per_vb(self.chain.feerate_sat_vb).unwrap_or(FeeRate::MAX);
        let at_once = closes_payable_by(&self.chain, rate);
        (at_once * u64::from(within) < self.all.channels).then(|| {
            let (closes, blocks) = (count(at_once, "close"), count(within.into(), "block"));
            format!("The fee wallet's coins pay for {closes} in each block, which is too few for {blocks}.")
        })
    }
}

impl Closes {
    fn of<'a>(chain: &ChainStatus, closing: impl Iterator<Item = &'a ChannelBrief>) -> Self {
        let prices = Prices::at_sat_vb(chain.feerate_sat_vb);
        let (channels, htlcs) = closing.fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + u64::from(it.htlcs)));
        // A list has no amounts, and a small HTLC is not claimed. But the replica has priced them all.
        let for_htlcs = htlcs * (prices.output_sat() + prices.claim_sat(u64::MAX, true));
        Self {
            channels,
            htlcs,
            sat: channels * prices.close_sat(0) + for_htlcs.min(chain.fee_reserve_needed_sat),
        }
    }
}
