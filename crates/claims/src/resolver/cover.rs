//! Telling the writer how the fee wallet stands against the HTLCs that hold our money. It admits forwards by this.

use std::time::Duration;

use policy::Prices;
use quorum::{Cover, Time};

use crate::Command;
use crate::engine::Engine;
use crate::resolver::wallet::{backing, worth};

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
        self.command(Command::SetCover(as_of.map(|as_of| self.cover(as_of))));
    }

    fn cover(&self, as_of: Time) -> Cover {
        let exposure = &self.forecast.exposure;
        let (going, stress) = (exposure.rates().going, exposure.rates().stress());
        let rate = bitcoin::FeeRate::from_sat_per_kwu(going.sat_per_kwu);
        let htlcs_sat = exposure.sums().stress_sat + exposure.upstream_sat(stress);
        let pinned = self.pending.pinned_coins();
        let usable = self.wallet.staying().filter(|coin| !pinned.contains(coin));
        let held_sat: u64 = usable.map(|coin| worth(backing(coin.value), rate).to_sat()).sum();
        let counted =
            exposure.sums().closes + exposure.upstream_closes().map(|(_, closes)| closes).sum::<u64>();
        let (mass_close, idle) = (self.forecast.mass_close, self.unclosed_channels().saturating_sub(counted));
        let each_sat = stress.min(Prices::at_sat_vb(mass_close.feerate_sat_vb.into())).close_sat(0);
        let closes_sat = |idle| {
            let promised_sat =
                (mass_close.closes(idle) * each_sat).min(held_sat / 100 * MOST_PROMISED_PERCENT);
            promised_sat.max(self.attempts.plan().idle_cost.to_sat())
        };
        // A forward's close takes the place of an idle one's, if all of those count.
        let close_sat = stress.close_sat(0) + closes_sat(idle) - closes_sat(idle + 1);
        Cover {
            held_sat,
            needed_sat: closes_sat(idle) + htlcs_sat,
            htlcs_sat,
            close_sat,
            prices: stress,
            age_ms: self.now.saturating_sub(as_of).as_millis() as u64,
        }
    }
}
