//! Nothing is finished while a scan is wanted, or an unspent output could still become ours.
//!
//! A rescue, the emptying of the fee wallet under replicas that salvage, and a withdrawal all go by this.

use std::collections::BTreeSet;

use quorum::Prospect;

use super::Engine;
use crate::plan::obligations::{Close, Obligations};

impl Engine {
    pub(crate) fn prospect(&self) -> Prospect {
        if !self.has_read_chain() {
            Prospect::Reading
        } else if self.unclaimed() > 0 || self.each_undecided().next().is_some() {
            Prospect::Unfinished
        } else {
            Prospect::Finished
        }
    }

    pub(crate) fn wants_scan(&self) -> bool {
        self.wallet.wants_scan() || self.strays.wants_scan()
    }

    fn has_read_chain(&self) -> bool {
        !self.wants_scan()
            && self.wallet.is_ready()
            && self.channels.knows_every_funding()
            && self.forecast.as_of.is_some()
    }

    /// The transactions yet to confirm, and the closes and stray outputs that have yet to get theirs.
    pub(crate) fn unclaimed(&self) -> usize {
        let is_stray = |outpoint: &_| self.channels.watched.channels(*outpoint).next().is_none();
        self.pending.count_owed()
            + self.channels.cases.values().filter(|case| case.waiting).count()
            + self.strays.waiting().filter(is_stray).count()
    }

    /// The channels, open or closed, with an HTLC that a close or a preimage could yet give us.
    pub(crate) fn undecided(&self) -> impl Iterator<Item = channel::ChannelName> {
        BTreeSet::from_iter(self.each_undecided()).into_iter()
    }

    /// The same in no order, and some of them twice.
    fn each_undecided(&self) -> impl Iterator<Item = channel::ChannelName> {
        let height = self.tracker.height();
        let open = self.forecast.exposure.channels().filter(move |(_, channel)| {
            matches!(channel.close, Close::Unconfirmed { .. }) && channel.may_become_ours(height)
        });
        let closed = self.channels.cases.iter().filter(move |(_, case)| height < case.undecided_until);
        let in_other_history = self.other_records().filter(move |record| {
            !self.channels.cases.contains_key(&record.id)
                && Obligations::of_unspent(record, &[]).may_become_ours(height)
        });
        let ids = open.map(|(id, _)| id).chain(closed.map(|(id, _)| *id));
        ids.chain(in_other_history.map(|record| record.id))
    }
}
