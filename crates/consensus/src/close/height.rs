//! The chain's height, which an order's deadline is counted from.

use std::time::Duration;

use quorum::{AgedHeight, ChainStatus, MAJORITY, REPLICAS, Time};

/// Ten pings.
const REPORT_KEEPS: Duration = Duration::from_millis(500);
/// Every height is doubted for a moment after a reorg or a burst of blocks.
const PASSING_DOUBT: Duration = Duration::from_secs(1);

/// Each replica reports only its own node's height, so a wrong one is forgotten once it is withdrawn.
#[derive(Default)]
pub(crate) struct Height {
    /// 0 while this replica has no node that it believes.
    pub own: u32,
    /// The last that it believed, and since when. A stuck Bitcoin node is believed for hours.
    last_own: Option<(u32, Time)>,
    reports: [Option<(u32, Time)>; REPLICAS],
    /// When any replica last stood by a height.
    last_known: Option<Time>,
}

impl Height {
    pub fn set_own(&mut self, chain: &ChainStatus, now: Time) {
        self.own = chain.height.filter(|_| !chain.is_height_doubted).unwrap_or(0);
        if self.own > 0 && self.last_own.is_none_or(|(last, _)| last != self.own) {
            self.last_own = Some((self.own, now));
        }
    }

    pub fn last_own(&self, now: Time) -> Option<AgedHeight> {
        self.last_own.map(|(height, since)| AgedHeight::new(height, now.saturating_sub(since)))
    }

    pub fn reported(&mut self, replica: u8, height: u32, now: Time) {
        self.reports[usize::from(replica)] = Some((height, now));
        if self.highest(now) > Some(0) {
            self.last_known = Some(now);
        }
    }

    /// `None` if the order has to wait, and 0 if it goes ahead with no deadline. One counted from an old height
    /// would come early, which hurries a forced close and undoes a cooperative one.
    pub fn for_deadline(&self, now: Time, cooperative: bool) -> Option<u32> {
        match (self.highest(now)?, self.last_known) {
            (0, _) if cooperative => None,
            (0, Some(at)) if now < at + PASSING_DOUBT => None,
            (height, _) => Some(height),
        }
    }

    /// `None` unless a majority has just reported. A replica that was away may be any number of blocks behind.
    fn highest(&self, now: Time) -> Option<u32> {
        let recent = self.reports.iter().flatten().filter(|(_, at)| now < *at + REPORT_KEEPS);
        let heights = recent.map(|(height, _)| *height);
        (heights.clone().count() >= MAJORITY).then(|| heights.fold(self.own, u32::max))
    }
}
