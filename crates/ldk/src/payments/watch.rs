//! Stands between the manager and its `ChainMonitor`, for events that no monitor would give in time, and updates that
//! none may have yet.

use std::{
    ops::Deref,
    sync::{Arc, atomic::Ordering},
};

use bitcoin::secp256k1::PublicKey;
use lightning::{
    chain::{
        ChannelMonitorUpdateStatus, Filter, Listen, Watch,
        chaininterface::{BroadcasterInterface, FeeEstimator},
        chainmonitor::{ChainMonitor, Persist},
        channelmonitor::{ChannelMonitor, ChannelMonitorUpdate, MonitorEvent},
        transaction::OutPoint,
    },
    sign::EntropySource,
    util::logger::Logger,
};

use crate::{GuardedSigner, convert::LdkChannelId, desk::Desk, store::Deferred};

pub(crate) type Monitor = ChannelMonitor<GuardedSigner>;
pub(crate) type MonitorEvents = (OutPoint, LdkChannelId, Vec<MonitorEvent>, PublicKey);

/// LDK's `ChainMonitor` for a [`GuardedSigner`], whatever its other parameters.
pub trait AChainMonitor: Watch<GuardedSigner> + Listen {
    /// `None` if it has no such channel.
    #[doc(hidden)]
    fn look_at<R>(&self, channel: LdkChannelId, look: impl FnOnce(&Monitor) -> R) -> Option<R>;

    /// Returns false if it has that channel already.
    #[doc(hidden)]
    fn load(&self, monitor: Monitor) -> bool;
}

impl<C, T, F, L, P, ES> AChainMonitor for ChainMonitor<GuardedSigner, C, T, F, L, P, ES>
where
    C: Deref<Target: Filter>,
    T: Deref<Target: BroadcasterInterface>,
    F: Deref<Target: FeeEstimator>,
    L: Deref<Target: Logger>,
    P: Deref<Target: Persist<GuardedSigner>>,
    ES: Deref<Target: EntropySource>,
{
    fn look_at<R>(&self, channel: LdkChannelId, look: impl FnOnce(&Monitor) -> R) -> Option<R> {
        self.get_monitor(channel).ok().map(|monitor| look(&monitor))
    }

    fn load(&self, monitor: Monitor) -> bool {
        self.load_existing_monitor(monitor.channel_id(), monitor).is_ok()
    }
}

/// The `ChannelManager`'s `Watch`, from [`Guard::watch`](crate::Guard::watch).
///
/// It tells the manager of a peer's claim as soon as the cluster has seen that in a mempool. Otherwise the cluster
/// would close the payer's channel for the preimage, which LDK would not use there until the claim had confirmed.
pub struct GuardedWatch<M> {
    pub(crate) monitors: M,
    pub(crate) desk: Arc<Desk>,
    pub(crate) deferred: Deferred,
}

/// LDK wants a pointer to its `Watch`.
impl<M> Deref for GuardedWatch<M> {
    type Target = Self;

    fn deref(&self) -> &Self {
        self
    }
}

impl<M: Deref<Target: AChainMonitor + Sized>> Watch<GuardedSigner> for GuardedWatch<M> {
    fn watch_channel(&self, id: LdkChannelId, monitor: Monitor) -> Result<ChannelMonitorUpdateStatus, ()> {
        self.monitors.watch_channel(id, monitor)
    }

    fn update_channel(&self, id: LdkChannelId, update: &ChannelMonitorUpdate) -> ChannelMonitorUpdateStatus {
        let adopted = self.desk.adopted.lock().monitor_of(id);
        match adopted {
            Some(name) => self.deferred.update((id, &name), update, &self.desk.commits, &*self.monitors),
            None => self.monitors.update_channel(id, update),
        }
    }

    fn release_pending_monitor_events(&self) -> Vec<MonitorEvents> {
        self.desk.has_watch.store(true, Ordering::Relaxed);
        self.deferred.pass_on_saved(&*self.monitors);
        let mut events = self.monitors.release_pending_monitor_events();
        self.desk.hold_writes_for_closes(&events, &*self.monitors);
        self.desk.peers_claims.add_events(&mut events, &*self.monitors);
        events
    }
}
