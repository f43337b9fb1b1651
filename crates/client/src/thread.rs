//! The client's thread, and the callers' handle to it.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use futures_channel::oneshot;
use quorum::{Birth, MAJORITY, Operation, REPLICAS, Refusal, Reply, Role};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::MissedTickBehavior,
};
use wire::{Credentials, Deframer, Dialer};

use crate::{
    ClientConfig, ConnectError, Error, Events, Pending,
    courier::Courier,
    driver::{Command, Driver},
};

/// How late a hedge or a retry may be.
const TICK: Duration = Duration::from_millis(1);
/// Calls that the thread has not looked at yet. Enough to open every channel of a large node at once.
const MAX_QUEUED: usize = 1 << 17;
/// Calls taken before answers get a turn.
const BATCH: usize = 256;

#[derive(Clone, Default, PartialEq)]
enum LinkState {
    #[default]
    Untried,
    Up,
    Down(String),
}

/// The callers' side of the thread, which ends when this is dropped.
pub(crate) struct Handle {
    commands: mpsc::Sender<Command>,
    links: watch::Receiver<[LinkState; REPLICAS]>,
    fenced: watch::Receiver<bool>,
    stop: Arc<Notify>,
}

impl Handle {
    pub fn start(config: &ClientConfig, role: Role, birth: Option<Birth>) -> Result<Self, ConnectError> {
        let credentials = Credentials::load(&config.bundle)?;
        let dialers: Vec<_> = (0..)
            .zip(&config.cluster.replicas)
            .map(|(replica, entry)| Dialer::new(credentials.clone(), replica, entry.address.clone()))
            .map(|dialer| dialer.to_write(role == Role::Node))
            .collect();
        let (commands, inbox) = mpsc::channel(MAX_QUEUED);
        let (states, links) = watch::channel(Default::default());
        let (fence, fenced) = watch::channel(false);
        let stop = Arc::new(Notify::new());

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (stopped, courier) = (stop.clone(), Courier::start()?);
        std::thread::Builder::new().name("quorum-client".to_owned()).spawn(move || {
            let driver = Rc::new(RefCell::new(Driver::new(role, birth, courier, fence)));
            let (tasks, heard) = (tokio::task::LocalSet::new(), Rc::new(Notify::new()));
            for (replica, dialer) in (0..).zip(dialers) {
                tasks.spawn_local(keep_linked(
                    driver.clone(),
                    replica,
                    dialer,
                    heard.clone(),
                    states.clone(),
                ));
            }
            let serving = tasks.spawn_local(async move {
                tokio::select! {
                    () = serve(&driver, inbox, &heard) => {}
                    () = stopped.notified() => {}
                }
            });
            tasks.block_on(&runtime, serving).expect("the client's task panicked");
        })?;
        Ok(Self { commands, links, fenced, stop })
    }

    /// Queues an operation. `finish` picks its kind of reply.
    pub fn submit<T>(
        &self,
        operation: Operation,
        finish: impl FnOnce(Reply) -> Option<Result<T, Error>> + Send + Sync + 'static,
    ) -> Pending<T> {
        let (sender, outcome) = oneshot::channel();
        match self.commands.try_send(Command::Submit(operation, sender)) {
            Err(mpsc::error::TrySendError::Full(_)) => Pending::refused(Refusal::Overloaded),
            // A stopped thread drops the sender, which reads as `Error::Stopped`.
            _ => Pending::new(outcome, Box::new(finish)),
        }
    }

    pub fn subscribe(&self) -> Events {
        let (sender, events) = Events::new();
        // On failure the stream ends at once, which tells the caller.
        let _ = self.commands.try_send(Command::Subscribe(sender));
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

    pub fn stop(&self) {
        self.stop.notify_one();
    }
}

async fn serve(driver: &RefCell<Driver>, mut inbox: mpsc::Receiver<Command>, heard: &Notify) {
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut commands = Vec::with_capacity(BATCH);
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => driver.borrow_mut().tick(),
            taken = inbox.recv_many(&mut commands, BATCH) => if taken == 0 { return },
            () = heard.notified() => {}
        }
        let full = commands.len() == BATCH;
        driver.borrow_mut().take_turn(commands.drain(..));
        if full {
            tokio::task::yield_now().await;
        }
    }
}

async fn keep_linked(
    driver: Rc<RefCell<Driver>>,
    replica: u8,
    mut dialer: Dialer,
    heard: Rc<Notify>,
    states: watch::Sender<[LinkState; REPLICAS]>,
) {
    let report = |state| states.send_modify(|states| states[usize::from(replica)] = state);
    loop {
        let cause = match dialer.dial().await {
            Ok(connection) => {
                driver.borrow_mut().set_link(replica, Some(connection.link()));
                report(LinkState::Up);
                let on_frames = |frames: &mut Deframer| {
                    driver.borrow_mut().receive(replica, frames);
                    heard.notify_one();
                };
                let cause = connection.run(on_frames).await;
                tracing::info!(replica, %cause, "lost a replica");
                driver.borrow_mut().set_link(replica, None);
                cause
            }
            Err(cause) => cause,
        };
        report(LinkState::Down(cause.to_string()));
    }
}
