//! The cluster file: where the replicas and the chain are. It holds no secret.

use std::{
    collections::BTreeSet,
    fmt,
    net::SocketAddr,
    num::{NonZeroU8, NonZeroU32},
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use bitcoin::{Address, Network, ScriptBuf, address::NetworkUnchecked};
use channel::NodeId;
use policy::{Limits, MassClose};
pub use quorum::REPLICAS;
use quorum::{MAJORITY, MARK_EVERY};
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::{
    BucketUrl, Marks, NodeName,
    files::{ConfigError, InFile, read_text, write_private},
};

const VERSION: u32 = 1;
const PENALTY_BLOCKS: u16 = 3;

/// A cluster's layout. Every bundle has its own copy, and copies may differ in how they reach a replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterFile {
    pub network: Network,
    /// Where the holder's money goes when a channel closes.
    pub sweep_address: Address,
    /// The names of the nodes whose cooperative closes may pay a channel's own close script.
    pub close_script_nodes: BTreeSet<String>,
    /// How long a replica may be absent before the others do without it, if that is not the default.
    pub exclude_after: Option<Duration>,
    /// As written. [`marks_in`](Self::marks_in) says what is in force.
    pub marks: Option<Marks>,
    pub mark_every: Duration,
    /// In AWS's format, and relative to the bundle. Defaults to `bucket-keys`.
    pub bucket_keys_file: Option<PathBuf>,
    /// Where each node keeps a copy of its static backup.
    pub backup: Option<BucketUrl>,
    pub limits: Limits,
    pub mass_close: MassClose,
    pub chain: ChainEntry,
    pub replicas: [ReplicaEntry; REPLICAS],
}

/// Bitcoin Core's JSON-RPC endpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainEntry {
    #[serde(deserialize_with = "http_url")]
    pub url: String,
    /// Defaults to the replica's name, such as `replica3`.
    pub user: Option<String>,
    /// A file on the replica's host, relative to its bundle. Without one, the password is empty.
    pub password_file: Option<PathBuf>,
    /// Core's cookie file, in place of those two.
    pub cookie_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaEntry {
    /// What the others dial.
    pub address: HostPort,
    pub zone: String,
    /// How often the replica had moved when it took that address. It is a claim only in the replica's own file.
    #[serde(default, skip_serializing_if = "is_first_generation")]
    pub generation: u64,
    /// Other addresses that it may move to, which are asked while it is out of reach.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub candidates: Vec<HostPort>,
    /// What the replica binds. Defaults to `address`.
    #[serde(default, deserialize_with = "to_bind")]
    pub listen: Option<SocketAddr>,
    /// Where it serves metrics and health, if anywhere.
    #[serde(default, deserialize_with = "to_bind")]
    pub metrics: Option<SocketAddr>,
    /// Relative to the bundle. Defaults to `data`.
    pub data: Option<PathBuf>,
    /// Must be memory-backed. Defaults to a folder in `/dev/shm`.
    pub witness: Option<PathBuf>,
    /// Relative to the bundle, and on a device that is never backed up. Defaults to `durable-witness`.
    pub durable_witness: Option<PathBuf>,
    /// Off unless set. `store::AfterReboot` says what it gains and risks.
    pub trust_after_reboot: Option<bool>,
    /// Threads that check and sign, if not as many as suit the machine's cores.
    pub workers: Option<NonZeroU8>,
    /// Keeps one core for the I/O thread and one for the flushes, which takes a fifth off the wait at a light load.
    ///
    /// It is off unless the replica has a cgroup partition of 8 cores to itself, since such a thread cannot leave a core
    /// that another program takes. Turn it on where nothing else is busy on its cores. See journal/own-cores.md.
    pub own_cores: Option<bool>,
    /// The most that its store may take, where it shares a disk.
    pub disk_budget_mib: Option<NonZeroU32>,
    /// This replica's own chain endpoint, in place of the cluster's.
    pub chain: Option<ChainEntry>,
}

