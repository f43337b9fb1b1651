//! Public keys fetched ahead of need, because LDK cannot wait for them.

use std::{
    collections::BTreeMap,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use channel::{Basepoints, ChannelId, Point, Secret};
use client::{ChannelKeys, Error, Writer};
use lightning::ln::{channelmanager::AChannelManager, msgs::MessageSendEvent};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::{
    Notice,
    cluster::Cluster,
    desk::{Desk, Guarded},
};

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
/// Points in one fetch. A replica takes about half a millisecond to derive them.
const POINTS_PER_FETCH: u32 = 32;
/// LDK asks for two points past our newest commitment. The rest covers a slow fetch.
const POINTS_AHEAD: u64 = 16;
/// A reconnecting peer proves one of our last two secrets, and the node may have lost one commitment.
const POINTS_BEHIND: u64 = 3;
/// Up to the one that LDK asks for with our next commitment.
const POINTS_AT_START: u32 = POINTS_BEHIND as u32 + 4;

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

/// Our per-commitment points around a channel's newest commitment.
#[derive(Default)]
pub(crate) struct Points {
    window: BTreeMap<u64, Point>,
    /// For a peer's greeting, which may name any commitment.
    reserved: Option<(u64, Point)>,
}

impl Points {
    pub fn get(&self, number: u64) -> Option<Point> {
        let reserved = self.reserved.filter(|(reserved, _)| *reserved == number);
        self.window.get(&number).copied().or(reserved.map(|(_, point)| point))
    }

    pub fn insert(&mut self, first: u64, points: impl IntoIterator<Item = Point>) {
        self.window.extend((first..).zip(points));
    }

    /// Forgets old points, and returns the first that should be fetched now.
    pub fn slide_to(&mut self, newest: u64) -> Option<u64> {
        let oldest = newest.saturating_sub(POINTS_BEHIND);
        self.window.retain(|number, _| *number >= oldest);
        (oldest..newest + POINTS_AHEAD).find(|number| !self.window.contains_key(number))
    }
}

pub(crate) async fn points_at_start(cluster: &Cluster, id: ChannelId, newest: u64) -> Result<Points, Error> {
    let (mut points, first) = (Points::default(), newest.saturating_sub(POINTS_BEHIND));
    points.insert(first, cluster.insist(|writer| writer.points(id, first, POINTS_AT_START)).await?);
    Ok(points)
}

pub(crate) async fn fetch_points(cluster: &Cluster, id: ChannelId, first: u64) -> Result<Vec<Point>, Error> {
    cluster.insist(|writer| writer.points(id, first, POINTS_PER_FETCH)).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_always_holds_what_ldk_asks_for_and_stays_small() {
        let (mut points, mut fetches) = (Points::default(), 0);
        for newest in 0..1000u64 {
            if let Some(first) = points.slide_to(newest) {
                points.insert(first, [Point([2; 33]); POINTS_PER_FETCH as usize]);
                fetches += 1;
            }
            assert!((newest.saturating_sub(3)..=newest + 3).all(|number| points.get(number).is_some()));
            assert!(points.window.len() <= 51);
        }
        assert_eq!(fetches, 32);
    }
}
