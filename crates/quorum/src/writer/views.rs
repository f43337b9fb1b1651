//! A channel as the records of a majority show it.

use channel::{ChannelId, Digest};

use super::call::Call;
use crate::{Answer, Channel, Have, Request, Summary};

/// How much of a majority's records a read may show.
#[derive(Clone, Copy)]
pub(super) enum Horizon {
    /// All, with a tail that may yet be lost.
    None,
    /// What is saved, and no tail but this update or an earlier one. `None` for a channel that is not open.
    Update(Option<(u64, Digest)>),
    /// The freeze has decided, so the read waits for a record that says how.
    Frozen,
}

pub(super) fn look(channel: ChannelId) -> Request {
    let have = Have { summary: Summary::reaching(channel, 0), history_from: None };
    Request::Look { have, trusted_only: true }
}

pub(super) fn merge(channel: ChannelId, look: &Call) -> Channel {
    let mut view = Channel::empty(channel);
    for (_, answer) in look.poll.answers() {
        if let Answer::Record { copy: Some(copy), .. } = answer {
            view.merge(&copy.record);
        }
    }
    view
}

impl Horizon {
    /// `None` if the replicas must be asked again.
    pub fn cut(self, mut view: Channel) -> Option<Channel> {
        match self {
            _ if view.pruned || view.frozen().is_some() => {}
            Self::None => {}
            Self::Frozen => return None,
            Self::Update(newest) => {
                view.tail = view.tail.filter(|tail| {
                    newest.is_some_and(|(seq, digest)| tail.state.seq < seq || tail.state.digest == digest)
                });
            }
        }
        Some(view)
    }
}
