//! Cooperative closes that have to wait for the cluster.
//!
//! LDK force-closes a channel whose closing fee is not agreed in two ticks of its timer, and so may the peer. Neither
//! counts the ticks while the channel is disconnected, so the node hangs up on a close that has to wait.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use channel::ChannelId;
use lightning::ln::{
    channel_state::{ChannelDetails, ChannelShutdownState::NotShuttingDown, OutboundHTLCStateDetails},
    channelmanager::AChannelManager,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::desk::Desk;

/// Past this a wait counts as a stall, whatever the cause. LDK's ticks are a minute apart.
const CLOSING_PATIENCE: Duration = Duration::from_secs(10);
/// A stalled channel may begin to close at any time, and only a list of all channels tells.
const LOOK_EVERY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Stalls {
    /// Those whose work waits for the cluster, and whether each has been hung up on.
    channels: Mutex<HashMap<ChannelId, bool>>,
    /// One task asks for all. A thousand closes that each asked would keep the cluster from signing any.
    no_majority: Notify,
    no_majority_at: Mutex<Option<Instant>>,
    looked_at: Mutex<Option<Instant>>,
    /// When the closes that wait for the store were last hung up on.
    store_stall_at: Mutex<Option<Instant>>,
}

/// Whether `last` was at least that long ago. If so, it is now.
fn take_turn(last: &Mutex<Option<Instant>>, every: Duration) -> bool {
    let mut last = last.lock();
    let is_due = last.is_none_or(|then| then.elapsed() >= every);
    if is_due {
        *last = Some(Instant::now());
    }
    is_due
}

impl Stalls {
    pub fn hear_of_no_majority(&self) {
        *self.no_majority_at.lock() = Some(Instant::now());
        self.no_majority.notify_waiters();
    }

    pub fn contains(&self, id: ChannelId) -> bool {
        self.channels.lock().contains_key(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.channels.lock().is_empty()
    }

    /// Runs a channel's work, and calls `on_change` as a stall begins and ends. It asks the cluster nothing.
    pub async fn watch<T>(&self, id: ChannelId, work: impl Future<Output = T>, on_change: impl Fn()) -> T {
        let mut work = std::pin::pin!(work);
        tokio::select! {
            biased;
            outcome = &mut work => return outcome,
            _ = tokio::time::timeout(CLOSING_PATIENCE, self.no_majority.notified()) => {}
        }
        self.channels.lock().insert(id, false);
        on_change();
        let outcome = work.await;
        self.channels.lock().remove(&id);
        on_change();
        outcome
    }

    fn is_look_due(&self) -> bool {
        self.channels.lock().values().any(|is_hung_up| !is_hung_up) && take_turn(&self.looked_at, LOOK_EVERY)
    }

    /// True once in a stall. The handler parks the channel when its peer returns.
    fn take_hang_up(&self, id: ChannelId) -> bool {
        self.channels.lock().get_mut(&id).is_some_and(|is_hung_up| !std::mem::replace(is_hung_up, true))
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
    /// Whether the commit in flight has met an outage, or has waited long with a majority up, as it does on full disks.
    pub fn is_store_stuck(&self) -> bool {
        let (unsaved_for, no_majority_at) = (self.commits.unsaved_for(), *self.stalls.no_majority_at.lock());
        unsaved_for > no_majority_at.map_or(CLOSING_PATIENCE, |then| then.elapsed().min(CLOSING_PATIENCE))
    }

    /// Only the operator can end that.
    pub fn is_store_full(&self) -> bool {
        let are_disks_full = self.tidings.lock().are_disks_full;
        are_disks_full || self.is_store_stuck() && self.commits.appender.room().is_refused
    }

    /// The closes to hang up on now. The timers run also while LDK asks for no signature, as when a monitor update,
    /// our shutdown or the channel's last step is unsaved.
    pub fn stalled_closes(&self, manager: &impl AChannelManager) -> Vec<ChannelDetails> {
        let is_stuck = self.is_store_stuck() && take_turn(&self.stalls.store_stall_at, CLOSING_PATIENCE);
        if !is_stuck && !self.stalls.is_look_due() {
            return Vec::new();
        }
        let is_newly_stalled = |ldk: &ChannelDetails| {
            let guarded = self.named(ldk.counterparty.node_id, ldk.channel_id);
            guarded.is_some_and(|channel| self.stalls.take_hang_up(channel.id))
        };
        let mut channels = manager.get_cm().list_channels();
        channels.retain(|ldk| may_time_out(ldk) && (is_newly_stalled(ldk) || is_stuck));
        channels
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test]
    async fn waiting_closes_stall_on_one_report_of_no_majority() {
        let (stalls, ids) = (Stalls::default(), (0..20).map(ChannelId));
        let answers = Notify::new();
        let mut all = Box::pin(join_all(ids.clone().map(|id| stalls.watch(id, answers.notified(), || ()))));
        assert!((&mut all).now_or_never().is_none() && stalls.is_empty());
        stalls.hear_of_no_majority();
        assert!((&mut all).now_or_never().is_none());
        assert!(ids.into_iter().all(|id| stalls.take_hang_up(id) && !stalls.take_hang_up(id)));
        answers.notify_waiters();
        assert!(all.now_or_never().is_some() && stalls.is_empty());
    }
}
