//! How many rounds run at once.

use std::collections::VecDeque;

use channel::ChannelName;
use quorum::Channel;

use super::{Phase, Purpose};

/// Enough to fill a flush, and few enough that updates never queue long behind a mass close.
const MAX_ROUNDS: usize = 256;
/// If every state has to go to all four peers, this takes 0.7 s of a line of 100 Mbit/s.
const MAX_BYTES: usize = 2 << 20;
/// A state with no HTLC, and what an HTLC adds to one of its commitments, with the signature.
const STATE_BYTES: usize = 1 << 10;
const HTLC_BYTES: usize = 100;

#[derive(Default)]
pub(super) struct Window {
    pub waiting: VecDeque<(ChannelName, Purpose, Phase)>,
    rounds: usize,
    bytes: usize,
}

impl Window {
    /// The first in line, if there is room or it needs none.
    pub fn next(&mut self, needs_no_room: impl Fn(&Phase) -> bool) -> Option<(ChannelName, Purpose, Phase)> {
        let has_room = self.rounds < MAX_ROUNDS && self.bytes < MAX_BYTES;
        self.waiting.pop_front_if(|(.., phase)| has_room || needs_no_room(phase))
    }

    pub fn enter(&mut self, bytes: usize) {
        (self.rounds, self.bytes) = (self.rounds + 1, self.bytes + bytes);
    }

    pub fn leave(&mut self, bytes: usize) {
        (self.rounds, self.bytes) = (self.rounds - 1, self.bytes - bytes);
    }
}

/// About what a request or an answer of a round for this channel may carry.
pub(super) fn bytes_of(view: &Channel) -> usize {
    let htlcs = view.current().map_or(0, |state| {
        let ours = state.holder.iter().map(|holder| holder.commitment.htlcs.len());
        ours.chain(state.counterparty.iter().map(|theirs| theirs.commitment.htlcs.len())).sum()
    });
    STATE_BYTES + htlcs * HTLC_BYTES
}
