//! Public keys fetched ahead of need, because LDK cannot wait for them.

use std::collections::BTreeMap;

use channel::{ChannelId, Point};
use client::{ChannelKeys, Error, Writer};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::cluster::Cluster;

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

pub(crate) struct KeyPool(Mutex<mpsc::Receiver<ChannelKeys>>);

impl KeyPool {
    pub fn start(cluster: Cluster) -> Self {
        let (sender, pool) = mpsc::channel(POOLED_KEYS);
        cluster.runtime.clone().spawn(async move {
            while let Ok(keys) = cluster.insist(Writer::new_channel).await
                && sender.send(keys).await.is_ok()
            {}
        });
        Self(Mutex::new(pool))
    }

    /// Blocks only if the pool is empty.
    pub fn take(&self, cluster: &Cluster) -> Result<ChannelKeys, Error> {
        let pooled = self.0.lock().try_recv();
        pooled.or_else(|_| cluster.block_on(async |cluster| cluster.insist(Writer::new_channel).await))
    }
}

/// Our per-commitment points around a channel's newest commitment.
#[derive(Default)]
pub(crate) struct Points(BTreeMap<u64, Point>);

impl Points {
    pub fn get(&self, number: u64) -> Option<Point> {
        self.0.get(&number).copied()
    }

    pub fn insert(&mut self, first: u64, points: impl IntoIterator<Item = Point>) {
        self.0.extend((first..).zip(points));
    }

    /// Forgets old points, and returns the first that should be fetched now.
    pub fn slide_to(&mut self, newest: u64) -> Option<u64> {
        let oldest = newest.saturating_sub(POINTS_BEHIND);
        self.0.retain(|number, _| *number >= oldest);
        (oldest..newest + POINTS_AHEAD).find(|number| !self.0.contains_key(number))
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
            assert!(points.0.len() <= 51);
        }
        assert_eq!(fetches, 32);
    }
}
