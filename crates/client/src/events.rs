//! The stream of what happens to channels without the node asking.

use std::{
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures_core::Stream;
use tokio::sync::mpsc;

use crate::{Event, NodeId};

/// A mass close makes three events for each channel.
const MAX_UNREAD: usize = 1 << 18;

/// Freezes, spends, preimages and alarms. An event may come more than once.
///
/// The stream never skips silently. It ends when the client stops, when 262,144 events are unread, or when the
/// replicas may have lost some, as after a restart that follows a channel's pruning. Then subscribe and read again.
pub struct Events {
    receiver: mpsc::Receiver<quorum::Event>,
    node: NodeId,
}

impl Events {
    pub(crate) fn new(node: NodeId) -> (mpsc::Sender<quorum::Event>, Self) {
        let (sender, receiver) = mpsc::channel(MAX_UNREAD);
        (sender, Self { receiver, node })
    }

    /// The next event. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Event> {
        poll_fn(|context| Pin::new(&mut *self).poll_next(context)).await
    }

    /// Blocks this thread until the next event.
    pub fn wait(&mut self) -> Option<Event> {
        pollster::block_on(tokio::task::unconstrained(self.recv()))
    }
}

impl Stream for Events {
    type Item = Event;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Event>> {
        while let Some(event) = ready!(self.receiver.poll_recv(context)) {
            if let Some(event) = event.seen_by(self.node) {
                return Poll::Ready(Some(event));
            }
        }
        Poll::Ready(None)
    }
}
