//! A channel's per-commitment points, fetched ahead of need because LDK cannot wait for most of them.

use std::collections::BTreeMap;

use channel::{ChannelId, Point};
use client::Error;

use crate::cluster::Cluster;

/// Points in one fetch. A replica takes about half a millisecond to derive them.
const POINTS_PER_FETCH: u32 = 32;
/// LDK asks for two points past our newest commitment. The rest covers a slow fetch.
const POINTS_AHEAD: u64 = 16;
/// A reconnecting peer proves one of our last two secrets, and the node may have lost one commitment.
const POINTS_BEHIND: u64 = 3;
/// Up to the one that LDK asks for with our next commitment.
const POINTS_AT_START: u32 = POINTS_BEHIND as u32 + 4;

/// Our per-commitment points around a channel's newest commitment.
#[derive(Default)]
pub(crate) struct Points {
    window: BTreeMap<u64, Point>,
    /// For a peer's greeting, which may name any commitment.
    pub reserved: Option<(u64, Point)>,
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
