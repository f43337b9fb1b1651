//! The cluster's events, across the ends of their streams.

use std::{convert::Infallible, time::Duration};

use futures_util::{Stream, StreamExt};

/// So that a stream which ends at once does not spin.
const RESUBSCRIBE_AFTER: Duration = Duration::from_millis(100);

/// A stream ends when it would have to skip an event, and a new one starts from the oldest that the replicas keep.
pub(crate) async fn follow<S: Stream + Unpin>(
    subscribe: impl Fn() -> S,
    mut hear: impl FnMut(S::Item),
) -> Infallible {
    loop {
        let mut events = subscribe();
        while let Some(event) = events.next().await {
            hear(event);
        }
        tokio::time::sleep(RESUBSCRIBE_AFTER).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn events_go_on_after_their_stream_has_ended() {
        let (sender, mut heard) = mpsc::unbounded_channel();
        tokio::spawn(follow(|| stream::iter([7]), move |event| sender.send(event).unwrap_or_default()));
        assert_eq!([heard.recv().await, heard.recv().await], [Some(7); 2]);
    }
}
