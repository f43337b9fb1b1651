//! The terms on which a new update is offered.
//!
//! If each replica judged by its own limits, some could store an update that the rest refuse, and a freeze
//! could then choose it. So the writer settles the terms, and every replica gives the same verdict.

use std::cmp::Reverse;

use channel::{ChannelId, Flag, Limits, Terms};
use rustc_hash::FxHashMap;

use crate::{Advice, MAJORITY, REPLICAS};

/// What one run of a replica has said.
struct Heard {
    run: u64,
    limits: Limits,
    unfunded_channels: u64,
    value_bytes: u64,
    flags: FxHashMap<ChannelId, Flag>,
}

/// Terms allow what three replicas allow, so no minority can loosen them. Until three have been heard, the
/// defaults hold.
#[derive(Default)]
pub(super) struct Admission([Option<Heard>; REPLICAS]);

impl Admission {
    pub fn hear(
        &mut self,
        from: u8,
        run: u64,
        Advice { limits, unfunded_channels, value_bytes, flagged }: Advice,
    ) {
        let heard = &mut self.0[usize::from(from)];
        let mut flags =
            heard.take().filter(|last| last.run == run).map(|last| last.flags).unwrap_or_default();
        for (channel, flag) in flagged {
            flags.entry(channel).and_modify(|known| *known = flag.max(*known)).or_insert(flag);
        }
        *heard = Some(Heard { run, limits, unfunded_channels, value_bytes, flags });
    }

    pub fn terms(&self, channel: ChannelId) -> Terms {
        self.agreed(channel).unwrap_or_default()
    }

    pub fn value_bytes(&self) -> u64 {
        self.third_lowest(|one| one.value_bytes).unwrap_or(0)
    }

    fn agreed(&self, channel: ChannelId) -> Option<Terms> {
        let limits = Limits {
            min_counterparty_delay: self.third_lowest(|one| one.limits.min_counterparty_delay)?,
            max_holder_delay: self.third_highest(|one| one.limits.max_holder_delay)?,
            max_feerate_sat_vb: self.third_highest(|one| one.limits.max_feerate_sat_vb)?,
            max_dust_sat: self.third_highest(|one| one.limits.max_dust_sat)?,
            max_fee_percent: self.third_highest(|one| one.limits.max_fee_percent)?,
            max_past_htlcs: self.third_highest(|one| one.limits.max_past_htlcs)?,
            max_unfunded_channels: self.third_highest(|one| one.limits.max_unfunded_channels)?,
        };
        Some(Terms {
            limits,
            unfunded_channels: self.third_lowest(|one| one.unfunded_channels)?,
            flag: self.third_lowest(|one| one.flags.get(&channel).copied())?,
        })
    }

    fn third_lowest<T: Copy + Ord>(&self, value: impl Fn(&Heard) -> T) -> Option<T> {
        let mut values = self.0.each_ref().map(|heard| heard.as_ref().map(&value));
        values.sort_unstable();
        values.into_iter().flatten().nth(MAJORITY - 1)
    }

    fn third_highest<T: Copy + Ord>(&self, value: impl Fn(&Heard) -> T) -> Option<T> {
        Some(self.third_lowest(|one| Reverse(value(one)))?.0)
    }
}
