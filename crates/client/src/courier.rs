//! A second thread that writes to the links and wakes callers, for when the client's own is busy.
//!
//! Those system calls are about half of the client's work. Waking a thread for them would add to a lone
//! update's wait, so only large turns are handed over.

use std::{
    io,
    sync::mpsc::{self, SyncSender, TrySendError},
    thread,
};

use futures_channel::oneshot;

use wire::Link;

use crate::pending::Outcome;

/// A turn with this many messages and results shows that they come faster than one at a time can go.
const BUSY_ITEMS: usize = 8;
/// Encrypting and writing this much takes longer than a wake-up, and would hold up other channels' answers.
const BULK_BYTES: usize = 64 << 10;
const MAX_WAITING_ROUNDS: usize = 16;

/// What one turn has produced.
pub(crate) struct Round {
    /// Those with messages queued, in the order in which to write to them.
    pub links: Vec<Link>,
    pub messages: usize,
    pub bytes: usize,
    pub results: Vec<(oneshot::Sender<Outcome>, Outcome)>,
}

/// Its thread ends when this is dropped.
pub(crate) struct Courier(SyncSender<Round>);

impl Courier {
    pub fn start() -> io::Result<Self> {
        let (sender, rounds) = mpsc::sync_channel(MAX_WAITING_ROUNDS);
        thread::Builder::new()
            .name("quorum-courier".to_owned())
            .spawn(|| rounds.into_iter().for_each(Round::make))?;
        Ok(Self(sender))
    }

    /// Makes the round on this thread or the courier's.
    pub fn take(&self, round: Round) {
        if round.messages + round.results.len() < BUSY_ITEMS && round.bytes < BULK_BYTES {
            round.make();
        } else if let Err(TrySendError::Full(round) | TrySendError::Disconnected(round)) =
            self.0.try_send(round)
        {
            round.make();
        }
    }
}

impl Round {
    fn make(self) {
        // Results go first, because each write takes longer than waking a caller.
        for (caller, outcome) in self.results {
            // The caller may have lost interest.
            let _ = caller.send(outcome);
        }
        self.links.iter().for_each(Link::flush);
    }
}
