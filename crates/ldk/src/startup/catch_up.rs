//! Bringing LDK from its saved state to the chain's tip.
//!
//! A manager fails a payment near its expiry, even one that the cluster has collected for the last node. So it makes
//! those claims before it hears of any block, and its monitors have to be loaded for that.

use std::ops::Deref;

use bitcoin::BlockHash;
use lightning::{
    chain::{
        Listen,
        chaininterface::{BroadcasterInterface, FeeEstimator},
        channelmonitor::ChannelMonitor,
    },
    ln::{channelmanager::AChannelManager, msgs::BaseMessageHandler},
    util::logger::Logger,
};
use lightning_block_sync::{
    BlockSource, BlockSourceResult, Cache, init::synchronize_listeners, poll::ValidatedBlockHeader,
};

use crate::{AChainMonitor, Guard, GuardedSigner, payments::claims::Turn};

type Monitor = ChannelMonitor<GuardedSigner>;

/// From [`ClusterStore::read_monitors`](crate::ClusterStore::read_monitors), for [`Guard::catch_up`].
#[must_use]
pub struct SavedMonitors<B, F, L> {
    pub(crate) monitors: Vec<(BlockHash, Monitor)>,
    pub(crate) broadcaster: B,
    pub(crate) fees: F,
    pub(crate) logger: L,
}

impl<B, F, L> SavedMonitors<B, F, L> {
    /// For `ChannelManagerReadArgs`.
    pub fn all(&self) -> Vec<&Monitor> {
        self.monitors.iter().map(|(_, monitor)| monitor).collect()
    }
}

impl Guard {
    /// In place of `synchronize_listeners` and `load_existing_monitor`. It brings the monitors to the tip, loads them
    /// into the `ChainMonitor`, repeats the claims that the cluster is collecting, and then brings the manager there.
    ///
    /// Call it before the first [`process`](Self::process). After a failure, start the node again.
    ///
    /// # Panics
    /// If the `ChainMonitor` has one of them already.
    pub async fn catch_up<B, F, L>(
        &self,
        SavedMonitors { monitors: saved, broadcaster, fees, logger }: SavedMonitors<B, F, L>,
        manager: &impl AChannelManager,
        monitors: &impl AChainMonitor,
        source: &impl BlockSource,
        headers: &mut impl Cache,
    ) -> BlockSourceResult<ValidatedBlockHeader>
    where
        B: Deref<Target: BroadcasterInterface>,
        F: Deref<Target: FeeEstimator>,
        L: Deref<Target: Logger>,
    {
        let saved =
            Vec::from_iter(saved.into_iter().map(|(at, it)| (at, (it, &*broadcaster, &*fees, &*logger))));
        let listeners = saved.iter().map(|(at, listener)| (*at, listener)).collect();
        let tip = synchronize_listeners(source, self.network, headers, listeners).await?;
        self.load(saved.into_iter().map(|(_, (monitor, ..))| monitor), manager, monitors);
        // A block may have come meanwhile.
        let listeners: Vec<(_, &dyn Listen)> = vec![
            (tip.to_best_block().block_hash, monitors),
            (manager.get_cm().current_best_block().block_hash, manager.get_cm()),
        ];
        synchronize_listeners(source, self.network, headers, listeners).await
    }

    /// In place of [`catch_up`](Self::catch_up), for a node that follows the chain through LDK's `Confirm`. Call it before
    /// the manager hears of any block.
    ///
    /// # Panics
    /// If the `ChainMonitor` has one of them already.
    pub fn load_monitors<B, F, L>(
        &self,
        saved: SavedMonitors<B, F, L>,
        manager: &impl AChannelManager,
        monitors: &impl AChainMonitor,
    ) {
        self.load(saved.monitors.into_iter().map(|(_, monitor)| monitor), manager, monitors);
    }

    fn load(
        &self,
        saved: impl Iterator<Item = Monitor>,
        manager: &impl AChannelManager,
        monitors: &impl AChainMonitor,
    ) {
        for monitor in saved {
            let id = monitor.channel_id();
            assert!(monitors.load(monitor), "the ChainMonitor has the monitor of channel {id} already");
        }
        self.desk.make_claims(manager, Turn::Collected);
        // LDK panics if a channel that it has funded reaches its depth while it waits for a write, and blocks do not
        // make it collect those that were saved before the start. No peer is there to get a message yet.
        if manager.get_cm().list_channels().iter().any(|it| it.is_outbound && !it.is_channel_ready) {
            drop(manager.get_cm().get_and_clear_pending_msg_events());
        }
    }
}
