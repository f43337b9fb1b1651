//! Measuring the fee wallet against each node's HTLCs and closes. The writers admit HTLCs by this.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::{Amount, FeeRate};
use policy::{Prices, in_proportion};
use quorum::{Cover, NodeNeed, Time, WalletMeasure};
use signer::onchain::FeeCoin;

use crate::Command;
use crate::engine::Engine;
use crate::plan::exposure::NodeExposure;
use crate::plan::ledger::Insurance;
use crate::resolver::reserve::Reserve;

/// A replica drops a report that is a few seconds old.
const REPORT_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct CoverReport {
    was_known: bool,
    next_report: Time,
    /// The part of the HTLCs' need that the wallet has had room for.
    insured_sat: u64,
    /// Admission has less room until the pending split confirms.
    pub awaits_split: bool,
}

impl CoverReport {
    pub fn report_at_once(&mut self) {
        self.next_report = Time::ZERO;
    }
}

impl Engine {
    pub(crate) fn report_cover(&mut self) {
        let as_of = self.forecast.as_of.filter(|_| self.knows_open_channels() && self.wallet.is_usable());
        let report = &mut self.forecast.cover;
        let was_known = std::mem::replace(&mut report.was_known, as_of.is_some());
        if was_known == as_of.is_some() && (!was_known || self.now < report.next_report) {
            return;
        }
        report.next_report = self.now + REPORT_EVERY;
        self.insure(0, false);
        let (measure, awaits_split) = as_of.map(|as_of| self.measure(as_of)).unzip();
        self.forecast.cover.awaits_split = awaits_split == Some(true);
        self.command(Command::SetCover(measure));
    }

    pub(super) fn idle_channels(&self) -> u64 {
        let counted = self.forecast.exposure.nodes().values().map(NodeExposure::closes).sum();
        self.unclosed_channels().saturating_sub(counted)
    }

    /// The promised closes' part of a wallet from which closes have `paid` so much already.
    fn promised_sat(&self, idle: u64, held_sat: u64, paid_sat: u64) -> u64 {
        let (mass_close, insured) = (self.forecast.mass_close, self.forecast.exposure.rates().insured);
        let channels = [idle, self.unclosed_channels()];
        Reserve::for_promised_closes_sat(mass_close, insured, channels, held_sat + paid_sat)
            .saturating_sub(paid_sat)
    }

    /// How much of `supply_sat` insures HTLCs. No replica knows which were admitted, so their need counts as far as
    /// admission had room for it, and stays while the wallet shrinks. After a restart, the charges show what it held.
    pub(crate) fn insure(&mut self, supply_sat: u64, is_unseen: bool) -> Insurance {
        let (exposure, idle) = (&self.forecast.exposure, self.idle_channels());
        let (rates, spent_sat) = (exposure.rates(), self.forecast.charges.total_sat());
        let held = self.wallet.worth(FeeRate::from_sat_per_kwu(rates.insured.sat_per_kwu), |coin| coin.value);
        let promised_sat = self.promised_sat(idle, held.to_sat(), 0).min(self.promised_sat(
            u64::MAX,
            held.to_sat(),
            spent_sat,
        ));
        let need_sat = exposure.nodes().values().map(|node| node.insured_sat(rates)).sum();
        let insured_sat = self.forecast.cover.insured_sat.max(held.to_sat() - promised_sat).min(need_sat);
        self.forecast.cover.insured_sat = insured_sat;
        let (held_sat, kept_sat) = (held.to_sat(), insured_sat.min(held.to_sat()));
        let least = FeeRate::from_sat_per_kwu(rates.surely_insured.sat_per_kwu);
        let of_worth_sat = self.wallet.worth(least, |coin| coin.value).to_sat();
        let sat = if is_unseen && kept_sat > 0 {
            // The supply is counted at the estimate, and what every input costs beyond that may be gone already.
            supply_sat.saturating_sub(held_sat - kept_sat).max(kept_sat.min(supply_sat))
        } else {
            // At a rate that has risen since admission, the sum would grow with every coin that closes wear down.
            in_proportion(supply_sat, kept_sat, of_worth_sat.max(1))
        };
        Insurance {
            sat,
            worth_sat: kept_sat,
            of_worth_sat,
            is_partial: kept_sat < need_sat,
            is_due: is_unseen,
        }
    }

