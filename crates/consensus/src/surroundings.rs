//! What the shell and the chain watcher tell the replica, and the status that sums it all up.

use std::{sync::Arc, time::Duration};

use channel::ChannelName;
use policy::Limits;
use quorum::{
    ChainStatus, DiskStatus, Event, Gaps, RecoveryStatus, Request, SettingsReport, Status, Time, Trust,
};
use signer::Signer;

use super::Replica;

impl Replica {
    /// In place of [`EXCLUDE_AFTER`](super::EXCLUDE_AFTER). Any delay is safe.
    pub fn set_exclusion_delay(&mut self, delay: Duration) {
        self.exclusion.delay = delay;
    }

    pub fn gossip(&mut self, peer: u8, bytes: Vec<u8>) {
        self.core.ask(peer, 0, Request::Gossip(bytes));
    }

    /// The chain watcher is running.
    pub fn hear_watcher(&mut self, now: Time) {
        self.pulses.hear_watcher(now);
    }

    /// A ping has come from the node's writer. Only the shell can tell that from an operator's.
    pub fn hear_node(&mut self, now: Time) {
        self.pulses.hear_node(now);
    }

    /// Only for the status.
    pub fn set_clock(&mut self, unix_time: Duration) {
        self.pulses.set_clock(unix_time);
    }

    pub fn publish(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn set_chain(&mut self, chain: ChainStatus) {
        self.core.height.set_own(&chain);
        self.chain = chain;
    }

    /// To be called several times a second, and with the gaps of this store alone.
    pub fn set_disk(&mut self, disk: DiskStatus, gaps: &Gaps) {
        if disk.is_hung {
            self.undelivered.fail(&mut self.core);
        }
        self.core.adviser.set_disk(&disk, &self.core.image);
        if !disk.is_full {
            self.core.reserve = Default::default();
        }
        (self.core.disk, self.core.live_nodes) = (disk, self.core.image.live_nodes().count() as u64);
        self.value_mender.take_up(&gaps.values);
        self.mender.take_up(&mut self.core, gaps).into_iter().for_each(|alarm| self.events.push(alarm));
    }

    /// How many threads run its ordinary jobs, which tells writers how to share those out.
    pub fn set_workers(&mut self, workers: u16) {
        self.demand.load.workers = workers;
    }

    /// The limits that this replica names to the writer.
    pub fn set_limits(&mut self, limits: Limits) {
        self.core.adviser.set_limits(limits, &self.core.image);
    }

    /// The chain shows another output than the one that the channel names. Once three replicas have said so,
    /// its new updates are refused.
    pub fn flag_misfunded(&mut self, id: ChannelName) {
        self.findings.note_misfunded(id);
        self.core.adviser.note_misfunded(&self.core.record(id));
    }

    /// The channel's funding output is spent. Nothing that came in on it is forwarded from now on.
    pub fn flag_spent(&mut self, id: ChannelName) {
        self.core.adviser.note_closed(&self.core.record(id));
    }

    /// To be called every second, and with `None` as soon as a closed channel might be taken for open.
    pub fn set_cover(&mut self, now: Time, cover: Option<quorum::Cover>) {
        let behind_by = self.catch_up.current_as_of().map(|current| now.saturating_sub(current));
        self.core.adviser.set_cover(now, cover, behind_by);
    }

    /// How many channels that a counterparty funds were looked for on the chain, and not found.
    pub fn set_unfunded(&mut self, channels: u64) {
        self.core.adviser.unfunded_channels = channels;
    }

    /// `signer` differs from the last only in where it pays. It must share its birth, and be the one that runs the jobs.
    pub fn set_settings(&mut self, signer: Arc<Signer>, settings: SettingsReport) {
        (self.core.signer, self.settings) = (signer, settings);
    }

    pub fn status(&self, now: Time) -> Status {
        let (core, census) = (&self.core, &self.core.census);
        let mut chain = self.chain.clone();
        let recovery = self.recovery_status(now);
        // No close can be seen of a channel that is wholly lost, so its alarm would never end, and would hide all others.
        let outdated_channels = census.outdated - census.wholly_lost;
        let lasting = RecoveryStatus { outdated_channels, ..recovery.clone() }.alarms();
        chain.alarms.extend(self.settings.differences.iter().cloned().chain(lasting));
        chain.alarms.extend(self.mender.alarms());
        Status {
            replica: core.index,
            version: Some(env!("CARGO_PKG_VERSION").to_owned()),
            birth: core.image.meta.birth,
            trust: match (&self.unborn, &self.rejoin) {
                (Some(unborn), _) => unborn.report(core),
                (_, Some(rejoin)) => rejoin.report(core),
                (None, None) => Trust::Trusted,
            },
            incarnation: core.vector().of(core.index).counter,
            epoch: core.image.meta.announced.counter,
            open: census.open,
            sealed: census.sealed,
            frozen: census.frozen,
            pruned: census.pruned,
            updates_saved: census.updates_saved,
            values: core.image.values.in_use(),
            value_bytes: core.image.values.bytes(),
            value_quota_percent: super::values::highest_percent_of_quota(core),
            lag_ms: self.catch_up.current_as_of().map(|at| now.saturating_sub(at).as_millis() as u64),
            live_peers: self.live_peers(now),
            excluded: core.image.meta.excluded.iter().collect(),
            chain,
            settings: self.settings.clone(),
            disk: core.disk.clone(),
            history: core.adviser.history_report(),
            vitals: self.pulses.report(now, self.freezer.stalled_since()),
            recovery,
        }
    }
}
