//! Cooperative closes whose signature has to wait.
//!
//! LDK force-closes a channel whose closing fee is not agreed in two ticks of its timer, and so may the peer. Neither
//! counts the ticks while the channel is disconnected, so the node hangs up on a close that has to wait.

use std::{
    collections::HashSet,
    convert::Infallible,
    time::{Duration, Instant},
};

use channel::ChannelId;
use lightning::ln::{
    channel_state::{ChannelDetails, ChannelShutdownState::NotShuttingDown, OutboundHTLCStateDetails},
    channelmanager::AChannelManager,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    convert,
    desk::{Desk, Guarded},
};

/// Past this a close counts as stalled, whatever the cause. LDK's ticks are a minute apart.
const CLOSING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Stalls {
    channels: Mutex<HashSet<ChannelId>>,
    /// One task asks for all. A thousand closes that each asked would keep the cluster from signing any.
    pub no_majority: Notify,
    /// When the closes that wait for the store were last hung up on.
    looked_at: Mutex<Option<Instant>>,
}

impl Stalls {
    pub fn contains(&self, id: ChannelId) -> bool {
        self.channels.lock().contains(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.channels.lock().is_empty()
    }

    /// Ends once the close counts as stalled. It asks the cluster nothing.
    async fn await_stall(&self, id: ChannelId) {
        let _ = tokio::time::timeout(CLOSING_PATIENCE, self.no_majority.notified()).await;
        self.channels.lock().insert(id);
    }

    /// Returns whether the close was stalled.
    pub fn end(&self, id: ChannelId) -> bool {
        self.channels.lock().remove(&id)
    }
}

/// Whether either end may be timing the channel's close. Neither does while the peer can still fulfil an HTLC, and
/// the node wants to hear that.
pub(crate) fn may_time_out(channel: &ChannelDetails) -> bool {
    let mut offered = channel.pending_outbound_htlcs.iter();
    channel.channel_shutdown_state.is_some_and(|state| state != NotShuttingDown)
        && !offered.any(|htlc| htlc.state == Some(OutboundHTLCStateDetails::Committed))
}

impl Desk {
    /// Full disks do that with a majority up.
    pub fn is_store_stuck(&self) -> bool {
        self.commits.as_ref().is_some_and(|commits| commits.unsaved_for() > CLOSING_PATIENCE)
    }

    /// LDK asks for no signature while a monitor update or our shutdown is unsaved, and the timers run all the same.
    pub fn report_closes_without_store(&self, manager: &impl AChannelManager) {
        let mut looked_at = self.stalls.looked_at.lock();
        if !self.is_store_stuck() || looked_at.is_some_and(|then| then.elapsed() < CLOSING_PATIENCE) {
            return;
        }
        *looked_at = Some(Instant::now());
        drop(looked_at);
        let closing = manager.get_cm().list_channels().into_iter().filter(may_time_out);
        closing.filter_map(|it| convert::name_of(&it)).for_each(|name| self.news.stalled(name));
    }

    /// Runs beside the request for a close's signature.
    pub async fn report_stall(&self, channel: &Guarded) -> Infallible {
        self.stalls.await_stall(channel.id).await;
        let name = channel.ledger.lock().ldk_name();
        name.into_iter().for_each(|name| self.news.stalled(name));
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test]
    async fn waiting_closes_stall_on_one_report_of_no_majority() {
        let (stalls, ids) = (Stalls::default(), (0..20).map(ChannelId));
        let mut all = Box::pin(join_all(ids.clone().map(|id| stalls.await_stall(id))));
        assert!((&mut all).now_or_never().is_none() && stalls.is_empty());
        stalls.no_majority.notify_waiters();
        assert!(all.now_or_never().is_some() && ids.into_iter().all(|id| stalls.end(id)));
    }
}
