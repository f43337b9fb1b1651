//! Five replica processes and the simulated chain on loopback, with faults that come from outside them.

mod bundles;
mod janitor;
mod machine;
mod network;
mod ports;
mod process;

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::ScriptBuf;
use client::{ClientConfig, Operator};
use parking_lot::Mutex;
use quorum::Trust;
use simchain::Control;
use trace::{Op, Party, REPLICAS};
use wire::{ClusterFile, Member};

pub use self::{bundles::fee_script, janitor::Janitor, ports::Ports, process::Process};
use self::{
    machine::Machine,
    network::{Host, Network},
};
use crate::{poll_until, wallet};

/// A start takes well under a second. This allows for a loaded machine with a slow disk.
const START_PATIENCE: Duration = Duration::from_secs(90);

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `quorumwatch` program.
    pub binary: PathBuf,
    /// Gets `logs/`, which stays, and `cluster/` with the bundles and the replicas' disks.
    pub folder: PathBuf,
    /// The fee wallet starts with the reserve recommended for this many channels.
    pub channels: u32,
    /// Puts proxies between the replicas and the client, which `partition` needs.
    pub partitions: bool,
    /// Puts proxies between the replicas and the chain, which `chain_off` needs.
    pub chain_cuts: bool,
    /// For the cluster file.
    pub exclude_after: Option<Duration>,
    pub limits: policy::Limits,
    /// Leaves `cluster/` behind.
    pub keep: bool,
}

impl ClusterOptions {
    pub fn new(binary: impl Into<PathBuf>, folder: impl Into<PathBuf>) -> Self {
        let (binary, folder) = (binary.into(), folder.into());
        Self {
            binary,
            folder,
            channels: 100,
            partitions: false,
            chain_cuts: false,
            exclude_after: None,
            limits: policy::Limits::default(),
            keep: false,
        }
    }
}

/// A running cluster. It stops when dropped, and when this process ends in any way.
///
/// Every method blocks. In async code, call [`start`](Self::start) and the chain from a blocking thread.
pub struct Cluster {
    machines: [Mutex<Machine>; REPLICAS],
    chain_process: Mutex<Process>,
    janitor: Mutex<Option<Janitor>>,
    network: Option<Network>,
    _ports: Ports,
    options: ClusterOptions,
    home: PathBuf,
    layout: ClusterFile,
    fee_script: ScriptBuf,
    chain: Control,
    observer: Operator,
}

impl Cluster {
    /// Returns once all five replicas are trusted and follow the chain.
    pub fn start(options: &ClusterOptions) -> Result<Self> {
        let folder = std::path::absolute(&options.folder)?;
        let (home, logs) = (folder.join("cluster"), folder.join("logs"));
        fs::create_dir_all(&logs).with_context(|| format!("creating {}", logs.display()))?;
        ensure!(!home.exists(), "{} already exists: remove it, or choose another folder", home.display());
        let memory = PathBuf::from(format!("/dev/shm/quorumwatch-lab-{:016x}", rand::random::<u64>()));
        let janitor = Janitor::start(&[memory.as_path(), &home][..if options.keep { 1 } else { 2 }])?;

        let mut ports = Ports::default();
        let chain_address = ports.reserve()?;
        let mut layout = bundles::layout(&mut ports, chain_address, &memory)?;
        (layout.exclude_after, layout.limits) = (options.exclude_after, options.limits);
        wire::provision(&layout, &home)?;
        // Loaded before the bundles point at the proxies, so that it sees through every partition.
        let observer = ClientConfig::load(&home.join(Member::Operator.to_string()))?;
        let network = (options.partitions || options.chain_cuts).then(Network::new).transpose()?;
        if let Some(network) = &network {
            bundles::route(&home, &layout, chain_address, network, options)?;
        }

        let process = |name: &str, arguments: [OsString; 3]| {
            let log = logs.join(format!("{name}.log"));
            // A log left by an earlier run would mislead.
            let _ = fs::remove_file(&log);
            Process::new(options.binary.clone(), arguments.into(), log, janitor.group())
        };
        let chain_process =
            process("chain", ["chain".into(), "--listen".into(), chain_address.to_string().into()]);
        let machines = std::array::from_fn(|index| {
            let name = Member::Replica(index as u8).to_string();
            let bundle = home.join(&name);
            Mutex::new(Machine {
                data: bundle.join(bundles::DATA),
                witness: memory.join(&name),
                durable_witness: layout.replicas[index].durable_witness_in(&bundle),
                snapshot: home.join("snapshots").join(&name),
                process: process(&name, ["replica".into(), "--dir".into(), bundle.into()]),
            })
        });
        let cluster = Self {
            machines,
            chain_process: Mutex::new(chain_process),
            janitor: Mutex::new(Some(janitor)),
            network,
            _ports: ports,
            options: options.clone(),
            fee_script: bundles::fee_script(&home)?,
            chain: Control::new(&layout.chain.url)?,
            observer: Operator::start(&observer)?,
            home,
            layout,
        };
        cluster.boot()?;
        Ok(cluster)
    }