impl ChainEntry {
    pub fn new(url: impl Into<String>) -> Self {
        Self { url: url.into(), user: None, password_file: None, cookie_file: None }
    }

    pub fn is_on_loopback(&self) -> bool {
        url::Url::parse(&self.url).is_ok_and(|url| url.host_str().is_some_and(crate::marks::is_own))
    }

    fn check(&self) -> Result<(), &'static str> {
        if self.cookie_file.is_some() && (self.user.is_some() || self.password_file.is_some()) {
            return Err("cookie_file takes the place of user and password_file, so set one or the other");
        }
        Ok(())
    }
}

impl ReplicaEntry {
    pub fn new(address: impl Into<HostPort>, zone: impl Into<String>) -> Self {
        let (address, zone) = (address.into(), zone.into());
        Self {
            address,
            zone,
            generation: 0,
            candidates: Vec::new(),
            listen: None,
            metrics: None,
            data: None,
            witness: None,
            durable_witness: None,
            trust_after_reboot: None,
            workers: None,
            own_cores: None,
            disk_budget_mib: None,
            chain: None,
        }
    }

    pub fn data_in(&self, bundle: &Path) -> PathBuf {
        bundle.join(self.data.as_deref().unwrap_or(Path::new("data")))
    }

    pub fn durable_witness_in(&self, bundle: &Path) -> PathBuf {
        bundle.join(self.durable_witness.as_deref().unwrap_or(Path::new("durable-witness")))
    }
}

/// The file as written, with the places of the values that are checked against each other.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    version: Spanned<u32>,
    network: Network,
    sweep_address: Spanned<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    close_script_nodes: Vec<Spanned<String>>,
    exclude_after_s: Option<Spanned<f64>>,
    marks: Option<Marks>,
    mark_every_s: Option<Spanned<f64>>,
    bucket_keys_file: Option<PathBuf>,
    backup: Option<BucketUrl>,
    limits: Option<Spanned<Limits>>,
    mass_close: Option<Spanned<MassClose>>,
    chain: ChainEntry,
    replica: Vec<Spanned<ReplicaEntry>>,
}

impl ClusterFile {
    /// A regtest cluster in zones a, a, b, b and c, with every option at its default.
    pub fn regtest(addresses: [SocketAddr; REPLICAS], chain_url: &str, sweep_address: Address) -> Self {
        let replicas = std::array::from_fn(|i| ReplicaEntry::new(addresses[i], ["a", "a", "b", "b", "c"][i]));
        let (limits, chain) = (Limits::default(), ChainEntry::new(chain_url));
        Self {
            network: Network::Regtest,
            sweep_address,
            close_script_nodes: BTreeSet::new(),
            exclude_after: None,
            marks: None,
            mark_every: MARK_EVERY,
            bucket_keys_file: None,
            backup: None,
            limits,
            mass_close: MassClose::default(),
            chain,
            replicas,
        }
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        read_text(path)?.parse::<Self>().in_file(path)
    }

    /// Writes the file, unless [`load`](Self::load) would refuse it.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_private(path, &self.to_toml().in_file(path)?)
    }

    /// The file's text, or the reason why [`load`](Self::load) would refuse it.
    pub fn to_toml(&self) -> Result<String, String> {
        let written = Written {
            version: Spanned::new(0..0, VERSION),
            network: self.network,
            sweep_address: Spanned::new(0..0, self.sweep_address.to_string()),
            close_script_nodes: self
                .close_script_nodes
                .iter()
                .map(|name| Spanned::new(0..0, name.clone()))
                .collect(),
            exclude_after_s: self.exclude_after.map(|delay| Spanned::new(0..0, delay.as_secs_f64())),
            marks: self.marks.clone(),
            mark_every_s: (self.mark_every != MARK_EVERY)
                .then(|| Spanned::new(0..0, self.mark_every.as_secs_f64())),
            bucket_keys_file: self.bucket_keys_file.clone(),
            backup: self.backup.clone(),
            limits: (self.limits != Limits::default()).then(|| Spanned::new(0..0, self.limits)),
            mass_close: (self.mass_close != MassClose::default())
                .then(|| Spanned::new(0..0, self.mass_close)),
            chain: self.chain.clone(),
            replica: self.replicas.iter().map(|entry| Spanned::new(0..0, entry.clone())).collect(),
        };
        let text = toml::to_string(&written).map_err(|error| error.to_string())?;
        text.parse::<Self>().map(|_| text)
    }

    pub fn sweep_script(&self) -> ScriptBuf {
        self.sweep_address.script_pubkey()
    }
}

