//! A replica's account of itself. Among several nodes, each is shown only its own channels.

use channel::{ChannelName, NodeId};
use quorum::{RecoveryStatus, Status, Time, Trust};

use crate::{
    Replica,
    health::census::Counts,
    trust::{marks, rejoin_quorum::Lack, trusted::Evidence},
};

const FORKS_NAMED: usize = 10;

/// The channels that an asker may know of.
struct Sight {
    names: std::ops::RangeInclusive<ChannelName>,
    counts: Counts,
}

const REFUTED: &str = "The mark shows that `attest` vouched for an old image, so this store stays out. If the cluster \
     still serves, empty the store. If not, and it has served since the `attest`, follow the runbook for a lost cluster.";

fn doubt_alarm(channels: u64) -> String {
    format!(
        "A node fears that the machines were rolled back, so none of its channels is closed, even for an HTLC that falls \
         due ({channels} in doubt). Recover the node, or bring the real disks back. If there was surely no rollback, \
         run `quorumwatch close --not-rolled-back`."
    )
}

impl Replica {
    pub(crate) fn trust(&self) -> Trust {
        match (&self.unborn, &self.rejoin) {
            (Some(unborn), _) => unborn.report(&self.core),
            (_, Some(rejoin)) => rejoin.report(&self.core),
            (None, None) => Trust::Trusted,
        }
    }

    /// The whole of it, as an operator sees it.
    pub fn status(&self, now: Time) -> Status {
        self.status_for(None, now)
    }

    pub(crate) fn status_for(&self, asker: Option<NodeId>, now: Time) -> Status {
        let core = &self.core;
        let is_alone = |node: &NodeId| core.census.by_node.keys().all(|other| other == node);
        let among_others = asker.filter(|node| !is_alone(node));
        let sight = match among_others {
            Some(node) => Sight { names: node.channels(), counts: core.census.of(node) },
            None => Sight { names: ChannelName::MIN..=ChannelName::MAX, counts: core.census.all },
        };
        let (census, recovery, mut chain) =
            (sight.counts, self.recovery_status(&sight, now), self.chain.clone());
        // No close can be seen of a channel that is wholly lost, so its alarm would never end, and would hide all others.
        let outdated_channels = census.outdated - census.wholly_lost;
        let lasting = RecoveryStatus { outdated_channels, ..recovery.clone() }.alarms();
        chain.alarms.extend(self.mender.alarms());
        let mut by_node = std::mem::take(&mut chain.alarms_by_node);
        if among_others.is_some() {
            chain.alarms =
                [None, among_others].iter().filter_map(|node| by_node.remove(node)).flatten().collect();
        }
        chain.alarms.extend(self.settings.differences.iter().cloned().chain(lasting));
        chain.alarms.extend((census.in_doubt > 0).then(|| doubt_alarm(census.in_doubt)));
        chain.alarms.extend(core.marks.is_refuted.then(|| REFUTED.to_owned()));
        let own_values = asker.map(|node| core.image.values.use_of(node));
        let is_named = |node: &NodeId| {
            asker.is_none() && *node != NodeId::FIRST && core.image.values.use_of(*node).in_use > 0
        };
        Status {
            replica: core.index,
            version: Some(env!("CARGO_PKG_VERSION").to_owned()),
            birth: core.image.meta.birth,
            trust: self.trust(),
            incarnation: core.vector().of(core.index).counter,
            epoch: core.promises(asker.unwrap_or(NodeId::FIRST)).announced.counter,
            open: census.open,
            sealed: census.sealed,
            frozen: census.frozen,
            pruned: census.pruned,
            updates_saved: census.updates_saved,
            values: own_values.map_or(core.image.values.in_use(), |own| own.in_use),
            value_bytes: own_values.map_or(core.image.values.bytes(), |own| own.bytes),
            nodes_with_values: Some(
                core.image.values.nodes().filter(is_named).map(|node| node.to_string()).collect(),
            ),
            value_quota_percent: crate::serve::values::highest_percent_of_quota(core),
            lag_ms: self.lag(now).map(|lag| lag.as_millis() as u64),
            live_peers: self.live_peers(now),
            excluded: core.image.meta.excluded.iter().collect(),
            chain,
            settings: self.settings.clone(),
            disk: core.disk.clone(),
            history: core.adviser.history_report(sight.names),
            vitals: quorum::Vitals {
                hears_writer: asker.is_some_and(|node| self.contacts.hears_writer(node, now)),
                gives_promises: core.trusted.anything(),
                ..self.pulses.report(now, self.contacts.standing(asker, now), self.freezer.stalled_since())
            },
            recovery,
        }
    }

    /// Only trusted peers vouch for all that was saved. A doubted replica says how far it has copied from any.
    pub(crate) fn lag(&self, now: Time) -> Option<std::time::Duration> {
        let as_of = match self.core.trusted.every_channel() {
            true => self.catch_up.current_as_of(),
            false => self.catch_up.level_as_of(),
        };
        as_of.map(|at| now.saturating_sub(at))
    }

    fn recovery_status(&self, sight: &Sight, now: Time) -> RecoveryStatus {
        let (core, forked) = (&self.core, self.core.census.forked.range(sight.names.clone()));
        let shown = |name: ChannelName| {
            if sight.names.contains(&name) { name.to_string() } else { "(another node's)".to_owned() }
        };
        RecoveryStatus {
            run: Some(core.run),
            awaits_replace: core.trusted.lack() == Some(Lack::Replacement)
                && core.is_lost()
                && !core.trusted.is_replaced(),
            is_replaced: core.trusted.is_replaced(),
            is_draining: self.moves.is_draining(),
            is_unwitnessed: core.trusted.has(Evidence::Unwitnessed) && !core.image.meta.blank,
            awaits_attest: marks::awaits_attest(core),
            marks: marks::status(core, now),
            cold_start: (core.image.meta.cold_start.counter, core.image.meta.cold_start.random),
            contested: core.image.resumptions.contested().iter().collect(),
            twins: self.twins.known(core, now),
            strangers: self.strangers.iter().collect(),
            behind: core.image.meta.tripwire.tripped().map(|loss| shown(loss.channel)),
            outdated_channels: sight.counts.outdated,
            forked_channels: forked.clone().count() as u64,
            first_forked: forked.take(FORKS_NAMED).map(ChannelName::to_string).collect(),
            proof_wait_ms: self.proof_wait.left().map(|left| left.as_millis() as u64),
        }
    }
}
