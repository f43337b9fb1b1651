//! What a local cluster and a local pool both stand on: folders, a janitor and the simulated chain.

use std::{
    ffi::OsStr,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use simchain::Control;

use super::{ClusterOptions, Janitor, Ports, Process, bundles::url};
use crate::poll_until;

/// A start takes well under a second. This allows for a loaded machine with a slow disk.
const START_PATIENCE: Duration = Duration::from_secs(90);

pub struct Site {
    /// For the bundles and the disks.
    pub home: PathBuf,
    pub logs: PathBuf,
    /// For what a power cut erases.
    pub memory: PathBuf,
    pub chain_address: SocketAddr,
    pub chain: Control,
    chain_process: Mutex<Process>,
    group: i32,
    prefix: &'static [&'static str],
    janitor: Mutex<Option<Janitor>>,
    _port: Ports,
}

impl Site {
    /// Returns once the chain answers. Each process is run through the command `prefix`.
    pub fn start(options: &ClusterOptions, prefix: &'static [&'static str]) -> Result<Self> {
        let folder = std::path::absolute(&options.folder)?;
        let (home, logs) = (folder.join("cluster"), folder.join("logs"));
        fs::create_dir_all(&logs).with_context(|| format!("creating {}", logs.display()))?;
        ensure!(!home.exists(), "{} already exists: remove it, or choose another folder", home.display());
        let memory = PathBuf::from(format!("/dev/shm/quorumwatch-lab-{:016x}", rand::random::<u64>()));
        let janitor = Janitor::start(&[memory.as_path(), &home][..if options.keep { 1 } else { 2 }])?;

        let mut port = Ports::default();
        let (chain_address, group) = (port.reserve()?, janitor.group());
        let address = chain_address.to_string();
        let mut chain_process =
            process(&logs, group, prefix, "chain", &options.binary, &[&"chain", &"--listen", &address]);
        chain_process.start()?;
        let site = Self {
            home,
            logs,
            memory,
            chain_address,
            chain: Control::new(&url(chain_address))?,
            chain_process: Mutex::new(chain_process),
            group,
            prefix,
            janitor: Mutex::new(Some(janitor)),
            _port: port,
        };
        site.wait_for("the chain to answer", || site.crashes(), || site.chain.tip().is_ok())?;
        Ok(site)
    }

    /// One that is not started yet.
    pub fn process(&self, name: &str, program: &Path, arguments: &[&dyn AsRef<OsStr>]) -> Process {
        process(&self.logs, self.group, self.prefix, name, program, arguments)
    }

    pub fn wait_for(
        &self,
        what: &str,
        crashes: impl Fn() -> Vec<String>,
        mut is_ready: impl FnMut() -> bool,
    ) -> Result<()> {
        let in_time = poll_until(START_PATIENCE, || !crashes().is_empty() || is_ready());
        if let Some(crash) = crashes().first() {
            bail!("{crash}");
        }
        ensure!(in_time, "waited {} s for {what}; see {}", START_PATIENCE.as_secs(), self.logs.display());
        Ok(())
    }

    pub fn crashes(&self) -> Vec<String> {
        self.chain_process.lock().describe_crashes()
    }

    pub fn stop(&self) {
        let mut janitor = self.janitor.lock();
        self.chain_process.lock().kill();
        *janitor = None;
    }
}

fn process(
    logs: &Path,
    group: i32,
    prefix: &[&str],
    name: &str,
    program: &Path,
    arguments: &[&dyn AsRef<OsStr>],
) -> Process {
    let own = [program.as_os_str()].into_iter().chain(arguments.iter().map(|argument| argument.as_ref()));
    let mut words = Vec::from_iter(prefix.iter().map(OsStr::new).chain(own).map(OsStr::to_owned));
    let log = logs.join(format!("{name}.log"));
    // A log left by an earlier run would mislead.
    let _ = fs::remove_file(&log);
    Process::new(words.remove(0).into(), words, log, group)
}
