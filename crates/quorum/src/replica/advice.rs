//! What a replica tells the writer, from which the writer settles the terms of new updates.

use std::collections::BTreeSet;

use channel::{ChannelId, Flag, Limits};

use crate::{Advice, Channel};

/// In each answer to a ping, so a new writer learns of 5,000 a second.
const PAGE: usize = 256;

#[derive(Default)]
pub(super) struct Adviser {
    pub limits: Limits,
    pub unfunded_channels: u64,
    flagged: BTreeSet<(ChannelId, Flag)>,
    /// Pages go round.
    listed_up_to: Option<(ChannelId, Flag)>,
}

impl Adviser {
    pub fn note(&mut self, record: &Channel) {
        if record.is_closing() {
            self.flagged.remove(&(record.id, Flag::Full));
            self.flagged.remove(&(record.id, Flag::Misfunded));
        } else if record.past_htlcs >= self.limits.max_past_htlcs {
            self.flag(record, Flag::Full);
        }
    }

    pub fn flag(&mut self, record: &Channel, flag: Flag) {
        if !record.is_closing() {
            self.flagged.insert((record.id, flag));
        }
    }

    pub fn next_advice(&mut self, value_bytes: u64) -> Advice {
        let from = self.listed_up_to.unwrap_or((ChannelId::default(), Flag::Full));
        let page = self.flagged.range(from..).chain(self.flagged.range(..from)).take(PAGE);
        let flagged: Vec<_> = page.copied().collect();
        self.listed_up_to = flagged.last().copied();
        Advice { limits: self.limits, unfunded_channels: self.unfunded_channels, value_bytes, flagged }
    }
}
