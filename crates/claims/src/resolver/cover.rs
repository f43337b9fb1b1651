//! Telling the writer how the fee wallet stands against the HTLCs that hold our money. It admits forwards by this.

use std::time::Duration;

use quorum::{Cover, Prices, Time};

use crate::Command;
use crate::engine::Engine;
use crate::resolver::wallet::{backing, worth};

/// A replica drops a report that is a few seconds old.
const REPORT_EVERY: Duration = Duration::from_millis(500);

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
        let as_of = self.forecast.as_of.filter(|_| self.knows_open_channels() && self.wallet.is_ready());
        let report = &mut self.forecast.cover;
        let was_known = std::mem::replace(&mut report.was_known, as_of.is_some());
        if was_known == as_of.is_some() && (!was_known || self.now < report.next_report) {
            return;
        }
        report.next_report = self.now + REPORT_EVERY;
        self.command(Command::SetCover(as_of.map(|as_of| self.cover(as_of))));
    }

    fn cover(&self, as_of: Time) -> Cover {
        let exposure = &self.forecast.exposure;
        let (going, stress) = (exposure.rates().going, exposure.rates().stress());
        let rate = bitcoin::FeeRate::from_sat_per_kwu(going.sat_per_kwu);
        let htlcs_sat = exposure.sums().stress_sat + exposure.upstream_sat(stress);
        let claim_sat = going.claim_sat(u64::MAX, false);
        Cover {
            held_sat: self.wallet.staying().map(|coin| worth(backing(coin.value), rate).to_sat()).sum(),
            needed_sat: self.attempts.plan().idle_cost.to_sat() + htlcs_sat,
            close_sat: going.close_sat(0),
            output_sat: going.output_sat(),
            claim_sat,
            least_htlc_sat: claim_sat * 100 / Prices::WORTHWHILE_PERCENT,
            age_ms: self.now.saturating_sub(as_of).as_millis() as u64,
        }
    }
}
