//! Where calls wait for the client's next turn.

use std::{collections::VecDeque, mem};

use futures_channel::oneshot;
use parking_lot::Mutex;
use quorum::Refusal;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use writer::Operation;

use crate::{ChannelName, crew::Bell, pending::Outcome};

/// Enough to open every channel of a large node at once.
const MAX_QUEUED: usize = 1 << 18;
/// What one channel may add to an inbox that is half full, so that a flood leaves the other half to the rest.
const MAX_WHEN_CROWDED: u8 = 64;
/// Calls taken before answers get a turn.
const BATCH: usize = 256;

pub(crate) enum Command {
    Submit(Operation, oneshot::Sender<Outcome>),
    Subscribe(mpsc::Sender<quorum::Event>),
}

pub(crate) struct Inbox {
    state: Mutex<State>,
    pub bell: Bell,
}

#[derive(Default)]
struct State {
    commands: VecDeque<Command>,
    added_when_crowded: FxHashMap<Option<ChannelName>, u8>,
    is_woken: bool,
    is_closed: bool,
}

impl Inbox {
    pub fn new(bell: Bell) -> Self {
        Self { state: Mutex::default(), bell }
    }

    /// A closed inbox drops the command, which its caller reads as `Error::Stopped`.
    pub fn push(&self, command: Command) -> Result<(), Refusal> {
        let mut state = self.state.lock();
        if let Command::Submit(operation, _) = &command
            && state.commands.len() >= MAX_QUEUED / 2
        {
            let is_full = state.commands.len() >= MAX_QUEUED || state.added_when_crowded.len() >= MAX_QUEUED;
            if is_full || state.added_when_crowded.get(&operation.channel()) == Some(&MAX_WHEN_CROWDED) {
                return Err(Refusal::Overloaded);
            }
            *state.added_when_crowded.entry(operation.channel()).or_default() += 1;
        } else if !state.added_when_crowded.is_empty() {
            state.added_when_crowded = FxHashMap::default();
        }
        if !state.is_closed {
            state.commands.push_back(command);
        }
        drop(state);
        self.wake();
        Ok(())
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    pub fn wake(&self) {
        let was_woken = mem::replace(&mut self.state.lock().is_woken, true);
        if !was_woken {
            self.bell.ring();
        }
    }

    pub fn close(&self) {
        let dropped = mem::replace(&mut *self.state.lock(), State { is_closed: true, ..State::default() });
        self.bell.ring();
        drop(dropped);
    }

    pub fn needs_turn(&self) -> bool {
        let state = self.state.lock();
        !state.commands.is_empty() || state.is_woken || state.is_closed
    }

    /// Takes the wake that brought a turn about. False once closed.
    pub fn begin_turn(&self) -> bool {
        let mut state = self.state.lock();
        state.is_woken = false;
        !state.is_closed
    }

    /// Returns whether it has left calls behind.
    pub fn take(&self, commands: &mut Vec<Command>) -> bool {
        let mut state = self.state.lock();
        let count = state.commands.len().min(BATCH);
        commands.extend(state.commands.drain(..count));
        !state.commands.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_channels_flood_leaves_room_for_the_others() {
        let inbox = Inbox::new(crate::crew::Crew::least_busy().unwrap().new_bell());
        let push = |id| {
            inbox.push(Command::Submit(
                Operation::Read { channel: ChannelName::of_first_node(id) },
                oneshot::channel().0,
            ))
        };
        assert!((0..MAX_QUEUED).any(|_| push(0) == Err(Refusal::Overloaded)));
        assert!((1..100_000).all(|id| push(id).is_ok()));
    }
}
