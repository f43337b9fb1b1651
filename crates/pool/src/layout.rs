//! The pool file: its machines, its cells and which hosts may hold each. Every bundle has a copy. It holds no secret.

use std::{
    collections::BTreeSet,
    fmt::Display,
    net::IpAddr,
    num::{NonZeroU8, NonZeroU16, NonZeroU32},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use wire::{ChainEntry, ClusterFile, HostPort, REPLICAS, ReplicaEntry};

use crate::Name;

pub const LAYOUT_FILE: &str = "pool.toml";
/// Says which machine a bundle is for.
pub(crate) const NAME_FILE: &str = "name";
const VERSION: u32 = 1;
const PORTS_PER_CELL: usize = 2 * REPLICAS;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    pub version: u32,
    #[serde(default = "seconds::<600>")]
    pub repair_after_s: f64,
    #[serde(default = "seconds::<86_400>")]
    pub keep_old_stores_s: f64,
    /// The top of each new cell's cluster file.
    pub settings: toml::Table,
    #[serde(rename = "slot")]
    pub slots: Vec<Slot>,
    #[serde(rename = "control")]
    pub controls: Vec<Control>,
    #[serde(rename = "host")]
    pub hosts: Vec<Host>,
    #[serde(rename = "cell", default, skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<Cell>,
}

/// What the same replica of every cell has, wherever it runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slot {
    pub zone: Name,
    pub chain: ChainEntry,
}

/// A machine with a member of etcd and a placer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Control {
    pub address: String,
    #[serde(default = "number::<2379>")]
    pub port: NonZeroU16,
    #[serde(default = "number::<2380>")]
    pub peer_port: NonZeroU16,
    #[serde(default = "number::<2381>")]
    pub metrics_port: NonZeroU16,
    #[serde(default = "etcd_data")]
    pub data: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    pub name: Name,
    pub zone: Name,
    /// The name or IP address that others dial.
    pub address: String,
    pub listen: Option<IpAddr>,
    #[serde(default = "number::<9800>")]
    pub first_port: NonZeroU16,
    #[serde(default = "number::<8>")]
    pub max_replicas: NonZeroU16,
    pub workers: Option<NonZeroU8>,
    /// For each replica. Defaults to an equal part of the disk for `max_replicas`.
    pub disk_budget_mib: Option<NonZeroU32>,
    #[serde(default = "data")]
    pub data: PathBuf,
    #[serde(default = "witness")]
    pub witness: PathBuf,
    pub durable_witness: PathBuf,
    /// Gets a file for each replica. Without it they share the agent's standard error.
    pub logs: Option<PathBuf>,
    #[serde(default = "command")]
    pub command: Vec<String>,
    /// In place of the controls' addresses, as across NAT.
    pub etcd: Option<Vec<HostPort>>,
    /// Its own Bitcoin node, in place of each slot's.
    pub chain: Option<ChainEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cell {
    pub name: Name,
    /// Decides its ports.
    pub number: u16,
    /// Where each slot's generation 0 ran.
    pub first: [Name; REPLICAS],
    /// Every host that has been given its seed.
    pub hosts: BTreeSet<Name>,
}

fn seconds<const N: u32>() -> f64 {
    N.into()
}

fn number<const N: u16>() -> NonZeroU16 {
    const { NonZeroU16::new(N).unwrap() }
}

fn etcd_data() -> PathBuf {
    "/var/lib/quorumwatch-etcd".into()
}

fn data() -> PathBuf {
    "/var/lib/quorumwatch/pool".into()
}

fn witness() -> PathBuf {
    "/run/quorumwatch/pool".into()
}

fn command() -> Vec<String> {
    vec!["/usr/local/bin/quorumwatch-server".to_owned()]
}

impl Layout {
    pub fn load(path: &Path) -> Result<Self> {
        let layout: Self = read_toml(path)?;
        layout.check().with_context(|| path.display().to_string())?;
        Ok(layout)
    }

    /// A machine's copy, and that machine's name.
    pub(crate) fn of_machine(bundle: &Path) -> Result<(Self, Name)> {
        Ok((Self::load(&bundle.join(LAYOUT_FILE))?, wire::read_text(&bundle.join(NAME_FILE))?.parse()?))
    }

