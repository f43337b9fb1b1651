//! What the tracker tells the operator.

use std::time::Duration;

use channel::ChannelName;

use crate::alarm::Alarm;
use crate::engine::Engine;
use crate::resolver::case::Vetting;
use crate::tracker::follower::Contact;
use crate::tracker::identify::Kind;

/// Time for the first answers from the node, after a start or a pause.
const START_GRACE: Duration = Duration::from_secs(3);
/// Time for a rejoin, before the operator is told that a close waits for one.
const TRUST_PATIENCE: Duration = Duration::from_secs(3);

impl Engine {
    pub(crate) fn tracker_alarms(&self, raised: &[Alarm]) -> Vec<Alarm> {
        let closes = self.channels.incomplete.iter().filter_map(|id| self.close_alarm(*id));
        let closes = closes.chain(self.address_alarms());
        let general = self.node_alarm(raised).into_iter().chain(self.expiry_alarm());
        general.chain(closes).chain(self.funding_alarms()).collect()
    }

    fn node_alarm(&self, raised: &[Alarm]) -> Option<Alarm> {
        let is_starting = self.now < self.peers.awake_since() + START_GRACE
            && !raised.iter().any(|alarm| matches!(alarm, Alarm::ChainUnreachable { .. }));
        if !self.tracker.is_reachable(self.now) && !is_starting {
            let cause = match &self.tracker.follower.contact {
                Contact::Failed { cause, .. } => cause,
                _ => "the Bitcoin node is not answering",
            };
            Some(Alarm::ChainUnreachable { cause: cause.into() })
        } else if let Some(cause) = self.tracker.unfitness(self.now) {
            Some(Alarm::NodeUnfit { cause })
        } else if let Some((since, cause)) = &self.tracker.look_ups.failure
            && self.tracker.follower.has_answered_since(*since)
        {
            Some(Alarm::LookUpsFail { cause: cause.clone() })
        } else if let Some(cause) = self.tracker.look_ups.scan_failure.clone() {
            Some(Alarm::ScanFails { cause })
        } else {
            self.tracker.follower.lack(self.now).map(|cause| Alarm::CallFails { cause })
        }
    }

    fn address_alarms(&self) -> impl Iterator<Item = Alarm> {
        self.channels.cases.iter().filter_map(|(&channel, case)| {
            let Kind::Cooperative { paid, is_close_script: false } = &case.closure.as_ref()?.kind else {
                return None;
            };
            (*paid != self.sweep_script).then_some(Alarm::OtherAddress { channel, txid: case.spend.txid })
        })
    }

    /// For a close with outputs that are not understood.
    fn close_alarm(&self, channel: ChannelName) -> Option<Alarm> {
        let case = self.channels.cases.get(&channel)?;
        let txid = case.spend.txid;
        let is_overdue = self.now >= case.unexplained_since?.max(self.peers.awake_since()) + TRUST_PATIENCE;
        match case.read_against {
            Vetting::TrustedMajority => Some(Alarm::Unexplained { channel, txid }),
            // With more history on its way, an explanation may be too.
            _ if is_overdue && case.evidence(self.channels.index.get(channel)?) == Vetting::AnyMajority => {
                Some(Alarm::Unchecked { channel, txid })
            }
            _ => None,
        }
    }
}
