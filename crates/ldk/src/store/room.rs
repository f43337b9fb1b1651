//! How near the store is to what the cluster can hold, and what stops as it gets nearer. It does no I/O.

use client::BASE_VALUE_QUOTA;

/// From here the node is warned, and again at each further step.
const WARNED_PERCENT: u64 = 50;
const WARNING_STEP_PERCENT: u64 = 10;
/// From here a channel that adds to a large monitor is closed.
const CROWDED_PERCENT: u64 = 75;
/// From here the node's own keys cannot grow.
const FULL_PERCENT: u64 = 90;
/// From here it forwards nothing. The rest is for the payments under way.
const NO_FORWARDS_PERCENT: u64 = 95;

pub(crate) struct Room {
    pub quota_bytes: u64,
    /// The most that the store takes in the cluster, with the writes that are on their way.
    pub used_bytes: u64,
    /// The cluster has refused the last page that would have added to it.
    pub is_refused: bool,
}

impl Room {
    pub fn empty() -> Self {
        Self { quota_bytes: BASE_VALUE_QUOTA, used_bytes: 0, is_refused: false }
    }

    fn percent_with(&self, more_bytes: u64) -> u64 {
        (self.used_bytes + more_bytes) * 100 / self.quota_bytes.max(1)
    }

    pub fn fits(&self, more_bytes: u64) -> bool {
        !self.is_refused && self.percent_with(more_bytes) < FULL_PERCENT
    }

    pub fn fits_forwards(&self) -> bool {
        !self.is_refused && self.percent_with(0) < NO_FORWARDS_PERCENT
    }

    pub fn is_crowded(&self) -> bool {
        self.percent_with(0) >= CROWDED_PERCENT
    }

    pub fn describe(&self) -> String {
        if self.is_refused {
            return "the node's store is full, by the cluster's count: remove keys".to_owned();
        }
        format!(
            "the node's store takes {}% of its {} MiB, and its own writes stop at {FULL_PERCENT}% and its forwards \
             at {NO_FORWARDS_PERCENT}%: remove keys, or close old channels",
            self.percent_with(0),
            self.quota_bytes >> 20
        )
    }
}

/// What the cluster has for the node. It follows the disks' free space, so it warns, but closes no channel.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Granted {
    pub quota_bytes: Option<u64>,
    pub are_disks_full: bool,
}

#[derive(Default)]
pub(crate) struct Warned {
    /// The one that the node was last warned at.
    step: u64,
    of_full_disks: bool,
    pub granted: Granted,
}

impl Warned {
    /// Takes note of the room, and returns a warning if it has passed another step.
    pub fn follow(&mut self, room: &Room) -> Option<String> {
        let were_full = std::mem::replace(&mut self.of_full_disks, self.granted.are_disks_full);
        if self.of_full_disks {
            return (!were_full)
                .then(|| "the replicas' disks are full, so the node's store waits: make room".to_owned());
        }
        let granted = self.granted.quota_bytes.filter(|bytes| *bytes < room.quota_bytes && !room.is_refused);
        let least = Room { quota_bytes: granted.unwrap_or(room.quota_bytes), ..*room };
        let percent = if room.is_refused { 100 } else { least.percent_with(0).min(100) };
        let step = percent - percent % WARNING_STEP_PERCENT;
        let is_news = step > self.step && step >= WARNED_PERCENT;
        // A store that hovers about a step is not news each time.
        self.step = self.step.clamp(step, step + WARNING_STEP_PERCENT);
        is_news.then(|| match granted {
            Some(bytes) => format!(
                "the node's store takes {percent}% of the {} MiB that the cluster has for it: make room on the \
                 replicas' disks, or remove keys",
                bytes >> 20
            ),
            None => room.describe(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(used_bytes: u64) -> Room {
        Room { quota_bytes: 100, used_bytes, is_refused: false }
    }

    #[test]
    fn the_node_is_warned_from_half_way_and_once_at_each_step() {
        let mut warned = Warned::default();
        let sizes = [49, 50, 49, 51, 59, 60, 85, 20, 55];
        let warnings: Vec<_> =
            sizes.into_iter().filter(|size| warned.follow(&room(*size)).is_some()).collect();
        assert_eq!(warnings, [50, 60, 85, 55]);
    }

    #[test]
    fn a_smaller_quota_in_the_cluster_warns_too() {
        let mut warned = Warned::default();
        assert_eq!(warned.follow(&room(10)), None);
        warned.granted.quota_bytes = Some(20);
        assert!(warned.follow(&room(10)).is_some_and(|text| text.contains("50%")));
    }

    #[test]
    fn a_write_fits_only_below_nine_tenths() {
        assert!(room(80).fits(9) && !room(80).fits(10));
        assert!(!Room { is_refused: true, ..room(0) }.fits(0));
    }
}