    pub fn host(&self, name: &Name) -> Result<&Host> {
        self.hosts
            .iter()
            .find(|host| host.name == *name)
            .with_context(|| format!("the pool has no host {name}"))
    }

    pub fn cell(&self, name: &Name) -> Result<&Cell> {
        self.cells
            .iter()
            .find(|cell| cell.name == *name)
            .with_context(|| format!("the pool has no cell {name}"))
    }

    pub fn zones(&self) -> BTreeSet<&Name> {
        self.slots.iter().map(|slot| &slot.zone).collect()
    }

    pub fn named_controls(&self) -> impl Iterator<Item = (Name, &Control)> {
        (0..).map(|index| format!("control{index}").parse().expect("it is a name")).zip(&self.controls)
    }

    /// A new cell's, but for its addresses. Fails if a replica on any host would refuse its own.
    pub fn cluster_file(&self) -> Result<ClusterFile> {
        let file = self.cluster_file_with(&self.slots[0].chain)?;
        for host in &self.hosts {
            let own = host.chain.as_ref().map(|chain| self.cluster_file_with(chain));
            own.transpose().with_context(|| format!("host {}", host.name))?;
        }
        Ok(file)
    }

    fn cluster_file_with(&self, chain: &ChainEntry) -> Result<ClusterFile> {
        let replicas = (1..).zip(&self.slots).map(|(port, slot)| ReplicaEntry {
            chain: Some(slot.chain.clone()),
            ..ReplicaEntry::new(at("localhost", port), slot.zone.to_string())
        });
        let mut table = self.settings.clone();
        let (chain, replicas) =
            (toml::Value::try_from(chain)?, toml::Value::try_from(Vec::from_iter(replicas))?);
        for (key, value) in [("version", 1.into()), ("chain", chain), ("replica", replicas)] {
            ensure!(
                table.insert(key.into(), value).is_none(),
                "settings takes no `{key}`, which the pool sets itself"
            );
        }
        // The line that a refusal names is in no file of the operator's.
        let refusal = |cause: String| anyhow!("{}", cause.split_once(": ").map_or(&*cause, |(_, why)| why));
        table.to_string().parse().map_err(refusal)
    }

    pub(crate) fn etcd_members(&self) -> Vec<HostPort> {
        self.controls.iter().map(|control| at(&control.address, control.port.get())).collect()
    }

    /// Agents report too seldom for less than 2 s to mean anything.
    pub(crate) fn repair_after(&self) -> Duration {
        Duration::from_secs_f64(self.repair_after_s.max(2.0))
    }

    /// Four or five of an agent's reports. All the hosts of a zone that fails are silent before the first is lost.
    pub fn silent_after(&self) -> Duration {
        (self.repair_after() * 2 / 3).min(Duration::from_secs(4))
    }