impl FromStr for ClusterFile {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let at = |offset: usize, cause: &str| crate::at_line(text, offset, cause);
        // The parser's own rendering quotes the line, which could hold a password typed in by mistake.
        let written: Written = toml::from_str(text)
            .map_err(|error| at(error.span().map_or(0, |span| span.start), error.message()))?;

        if *written.version.get_ref() != VERSION {
            let cause = format!("this build reads version {VERSION}, not {}", written.version.get_ref());
            return Err(at(written.version.span().start, &cause));
        }
        let sweep_address = parse_sweep_address(written.sweep_address.get_ref(), written.network)
            .map_err(|cause| at(written.sweep_address.span().start, &cause))?;

        let node = |name: &Spanned<String>| match name.get_ref().parse::<NodeName>() {
            Err(cause) if name.get_ref() != NodeId::FIRST_NAME => {
                Err(at(name.span().start, &format!("close_script_nodes takes the names of nodes: {cause}")))
            }
            _ => Ok(name.get_ref().clone()),
        };
        let close_script_nodes = written.close_script_nodes.iter().map(node).collect::<Result<_, _>>()?;

        let delay = |seconds: Spanned<f64>| {
            Duration::try_from_secs_f64(*seconds.get_ref())
                .map_err(|_| at(seconds.span().start, "exclude_after_s is a number of seconds, from 0 up"))
        };
        let exclude_after = written.exclude_after_s.map(delay).transpose()?;

        let mark_every = match written.mark_every_s {
            None => MARK_EVERY,
            Some(seconds) if (0.05..=60.0).contains(seconds.get_ref()) => {
                Duration::from_secs_f64(seconds.into_inner())
            }
            Some(seconds) => {
                return Err(at(seconds.span().start, "mark_every_s is a number of seconds, from 0.05 to 60"));
            }
        };

        let limits = written.limits.unwrap_or_else(|| Spanned::new(0..0, Limits::default()));
        check_limits(limits.get_ref()).map_err(|cause| at(limits.span().start, cause))?;

        let mass_close = written.mass_close.unwrap_or_else(|| Spanned::new(0..0, MassClose::default()));
        if !(1..MassClose::HIGHEST_SAT_VB).contains(&mass_close.get_ref().feerate_sat_vb) {
            let cause =
                format!("mass_close.feerate_sat_vb must be over 0 and under {}", MassClose::HIGHEST_SAT_VB);
            return Err(at(mass_close.span().start, &cause));
        }

        written.chain.check().map_err(|cause| format!("[chain]: {cause}"))?;

        let mut replicas = Vec::new();
        for entry in &written.replica {
            let zone = entry.get_ref().zone.trim().to_owned();
            let replica = ReplicaEntry { zone, ..entry.get_ref().clone() };
            check_replica(&replica, &replicas).map_err(|cause| at(entry.span().start, &cause))?;
            replicas.push(replica);
        }
        let replicas = replicas.try_into().map_err(|found: Vec<_>| {
            let offset = written.replica.last().map_or(0, |entry| entry.span().start);
            at(offset, &format!("a cluster has {REPLICAS} [[replica]] tables, not {}", found.len()))
        })?;
        Ok(Self {
            network: written.network,
            sweep_address,
            close_script_nodes,
            exclude_after,
            marks: written.marks,
            mark_every,
            bucket_keys_file: written.bucket_keys_file,
            backup: written.backup,
            limits: limits.into_inner(),
            mass_close: mass_close.into_inner(),
            chain: written.chain,
            replicas,
        })
    }
}

