//! What starting either peer's servers needs.

use std::ffi::OsString;
use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use lab::{Janitor, Ports, Process};
use serde::Serialize;

use crate::certificates::Certificates;
use crate::options::Tuning;

pub const SERVERS: usize = 5;
/// Leaves time to start five hosts one after another.
const START_PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);
const LOG_LINES_SHOWN: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn on_loopback(ports: &mut Ports) -> Result<[Self; SERVERS]> {
        let reserved = (0..SERVERS).map(|_| ports.reserve()).collect::<Result<Vec<_>, _>>()?;
        Ok(std::array::from_fn(|index| Self {
            host: reserved[index].ip().to_string(),
            port: reserved[index].port(),
        }))
    }

    pub fn next_port(self) -> Self {
        Self { port: self.port + 1, ..self }
    }

    pub fn resolve(&self) -> Result<SocketAddr> {
        let found = (self.host.as_str(), self.port).to_socket_addrs().ok().and_then(|mut all| all.next());
        found.with_context(|| format!("cannot resolve {}", self.host))
    }

    pub async fn is_listening(&self) -> Result<()> {
        tokio::net::TcpStream::connect(self.resolve()?).await?;
        Ok(())
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, port) = text.split_once(':').context("expected HOST:PORT")?;
        let port = port.parse().ok().filter(|port| (1..u16::MAX).contains(port));
        Ok(Self { host: host.into(), port: port.context("the port must be from 1 to 65534")? })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

pub fn five(addresses: &[Address]) -> Result<&[Address; SERVERS]> {
    addresses.try_into().map_err(|_| anyhow!("{SERVERS} servers are needed, not {}", addresses.len()))
}

/// A folder for servers. It and they are gone when this process ends, however it ends.
pub struct Site {
    pub folder: PathBuf,
    pub certificates: Certificates,
    pub tuning: Tuning,
    janitor: Janitor,
}

impl Site {
    pub fn create(parent: &Path, certificates: Certificates, tuning: &Tuning) -> Result<Self> {
        std::fs::create_dir_all(parent).with_context(|| format!("cannot create {}", parent.display()))?;
        let folder = parent.canonicalize()?.join(format!("servers-{}", std::process::id()));
        std::fs::create_dir(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let janitor = Janitor::start(&[&folder])?;
        Ok(Self { folder, certificates, tuning: tuning.clone(), janitor })
    }

    pub fn program(&self, name: &str) -> Result<OsString> {
        let Some(folder) = &self.tuning.programs else { return Ok(name.into()) };
        Ok(std::path::absolute(folder.join(name))?.into())
    }

    /// Runs a program, the first word, to its end. A failure carries what it printed.
    pub fn run(&self, words: &[OsString]) -> Result<String> {
        let mut command = Command::new(&words[0]);
        let output =
            command.args(&words[1..]).current_dir(&self.folder).process_group(self.janitor.group()).output();
        let output = output.with_context(|| format!("cannot run {}: see --programs", words[0].display()))?;
        ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }

    pub fn spawn(&self, name: &str, words: &[OsString]) -> Result<Server> {
        let log = self.folder.join(format!("{name}.log"));
        let mut process =
            Process::new(words[0].clone().into(), words[1..].to_vec(), log, self.janitor.group());
        process.start()?;
        Ok(Server { process, stop: None })
    }
}

/// Stops when dropped.
pub struct Server {
    pub process: Process,
    /// For a server that leaves something behind when it is killed.
    pub stop: Option<Command>,
}

impl Server {
    /// Waits for the server to exit by itself, and says what it logged last.
    pub async fn failure(&mut self) -> anyhow::Error {
        while self.process.is_alive() {
            tokio::time::sleep(POLL).await;
        }
        let log = std::fs::read_to_string(&self.process.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        anyhow!("a server stopped:\n{}", lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n"))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // If this fails, dropping the process kills it.
        drop(self.stop.as_mut().map(Command::output));
    }
}

/// Awaits `work`, unless one of `servers` stops first.
pub async fn while_running<T>(servers: &mut [Server], work: impl Future<Output = Result<T>>) -> Result<T> {
    if servers.is_empty() {
        return work.await;
    }
    let failures =
        futures_util::future::select_all(servers.iter_mut().map(|server| Box::pin(server.failure())));
    tokio::select! {
        result = work => result,
        (failure, ..) = failures => Err(failure),
    }
}

pub async fn wait_until<T>(what: &str, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Err(_) if start.elapsed() < START_PATIENCE => tokio::time::sleep(POLL).await,
            result => return result.with_context(|| format!("gave up waiting for {what}")),
        }
    }
}