    pub(crate) fn keep_old_stores(&self) -> Duration {
        Duration::from_secs_f64(self.keep_old_stores_s)
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.version == VERSION, "this build reads version {VERSION}, not {}", self.version);
        for (key, time) in
            [("repair_after_s", self.repair_after_s), ("keep_old_stores_s", self.keep_old_stores_s)]
        {
            ensure!((0.0..1e9).contains(&time), "{key} is a number of seconds, from 0 to a billion");
        }
        ensure!(
            self.slots.len() == REPLICAS,
            "a pool has {REPLICAS} [[slot]] tables, not {}",
            self.slots.len()
        );
        ensure!(!self.controls.is_empty(), "a pool needs a [[control]] table");
        self.controls.iter().try_for_each(|control| check_address(&control.address))?;
        for host in &self.hosts {
            self.check_host(host).with_context(|| format!("host {}", host.name))?;
        }
        distinct("two controls are at", self.etcd_members().iter().map(HostPort::as_str))?;
        distinct("two hosts are named", self.hosts.iter().map(|host| &host.name))?;
        distinct("two cells are named", self.cells.iter().map(|cell| &cell.name))?;
        distinct("two cells have the number", self.cells.iter().map(|cell| cell.number))?;
        // No host holds two slots of a cell, so then no two slots share a node.
        let own = self.hosts.iter().filter_map(|host| host.chain.as_ref());
        let nodes = self.slots.iter().map(|slot| &slot.chain).chain(own).filter_map(remote_node);
        distinct("two slots of a cell could share the Bitcoin node", nodes)?;
        let mut named = self.cells.iter().flat_map(|cell| cell.first.iter().chain(&cell.hosts));
        named.try_for_each(|name| self.host(name).map(drop))
    }

    fn check_host(&self, host: &Host) -> Result<()> {
        ensure!(self.zones().contains(&host.zone), "no [[slot]] is in its zone, {}", host.zone);
        check_address(&host.address)?;
        let cells = self.cells.iter().map(|cell| usize::from(cell.number) + 1).max().unwrap_or(1);
        let (first, ports) = (host.first_port.get(), PORTS_PER_CELL * cells);
        ensure!(usize::from(first) + ports <= 1 << 16, "first_port leaves no room for {ports} ports");
        for other in
            self.hosts.iter().filter(|other| other.name != host.name && other.address == host.address)
        {
            let apart = usize::from(first.abs_diff(other.first_port.get()));
            ensure!(apart >= ports, "it has the address and ports of {}", other.name);
        }
        let folders = [&host.data, &host.witness, &host.durable_witness];
        let program = Path::new(host.command.first().context("its command is empty")?);
        for path in folders.into_iter().chain(&host.logs).map(PathBuf::as_path).chain([program]) {
            ensure!(path.is_absolute(), "{path:?} is not an absolute path");
        }
        ensure!(host.etcd.as_ref().is_none_or(|members| !members.is_empty()), "its list `etcd` is empty");
        distinct("two of its folders are", folders.map(|folder| folder.display().to_string()))
    }
}

impl Host {
    pub(crate) fn ip_to_bind(&self) -> IpAddr {
        self.listen.unwrap_or_else(|| to_bind(&self.address))
    }

    /// Reads the keys of one `[[host]]` table.
    pub fn load(path: &Path) -> Result<Self> {
        read_toml(path)
    }

    /// Where it would serve that slot.
    pub fn address_of(&self, cell: &Cell, slot: usize) -> HostPort {
        at(&self.address, self.port_of(cell, slot))
    }

    pub fn metrics_of(&self, cell: &Cell, slot: usize) -> HostPort {
        at(&self.address, self.metrics_port_of(cell, slot))
    }

    pub(crate) fn port_of(&self, cell: &Cell, slot: usize) -> u16 {
        self.first_port.get() + (PORTS_PER_CELL * usize::from(cell.number) + slot) as u16
    }

    pub(crate) fn metrics_port_of(&self, cell: &Cell, slot: usize) -> u16 {
        self.port_of(cell, slot) + REPLICAS as u16
    }
}

/// What a machine with this address listens on. A name cannot be bound.
pub(crate) fn to_bind(address: &str) -> IpAddr {
    address.trim_matches(['[', ']']).parse().unwrap_or(IpAddr::from([0; 4]))
}

fn at(address: &str, port: u16) -> HostPort {
    format!("{address}:{port}").parse().expect("the layout was checked")
}

fn check_address(address: &str) -> Result<()> {
    match url::Host::parse(address) {
        Ok(url::Host::Domain(_)) => Ok(()),
        Ok(_) if !to_bind(address).is_unspecified() => Ok(()),
        _ => bail!("{address:?} is not a name or an IP address that others can dial, with no port"),
    }
}

/// `None` for a node on loopback, which is another on each host.
fn remote_node(chain: &ChainEntry) -> Option<String> {
    let url = url::Url::parse(&chain.url).ok()?;
    let host = url.host_str().filter(|host| *host != "localhost" && !to_bind(host).is_loopback())?;
    Some(format!("{host}:{}", url.port_or_known_default()?))
}

fn distinct<T: Ord + Display>(complaint: &str, items: impl IntoIterator<Item = T>) -> Result<()> {
    let mut seen = BTreeSet::new();
    items.into_iter().find_map(|item| seen.replace(item)).map_or(Ok(()), |twice| bail!("{complaint} {twice}"))
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = wire::read_text(path)?;
    // The parser's own rendering quotes the line, which could hold a password typed in by mistake.
    toml::from_str(&text).map_err(|error| {
        let cause = wire::at_line(&text, error.span().map_or(0, |span| span.start), error.message());
        anyhow!("{}: {cause}", path.display())
    })
}
