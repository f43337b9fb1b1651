//! Telling the operator how the chain, the fee wallet and the claims stand.

use std::time::Duration;

use bitcoin::Amount;
use quorum::{ChainStatus, Event, Spender, Time};
use rustc_hash::FxHashSet;

use super::Engine;
use crate::Command;
use crate::alarm::{self, Alarm};

const REPORT_EVERY: Duration = Duration::from_millis(250);
/// A report goes through every claim several times, so a mass close gets fewer.
const PAUSE_PER_CLAIM: Duration = Duration::from_micros(200);
const NEAR_DEADLINE: u32 = 2;

#[derive(Default)]
pub(super) struct Reporter {
    last: ChainStatus,
    at: Option<Time>,
    unfunded: std::collections::BTreeMap<channel::NodeId, u64>,
    raised: Vec<Alarm>,
}

impl Engine {
    pub(super) fn report(&mut self) {
        // The replica turns "within so many blocks" into a height, so it learns of a block at once.
        let height = self.tracker.shown_height(self.now);
        let is_height_doubted = self.tracker.believed_height(self.now).is_none();
        let pause = REPORT_EVERY.max(PAUSE_PER_CLAIM * self.reporter.last.claims_pending.min(10_000) as u32);
        if (height, is_height_doubted) == (self.reporter.last.height, self.reporter.last.is_height_doubted)
            && self.reporter.at.is_some_and(|at| self.now < at + pause)
        {
            return;
        }
        self.reporter.at = Some(self.now);
        let unfunded = self.unfunded();
        if std::mem::replace(&mut self.reporter.unfunded, unfunded.clone()) != unfunded {
            self.command(Command::SetUnfunded(unfunded));
        }

        let raised = std::mem::take(&mut self.reporter.raised);
        let alarms =
            [self.tracker_alarms(&raised), self.resolver_alarms(), self.broadcaster_alarms()].concat();
        let told: FxHashSet<_> = raised.iter().map(Alarm::subject).collect();
        for alarm in alarms.iter().filter(|alarm| !told.contains(&alarm.subject())) {
            self.command(Command::Publish(Event::Alarm {
                channel: alarm.channel(),
                text: alarm.to_string(),
            }));
        }
        self.reporter.raised = alarms;

        let rate = self.market().map(|market| market.going_rate(1));
        let pressing = self.pending.of_channels().filter(|entry| !entry.is_negligible());
        let deadlines = pressing.map(|entry| entry.deadline(self.tracker.height()));
        let waiting = self.channels.cases.values().filter(|case| case.waiting).count();
        let cheats =
            self.channels.cases.values().filter(|case| case.announced == Some(Spender::Revoked)).count();
        let owed = self.pending.count_owed();
        let near = self.tracker.height() + NEAR_DEADLINE;
        let at_risk = self.htlcs_at_risk();
        let status = ChainStatus {
            height,
            is_height_doubted,
            reachable: self.tracker.is_ready(self.now),
            feerate_sat_vb: rate.map_or(self.reporter.last.feerate_sat_vb, |rate| rate.to_sat_per_vb_floor()),
            awaits_wallet: !self.wallet.is_usable(),
            fee_coins: self.wallet.unspent().count() as u64,
            fee_reserve_sat: self.wallet.unspent().map(|coin| coin.value).sum::<Amount>().to_sat(),
            fee_coin_sizes: self.wallet.sizes(),
            fee_reserve_needed_sat: self
                .agreed_reserve_needed()
                .map_or(self.reporter.last.fee_reserve_needed_sat, Amount::to_sat),
            pending_htlcs: self.forecast.exposure.sums().htlcs,
            htlc_cover_sat: self.htlc_cover_sat(),
            htlc_cover_vb: self.forecast.exposure.sums().worst_vb,
            mass_close: self.forecast.mass_close,
            confirmed_closes: (self.channels.cases.len() + self.unfunded_closes()) as u64,
            cheats: cheats as u64,
            dormant_channels: self.dormant_channels(),
            fee_script: self.fee_script.to_bytes(),
            claims_pending: (owed + waiting) as u64,
            prospect: self.prospect(),
            nearest_deadline: deadlines.clone().chain(at_risk.map(|htlcs| htlcs.due)).min(),
            claims_near_deadline: deadlines.filter(|deadline| *deadline <= near).count() as u64
                + at_risk.map_or(0, |htlcs| htlcs.channels),
            alarms: alarm::listed(&self.reporter.raised),
            alarms_by_node: alarm::listed_by_node(&self.reporter.raised),
        };
        if status != self.reporter.last {
            self.reporter.last = status.clone();
            self.command(Command::SetStatus(status));
        }
    }
}
