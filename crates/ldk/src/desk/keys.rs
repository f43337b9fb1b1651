//! Public keys fetched ahead of need, because LDK cannot wait for them.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use channel::{Basepoints, ChannelId, Point, Secret};
use client::{ChannelKeys, Writer};
use lightning::ln::{channelmanager::AChannelManager, msgs::MessageSendEvent};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::Desk;
use crate::{Notice, cluster::Cluster, guarded::Guarded};

/// LDK allows no error when it asks for a new channel's keys. If there are none, the channel gets this id, and
/// [`NO_POINT`] for each. Its signer refuses every commitment, and the handler ends it before a peer hears of it.
pub(crate) const KEYLESS: ChannelId = ChannelId(u64::MAX);
pub(crate) static NO_POINT: LazyLock<Point> =
    LazyLock::new(|| Secret([1; 32]).point().expect("it is a scalar"));

pub(crate) fn no_keys() -> Basepoints {
    let key = *NO_POINT;
    Basepoints { funding: key, revocation: key, payment: key, delayed_payment: key, htlc: key }
}

/// How long LDK may wait for what was not fetched ahead.
const PATIENCE: Duration = Duration::from_secs(2);
/// Channels that can be created in a burst, or with the cluster away, before one has to wait.
const POOLED_KEYS: usize = 64;
pub(crate) struct KeyPool {
    pool: Mutex<mpsc::Receiver<ChannelKeys>>,
    /// The last wait was in vain, and the pool has been empty since.
    is_cut_off: AtomicBool,
}

impl KeyPool {
    pub fn start(cluster: Cluster) -> Self {
        let (sender, pool) = mpsc::channel(POOLED_KEYS);
        cluster.runtime.clone().spawn(async move {
            while let Ok(keys) = cluster.insist(Writer::new_channel).await
                && sender.send(keys).await.is_ok()
            {}
        });
        Self { pool: Mutex::new(pool), is_cut_off: AtomicBool::new(false) }
    }

    /// Waits only if the pool is empty, and only once in an outage.
    pub fn take(&self, cluster: &Cluster) -> Option<ChannelKeys> {
        let mut keys = self.pool.lock().try_recv().ok();
        if keys.is_none() && !self.is_cut_off.load(Ordering::Relaxed) {
            keys = cluster.insist_within(PATIENCE, Writer::new_channel).ok();
        }
        self.is_cut_off.store(keys.is_none(), Ordering::Relaxed);
        keys
    }
}

impl Desk {
    /// Takes out each `open_channel` and `accept_channel` that has no keys, and closes its channel.
    pub fn end_keyless_openings(&self, messages: &mut Vec<MessageSendEvent>, manager: &impl AChannelManager) {
        const CAUSE: &str = "a new channel has no keys, because no replica answers";
        messages.retain(|message| {
            let (peer, id, key) = match message {
                MessageSendEvent::SendOpenChannel { node_id, msg } => {
                    (node_id, msg.common_fields.temporary_channel_id, msg.common_fields.funding_pubkey)
                }
                MessageSendEvent::SendAcceptChannel { node_id, msg } => {
                    (node_id, msg.common_fields.temporary_channel_id, msg.common_fields.funding_pubkey)
                }
                _ => return true,
            };
            let has_keys = Point::from(key) != *NO_POINT;
            if !has_keys {
                // It fails only if LDK has closed the channel already.
                drop(manager.get_cm().force_close_broadcasting_latest_txn(
                    &id,
                    peer,
                    "the signer is away".into(),
                ));
                self.news.tell(Notice::Alarm { text: CAUSE.to_owned() });
            }
            has_keys
        });
    }

    /// Returns whether the signer now has that point, until the next call.
    pub fn reserve_point(&self, channel: &Guarded, number: u64) -> bool {
        let (id, cached) = (channel.id, channel.ledger.lock().points.get(number));
        let fetch =
            || self.cluster.insist_within(PATIENCE, move |writer| writer.points(id, number, 1)).ok()?.pop();
        let Some(point) = cached.or_else(fetch) else { return false };
        channel.ledger.lock().points.reserved = Some((number, point));
        true
    }
}
