//! The client's threads, and the callers' handle to them.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock, Weak},
    thread,
    time::Duration,
};

use futures_channel::oneshot;
use quorum::{Birth, MAJORITY, REPLICAS, Refusal, Role};
use tokio::{sync::watch, task::JoinSet};
use wire::{Credentials, Dialer};
use writer::{Operation, Reply, StageWaits, Succession};

use crate::{
    ClientConfig, ConnectError, Error, Events, NodeId, Pending,
    backup::Keeper,
    driver::Driver,
    inbox::{Command, Inbox},
    streams::STREAMS,
};

/// One for every four cores, up to this many.
const MAX_READERS: usize = 2;
/// The spare streams' handshakes stay out of a takeover's way.
const DIAL_SPARES_AFTER: Duration = Duration::from_millis(300);

#[derive(Clone, Default, PartialEq)]
enum LinkState {
    #[default]
    Untried,
    Up,
    Down(String),
}

/// The callers' side of the threads, which end when this is dropped.
pub(crate) struct Handle {
    pub bundle: PathBuf,
    /// The bundle's own node, or for the operator the first.
    pub node: NodeId,
    /// Set once a node has taken over.
    pub backup: OnceLock<Keeper>,
    /// It ends with the threads, and so does every call that still waits.
    driver: Weak<Driver>,
    inbox: Closing,
    links: watch::Receiver<[LinkState; REPLICAS]>,
    fenced: watch::Receiver<bool>,
}

/// Closes the inbox when dropped, which ends the sending thread and so the reading ones.
struct Closing(Arc<Inbox>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Handle {
    pub fn start(
        config: &ClientConfig,
        role: Role,
        birth: Option<Birth>,
        succession: Option<Succession>,
    ) -> Result<Self, ConnectError> {
        let credentials = Credentials::load(&config.bundle)?;
        let (states, links) = watch::channel(Default::default());
        let (fence, fenced) = watch::channel(false);
        let driver = Arc::new(Driver::new(role, birth, succession, fence));
        config.cltv_expiry_delta.into_iter().for_each(|blocks| driver.set_cltv_expiry_delta(blocks));
        let closing = || Closing(driver.inbox.clone());
        let (inbox, for_sender) = (closing(), closing());

        let (streams, readers) = match role {
            Role::Node(_) => (STREAMS, (thread::available_parallelism()?.get() / 4).clamp(1, MAX_READERS)),
            _ => (1, 1),
        };
        let mut sending = Vec::new();
        for reader in 0..readers {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let mut tasks = JoinSet::new();
            for (replica, entry) in (0..).zip(&config.cluster.replicas).skip(reader).step_by(readers) {
                for stream in 0..streams {
                    let dialer = Dialer::new(credentials.clone(), replica, entry.address.clone());
                    let dialer = dialer.to_write(role.is_node());
                    let task = keep_linked(driver.clone(), replica, stream, dialer, states.clone());
                    tasks.spawn_on(task, runtime.handle());
                }
            }
            let ((is_sending, sender_ended), closing) = (oneshot::channel::<()>(), closing());
            sending.push(is_sending);
            thread::Builder::new().name("quorum-reader".to_owned()).spawn(move || {
                let _until_it_ends = closing;
                runtime.block_on(async {
                    tokio::select! { _ = sender_ended => {}, _ = tasks.join_next() => {} }
                });
            })?;
        }
        let weak = Arc::downgrade(&driver);
        thread::Builder::new().name("quorum-sender".to_owned()).spawn(move || {
            let _until_it_ends = (for_sender, sending);
            driver.send_until_closed();
        })?;
        Ok(Self {
            bundle: config.bundle.clone(),
            node: config.identity.member.node().unwrap_or(NodeId::FIRST),
            backup: OnceLock::new(),
            driver: weak,
            inbox,
            links,
            fenced,
        })
    }

    /// Queues an operation. `finish` picks its kind of reply.
    pub fn submit<T>(
        &self,
        operation: Operation,
        finish: impl FnOnce(Reply) -> Option<Result<T, Error>> + Send + Sync + 'static,
    ) -> Pending<T> {
        let (sender, outcome) = oneshot::channel();
        match self.queue(Command::Submit(operation, sender)) {
            Ok(()) => Pending::new(outcome, Box::new(finish)),
            Err(refusal) => Pending::refused(refusal),
        }
    }

    fn queue(&self, command: Command) -> Result<(), Refusal> {
        self.driver.upgrade().map_or(Ok(()), |driver| driver.submit(command))
    }

    pub fn subscribe(&self) -> Events {
        let (sender, events) = Events::new(self.node);
        // On failure the stream ends at once, which tells the caller.
        let _ = self.queue(Command::Subscribe(sender));
        events
    }

    /// Waits until a majority of links is up, or each has been tried.
    pub async fn dialled(&self) {
        let settled = |links: &[LinkState; REPLICAS]| {
            !links.contains(&LinkState::Untried)
                || links.iter().filter(|link| **link == LinkState::Up).count() >= MAJORITY
        };
        let _ = self.links.clone().wait_for(settled).await;
    }

    /// Waits until each link has been tried once.
    pub async fn all_tried(&self) {
        let _ = self.links.clone().wait_for(|links| !links.contains(&LinkState::Untried)).await;
    }

    /// Waits until another node has taken over, or the thread has ended.
    pub async fn finished(&self) -> Error {
        self.fenced.clone().wait_for(|fenced| *fenced).await.map_or(Error::Stopped, |_| Error::Fenced)
    }

    pub fn link_errors(&self) -> [Option<String>; REPLICAS] {
        self.links.borrow().clone().map(|link| match link {
            LinkState::Up => None,
            LinkState::Untried => Some("still connecting".to_owned()),
            LinkState::Down(cause) => Some(cause),
        })
    }

    pub fn set_cltv_expiry_delta(&self, blocks: u16) {
        self.driver.upgrade().into_iter().for_each(|driver| driver.set_cltv_expiry_delta(blocks));
    }

    pub fn stage_waits(&self) -> StageWaits {
        self.driver.upgrade().map(|driver| driver.stage_waits()).unwrap_or_default()
    }

    pub fn stop(&self) {
        self.inbox.0.close();
    }
}

async fn keep_linked(
    driver: Arc<Driver>,
    replica: u8,
    stream: usize,
    mut dialer: Dialer,
    states: watch::Sender<[LinkState; REPLICAS]>,
) {
    let (index, is_spare) = (usize::from(replica), stream > 0);
    let report = |state| {
        if !is_spare {
            states.send_modify(|states| states[index] = state);
        }
    };
    let mut answers = Vec::new();
    loop {
        if is_spare {
            let _ = states.subscribe().wait_for(|states| states[index] == LinkState::Up).await;
            tokio::time::sleep(DIAL_SPARES_AFTER).await;
        }
        // A replica has only so many places for writers, and a new connection takes the oldest one's.
        if driver.is_fenced() {
            report(LinkState::Down(Error::Fenced.to_string()));
            return std::future::pending().await;
        }
        let cause = match dialer.dial().await {
            Ok(connection) => {
                driver.set_link(replica, stream, Some(connection.link()));
                report(LinkState::Up);
                let cause =
                    connection.run(|frames| driver.receive(replica, stream, frames, &mut answers)).await;
                if !is_spare {
                    tracing::info!(replica, %cause, "lost a replica");
                }
                driver.set_link(replica, stream, None);
                cause
            }
            Err(cause) => cause,
        };
        report(LinkState::Down(cause.to_string()));
    }
}
