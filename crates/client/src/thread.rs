//! A client's connections, and the callers' handle to it.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use futures_channel::oneshot;
use quorum::{Birth, MAJORITY, REPLICAS, Role};
use tokio::{sync::watch, task::JoinSet};
use wire::{Credentials, Dialer};
use writer::{Operation, Reply, StageWaits, Succession};

use crate::{
    ClientConfig, ConnectError, Error, Events, NodeId, Pending,
    backup::Keeper,
    crew::Crew,
    driver::Driver,
    inbox::{Command, Inbox},
    streams::STREAMS,
    troubles::{self, BackupLamp},
};

/// The spare streams' handshakes stay out of a takeover's way.
const DIAL_SPARES_AFTER: Duration = Duration::from_millis(300);

#[derive(Clone, Default, PartialEq)]
enum LinkState {
    #[default]
    Untried,
    Up,
    Down {
        cause: String,
        generation: u64,
    },
}

/// The callers' side of a client, which ends when this is dropped.
pub(crate) struct Handle {
    pub bundle: PathBuf,
    /// The bundle's own node, or for the operator the first.
    pub node: NodeId,
    pub directory: wire::Directory,
    /// Set once a node has taken over.
    pub backup: OnceLock<Keeper>,
    pub backup_lamp: BackupLamp,
    /// It ends once the inbox is closed, and so does every call that still waits.
    driver: Weak<Driver>,
    inbox: Closing,
    links: watch::Receiver<[LinkState; REPLICAS]>,
    fenced: watch::Receiver<bool>,
    _crew: Arc<Crew>,
}

/// Closes the inbox when dropped, which ends the driver and its connections.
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
        holds_takeover: bool,
    ) -> Result<Self, ConnectError> {
        let credentials = Credentials::load(&config.bundle)?;
        let directory = wire::Directory::of_client(&config.bundle);
        let (states, links) = watch::channel(Default::default());
        let (fence, fenced) = watch::channel(false);
        let crew = Crew::least_busy()?;
        let driver = Arc::new(Driver::new(
            role,
            directory.clone(),
            birth,
            succession,
            fence,
            Inbox::new(crew.new_bell()),
        ));
        if holds_takeover {
            driver.hold_takeover();
        }
        config.cltv_expiry_delta.into_iter().for_each(|blocks| driver.set_cltv_expiry_delta(blocks));
        let mut tasks = JoinSet::new();
        for (replica, entry) in (0..).zip(&config.cluster.replicas) {
            let (credentials, directory, entry) = (credentials.clone(), directory.clone(), entry.clone());
            let dialer = move || {
                let dialer = Dialer::new(credentials.clone(), replica, entry.address.clone());
                dialer.following(&directory, &entry.candidates).to_write(role.is_node())
            };
            for stream in 0..if role.is_node() { STREAMS } else { 1 } {
                let task = keep_stream(driver.clone(), replica, stream, dialer.clone(), states.clone());
                tasks.spawn_on(task, &crew.event_loop);
            }
        }
        let backup_lamp = BackupLamp::default();
        if role.is_node() {
            tasks.spawn_on(troubles::keep_reporting(driver.clone(), backup_lamp.clone()), &crew.event_loop);
        }
        let (weak, inbox) = (Arc::downgrade(&driver), Closing(driver.inbox.clone()));
        crew.take_on(driver, tasks);
        Ok(Self {
            bundle: config.bundle.clone(),
            node: config.identity.member.node().unwrap_or(NodeId::FIRST),
            directory,
            backup: OnceLock::new(),
            backup_lamp,
            driver: weak,
            inbox,
            links,
            fenced,
            _crew: crew,
        })
    }

    /// Queues an operation. `finish` picks its kind of reply.
    pub fn submit<T>(
        &self,
        operation: Operation,
        finish: impl FnOnce(Reply) -> Option<Result<T, Error>> + Send + Sync + 'static,
    ) -> Pending<T> {
        let (sender, outcome) = oneshot::channel();
        match self.inbox.0.push(Command::Submit(operation, sender)) {
            Ok(()) => Pending::new(outcome, Box::new(finish)),
            Err(refusal) => Pending::refused(refusal),
        }
    }

    pub fn subscribe(&self) -> Events {
        let (sender, events) = Events::new(self.node);
        // On failure the stream ends at once, which tells the caller.
        let _ = self.inbox.0.push(Command::Subscribe(sender));
        events
    }

    /// Waits until a majority of links is up, or each has been tried.
    pub async fn dialled(&self) {
        let settled = |links: &[LinkState; REPLICAS]| {
            self.are_all_tried(links)
                || links.iter().filter(|link| **link == LinkState::Up).count() >= MAJORITY
        };
        let _ = self.links.clone().wait_for(settled).await;
    }

    /// A replica that turns out to have moved is yet to be tried at its new address.
    fn are_all_tried(&self, links: &[LinkState; REPLICAS]) -> bool {
        quorum::replicas().zip(links).all(|(replica, link)| match link {
            LinkState::Untried => false,
            LinkState::Up => true,
            LinkState::Down { generation, .. } => *generation >= self.directory.placement(replica).generation,
        })
    }

    /// Waits until each link has been tried once.
    pub async fn all_tried(&self) {
        let _ = self.links.clone().wait_for(|links| self.are_all_tried(links)).await;
    }

    /// Waits until another node has taken over, or the client has ended.
    pub async fn finished(&self) -> Error {
        self.fenced.clone().wait_for(|fenced| *fenced).await.map_or(Error::Stopped, |_| Error::Fenced)
    }

    pub fn is_removed(&self) -> bool {
        self.driver.upgrade().is_some_and(|driver| driver.is_removed())
    }

    pub fn fence(&self) -> watch::Receiver<bool> {
        self.fenced.clone()
    }

    pub fn link_errors(&self) -> [Option<String>; REPLICAS] {
        self.links.borrow().clone().map(|link| match link {
            LinkState::Up => None,
            LinkState::Untried => Some("still connecting".to_owned()),
            LinkState::Down { cause, .. } => Some(cause),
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

/// A cluster may have a thousand nodes, and the quiet ones are not worth three connections each.
async fn keep_stream(
    driver: Arc<Driver>,
    replica: u8,
    stream: usize,
    dialer: impl Fn() -> Dialer,
    states: watch::Sender<[LinkState; REPLICAS]>,
) {
    let (_until_it_ends, mut quiet) = (Closing(driver.inbox.clone()), driver.quiet.subscribe());
    let is_wanted = |is_quiet: &bool| stream == 0 || !is_quiet;
    loop {
        _ = quiet.wait_for(is_wanted).await;
        tokio::select! {
            () = keep_linked(&driver, replica, stream, dialer(), &states) => {}
            _ = quiet.wait_for(|is_quiet| !is_wanted(is_quiet)), if stream > 0 => {}
        }
        driver.set_link(replica, stream, None);
    }
}

async fn keep_linked(
    driver: &Driver,
    replica: u8,
    stream: usize,
    mut dialer: Dialer,
    states: &watch::Sender<[LinkState; REPLICAS]>,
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
            report(LinkState::Down { cause: Error::Fenced.to_string(), generation: u64::MAX });
            return std::future::pending().await;
        }
        dialer.set_patient(*driver.quiet.borrow());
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
        let generation = driver.directory.placement(replica).generation;
        report(LinkState::Down { cause: cause.to_string(), generation });
    }
}
