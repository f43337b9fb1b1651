//! Calls to the cluster that outlast its passing troubles.

use std::{sync::mpsc, time::Duration};

use client::{ChannelId, ClientConfig, Connecting, Error, Pending, Refusal, Writer};

use tokio::runtime::{Handle, Runtime};

use crate::StartError;

/// That lasts until the operator has mounted the newer disks.
const RETRY_WHILE_BEHIND: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Cluster {
    pub writer: Writer,
    pub runtime: Handle,
}

/// Owns the writer and the thread that works with it. Both stop when this is dropped.
pub(crate) struct Connection {
    pub cluster: Cluster,
    runtime: Option<Runtime>,
}

impl Connection {
    /// Fences any earlier node.
    pub fn open(config: &ClientConfig) -> Result<Self, StartError> {
        let connecting = Connecting::start(config, None)?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("quorum-ldk").enable_time().build()?;

        let connected = pollster::block_on(tokio::task::unconstrained(connecting.connected()));

        match connected {
            Ok(writer) => Ok(Self {
                cluster: Cluster { writer, runtime: runtime.handle().clone() },
                runtime: Some(runtime),
            }),
            Err(error) => {
                // Dropping it would panic inside the node's own runtime.
                runtime.shutdown_background();
                Err(error.into())
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.cluster.writer.shutdown();
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Cluster {
    /// Sends a request until it succeeds or fails for good.
    pub async fn insist<T, F>(&self, request: impl Fn(&Writer) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        client::insist(|| request(&self.writer)).await
    }

    /// The same, but [`Refusal::ClusterBehind`] is final if it is this channel's state that the cluster has lost.
    pub async fn insist_unless_lost<T, F>(
        &self,
        id: ChannelId,
        request: impl Fn(&Writer) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        const BEHIND: Error = Error::Refused(Refusal::ClusterBehind);
        loop {
            match client::insist_but_for(|error| *error == BEHIND, || request(&self.writer)).await {
                Err(BEHIND) if !self.writer.read(id).await.is_ok_and(|record| record.is_outdated()) => {
                    tokio::time::sleep(RETRY_WHILE_BEHIND).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Blocks this thread.
    pub fn insist_within<T: Send + 'static>(
        &self,
        patience: Duration,
        request: impl Fn(&Writer) -> Pending<T> + Send + Sync + 'static,
    ) -> Result<T, Error> {
        let cluster = self.clone();
        self.block_on_within(patience, async move { cluster.insist(request).await })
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

    pub fn block_on_within<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        self.block_on(async move |_| {
            tokio::time::timeout(patience, work).await.unwrap_or(Err(Error::Unknown))
        })
    }
}