    fn boot(&self) -> Result<()> {
        self.chain_process.lock().start()?;
        self.wait_for("the chain to answer", || self.chain.tip().is_ok())?;
        wallet::endow(&self.chain, &self.fee_script, self.options.channels)?;
        self.machines.iter().try_for_each(|machine| machine.lock().process.start())?;
        self.wait_for("the cluster to be bootstrapped", || {
            pollster::block_on(self.observer.bootstrap()).is_ok()
        })?;
        self.wait_for("all five replicas to be trusted and to see their fee coins", || {
            is_ready(&self.observer)
        })
    }

    fn wait_for(&self, what: &str, mut is_ready: impl FnMut() -> bool) -> Result<()> {
        let in_time = poll_until(START_PATIENCE, || !self.crashes().is_empty() || is_ready());
        if let Some(crash) = self.crashes().first() {
            bail!("{crash}");
        }
        let logs = self.options.folder.join("logs");
        ensure!(in_time, "waited {} s for {what}; see {}", START_PATIENCE.as_secs(), logs.display());
        Ok(())
    }

    pub fn bundle(&self, member: Member) -> PathBuf {
        self.home.join(member.to_string())
    }

    /// What a [`client::Writer`] connects with.
    pub fn node(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::load(&self.bundle(Member::Node))?)
    }

    /// An operator that no partition cuts off.
    pub fn observer(&self) -> &Operator {
        &self.observer
    }

    /// The real addresses, behind any proxies.
    pub fn layout(&self) -> &ClusterFile {
        &self.layout
    }

    pub fn fee_script(&self) -> &ScriptBuf {
        &self.fee_script
    }

    pub fn chain(&self) -> &Control {
        &self.chain
    }

    /// Makes one of a trace's faults, and returns once it is in effect.
    pub fn apply(&self, fault: &Op) -> Result<()> {
        let machine = |replica: u8| {
            self.machines.get(usize::from(replica)).map(Mutex::lock).context("replicas are numbered 0 to 4")
        };
        let network = |proxied: bool| {
            self.network.as_ref().filter(|_| proxied).context("the cluster has no proxies for this fault")
        };
        match *fault {
            Op::Kill { replica } => machine(replica)?.process.kill(),
            Op::Start { replica } => machine(replica)?.process.start()?,
            Op::PowerOff { replica } => machine(replica)?.power_off()?,
            Op::Pause { replica } => machine(replica)?.process.pause()?,
            Op::Resume { replica } => machine(replica)?.process.resume()?,
            Op::Snapshot { replica, store_only } => machine(replica)?.snapshot(store_only)?,
            Op::Restore { replica } => machine(replica)?.restore()?,
            Op::Wipe { replica } => machine(replica)?.wipe()?,
            Op::Partition { ref sides, one_way } => {
                let sides: Vec<_> = sides.iter().map(|side| side.iter().map(host).collect()).collect();
                network(self.options.partitions)?.partition(&sides, one_way);
            }
            Op::Heal => self.network.iter().for_each(|network| network.partition(&[], false)),
            Op::ChainOff { replica } => network(self.options.chain_cuts)?.connect_to_chain(replica, false),
            Op::ChainOn { replica } => {
                self.network.iter().for_each(|network| network.connect_to_chain(replica, true));
            }
            _ => bail!("{fault:?} is not a fault of the cluster"),
        }
        Ok(())
    }

    /// What a replica has used so far, over all of its lives.
    pub fn usage(&self, replica: u8) -> trace::record::Usage {
        let mut machine = self.machines[usize::from(replica)].lock();
        let (usage, data) = (machine.process.usage(), machine.data.clone());
        // Walking the disk must not hold up a fault.
        drop(machine);
        trace::record::Usage {
            cpu_s: usage.cpu.as_secs_f64(),
            rss_max_mib: usage.rss_max_bytes as f64 / f64::from(1 << 20),
            disk_bytes: machine::disk_bytes(&data),
        }
    }

    /// The CPU time that all replicas have used so far.
    pub fn cpu_s(&self) -> f64 {
        self.machines.iter().map(|machine| machine.lock().process.usage().cpu.as_secs_f64()).sum()
    }

    /// A sentence for each time that a process ended without being told to.
    pub fn crashes(&self) -> Vec<String> {
        let mut crashes = describe_crashes(&mut self.chain_process.lock());
        for machine in &self.machines {
            crashes.extend(describe_crashes(&mut machine.lock().process));
        }
        crashes
    }

    /// Ends every process and removes the cluster's folders, even while other threads still hold it.
    pub fn stop(&self) {
        let mut janitor = self.janitor.lock();
        self.machines.iter().for_each(|machine| machine.lock().process.kill());
        self.chain_process.lock().kill();
        *janitor = None;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Whether all five replicas are trusted and see their fee coins.
pub fn is_ready(operator: &Operator) -> bool {
    (0..REPLICAS as u8).all(|replica| {
        let status = operator.status_of(replica).wait();
        status.is_ok_and(|status| status.trust == Trust::Trusted && status.chain.fee_coins > 0)
    })
}

fn host(party: &Party) -> Host {
    match *party {
        Party::Replica(replica) => Host::Replica(replica),
        Party::Client => Host::Client,
    }
}

fn describe_crashes(process: &mut Process) -> Vec<String> {
    let log = process.log.clone();
    let name = log.file_stem().map(Path::new).unwrap_or(&log).display();
    let describe = |status| format!("{name} ended by itself ({status}); see {}", log.display());
    process.crashes().iter().map(describe).collect()
}
