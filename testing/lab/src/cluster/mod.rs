//! Five replica processes and the simulated chain on loopback, with faults that come from outside them.

pub(crate) mod bundles;
mod janitor;
pub(crate) mod machine;
mod marks;
pub(crate) mod network;
mod ports;
pub(crate) mod process;
pub(crate) mod site;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use bitcoin::ScriptBuf;
use client::{ClientConfig, Operator};
use parking_lot::Mutex;
use quorum::Trust;
use simchain::Control;
use trace::{Op, REPLICAS, record::Usage};
use wire::{ClusterFile, Member, NodeName};

pub use self::{bundles::fee_script, janitor::Janitor, ports::Ports, process::Process};
use self::{
    machine::{Disks, Machine},
    marks::Mark,
    network::{Host, Network},
    site::Site,
};
use crate::{Rig, Struck, wallet};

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
    /// [`Cluster::node`] is then added under this name, and the observer looks at its channels.
    pub added_node: Option<NodeName>,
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
            added_node: None,
            keep: false,
        }
    }
}

/// A running cluster. It stops when dropped, and when this process ends in any way.
///
/// Every method blocks. In async code, call [`start`](Self::start) and the chain from a blocking thread.
pub struct Cluster {
    machines: [Mutex<Machine>; REPLICAS],
    site: Site,
    network: Option<Network>,
    _ports: Ports,
    options: ClusterOptions,
    layout: ClusterFile,
    fee_script: ScriptBuf,
    observer: Operator,
}

impl Cluster {
    /// Returns once all five replicas are trusted and follow the chain.
    pub fn start(options: &ClusterOptions) -> Result<Self> {
        let (site, mut ports) = (Site::start(options)?, Ports::default());
        let Site { home, memory, .. } = &site;
        let mut layout = bundles::layout(&mut ports, site.chain_address, memory)?;
        (layout.exclude_after, layout.limits) = (options.exclude_after, options.limits);
        wire::provision(&layout, home)?;
        // Loaded before the bundles point at the proxies, so that it sees through every partition.
        let observer = ClientConfig::load(&home.join(Member::Operator.to_string()))?;
        let network = (options.partitions || options.chain_cuts).then(Network::new).transpose()?;
        if let Some(network) = &network {
            bundles::route(home, &layout, site.chain_address, network, options)?;
        }

        let mut observer = Operator::start(&observer)?;
        if let Some(name) = options.added_node {
            wire::add_node(home, name)?;
            observer = observer.of_node(name.id());
        }

        let machines = std::array::from_fn(|index| {
            let name = Member::Replica(index as u8).to_string();
            let bundle = home.join(&name);
            let disks = Disks {
                data: bundle.join(bundles::DATA),
                witness: memory.join(&name),
                durable_witness: layout.replicas[index].durable_witness_in(&bundle),
                snapshot: home.join("snapshots").join(&name),
            };
            Mutex::new(Machine {
                disks,
                mark: Mark { folder: home.join("marks"), slot: index as u8 },
                process: site.process(&name, &options.binary, &[&"replica", &"--dir", &bundle]),
            })
        });
        let cluster = Self {
            machines,
            network,
            _ports: ports,
            options: options.clone(),
            fee_script: bundles::fee_script(home)?,
            observer,
            site,
            layout,
        };
        cluster.boot()?;
        Ok(cluster)
    }

    fn boot(&self) -> Result<()> {
        wallet::endow(self.chain(), &self.fee_script, self.options.channels)?;
        self.machines.iter().try_for_each(|machine| machine.lock().process.start())?;
        self.site.wait_for(
            "the cluster to be bootstrapped",
            || self.crashes(),
            || pollster::block_on(self.observer.bootstrap()).is_ok(),
        )?;
        self.site.wait_for(
            "all five replicas to be trusted and to see their fee coins",
            || self.crashes(),
            || is_ready(&self.observer),
        )
    }

    pub fn bundle(&self, member: Member) -> PathBuf {
        self.site.home.join(member.to_string())
    }

    /// What a [`client::Writer`] connects with.
    pub fn node(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::load(&self.node_bundle())?)
    }

    pub fn node_bundle(&self) -> PathBuf {
        let added = self.options.added_node.map(|name| self.site.home.join(name.as_str()));
        added.unwrap_or_else(|| self.bundle(Member::Node))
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
        &self.site.chain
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
            Op::Restore { replica } => machine(replica)?.stopped_disks()?.restore()?,
            Op::Wipe { replica } => machine(replica)?.stopped_disks()?.wipe()?,
            Op::Partition { ref sides, one_way } => {
                network(self.options.partitions)?.partition(sides, one_way);
            }
            Op::Heal => self.network.iter().for_each(|network| network.partition(&[], false)),
            Op::ChainOff { replica } => {
                network(self.options.chain_cuts)?.connect_to_chain(Host::Replica(replica), false)
            }
            Op::ChainOn { replica } => {
                self.network
                    .iter()
                    .for_each(|network| network.connect_to_chain(Host::Replica(replica), true));
            }
            _ => bail!("{fault:?} is not a fault of the cluster"),
        }
        Ok(())
    }

    /// What a replica has used so far, over all of its lives.
    pub fn usage(&self, replica: u8) -> Usage {
        let mut machine = self.machines[usize::from(replica)].lock();
        let (usage, data) = (machine.process.usage(), machine.disks.data.clone());
        // Walking the disk must not hold up a fault.
        drop(machine);
        usage.with_disk(&data)
    }

    /// A sentence for each time that a process ended without being told to.
    pub fn crashes(&self) -> Vec<String> {
        let of_replicas = self.machines.iter().flat_map(|machine| machine.lock().process.describe_crashes());
        self.site.crashes().into_iter().chain(of_replicas).collect()
    }

    /// Ends every process and removes the cluster's folders, even while other threads still hold it.
    pub fn stop(&self) {
        self.machines.iter().for_each(|machine| machine.lock().process.kill());
        self.site.stop();
    }
}

impl Rig for Cluster {
    fn strike(&self, fault: &Op) -> Result<Struck> {
        let (cell, fault) = fault.in_cell();
        self.apply(fault).map(|()| Struck { process: None, in_cells: vec![(cell, fault.clone())] })
    }

    fn usages(&self) -> Vec<Usage> {
        (0..REPLICAS as u8).map(|replica| self.usage(replica)).collect()
    }

    fn crashes(&self) -> Vec<String> {
        self.crashes()
    }

    fn stop(&self) {
        self.stop();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Whether all five replicas are trusted, have marked, and see their fee coins.
pub fn is_ready(operator: &Operator) -> bool {
    (0..REPLICAS as u8).all(|replica| {
        let status = operator.status_of(replica).wait();
        status.is_ok_and(|status| {
            status.trust == Trust::Trusted
                && status.chain.fee_coins > 0
                && !status.recovery.marks.is_pending()
        })
    })
}
