//! What the shell and the chain watcher tell the replica.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use channel::{ChannelName, NodeId};
use policy::Limits;
use quorum::{ChainStatus, DiskStatus, Event, Gaps, Request, SettingsReport, Time};
use signer::Signer;

use crate::Replica;

impl Replica {
    /// In place of [`EXCLUDE_AFTER`](crate::EXCLUDE_AFTER). Any delay is safe.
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

    /// Only for the status.
    pub fn set_clock(&mut self, unix_time: Duration) {
        self.pulses.set_clock(unix_time);
    }

    pub fn publish(&mut self, event: Event) {
        // The chain and the fee wallet are everyone's.
        if let Event::Alarm { channel: None, .. } = event {
            let others = self.core.image.live_nodes().filter(|node| *node != event.node());
            others.for_each(|node| self.events.push_for(node, &event));
        }
        self.events.push(event);
    }

    pub fn set_chain(&mut self, chain: ChainStatus) {
        self.core.height.set_own(&chain, self.core.now);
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
        crate::repair::value_mender::ValueMender::take_up(&mut self.core, &gaps.values);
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
        self.core.spent.extend(self.core.awaits_proof.then_some(id));
    }

    /// To be called every second, and with `None` as soon as a closed channel might be taken for open.
    pub fn set_cover(&mut self, now: Time, measure: Option<quorum::WalletMeasure>) {
        // Beside peers that are still rejoining the cover goes on, and ages: the writer adds what it has admitted since.
        let is_level =
            self.catch_up.level_as_of().is_some_and(|at| now < at + crate::serve::advice::COVER_LASTS);
        let behind_by = self.lag(now).filter(|_| is_level);
        let (census, live_nodes) = (&self.core.census, self.core.image.live_nodes().count());
        let covers = measure.map(|measure| crate::serve::covers::Covers::divide(measure, census, live_nodes));
        self.core.adviser.set_covers(now, covers, behind_by);
    }

    /// How many of each node's channels that a counterparty funds were looked for on the chain, and not found.
    pub fn set_unfunded(&mut self, channels: BTreeMap<NodeId, u64>) {
        self.core.adviser.unfunded_channels = channels;
    }

    /// `signer` differs from the last only in where it pays. It must share its birth, and be the one that runs the jobs.
    pub fn set_settings(&mut self, signer: Arc<Signer>, settings: SettingsReport) {
        (self.core.signer, self.settings) = (signer, settings);
    }
}
