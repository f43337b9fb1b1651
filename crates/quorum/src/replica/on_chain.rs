//! What the chain watcher has found out about channels, for clients to read. It finds it all again after a restart.

use channel::ChannelName;
use rustc_hash::FxHashMap;

use super::Replica;
use crate::{Event, FailedHtlc, OnChain};

/// Only unpruned channels that are misfunded or closed have an entry.
#[derive(Default)]
pub(super) struct Findings(FxHashMap<ChannelName, OnChain>);

impl Findings {
    pub fn of(&self, id: ChannelName) -> OnChain {
        self.0.get(&id).cloned().unwrap_or_default()
    }

    pub fn note_misfunded(&mut self, id: ChannelName) {
        self.0.entry(id).or_default().is_misfunded = true;
    }
}

impl Replica {
    /// The channel's close is final, and these are all of our HTLCs that have failed so far, sorted.
    pub fn report_final_close(&mut self, channel: ChannelName, failed_htlcs: Vec<FailedHtlc>) {
        let found = self.findings.0.entry(channel).or_default();
        for htlc in failed_htlcs.iter().filter(|htlc| found.failed_htlcs.binary_search(htlc).is_err()) {
            self.events.push(Event::HtlcFailed { channel, htlc: *htlc });
        }
        (found.is_close_final, found.failed_htlcs) = (true, failed_htlcs);
    }

    /// For a channel that is pruned, or whose close a reorg has undone.
    pub fn forget_findings(&mut self, channel: ChannelName) {
        self.findings.0.remove(&channel);
    }
}