    /// An outage may come before the split confirms. So while channels outnumber coins, it backs only one channel's HTLC.
    fn most_for_a_coin_in_a_split(&self) -> Amount {
        let (prices, channels) = (self.forecast.exposure.rates().to_win_insured(), self.unclosed_channels());
        let input_sat = prices.fee_sat(FeeCoin::INPUT_WEIGHT.to_wu());
        let one = Amount::from_sat(prices.close_sat(1) + prices.claim_sat(u64::MAX, true) + input_sat);
        if channels > 1 && self.wallet.coins_missing(channels, one) > 0 { one } else { Amount::MAX_MONEY }
    }

    /// Also returns whether the pending split's coins count for less than they hold.
    fn measure(&self, as_of: Time) -> (WalletMeasure, bool) {
        let exposure = &self.forecast.exposure;
        let rate = FeeRate::from_sat_per_kwu(exposure.rates().insured.sat_per_kwu);
        let prices = exposure.rates().to_win_insured();
        let (change, offered) = self.pending.draws(exposure.rates(), self.tracker.height());
        let stuck = self.pending.stuck_coins(self.tracker.height());
        let fee_for = |coin: FeeCoin| stuck.get(&coin.outpoint).copied().unwrap_or_default();
        let for_a_coin = self.wallet.spendable(rate).map(fee_for).min().unwrap_or_default();
        let worth_sat = |while_split| {
            let worth = self.wallet.worth(rate, |coin| match change.get(&coin.outpoint) {
                _ if self.wallet.leaving.may_be_at_miners(coin.outpoint) => Amount::ZERO,
                None if self.wallet.splitting.contains(&coin.outpoint) => coin.value.min(while_split),
                change => change.copied().unwrap_or(coin.value),
            });
            worth.to_sat()
        };
        let held_sat = worth_sat(Amount::MAX_MONEY);
        let unsplit_sat = if self.wallet.splitting.is_empty() {
            held_sat
        } else {
            worth_sat(self.most_for_a_coin_in_a_split())
        };
        // What is offered has left the wallet, and so is needed no longer.
        let paid_sat = offered.values().map(|own| own.closes_sat).sum::<u64>();
        let idle = self.idle_channels();
        let promised_sat = |idle| self.promised_sat(idle, held_sat, paid_sat);
        let unpaid =
            BTreeMap::from_iter(self.attempts.plan().idle_cost_by_node.iter().map(|(node, cost)| {
                let unpaid_sat =
                    cost.to_sat().saturating_sub(offered.get(node).map_or(0, |own| own.closes_sat));
                // They are due within blocks, which leaves time for a rise by half.
                (*node, unpaid_sat * 3 / 2)
            }));
        let unpaid_sat = unpaid.values().sum();
        let closes_sat = |idle| promised_sat(idle).max(unpaid_sat);
        // A forward's close takes the place of an idle one's, if all of those count and no coin is in a split.
        let replaced_sat = if unsplit_sat < held_sat { 0 } else { closes_sat(idle + 1) - closes_sat(idle) };
        let close_sat = prices.close_sat(0).saturating_sub(replaced_sat);
        let slots = self.channels.index.most_slots().filter(|_| !self.forecast.ignores_free_slots);
        let slots = BTreeMap::from_iter(slots.map(|(node, slots)| (node, slots as u16)));
        // The promised closes have time for a split, so its coins count in full for them.
        let counted_sat = held_sat.min(unsplit_sat + promised_sat(idle));
        let common = Cover {
            held_sat: counted_sat,
            needed_sat: promised_sat(idle),
            htlcs_sat: 0,
            close_sat,
            prices,
            // That fee is over a close's own only at rates at which the claim and its sweep cost less again.
            least_htlc_sat: 2 * for_a_coin.to_sat() * 100 / Prices::WORTHWHILE_PERCENT,
            padding_prices: exposure.rates().stress(),
            slots: slots.values().copied().max().unwrap_or(0),
            age_ms: self.now.saturating_sub(as_of).as_millis() as u64,
        };
        let mut needs = BTreeMap::from_iter(exposure.nodes().iter().map(|(node, own)| {
            let offered_sat = offered.get(node).map_or(0, |own| own.htlcs_sat);
            (
                *node,
                NodeNeed {
                    htlcs_sat: own.insured_sat(exposure.rates()).saturating_sub(offered_sat),
                    closes_sat: 0,
                },
            )
        }));
        let excess_sat = closes_sat(idle) - promised_sat(idle);
        for (node, own_sat) in unpaid.into_iter().filter(|_| excess_sat > 0) {
            needs.entry(node).or_default().closes_sat = in_proportion(excess_sat, own_sat, unpaid_sat);
        }
        (WalletMeasure { common, needs, slots }, counted_sat < held_sat)
    }
}
