//! Keeps an adopted channel's next commitment from its monitor until the store has it.
//!
//! A monitor asks to sign only its newest commitment, and no successor could sweep one that is saved nowhere. So the
//! update goes into the store first, and a monitor can close its channel whatever becomes of that write. The commitment
//! before it is not revoked meanwhile, since the manager still waits for the update.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use lightning::{
    chain::{ChannelMonitorUpdateStatus, Watch, channelmonitor::ChannelMonitorUpdate},
    util::{persist::CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, ser::Writeable},
};
use parking_lot::Mutex;

use super::{
    Commits, Saving, keys,
    update_bytes::{self, Kind},
};
use crate::{GuardedSigner, convert::LdkChannelId};

/// For each channel, the updates that the manager has made and the monitor lacks. Their ids have no gap.
#[derive(Default)]
pub(crate) struct Deferred(Mutex<HashMap<LdkChannelId, VecDeque<Entry>>>);

struct Entry {
    update: ChannelMonitorUpdate,
    kind: Kind,
    /// `None` once the monitor may have it.
    awaits: Option<Saving>,
}

impl Entry {
    fn is_due(&mut self) -> bool {
        self.awaits.take_if(|saving| saving.try_recv().is_ok());
        self.awaits.is_none()
    }
}

impl Deferred {
    /// In place of `Watch::update_channel`. The manager calls that under its lock, so all of this is in one commit.
    pub fn update(
        &self,
        (channel, monitor): (LdkChannelId, &str),
        update: &ChannelMonitorUpdate,
        commits: &Commits,
        monitors: &impl Watch<GuardedSigner>,
    ) -> ChannelMonitorUpdateStatus {
        let (mut all, kind) = (self.0.lock(), update_bytes::kind(&update.encode()));
        if kind != Kind::Holder && !all.contains_key(&channel) {
            return monitors.update_channel(channel, update);
        }
        let queue = all.entry(channel).or_default();
        let first_id = queue.front().map_or(update.update_id, |first| first.update.update_id);
        let entry = |awaits| Entry { update: update.clone(), kind, awaits };
        match kind {
            Kind::Holder | Kind::Other => queue.push_back(entry(Some(commits.save_next()))),
            // The monitor may need it on chain before there is room. The peer's next commitment can come in the same
            // update, and that keeps its place, since it builds on ours.
            Kind::Secret => {
                let last = queue.back_mut().expect("a queue goes with its last update");
                let update = update_bytes::leave_later_steps(channel, update, &mut last.update);
                queue.push_front(Entry { update, kind, awaits: None });
            }
            Kind::Close => {
                for earlier in queue.iter_mut() {
                    // As if the peer's message had been lost.
                    if !earlier.is_due() && earlier.kind == Kind::Holder {
                        earlier.update = update_bytes::empty(channel);
                    }
                    earlier.awaits = None;
                }
                queue.push_back(entry(None));
            }
        }
        // The manager resumes only once its highest id is complete, so it does not notice the order.
        for (Entry { update, .. }, id) in queue.iter_mut().zip(first_id..) {
            update.update_id = id;
            let key = keys::join(UPDATES, monitor, &id.to_string());
            commits.staged.lock().writes.insert(key, Some(Arc::new(update.encode())));
        }
        if !pass_on(channel, queue, monitors) {
            all.remove(&channel);
        }
        ChannelMonitorUpdateStatus::InProgress
    }

    pub fn pass_on_saved(&self, monitors: &impl Watch<GuardedSigner>) {
        self.0.lock().retain(|channel, queue| pass_on(*channel, queue, monitors));
    }
}

/// Returns whether any is left.
fn pass_on(channel: LdkChannelId, queue: &mut VecDeque<Entry>, monitors: &impl Watch<GuardedSigner>) -> bool {
    while let Some(Entry { update, .. }) = queue.pop_front_if(Entry::is_due) {
        // The guard's persister completes none at once.
        _ = monitors.update_channel(channel, &update);
    }
    !queue.is_empty()
}
