//! The order in which confirmed closes are identified: cheats first, and then by their HTLCs' deadlines.

use std::collections::BTreeSet;

use channel::ChannelName;
use quorum::{Channel, turn};

use crate::engine::Engine;
use crate::plan::deadlines::htlcs_due;
use crate::priority::{ByPriority, Priority};
use crate::resolver::case::Spend;
use crate::resolver::identify::Unidentified;
use crate::task::{MAX_IDENTIFIES, Work};
use crate::tracker::channels::{Channels, is_suspect};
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
    pub(super) tasks: ByPriority<usize>,
}

impl Unread {
    pub fn add(&mut self, record: &Channel, spend: &Spend, me: u8) {
        let rank = match record.frozen().filter(|_| !is_suspect(record, spend)) {
            Some((state, _)) => Rank::Ours { due: htlcs_due(record, state).unwrap_or(u32::MAX) },
            None => Rank::Suspect { turn: turn(record.id, me) },
        };
        self.queue.insert((rank, record.id));
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.tasks.0.iter().all(|tasks| *tasks == 0)
    }

    pub fn has_suspects(&self) -> bool {
        self.tasks[Priority::Penalty] > 0 || matches!(self.queue.first(), Some((Rank::Suspect { .. }, _)))
    }
}

impl Rank {
    fn priority(self, height: u32) -> Priority {
        match self {
            Self::Suspect { .. } => Priority::Penalty,
            Self::Ours { due } if due <= height => Priority::Pressing,
            Self::Ours { .. } => Priority::Routine,
        }
    }
}

impl Engine {
    pub(super) fn start_identifying(&mut self) {
        let height = self.tracker.height();
        while let Some(priority) = self.channels.unread.queue.first().map(|(rank, _)| rank.priority(height))
            && self.channels.unread.tasks[priority] < MAX_IDENTIFIES
        {
            let Channels { index, cases, unread, .. } = &mut self.channels;
            let (mut closes, mut outputs) = (Vec::new(), 0);
            while outputs < BATCH
                && let Some(&(rank, id)) = unread.queue.first()
                && rank.priority(height) == priority
            {
                unread.queue.pop_first();
                let (Some(case), Some(record)) = (cases.get_mut(&id), index.get(id)) else { continue };
                case.outdated = false;
                outputs += case.spend.transaction.output.len();
                closes.extend(params(record).map(|params| Unidentified {
                    record: record.clone(),
                    params: params.clone(),
                    spend: case.spend.clone(),
                    missed_htlcs: case.missed_htlcs.clone(),
                    evidence: case.evidence(record),
                }));
            }
            if !closes.is_empty() {
                unread.tasks[priority] += 1;
                self.start(Work::Identify(priority, closes));
            }
        }
    }
}
