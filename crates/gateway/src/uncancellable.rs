//! A future that runs to its end even if it is dropped, and gets a task of its own only then.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use futures_util::{FutureExt, future::BoxFuture};

/// Empty once it has ended.
pub(crate) struct Uncancellable<T: Send + 'static>(Option<BoxFuture<'static, T>>);

impl<T: Send> Uncancellable<T> {
    pub fn new(work: impl Future<Output = T> + Send + 'static) -> Self {
        Self(Some(work.boxed()))
    }
}

impl<T: Send> Future for Uncancellable<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let polled = self.0.as_mut().expect("polled after it was ready").poll_unpin(context);
        if polled.is_ready() {
            self.0 = None;
        }
        polled
    }
}

impl<T: Send> Drop for Uncancellable<T> {
    fn drop(&mut self) {
        // Without a runtime the gateway is stopping.
        if let Some(work) = self.0.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(work);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{runtime::Builder, sync::oneshot};

    use super::*;

    #[test]
    fn work_that_is_dropped_halfway_goes_on() {
        Builder::new_current_thread().build().unwrap().block_on(async {
            let ((question, asked), (answer, answered)) = (oneshot::channel(), oneshot::channel());
            let work = Uncancellable::new(async { answer.send(asked.await.unwrap()) });
            assert!(work.now_or_never().is_none());
            question.send(7).unwrap();
            assert_eq!(answered.await, Ok(7));
        });
    }
}
