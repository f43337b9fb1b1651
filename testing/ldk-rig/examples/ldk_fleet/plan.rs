//! Who runs where. Every machine gets the same folder, and takes its share from it.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::NonZeroU8,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bitcoin::{Address, Network, ScriptBuf, WPubkeyHash, hashes::Hash};
use clap::{Args, value_parser};
use ldk_rig::tcp::node::Name;
use serde::{Deserialize, Serialize};
use signer::{Seed, Signer};
use trace::REPLICAS;
use wire::{ClusterFile, Member};

use crate::samples;

pub const ROUTER: Name = 0;
/// LDK searches all of a peer's channels for each forward, so no peer gets very many.
const CHANNELS_PER_PEER: u16 = 50;
const PLAN_FILE: &str = "plan.json";

#[derive(Args, Clone, Copy)]
pub struct Size {
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=1000))]
    pub routers: u16,
    /// Of each router. LDK has no aliases for more on a young chain
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u16).range(2..=2000))]
    pub channels: u16,
    /// Give each router a cluster and a chain of its own
    #[arg(long)]
    pub cluster_each: bool,
    /// Of each replica [default: a replica's own, or 2 with --cluster-each]
    #[arg(long)]
    pub workers: Option<NonZeroU8>,
}

#[derive(Args)]
pub struct Machines {
    /// The five addresses, with commas between them, in the zones a, a, b, b and c
    #[arg(long, required = true, value_delimiter = ',')]
    replicas: Vec<IpAddr>,
    /// The addresses of the peers' machines
    #[arg(long, required = true, value_delimiter = ',')]
    peers: Vec<IpAddr>,
    /// Nobody dials a router, so their number is enough
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    router_machines: u16,
    /// Each router takes about 30 ports from here on
    #[arg(long, default_value_t = 10_000)]
    first_port: u16,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    #[serde(skip)]
    pub dir: PathBuf,
    /// Tells this run's witnesses from another's.
    id: u64,
    pub channels: u16,
    /// Router `r` uses cluster `r % clusters`, and its chain.
    pub clusters: usize,
    pub router_machines: usize,
    pub peer_machines: usize,
    pub routers: Vec<Surroundings>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Surroundings {
    pub chain: SocketAddr,
    /// They are named from 1 on.
    pub peers: Vec<SocketAddr>,
}

impl Surroundings {
    pub fn chain_url(&self) -> String {
        format!("http://{}", self.chain)
    }
}

/// A machine may be dialled at an address that is not on any of its interfaces.
pub fn to_bind(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        ip if ip.is_loopback() => address,
        IpAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        IpAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
    }
}

/// Nobody has its key: what arrives there is only counted.
pub fn sweep_script() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"the fleet's operator"))
}

impl Plan {
    pub fn local(dir: &Path, size: Size, ports: &mut lab::Ports) -> Result<Self> {
        let here = IpAddr::from(Ipv4Addr::LOCALHOST);
        let machines =
            Machines { replicas: vec![here; REPLICAS], peers: vec![here], router_machines: 1, first_port: 0 };
        Self::make(dir, size, &machines, |_| Ok(ports.reserve()?))
    }

    pub fn spread(dir: &Path, size: Size, machines: &Machines) -> Result<Self> {
        let mut ports = machines.first_port..=u16::MAX;
        Self::make(dir, size, machines, |ip| {
            Ok((ip, ports.next().context("--first-port is too high")?).into())
        })
    }

    fn make(
        dir: &Path,
        size: Size,
        machines: &Machines,
        mut place: impl FnMut(IpAddr) -> Result<SocketAddr>,
    ) -> Result<Self> {
        ensure!(machines.replicas.len() == REPLICAS, "--replicas needs {REPLICAS} addresses");
        let mut plan = Self {
            dir: dir.to_owned(),
            id: rand::random(),
            channels: size.channels,
            clusters: if size.cluster_each { size.routers.into() } else { 1 },
            router_machines: machines.router_machines.into(),
            peer_machines: machines.peers.len(),
            routers: Vec::new(),
        };
        for (number, &ip) in (0..size.routers.into()).zip(machines.peers.iter().cycle()) {
            let peers = (0..(size.channels / CHANNELS_PER_PEER).max(2)).map(|_| place(ip));
            let peers = peers.collect::<Result<_>>()?;
            if let Member::AddedNode(name) = plan.node(number) {
                wire::add_node(&plan.cluster(number), name)?;
                plan.routers.push(Surroundings { peers, chain: plan.routers[0].chain });
                continue;
            }
            let surroundings = Surroundings { peers, chain: place(ip)? };
            let addresses = machines.replicas.iter().map(|ip| place(*ip)).collect::<Result<Vec<_>>>()?;
            let sweep = Address::from_script(&sweep_script(), Network::Regtest)?;
            let mut layout =
                ClusterFile::regtest(addresses[..].try_into()?, &surroundings.chain_url(), sweep);
            for (index, (replica, address)) in layout.replicas.iter_mut().zip(addresses).enumerate() {
                replica.listen = Some(to_bind(address));
                replica.metrics = Some(place(Ipv4Addr::LOCALHOST.into())?);
                replica.witness = Some(plan.witnesses().join(format!("{number}-{index}")));
                replica.workers = size.workers.or(NonZeroU8::new(2).filter(|_| size.cluster_each));
            }
            wire::provision(&layout, &plan.cluster(number))?;
            plan.routers.push(surroundings);
        }
        let clusters = Vec::from_iter((0..plan.clusters).map(|router| plan.cluster(router)));
        wire::make_siblings(&clusters, |seed| {
            Signer::new(&Seed(seed.0), 0, sweep_script()).fee_script().into()
        })?;
        fs::write(dir.join(PLAN_FILE), serde_json::to_vec(&plan)?)?;
        Ok(plan)
    }

    /// Reads the plan, and sends this process's samples to its folder.
    pub fn enter(dir: &Path) -> Result<Self> {
        let path = dir.join(PLAN_FILE);
        let bytes = fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        let plan = Self { dir: std::path::absolute(dir)?, ..serde_json::from_slice(&bytes)? };
        samples::write_to(&plan.samples())?;
        Ok(plan)
    }

    /// The routers that fall to one of `machines`.
    pub fn share(&self, machine: usize, machines: usize) -> Result<impl Iterator<Item = usize> + use<>> {
        ensure!(machine < machines, "the plan has {machines} such machines, counted from 0");
        Ok((machine..self.routers.len()).step_by(machines))
    }

    pub fn cluster(&self, router: usize) -> PathBuf {
        self.dir.join(format!("cluster{}", router % self.clusters))
    }

    pub fn node(&self, router: usize) -> Member {
        match router < self.clusters {
            true => Member::Node,
            false => Member::AddedNode(format!("router{router}").parse().expect("it is a valid name")),
        }
    }

    pub fn bundle(&self, router: usize, member: Member) -> PathBuf {
        self.cluster(router).join(member.to_string())
    }

    pub fn samples(&self) -> PathBuf {
        self.dir.join("samples")
    }

    pub fn witnesses(&self) -> PathBuf {
        format!("/dev/shm/quorumwatch-fleet-{:016x}", self.id).into()
    }
}
