//! The rate of a channel that we fund.
//!
//! The node opens it at its own estimate, and a peer may refuse any fall from there. If that rate has no room for all
//! the slots, we give up some of those for our own offers until it has fallen.

use anyhow::{Result, ensure};
use channel::ChannelLimits;
use policy::FeeRoom;

/// What one connection keeps to.
#[derive(Clone, Copy)]
pub struct Cap {
    pub offers: u16,
    pub per_kw: u32,
}

impl Cap {
    pub fn at(per_kw: u32, limits: ChannelLimits, dust_limit_sat: u64) -> Self {
        let (room, slots) = (FeeRoom::of(limits, dust_limit_sat), limits.htlcs_each_way);
        let with = |offers| Self { offers, per_kw: room.most_per_kw(slots + offers) };
        (1..=slots).map(with).rfind(|cap| cap.per_kw >= per_kw).unwrap_or(with(0))
    }
}

pub fn admit_opening(per_kw: u32, limits: ChannelLimits) -> Result<()> {
    let slots = limits.htlcs_each_way;
    let most_per_kw = FeeRoom::of(limits, 0).most_per_kw(slots + slots.min(FeeRoom::LEAST_SLOTS));
    ensure!(
        per_kw <= most_per_kw,
        "at {} sat/vB a channel with {slots} slots could pass its fee limit: wait for {} sat/vB or less, or lower \
         max-concurrent-htlcs",
        per_kw.div_ceil(250),
        most_per_kw / 250
    );
    Ok(())
}
