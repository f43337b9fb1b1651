//! The order in which confirmed closes are identified: cheats first, and then by their HTLCs' deadlines.

use std::collections::BTreeSet;

use channel::ChannelName;
use quorum::{Channel, turn};

use crate::engine::Engine;
use crate::task::{MAX_IDENTIFIES, Slots, Work};
use crate::tracker::channels::{Channels, is_suspect};
use crate::tracker::deadlines::htlcs_due;
use crate::tracker::follow::Spend;
use crate::tracker::index::params;

/// In outputs, each of which takes a script to be built.
const BATCH: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Each replica begins with those that it is the first to punish, so five share the first wave.
    Suspect { turn: u8 },
    /// Our own commitment, and the height from which an HTLC in it calls for a claim.
    Ours { due: u32 },
}

#[derive(Default)]
pub(crate) struct Unread {
    queue: BTreeSet<(Rank, ChannelName)>,
    pub(super) slots: Slots,
}

impl Unread {
    pub fn add(&mut self, record: &Channel, spend: &Spend, me: u8) {
        let rank = match record.frozen().filter(|_| !is_suspect(record, spend)) {
            Some((state, _)) => Rank::Ours { due: htlcs_due(record, state).unwrap_or(u32::MAX) },
            None => Rank::Suspect { turn: turn(record.id, me) },
        };
        self.queue.insert((rank, record.id));
    }
}

impl Rank {
    fn is_suspect(self) -> bool {
        matches!(self, Self::Suspect { .. })
    }
}

impl Engine {
    pub(super) fn start_identifying(&mut self) {
        let height = self.tracker.height();
        while let Some(&(first, id)) = self.channels.unread.queue.first() {
            let is_due = matches!(first, Rank::Ours { due } if due <= height);
            let are_suspects = first.is_suspect();
            if self.channels.unread.slots.taken(are_suspects) >= MAX_IDENTIFIES
                || !are_suspects && !is_due && self.gives_way_to_penalties(id)
            {
                return;
            }
            let Channels { index, cases, unread, .. } = &mut self.channels;
            let (mut closes, mut outputs) = (Vec::new(), 0);
            while outputs < BATCH
                && let Some(&(rank, id)) = unread.queue.first()
                && rank.is_suspect() == are_suspects
            {
                unread.queue.pop_first();
                let (Some(case), Some(record)) = (cases.get_mut(&id), index.get(id)) else { continue };
                case.outdated = false;
                outputs += case.spend.transaction.output.len();
                let (spend, evidence) = (case.spend.clone(), case.evidence(record));
                closes.extend(params(record).map(|params| (record.clone(), params.clone(), spend, evidence)));
            }
            if !closes.is_empty() {
                unread.slots.take(are_suspects);
                self.start(Work::Identify { closes, are_suspects, is_due });
            }
        }
    }

    /// Only until the next block, so that a cheater who keeps us busy hides no preimage.
    fn gives_way_to_penalties(&self, id: ChannelName) -> bool {
        let is_punishing = self.channels.unread.slots.taken(true) > 0
            || self.attempts.plan().is_punishing && self.tracker.market(self.now).is_some();
        is_punishing
            && self.channels.cases.get(&id).is_some_and(|case| case.spend.height == self.tracker.height())
    }
}
