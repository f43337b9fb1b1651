//! A result that is on its way.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Instant,
};

use futures_channel::oneshot;
use parking_lot::Mutex;
use quorum::Refusal;
use writer::{Reply, Stage, StageWaits};

use crate::Error;

/// With when it was ready.
pub(crate) type Outcome = (Result<Reply, Error>, Instant);
type Finish<T> = Box<dyn FnOnce(Reply) -> Option<Result<T, Error>> + Send + Sync>;

/// The result of a request that is already queued. Dropping this discards the result, and cancels nothing.
#[must_use = "the request goes ahead regardless, but it may fail"]
pub struct Pending<T> {
    outcome: oneshot::Receiver<Outcome>,
    /// Runs on the caller's thread, which keeps curve arithmetic off the I/O thread at no extra wake-up.
    finish: Option<Finish<T>>,
    pickups: Option<Arc<Mutex<StageWaits>>>,
}

impl<T> Pending<T> {
    pub(crate) fn new(outcome: oneshot::Receiver<Outcome>, finish: Finish<T>) -> Self {
        Self { outcome, finish: Some(finish), pickups: None }
    }

    /// Notes there how long a success lies ready.
    pub(crate) fn timed(self, pickups: &Arc<Mutex<StageWaits>>) -> Self {
        Self { pickups: Some(pickups.clone()), ..self }
    }

    pub(crate) fn refused(refusal: Refusal) -> Self {
        let (sender, outcome) = oneshot::channel();
        let _ = sender.send((Err(Error::Refused(refusal)), Instant::now()));
        Self::new(outcome, Box::new(|_| None))
    }

    /// Blocks this thread until the result comes. Safe anywhere, since the client has its own thread.
    pub fn wait(self) -> Result<T, Error> {
        pollster::block_on(self)
    }

    /// The result if it has come. It can be taken only once.
    pub fn try_take(&mut self) -> Option<Result<T, Error>> {
        self.finish.as_ref()?;
        match Pin::new(self).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Some(result),
            Poll::Pending => None,
        }
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.outcome).poll(context).map(|outcome| {
            let finish = self.finish.take().expect("polled after it was ready");
            let (reply, ready_at) = outcome.or(Err(Error::Stopped))?;
            let result = finish(reply?).expect("each operation has one kind of reply");
            self.pickups.iter().for_each(|pickups| pickups.lock().note(Stage::Pickup, ready_at.elapsed()));
            result
        })
    }
}
