//! Telling the operator how the chain, the fee wallet and the claims stand.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::Amount;
use channel::ChannelId;
use quorum::{ChainStatus, Event, Time};

use super::Engine;
use crate::Command;
use crate::docket::Trouble;

const REPORT_EVERY: Duration = Duration::from_millis(250);
const NEAR_DEADLINE: u32 = 2;
/// Time for the first answers from the node.
const START_GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Reporter {
    last: ChainStatus,
    at: Option<Time>,
    first_at: Option<Time>,
    /// Each is announced when it begins, and listed while it lasts.
    raised: Vec<Alarm>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    ChainUnreachable,
    LookUpsFail,
    ScanFails,
    Unexplained(ChannelId),
    TooFewCoins,
    PricedOut,
    Late,
    Refused,
}

impl Engine {
    pub(super) fn report(&mut self) {
        // The replica turns "within so many blocks" into a height, so it learns of a block at once.
        let height = self.follower.tip.map(|tip| tip.height);
        if height == self.reporter.last.height
            && self.reporter.at.is_some_and(|at| self.now < at + REPORT_EVERY)
        {
            return;
        }
        self.reporter.at = Some(self.now);
        let is_starting = self.now < *self.reporter.first_at.get_or_insert(self.now) + START_GRACE;

        let alarms = self.alarms(is_starting);
        for (alarm, text) in &alarms {
            if self.reporter.raised.binary_search(alarm).is_err() {
                let channel = if let Alarm::Unexplained(id) = alarm { Some(*id) } else { None };
                self.command(Command::Publish(Event::Alarm { channel, text: text.clone() }));
            }
        }
        self.reporter.raised = alarms.keys().copied().collect();

        let rate = self.follower.market(self.now).map(|market| market.estimate(1));
        let deadlines = self.docket.of_channels().map(|entry| entry.deadline(self.follower.height()));
        let waiting = self.channels.cases.values().filter(|case| case.waiting).count();
        // A peer may never fund its channel, and must not hold up withdrawals from the fee wallet for ever.
        let owed = self.docket.entries.values().filter(|entry| !entry.spends_nothing).count();
        let near = self.follower.height() + NEAR_DEADLINE;
        let status = ChainStatus {
            height,
            reachable: self.follower.is_reachable(self.now),
            feerate_sat_vb: rate.map_or(self.reporter.last.feerate_sat_vb, |rate| rate.to_sat_per_vb_floor()),
            fee_coins: self.wallet.unspent().count() as u64,
            fee_reserve_sat: self.wallet.unspent().map(|coin| coin.value).sum::<Amount>().to_sat(),
            fee_script: self.fee_script.to_bytes(),
            claims_pending: (owed + waiting) as u64,
            nearest_deadline: deadlines.clone().min(),
            claims_near_deadline: deadlines.filter(|deadline| *deadline <= near).count() as u64,
            alarms: alarms.into_values().collect(),
        };
        if status != self.reporter.last {
            self.reporter.last = status.clone();
            self.command(Command::SetStatus(status));
        }
    }

    fn alarms(&self, is_starting: bool) -> BTreeMap<Alarm, String> {
        /// Keeps the status small, however many closes are strange.
        const MAX_LISTED: usize = 20;
        let mut alarms = BTreeMap::new();
        if !self.follower.is_reachable(self.now) && !is_starting {
            let cause = self.follower.failure.as_deref().unwrap_or("the Bitcoin node is not answering");
            alarms.insert(Alarm::ChainUnreachable, format!("not watching the chain: {cause}"));
        } else if let Some(cause) = &self.look_ups.failure {
            alarms.insert(Alarm::LookUpsFail, format!("cannot look up spent outputs: {cause}"));
        } else if let Some(cause) = &self.look_ups.scan_failure {
            alarms.insert(Alarm::ScanFails, format!("cannot scan for the fee wallet's coins: {cause}"));
        }

        let cases =
            self.channels.incomplete.iter().filter_map(|id| Some((*id, self.channels.cases.get(id)?)));
        for (id, case) in cases.filter(|(_, case)| case.vetted && case.announced.is_some()).take(MAX_LISTED) {
            let text = format!(
                "channel {id} was closed by {}, which matches no known state in full",
                case.spend.txid
            );
            alarms.insert(Alarm::Unexplained(id), text);
        }

        let (plan, entries) = (&self.attempts.plan, || self.docket.entries.values());
        let short =
            entries().filter(|entry| entry.trouble == Some(Trouble::NoCoins)).count().max(plan.unfunded);
        if short > 0 && self.wallet.is_ready() {
            alarms.insert(
                Alarm::TooFewCoins,
                format!("{short} claims are waiting for fee coins: add to the fee wallet"),
            );
        }
        if plan.priced_out > 0 {
            let text = format!(
                "{} claims are not worth the going fee rate, and wait for it to fall",
                plan.priced_out
            );
            alarms.insert(Alarm::PricedOut, text);
        }
        let late = self
            .docket
            .of_channels()
            .filter(|entry| entry.missed > 0 && entry.claim.deadline <= self.follower.height())
            .count();
        if late > 0 {
            alarms.insert(Alarm::Late, format!("{late} claims have missed their deadline"));
        }
        let refusal = entries().find_map(|entry| match &entry.trouble {
            Some(Trouble::Refused(cause)) => Some(cause),
            _ => None,
        });
        alarms.extend(refusal.map(|cause| (Alarm::Refused, format!("a claim cannot be sent: {cause}"))));
        alarms
    }
}
