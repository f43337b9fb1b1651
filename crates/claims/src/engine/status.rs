//! Telling the operator how the chain, the fee wallet and the claims stand.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::Amount;
use channel::ChannelId;
use quorum::{ChainStatus, Event, Time};

use super::Engine;
use crate::Command;
use crate::resolver::case::Vetting;
use crate::resolver::docket::Trouble;

const REPORT_EVERY: Duration = Duration::from_millis(250);
const NEAR_DEADLINE: u32 = 2;
/// Time for the first answers from the node, after a start or a pause.
const START_GRACE: Duration = Duration::from_secs(3);
/// Time for a rejoin, before the operator is told that a close waits for one.
const TRUST_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Reporter {
    last: ChainStatus,
    at: Option<Time>,
    /// Each is announced when it begins, and listed while it lasts.
    raised: Vec<Alarm>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    ChainUnreachable,
    LookUpsFail,
    ScanFails,
    Unexplained(ChannelId),
    Unchecked(ChannelId),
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

        let alarms = self.alarms();
        for (alarm, text) in &alarms {
            if self.reporter.raised.binary_search(alarm).is_err() {
                let channel =
                    if let Alarm::Unexplained(id) | Alarm::Unchecked(id) = alarm { Some(*id) } else { None };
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

    fn alarms(&self) -> BTreeMap<Alarm, String> {
        /// Keeps the status small, however many closes are strange.
        const MAX_LISTED: usize = 20;
        let mut alarms = BTreeMap::new();
        let is_starting = self.now < self.roster.awake_since() + START_GRACE
            && !self.reporter.raised.contains(&Alarm::ChainUnreachable);
        if !self.follower.is_reachable(self.now) && !is_starting {
            let cause = self.follower.failure.as_deref().unwrap_or("the Bitcoin node is not answering");
            alarms.insert(Alarm::ChainUnreachable, format!("not watching the chain: {cause}"));
        } else if let Some((since, cause)) = &self.look_ups.failure
            && self.follower.has_answered_since(*since)
        {
            alarms.insert(Alarm::LookUpsFail, format!("cannot look up spent outputs: {cause}"));
        } else if let Some(cause) = &self.look_ups.scan_failure {
            alarms.insert(Alarm::ScanFails, format!("cannot scan for the fee wallet's coins: {cause}"));
        }

        alarms
            .extend(self.channels.incomplete.iter().filter_map(|id| self.close_alarm(*id)).take(MAX_LISTED));

        let plan = &self.attempts.plan;
        let short = plan.short_of_coins;
        if short > 0 {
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
            .filter(|entry| !entry.is_provisional)
            .filter(|entry| entry.missed > 0 && entry.claim.deadline <= self.follower.height())
            .count();
        if late > 0 {
            alarms.insert(Alarm::Late, format!("{late} claims have missed their deadline"));
        }
        let refusal = self.docket.entries.values().find_map(|entry| match &entry.trouble {
            Some(Trouble::Refused(cause)) => Some(cause),
            _ => None,
        });
        alarms.extend(refusal.map(|cause| (Alarm::Refused, format!("a claim cannot be sent: {cause}"))));
        alarms
    }

    /// For a close with outputs that are not understood.
    fn close_alarm(&self, id: ChannelId) -> Option<(Alarm, String)> {
        let case = self.channels.cases.get(&id)?;
        let is_overdue = self.now >= case.unexplained_since?.max(self.roster.awake_since()) + TRUST_PATIENCE;
        let (alarm, verdict) = match case.read_against {
            Vetting::TrustedMajority => (Alarm::Unexplained(id), "matches no known state in full"),
            // With more history on its way, an explanation may be too.
            _ if is_overdue && case.evidence(self.channels.index.get(id)?) == Vetting::AnyMajority => {
                (Alarm::Unchecked(id), "cannot be explained without three trusted replicas")
            }
            _ => return None,
        };
        Some((alarm, format!("channel {id} was closed by {}, which {verdict}", case.spend.txid)))
    }
}
