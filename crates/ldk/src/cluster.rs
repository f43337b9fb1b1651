//! Calls to the cluster that outlast its passing troubles.

use std::{sync::mpsc, time::Duration};

use client::{Error, Writer};
use tokio::runtime::Handle;

/// Short beside the 500 ms in which a replica counts as away, and long enough not to spin.
const RETRY_AFTER: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(crate) struct Cluster {
    pub writer: Writer,
    pub runtime: Handle,
}

impl Cluster {
    /// Sends a request until it succeeds or fails for good.
    pub async fn insist<T, F>(&self, request: impl Fn(&Writer) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            match request(&self.writer).await {
                Err(error) if error.is_transient() => tokio::time::sleep(RETRY_AFTER).await,
                outcome => return outcome,
            }
        }
    }

    /// Blocks this thread on work that runs on ours, so it is safe inside the node's own runtime.
    pub fn block_on<T, F>(&self, work: impl FnOnce(Self) -> F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let (sender, outcome) = mpsc::sync_channel(1);
        let work = work(self.clone());
        self.runtime.spawn(async move { sender.send(work.await).is_ok() });
        outcome.recv().unwrap_or(Err(Error::Stopped))
    }
}
