//! The daemons' sockets, for a script that does one thing at a time.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::LazyLock,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use quorumwatch_cln::{
    protocol::hsm::{NodeRequest, reply},
    socket::{Frame, Socket},
};
use tokio::runtime::{Builder, Runtime};

use crate::channels::peers_secrets;

/// Only a hang reaches this.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// For something that must not happen.
pub const A_WHILE: Duration = Duration::from_secs(1);

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());

pub struct Wire(Socket);

impl Wire {
    pub fn new(descriptor: OwnedFd) -> Result<Self> {
        Ok(Self(RUNTIME.block_on(async { Socket::new(descriptor) })?))
    }

    pub fn pair() -> Result<(Self, OwnedFd)> {
        let (ours, theirs) = RUNTIME.block_on(async { Socket::pair() })?;
        Ok((Self(ours), theirs))
    }

    pub fn send(&self, frame: impl Into<Frame>) {
        RUNTIME.block_on(self.0.sender.send(frame));
    }

    /// Passes one end of a new socket, and returns the other.
    pub fn pass_socket(&self) -> Result<Self> {
        let (ours, theirs) = Self::pair()?;
        self.send(Frame::Descriptor(theirs));
        Ok(ours)
    }

    pub fn take_socket(&mut self) -> Result<Self> {
        RUNTIME.block_on(self.0.socket()).map(Self).context("no socket has come")
    }

    pub fn hear_within(&mut self, patience: Duration) -> Option<Vec<u8>> {
        RUNTIME.block_on(async { tokio::time::timeout(patience, self.0.message()).await.ok()? })
    }

    pub fn hear(&mut self) -> Result<Vec<u8>> {
        self.hear_within(PATIENCE).context("no message has come")
    }

    pub fn ask(&mut self, request: Vec<u8>) -> Result<Vec<u8>> {
        self.send(request);
        self.hear()
    }
}

pub fn until(what: &str, mut has_happened: impl FnMut() -> bool) -> Result<()> {
    let began = Instant::now();
    while !has_happened() {
        ensure!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Echoes each request, shows the secret that it finds, and dies of any coin from a channel, as the real one does of a
/// guarded channel's.
pub fn play_stock_hsmd() -> Result<()> {
    let mut signer = Wire::new(std::io::stdin().as_fd().try_clone_to_owned()?)?;
    while let Some(request) = RUNTIME.block_on(signer.0.message()) {
        match NodeRequest::parse(&request) {
            Some(NodeRequest::SignWithCoins { coins, .. }) if !coins.is_empty() => {
                bail!("the stock hsmd has no key for this coin")
            }
            Some(NodeRequest::Socket(_)) => {
                signer.send(request);
                let Wire(mut daemon) = signer.pass_socket()?;
                RUNTIME.spawn(async move {
                    while let Some(request) = daemon.message().await {
                        daemon.sender.send(request).await;
                    }
                });
            }
            Some(NodeRequest::Init) => signer.send([request, std::fs::read("hsm_secret")?].concat()),
            Some(NodeRequest::Basepoints { .. }) => {
                signer.send(reply::basepoints(&peers_secrets().basepoints()))
            }
            _ => signer.send(request),
        }
    }
    Ok(())
}
