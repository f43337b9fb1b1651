//! One node's connection to the cluster: it retries until there is an answer, and can be restarted.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use channel::NodeId;
use client::{
    ChannelId, ClientConfig, ConnectError, Connecting, Error, Pending, Refusal, Saved, Step, Writer,
};
use tokio::{
    runtime::Handle,
    sync::{Mutex, Notify, Semaphore, watch},
    task::spawn_blocking,
    time::sleep,
};

/// With no majority, one waiting request is tried this often, and the rest follow its success.
const PROBE_EVERY: Duration = Duration::from_millis(2);
/// With more nodes than this, each tries less often, or the player would be busy with nothing else.
const NODES_AT_FULL_PACE: u32 = 10;
/// For replicas that are busy with the other nodes' handshakes, before the clock starts.
const CONNECT_PATIENCE: Duration = Duration::from_secs(15);
/// The longest pause of a request that fails while others succeed.
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// As many as the client library admits. The rest wait their turn here, in order: retried blindly, a backlog
/// would keep the client's thread busy refusing it.
const UPDATES_IN_FLIGHT: usize = 8192;

enum Link {
    Connecting,
    Connected(Writer),
    Over,
}

pub struct Session {
    pub node: NodeId,
    config: ClientConfig,
    reader: Handle,
    probe_every: Duration,
    link: watch::Sender<Link>,
    update_slots: Semaphore,
    restarting: Mutex<()>,
    probing: Mutex<()>,
    anyone_waits: AtomicBool,
    recovered: Notify,
}

impl Session {
    pub async fn connect(config: ClientConfig, nodes: u32, reader: Handle) -> Result<Self> {
        let node = config.identity.member.node().context("this is not a node's bundle")?;
        let deadline = Instant::now() + CONNECT_PATIENCE;
        let writer = loop {
            match Connecting::start_on(&config, None, reader.clone())?.connected().await {
                Err(ConnectError::Cluster { cause, .. })
                    if cause.is_transient() && Instant::now() < deadline =>
                {
                    sleep(MAX_BACKOFF).await
                }
                connected => break connected?,
            }
        };
        let link = watch::Sender::new(Link::Connected(writer));
        let probe_every = PROBE_EVERY * nodes.div_ceil(NODES_AT_FULL_PACE);
        let (restarting, probing, anyone_waits, recovered) = Default::default();
        let update_slots = Semaphore::new(UPDATES_IN_FLIGHT);
        Ok(Self {
            node,
            config,
            reader,
            probe_every,
            link,
            update_slots,
            restarting,
            probing,
            anyone_waits,
            recovered,
        })
    }

    pub async fn update(&self, channel: ChannelId, step: &Step) -> Result<Saved, Error> {
        let _slot = self.update_slots.acquire().await;
        self.call(|writer| writer.update(channel, step.clone())).await
    }

    /// Repeats a request until the cluster settles it. [`Error::Stopped`] means that the run ended first.
    pub async fn call<T>(&self, request: impl Fn(&Writer) -> Pending<T>) -> Result<T, Error> {
        let mut backoff = Duration::ZERO;
        loop {
            let is_singled_out = match self.send(&request).await.ok_or(Error::Stopped)?.await {
                Ok(answer) => {
                    if self.anyone_waits.load(Relaxed) && self.anyone_waits.swap(false, Relaxed) {
                        self.recovered.notify_waiters();
                    }
                    return Ok(answer);
                }
                Err(Error::Stopped) => false,
                Err(Error::Refused(Refusal::Overloaded)) => true,
                Err(error) if error.is_transient() => {
                    if !backoff.is_zero() {
                        sleep(backoff).await;
                    }
                    if self.another_succeeds_first().await {
                        backoff = longer(backoff);
                    }
                    false
                }
                Err(error) => return Err(error),
            };
            if is_singled_out {
                backoff = longer(backoff);
                sleep(backoff.mul_f64(rand::random_range(0.5..=1.0))).await;
            }
        }
    }

    async fn send<T>(&self, request: impl Fn(&Writer) -> Pending<T>) -> Option<Pending<T>> {
        if let Link::Connected(writer) = &*self.link.borrow() {
            return Some(request(writer));
        }
        let mut link = self.link.subscribe();
        match &*link.wait_for(|link| !matches!(link, Link::Connecting)).await.ok()? {
            Link::Connected(writer) => Some(request(writer)),
            _ => None,
        }
    }

    /// Waits for some request's success, or for this one's turn to be the probe.
    async fn another_succeeds_first(&self) -> bool {
        let recovered = self.recovered.notified();
        self.anyone_waits.store(true, Relaxed);
        let turn = async {
            let _probe = self.probing.lock().await;
            if !self.is_over() {
                sleep(self.probe_every).await;
            }
        };
        tokio::select! { () = recovered => true, () = turn => false }
    }

    /// Drops the connections and all that is in flight, and takes over as a new writer.
    pub async fn restart(&self) -> Result<()> {
        let _alone = self.restarting.lock().await;
        self.replace(Link::Connecting);
        while !self.is_over() {
            // Reading the bundle and making keys must not hold up the other nodes' events and answers.
            let (config, reader) = (self.config.clone(), self.reader.clone());
            let connect =
                move || reader.block_on(Connecting::start_on(&config, None, reader.clone())?.connected());
            match spawn_blocking(connect).await? {
                Ok(writer) => {
                    self.replace(Link::Connected(writer));
                    break;
                }
                Err(ConnectError::Cluster { .. }) => sleep(self.probe_every).await,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Ends every request, now and for good.
    pub fn give_up(&self) {
        self.replace(Link::Over);
    }

    pub fn stage_waits(&self) -> Option<client::StageWaits> {
        if let Link::Connected(writer) = &*self.link.borrow() { Some(writer.stage_waits()) } else { None }
    }

    pub fn is_over(&self) -> bool {
        matches!(*self.link.borrow(), Link::Over)
    }

    fn replace(&self, new: Link) {
        self.link.send_modify(|link| {
            if !matches!(link, Link::Over)
                && let Link::Connected(old) = std::mem::replace(link, new)
            {
                old.shutdown();
            }
        });
    }
}

fn longer(backoff: Duration) -> Duration {
    (backoff * 2).clamp(PROBE_EVERY, MAX_BACKOFF)
}
