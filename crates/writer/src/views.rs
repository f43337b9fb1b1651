//! A channel as the records of a majority show it.

use std::{ops::Deref, sync::Arc};

use channel::{ChannelName, Digest};
use quorum::{Answer, Channel, Have, MAJORITY, Request, Summary};

use super::call::Call;

/// What a read shows.
#[derive(Clone, Debug)]
pub struct View {
    pub record: Arc<Channel>,
    /// The newest update shown may yet be lost. In a node's read, one that is not shown may also yet be saved.
    pub is_undecided: bool,
    /// It is undecided only until a replica that is away returns, since too few of the others have room.
    pub awaits_replica: bool,
}

/// How much of a majority's records a read may show.
#[derive(Clone, Copy)]
pub(super) enum Horizon {
    /// All, with a tail that may yet be lost.
    None,
    /// What is saved, and no tail but this update or an earlier one. `None` for a channel that is not open.
    Decided(Option<(u64, Digest)>),
    /// The same, where full disks can save neither that update nor a veto after it.
    Undecided(Option<(u64, Digest)>),
    /// The same, until a replica returns that may have room.
    AwaitsReplica(Option<(u64, Digest)>),
    /// All, from a cluster that decides nothing.
    Behind,
    /// The freeze has decided, so the read waits for a record that says how.
    Frozen,
}

pub(super) fn look(channel: ChannelName) -> Request {
    let have = Have { summary: Summary::reaching(channel, 0), history_from: None };
    Request::Look { have, trusted_only: true }
}

impl Horizon {
    /// `None` if the replicas must be asked again.
    pub fn view(self, channel: ChannelName, look: &Call) -> Option<View> {
        let (mut record, mut accepted) = (Channel::empty(channel), Vec::new());
        for (_, answer) in look.poll.answers() {
            if let Answer::Record { copy, accepts, .. } = answer {
                if let Some(copy) = copy {
                    record.merge(&copy.record);
                }
                accepted.extend(*accepts);
            }
        }
        record.keep_only_shown_preimages();
        let is_undecided = match self {
            _ if record.pruned || record.frozen().is_some() => false,
            Self::Frozen => return None,
            Self::Behind => true,
            Self::None => record
                .tail
                .as_ref()
                .is_some_and(|tail| accepted.iter().filter(|stamp| **stamp == tail.stamp).count() < MAJORITY),
            Self::Decided(newest) | Self::Undecided(newest) | Self::AwaitsReplica(newest) => {
                record.tail = record.tail.filter(|tail| {
                    newest.is_some_and(|(seq, digest)| tail.state.seq < seq || tail.state.digest == digest)
                });
                !matches!(self, Self::Decided(_))
            }
        };
        Some(View {
            record: record.into(),
            is_undecided,
            awaits_replica: matches!(self, Self::AwaitsReplica(_)),
        })
    }
}

impl Deref for View {
    type Target = Channel;

    fn deref(&self) -> &Channel {
        &self.record
    }
}
