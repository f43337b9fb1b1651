//! Measuring the fee wallet against each node's HTLCs and closes. The writers admit forwards by this.

use std::collections::BTreeMap;
use std::time::Duration;

use policy::{Prices, in_proportion};
use quorum::{Cover, NodeNeed, Time, WalletMeasure};

use crate::Command;
use crate::engine::Engine;
use crate::plan::exposure::NodeExposure;
use crate::plan::wallet::{backing, worth};

/// A replica drops a report that is a few seconds old.
const REPORT_EVERY: Duration = Duration::from_millis(500);

/// Of the wallet, and four fifths of it with admission's margin. So a wallet that is too small for the promised closes
/// anyway does not stop every forward, and one that covers them keeps their cost and a fifth more.
const MOST_PROMISED_PERCENT: u64 = 53;

#[derive(Default)]
pub(crate) struct CoverReport {
    was_known: bool,
    next_report: Time,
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
        self.command(Command::SetCover(as_of.map(|as_of| self.measure(as_of))));
    }

    fn measure(&self, as_of: Time) -> WalletMeasure {
        let exposure = &self.forecast.exposure;
        let (going, stress) = (exposure.rates().going, exposure.rates().stress());
        let rate = bitcoin::FeeRate::from_sat_per_kwu(going.sat_per_kwu);
        let pinned = self.pending.pinned_coins();
        let usable = self.wallet.staying().filter(|coin| !pinned.contains(coin));
        let held_sat: u64 = usable.map(|coin| worth(backing(coin.value), rate).to_sat()).sum();
        let counted = exposure.nodes().values().map(NodeExposure::closes).sum();
        let (mass_close, idle) = (self.forecast.mass_close, self.unclosed_channels().saturating_sub(counted));
        let each_sat = stress.min(Prices::at_sat_vb(mass_close.feerate_sat_vb.into())).close_sat(0);
        let promised_sat =
            |idle| (mass_close.closes(idle) * each_sat).min(held_sat / 100 * MOST_PROMISED_PERCENT);
        let plan = self.attempts.plan();
        let closes_sat = |idle| promised_sat(idle).max(plan.idle_cost.to_sat());
        // A forward's close takes the place of an idle one's, if all of those count.
        let close_sat = stress.close_sat(0) + closes_sat(idle) - closes_sat(idle + 1);
        let common = Cover {
            held_sat,
            needed_sat: promised_sat(idle),
            htlcs_sat: 0,
            close_sat,
            prices: stress,
            age_ms: self.now.saturating_sub(as_of).as_millis() as u64,
        };
        let mut needs = BTreeMap::from_iter(exposure.nodes().iter().map(|(node, own)| {
            (*node, NodeNeed { htlcs_sat: own.sums.stress_sat + own.upstream_sat(stress), closes_sat: 0 })
        }));
        let excess_sat = closes_sat(idle) - promised_sat(idle);
        for (node, cost) in plan.idle_cost_by_node.iter().filter(|_| excess_sat > 0) {
            needs.entry(*node).or_default().closes_sat =
                in_proportion(excess_sat, cost.to_sat(), plan.idle_cost.to_sat());
        }
        WalletMeasure { common, needs }
    }
}
