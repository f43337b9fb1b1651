//! Keeping failed payments from filling the disks, without closing a channel.
//!
//! Each HTLC that a peer sends is stored for as long as its channel lives, and one that fails costs the peer nothing.
//! A node cannot decline it, but can be slow to sign for it. So once the disks are half full, all channels share one
//! rate for HTLCs that nothing has paid for, and a step that is over its channel's share is tried again later.
//! An HTLC that waits too long closes its channel, so no debt outlasts a block, or holds up the settling of one.

use std::time::Duration;

use channel::{ChannelName, MAX_HTLCS};
use rustc_hash::FxHashMap;

/// A channel may be this far over its share, so that a burst, or a full commitment, is not held up.
const BURST: f64 = MAX_HTLCS as f64;
/// A payment that succeeds makes up for this many HTLCs, since most honest attempts fail too.
const HTLCS_FOR_A_SUCCESS: f64 = 8.0;
/// What the successes of one full commitment make up for.
const MOST_CREDIT: f64 = HTLCS_FOR_A_SUCCESS * (MAX_HTLCS / 2) as f64;
/// The step that waits, the one that adds an HTLC and the one that removes it.
const STEPS_TO_END_AN_HTLC: u8 = 3;
/// Debts end after this long without a block too, since the replicas' Bitcoin nodes may be down or stuck.
const LONGEST_DEBT: Duration = Duration::from_secs(30 * 60);
/// Shares follow the count of channels that use theirs, and counting those reads them all.
const RECOUNT_EVERY: Duration = Duration::from_secs(1);

/// Fair queueing by virtual time: what a channel leaves of its share goes to the others.
#[derive(Default)]
pub struct Rations {
    /// For all of the node's channels together, in HTLCs an hour.
    rate: Option<u64>,
    height: u32,
    forgiven_at: Duration,
    /// The HTLCs that each channel could have had so far.
    granted: f64,
    as_of: Duration,
    counted_at: Duration,
    /// On the same scale, what each has had. One that is not above `granted` is left out.
    used: FxHashMap<ChannelName, f64>,
    earned: FxHashMap<ChannelName, Earned>,
}

/// What is left of a channel's successes.
#[derive(Default)]
struct Earned {
    htlcs: f64,
    /// They pass whatever the debt. With its preimage an HTLC may call for a close at once, and not only at a block.
    steps: u8,
}

impl Rations {
    pub fn set_rate(&mut self, rate: Option<u64>) {
        self.rate = rate;
        if rate.is_none() {
            (self.used, self.earned) = Default::default();
        }
    }

    /// A new block starts every channel afresh. That is room for three full steps, which end any HTLC: the one that
    /// waits, the one that adds it and the one that removes it. Expiries play no part, since the peer picks them.
    pub fn set_height(&mut self, now: Duration, height: u32) {
        if height > self.height {
            self.height = height;
            self.forgive(now);
        }
    }

    fn forgive(&mut self, now: Duration) {
        self.used.clear();
        (self.granted, self.forgiven_at) = (0.0, now);
    }

    pub fn are_in_force(&self) -> bool {
        self.rate.is_some()
    }

    /// Books HTLCs that the peer has sent, unless the channel has to wait first.
    pub fn take(&mut self, now: Duration, channel: ChannelName, htlcs: usize) -> bool {
        let Some(rate) = self.rate.filter(|_| htlcs > 0) else { return true };
        if now >= self.forgiven_at + LONGEST_DEBT {
            self.forgive(now);
        }
        let share = rate as f64 / 3600.0 / self.used.len().max(1) as f64;
        self.granted += share * now.saturating_sub(std::mem::replace(&mut self.as_of, now)).as_secs_f64();
        if now >= self.counted_at + RECOUNT_EVERY {
            self.used.retain(|_, used| *used > self.granted);
            self.counted_at = now;
        }
        let used = self.used.entry(channel).or_insert(self.granted);
        let earned = self.earned.entry(channel).or_default();
        let may_go_on = *used - self.granted <= BURST || earned.steps > 0;
        if may_go_on {
            let paid_for = earned.htlcs.min(htlcs as f64);
            (earned.htlcs, earned.steps) = (earned.htlcs - paid_for, earned.steps.saturating_sub(1));
            *used = used.max(self.granted) + htlcs as f64 - paid_for;
        }
        may_go_on
    }

    /// The node has the preimages of this many HTLCs that came in on the channel.
    pub fn credit(&mut self, channel: ChannelName, successes: usize) {
        if successes == 0 {
            return;
        }
        let mut htlcs = HTLCS_FOR_A_SUCCESS * successes as f64;
        if let Some(used) = self.used.get_mut(&channel) {
            let repaid = (*used - self.granted).clamp(0.0, htlcs);
            (*used, htlcs) = (*used - repaid, htlcs - repaid);
        }
        let earned = self.earned.entry(channel).or_default();
        *earned = Earned { htlcs: MOST_CREDIT.min(earned.htlcs + htlcs), steps: STEPS_TO_END_AN_HTLC };
    }

    pub fn forget(&mut self, channel: ChannelName) {
        self.earned.remove(&channel);
    }
}
