//! Keeping failed payments from filling the disks, without closing a channel.
//!
//! Each HTLC that a peer sends is stored for as long as its channel lives, and one that fails costs the peer nothing.
//! A node cannot decline it, but can be slow to sign for it. So once the disks are half full, all channels share one
//! rate for HTLCs that nothing has paid for, and a step that is over its channel's share is tried again later.

use std::time::Duration;

use channel::{ChannelName, MAX_HTLCS};
use rustc_hash::FxHashMap;

/// A channel may be this far over its share, so that a burst, or a full commitment, is not held up.
const BURST: f64 = MAX_HTLCS as f64;
/// A payment that succeeds makes up for this many HTLCs, since most honest attempts fail too.
const HTLCS_FOR_A_SUCCESS: f64 = 8.0;
/// Every channel's least share, in HTLCs a second. It comes to 26 MB of history a year.
const LEAST_SHARE: f64 = 1.0 / 60.0;
/// Shares follow the count of channels that use theirs, and counting those reads them all.
const RECOUNT_EVERY: Duration = Duration::from_secs(1);

/// Fair queueing by virtual time: what a channel leaves of its share goes to the others.
#[derive(Default)]
pub struct Rations {
    /// For all of the node's channels together, in HTLCs an hour.
    rate: Option<u64>,
    /// The HTLCs that each channel could have had so far.
    granted: f64,
    as_of: Duration,
    counted_at: Duration,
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
    pub fn take(&mut self, now: Duration, channel: ChannelName, htlcs: usize) -> bool {
        let Some(rate) = self.rate.filter(|_| htlcs > 0) else { return true };
        let share = (rate as f64 / 3600.0 / self.used.len().max(1) as f64).max(LEAST_SHARE);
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
