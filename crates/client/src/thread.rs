//! The client's thread, and the callers' handle to it.

use std::{sync::Arc, time::Duration};

use futures_channel::oneshot;
use quorum::{MAJORITY, Operation, REPLICAS, Reply, Role};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::MissedTickBehavior,
};
use wire::{Credentials, Dialer};

use crate::{ClientConfig, ConnectError, Error, Events, Pending, courier::Courier, driver::Driver};

/// How late a hedge or a retry may be.
const TICK: Duration = Duration::from_millis(1);

#[derive(Clone, Default, PartialEq)]
enum LinkState {
    #[default]
    Untried,
    Up,
    Down(String),
}

/// The callers' side of the thread, which ends when this is dropped.
pub(crate) struct Handle {
    driver: Arc<Driver>,
    links: watch::Receiver<[LinkState; REPLICAS]>,
    stop: Arc<Notify>,
}

impl Handle {
    pub fn start(config: &ClientConfig, role: Role) -> Result<Self, ConnectError> {
        let credentials = Credentials::load(&config.bundle)?;
        let dialers: Vec<_> = (0..)
            .zip(&config.cluster.replicas)
            .map(|(replica, entry)| Dialer::new(credentials.clone(), replica, entry.address.clone()))
            .collect();
        let (states, links) = watch::channel(Default::default());
        let (stop, driver) = (Arc::new(Notify::new()), Arc::new(Driver::new(role, Courier::start()?)));

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut tasks = JoinSet::new();
        for (replica, dialer) in (0..).zip(dialers) {
            tasks.spawn_on(keep_linked(driver.clone(), replica, dialer, states.clone()), runtime.handle());
        }
        tasks.spawn_on(tick(driver.clone()), runtime.handle());
        let (stopped, driven) = (stop.clone(), driver.clone());
        std::thread::Builder::new().name("quorum-client".to_owned()).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    _ = tasks.join_next() => tracing::error!("the client's task panicked"),
                    () = stopped.notified() => {}
                }
            });
            driven.stop();
        })?;
        Ok(Self { driver, links, stop })
    }

    /// Starts an operation. `finish` picks its kind of reply.
    pub fn submit<T>(
        &self,
        operation: Operation,
        finish: impl FnOnce(Reply) -> Option<Result<T, Error>> + Send + Sync + 'static,
    ) -> Pending<T> {
        let (sender, outcome) = oneshot::channel();
        self.driver.submit(operation, sender);
        Pending::new(outcome, Box::new(finish))
    }

    pub fn subscribe(&self) -> Events {
        let (sender, events) = Events::new();
        self.driver.subscribe(sender);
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

    pub fn link_errors(&self) -> [Option<String>; REPLICAS] {
        self.links.borrow().clone().map(|link| match link {
            LinkState::Up => None,
            LinkState::Untried => Some("still connecting".to_owned()),
            LinkState::Down(cause) => Some(cause),
        })
    }

    pub fn stop(&self) {
        self.driver.stop();
        self.stop.notify_one();
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.stop();
    }
}

async fn tick(driver: Arc<Driver>) {
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        driver.tick();
    }
}

async fn keep_linked(
    driver: Arc<Driver>,
    replica: u8,
    mut dialer: Dialer,
    states: watch::Sender<[LinkState; REPLICAS]>,
) {
    let report = |state| states.send_modify(|states| states[usize::from(replica)] = state);
    loop {
        let cause = match dialer.dial().await {
            Ok(connection) => {
                driver.set_link(replica, Some(connection.link()));
                report(LinkState::Up);
                let cause = connection.run(|frames| driver.receive(replica, frames)).await;
                tracing::info!(replica, %cause, "lost a replica");
                driver.set_link(replica, None);
                cause
            }
            Err(cause) => cause,
        };
        report(LinkState::Down(cause.to_string()));
    }
}
