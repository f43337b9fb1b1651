//! The stream of what happens to channels without the node asking.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use tokio::sync::mpsc;

use crate::Event;

/// A mass close makes three events for each channel.
const MAX_UNREAD: usize = 1 << 18;

/// Freezes, spends, preimages and alarms. An event may come more than once.
///
/// The stream never skips silently. It ends when the client stops, when 262,144 events are unread, or when the
/// replicas may have lost some, as after a restart that follows a channel's pruning. Then subscribe and read again.
pub struct Events(mpsc::Receiver<Event>);

impl Events {
    pub(crate) fn new() -> (mpsc::Sender<Event>, Self) {
        let (sender, receiver) = mpsc::channel(MAX_UNREAD);
        (sender, Self(receiver))
    }

    /// The next event. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Event> {
        self.0.recv().await
    }

    /// Blocks this thread until the next event.
    pub fn wait(&mut self) -> Option<Event> {
        pollster::block_on(tokio::task::unconstrained(self.0.recv()))
    }
}

impl futures_core::Stream for Events {
    type Item = Event;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Event>> {
        self.0.poll_recv(context)
    }
}
