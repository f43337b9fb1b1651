//! Keeping failed payments from filling the disks, without closing a channel.
//!
//! Each HTLC that a peer sends is stored for as long as its channel lives, and one that fails costs the peer nothing.
//! A node cannot decline it, but can be slow to sign for it. So once the disks are half full, all channels share one
//! rate for HTLCs that nothing has paid for, and a step that is over its channel's share is tried again later. A peer
//! gains nothing in all by having more channels, and how much a channel has carried before does not count.

use std::time::Duration;

use channel::{ChannelName, MAX_HTLCS};
use rustc_hash::FxHashMap;

use crate::{DiskUse, Time};

/// The room that is open to failed payments lasts this long at the rate of the moment, and so is never used up. The
/// alert for a filling disk looks as far ahead.
const HORIZON: Duration = Duration::from_secs(28 * 24 * 3600);
/// A channel may be this far over its share, so that a burst, or a full commitment, is not held up.
const BURST: f64 = MAX_HTLCS as f64;
/// A payment that succeeds makes up for this many HTLCs, since most honest attempts fail too.
const HTLCS_FOR_A_SUCCESS: f64 = 8.0;
/// Every channel's least share, in HTLCs a second. A full commitment then passes in 8 hours, well before its HTLCs
/// expire and close the channel. It comes to 26 MB of history a year.
const LEAST_SHARE: f64 = 1.0 / 60.0;
/// The history of an HTLC, on the channel that it came by and on the one that it was forwarded to.
const HISTORY_BYTES: f64 = 50.0;
/// What it adds to the monitors of a node that keeps them in its values.
const MONITOR_BYTES: f64 = 250.0;
/// Shares follow the count of channels that use theirs, and counting those reads them all.
const RECOUNT_EVERY: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

/// How many unpaid HTLCs an hour one replica's disk can take from each node. `None` while it is under half full.
pub(super) fn rate(disk: DiskUse, keeps_values: bool) -> Option<u64> {
    // The last quarter is for payments that succeed.
    let kept = disk.stored_bytes().saturating_add(disk.available_bytes) / 4;
    let bytes_each = HISTORY_BYTES + if keeps_values { MONITOR_BYTES } else { 0.0 };
    let htlcs = (disk.available_bytes.saturating_sub(kept) / disk.nodes()) as f64 / bytes_each;
    disk.is_half_full().then(|| (htlcs * HOUR.div_duration_f64(HORIZON)) as u64)
}

/// Fair queueing by virtual time: what a channel leaves of its share goes to the others.
#[derive(Default)]
pub(super) struct Rations {
    /// For all of the node's channels together, in HTLCs an hour.
    rate: Option<u64>,
    /// The HTLCs that each channel could have had so far.
    granted: f64,
    as_of: Time,
    counted_at: Time,
    /// On the same scale, what each has had. One that is not above `granted` is left out.
    used: FxHashMap<ChannelName, f64>,
}

impl Rations {
    pub fn set_rate(&mut self, rate: Option<u64>) {
        self.rate = rate;
        if rate.is_none() && !self.used.is_empty() {
            self.used = FxHashMap::default();
        }
    }

    pub fn are_in_force(&self) -> bool {
        self.rate.is_some()
    }

    /// Books HTLCs that the peer has sent, unless the channel has to wait first.
    pub fn take(&mut self, now: Time, channel: ChannelName, htlcs: usize) -> bool {
        let Some(rate) = self.rate.filter(|_| htlcs > 0) else { return true };
        let share = (rate as f64 / HOUR.as_secs_f64() / self.used.len().max(1) as f64).max(LEAST_SHARE);
        self.granted += share * now.saturating_sub(std::mem::replace(&mut self.as_of, now)).as_secs_f64();
        if now >= self.counted_at + RECOUNT_EVERY {
            self.used.retain(|_, used| *used > self.granted);
            self.counted_at = now;
        }
        let used = self.used.entry(channel).or_insert(self.granted);
        let may_go_on = *used - self.granted <= BURST;
        if may_go_on {
            *used = used.max(self.granted) + htlcs as f64;
        }
        may_go_on
    }

    /// The node has the preimages of this many HTLCs that came in on the channel.
    pub fn credit(&mut self, channel: ChannelName, successes: usize) {
        if let Some(used) = self.used.get_mut(&channel) {
            *used -= HTLCS_FOR_A_SUCCESS * successes as f64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TB: u64 = 1_000_000_000_000;
    const DAY: u64 = 24 * 3600;

    /// The free part of a disk of 1 TB, after a peer has sent all that it may on each of its channels.
    fn left_after_flood(channels: u64, days: u64) -> f64 {
        let (mut rations, mut history_bytes) = (Rations::default(), TB / 2 + 1);
        for second in (0..days * DAY).step_by(6 * 3600) {
            rations.set_rate(rate(
                DiskUse { available_bytes: TB - history_bytes, history_bytes, ..DiskUse::default() },
                false,
            ));
            // More than a share of six hours, so that none of it goes unused.
            let htlcs = 50_000_000 / channels;
            for channel in (0..channels).map(ChannelName::of_first_node) {
                while rations.take(Duration::from_secs(second), channel, htlcs as usize) {
                    history_bytes += htlcs * HISTORY_BYTES as u64;
                }
            }
        }
        1.0 - history_bytes as f64 / TB as f64
    }

    #[test]
    fn a_year_of_failed_payments_leaves_a_fifth_of_the_disk_however_many_channels_they_come_by() {
        for channels in [1, 48, 1000] {
            let (after_a_week, after_a_year) =
                (left_after_flood(channels, 7), left_after_flood(channels, 365));
            assert!(after_a_week > 0.43 && (0.2..0.26).contains(&after_a_year), "{channels}: {after_a_year}");
        }
    }

    #[test]
    fn each_node_has_an_equal_part_of_the_rate() {
        let disk = DiskUse { available_bytes: TB / 2, history_bytes: TB / 2 + 1, ..DiskUse::default() };
        assert_eq!(
            rate(DiskUse { added_nodes: 39, ..disk }, false),
            rate(disk, false).map(|whole| whole / 40)
        );
    }

    #[test]
    fn beside_a_flood_a_channel_waits_neither_within_its_share_nor_while_its_payments_succeed() {
        let mut rations = Rations::default();
        rations.set_rate(Some(100 * 3600));
        let (modest, paying) = (ChannelName::of_first_node(100), ChannelName::of_first_node(101));
        for now in (0..5000).map(Duration::from_secs) {
            (0..48).for_each(|flooded| while rations.take(now, ChannelName::of_first_node(flooded), 483) {});
            assert!(rations.take(now, modest, 1) && rations.take(now, paying, 400));
            rations.credit(paying, 50);
        }
    }
}