fn parse_sweep_address(text: &str, network: Network) -> Result<Address, String> {
    let address: Address<NetworkUnchecked> =
        text.trim().parse().map_err(|_| "sweep_address is not a Bitcoin address; check it for a typo")?;
    address.require_network(network).map_err(|_| format!("sweep_address is not an address on {network}"))
}

fn check_limits(limits: &Limits) -> Result<(), &'static str> {
    if limits.max_fee_percent > 100 {
        return Err("limits.max_fee_percent is over 100");
    }
    if limits.min_counterparty_delay <= PENALTY_BLOCKS {
        return Err("limits.min_counterparty_delay must be over the 3 blocks that a penalty may take");
    }
    if limits.max_past_htlcs.max(limits.max_dust_sat).max(limits.max_unfunded_channels) > i64::MAX as u64 {
        return Err("a limit is over 2^63 - 1, the largest whole number in TOML");
    }
    Ok(())
}

fn check_replica(replica: &ReplicaEntry, earlier: &[ReplicaEntry]) -> Result<(), String> {
    let (number, zone) = (earlier.len(), replica.zone.to_lowercase());
    replica.chain.iter().try_for_each(ChainEntry::check)?;
    if zone.is_empty() {
        return Err(format!("replica {number} has an empty zone"));
    }
    if let Some(other) = earlier.iter().position(|other| other.address == replica.address) {
        return Err(format!("replicas {other} and {number} have the same address, {}", replica.address));
    }
    if 1 + earlier.iter().filter(|other| other.zone.to_lowercase() == zone).count() >= MAJORITY {
        return Err(format!(
            "replica {number} gives zone {zone:?} a majority, so losing that zone would stop the cluster; \
             put at most two replicas in a zone"
        ));
    }
    Ok(())
}

fn is_first_generation(generation: &u64) -> bool {
    *generation == 0
}

fn to_bind<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<SocketAddr>, D::Error> {
    let cause =
        "expected an IP address and a port, such as 127.0.0.1:9760, since a host name cannot be bound";
    String::deserialize(deserializer)?.trim().parse().map(Some).map_err(|_| serde::de::Error::custom(cause))
}

fn http_url<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let text = String::deserialize(deserializer)?;
    let refuse = |cause| Err(serde::de::Error::custom(cause));
    match url::Url::parse(&text) {
        Ok(url) if !url.username().is_empty() || url.password().is_some() => refuse(
            "every host gets this file, so keep credentials out of the URL; set user and password_file",
        ),
        Ok(url) if url.scheme() == "http" => Ok(text.trim().to_owned()),
        _ => refuse("expected a URL such as http://127.0.0.1:8332, for plain HTTP"),
    }
}

/// A host name or IP address with a port. Names are resolved again at each dial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct HostPort(String);

impl HostPort {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').expect("it was parsed with a port").0
    }

    pub fn port(&self) -> u16 {
        self.0.rsplit_once(':').and_then(|(_, port)| port.parse().ok()).expect("it was parsed with a port")
    }
}

impl FromStr for HostPort {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (host, port) = text.trim().rsplit_once(':')?;
            Some(format!("{}:{}", url::Host::parse(host).ok()?, port.parse::<std::num::NonZeroU16>().ok()?))
        };
        parse().map(Self).ok_or_else(|| format!("{text:?} is not a host and port, such as 10.0.0.5:9750"))
    }
}

impl TryFrom<String> for HostPort {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<SocketAddr> for HostPort {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
