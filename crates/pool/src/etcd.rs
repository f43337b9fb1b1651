//! The pool's keys in etcd, each with a JSON value, over mutual TLS.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, anyhow};
use etcdrs::{
    Client, LeaseId, Revision,
    client::{Put, TransactionCheck, TransactionCheckOp::Equal},
};
use futures_util::TryStreamExt;
use serde::{Serialize, de::DeserializeOwned};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};
use tracing::warn;
use wire::{HostPort, IDENTITY_FILE, TRUSTED_FILE};

use crate::{
    HostState, Layout, Map, Name, Orders, Report, Upgrade,
    beats::{Beats, CHANGES_WITHIN},
};

/// In every member's certificate, so that it can be dialled at any address.
pub(crate) const SERVER_NAME: &str = "etcd.quorumwatch";
const PREFIX: &str = "quorumwatch/";
const MAP: &str = "quorumwatch/map";
const ORDERS: &str = "quorumwatch/orders";
const PLACER: &str = "quorumwatch/placer";
const UPGRADE: &str = "quorumwatch/upgrade";
const REPORTS: &str = "quorumwatch/reports/";

/// For one member to answer.
const PATIENCE: Duration = Duration::from_secs(3);
const LEASE: Duration = Duration::from_secs(8);
const NEW_LEASE_EVERY: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// All the keys at one moment. One that cannot be read counts as absent.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub map: Map,
    pub orders: Orders,
    pub reports: BTreeMap<Name, Report>,
    pub placer: Option<Name>,
    /// By cell, what `pool upgrade` lets restart.
    pub upgrades: BTreeMap<Name, Upgrade>,
    /// Changes for as long as that command runs.
    pub upgrade_beat: Option<u64>,
    pub revisions: BTreeMap<String, Revision>,
}

impl Snapshot {
    fn unchanged(&self, key: &str) -> TransactionCheck {
        match self.revisions.get(key) {
            Some(revision) => TransactionCheck::modified_revision(key, Equal, *revision),
            None => TransactionCheck::not_present(key),
        }
    }
}

pub struct Etcd {
    bundle: PathBuf,
    /// The first is the one in use.
    members: Vec<HostPort>,
    client: Option<Client>,
    lease: Option<(LeaseId, Instant)>,
    beats: Beats,
    started: Instant,
}

impl Etcd {
    /// Connects at the first call, with the certificate in `bundle`.
    pub fn new(bundle: &Path, layout: &Layout) -> Self {
        Self::through(bundle, layout.etcd_members())
    }

    pub(crate) fn through(bundle: &Path, members: Vec<HostPort>) -> Self {
        Self {
            bundle: bundle.to_owned(),
            members,
            client: None,
            lease: None,
            beats: Beats::default(),
            started: Instant::now(),
        }
    }

    /// Without the reports and the placer whose writers are dead. The first call takes the time to tell.
    pub async fn live_snapshot(&mut self) -> Result<Snapshot> {
        let (began, key) = (Instant::now(), |host: &Name| format!("{REPORTS}{host}"));
        loop {
            let mut all = self.snapshot().await?;
            let may_be_up =
                |host: &&Name| all.map.hosts.get(host).is_none_or(|state| *state == HostState::Up);
            let mut writers = all.reports.keys().filter(may_be_up).map(key).chain([PLACER.to_owned()]);
            if began.elapsed() >= CHANGES_WITHIN || !writers.any(|key| self.beats.awaits(&key)) {
                all.reports.retain(|host, _| self.beats.is_live(&key(host)));
                all.placer.take_if(|_| !self.beats.is_live(PLACER));
                return Ok(all);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    pub(crate) async fn snapshot(&mut self) -> Result<Snapshot> {
        let list =
            async |client: &Client| Ok(client.list_prefix(PREFIX).await?.into_stream().try_collect().await?);
        let records: Vec<_> = self.call(list).await?;
        let mut all = Snapshot::default();
        for record in records {
            let (key, value) = (String::from_utf8_lossy(record.key()), record.value());
            all.revisions.insert(key.to_string(), record.metadata().modified_revision);
            match &*key {
                MAP => all.map = decode(&key, value).unwrap_or_default(),
                ORDERS => all.orders = decode(&key, value).unwrap_or_default(),
                PLACER => all.placer = record.metadata().lease.and_then(|_| decode(&key, value)),
                UPGRADE if record.metadata().lease.is_some() => {
                    all.upgrades = decode(&key, value).unwrap_or_default();
                    all.upgrade_beat = Some(record.metadata().modified_revision.get().unsigned_abs());
                }
                _ => {
                    let host = key.strip_prefix(REPORTS).and_then(|name| name.parse::<Name>().ok());
                    all.reports.extend(host.and_then(|host| Some((host, decode(&key, value)?))));
                }
            }
        }
        self.beats.look(self.started.elapsed(), &all.revisions);
        if !self.beats.is_live(UPGRADE) {
            (all.upgrades, all.upgrade_beat) = Default::default();
        }
        Ok(all)
    }

    pub async fn change_orders(&mut self, change: impl Fn(&mut Orders)) -> Result<()> {
        loop {
            let before = self.snapshot().await?;
            let mut orders = before.orders.clone();
            change(&mut orders);
            // The clock puts these ahead of orders that etcd has lost and a placer remembers.
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            orders.version = now.max(orders.version.saturating_add(1));
            if self.swap_orders(&before, &orders).await? {
                return Ok(());
            }
        }
    }

    /// Lets the placer restart just these, so nothing further restarts once the caller has ended.
    pub async fn grant_upgrades(&mut self, upgrades: &BTreeMap<Name, Upgrade>) -> Result<()> {
        let lease = self.lease().await?;
        self.put(UPGRADE, upgrades, Some(lease), Vec::new).await.map(drop)
    }

    /// No change of wire version is decided afterwards.
    pub async fn withdraw_upgrades(&mut self) -> Result<()> {
        self.put(UPGRADE, &BTreeMap::<Name, Upgrade>::new(), None, Vec::new).await.map(drop)
    }

    pub(crate) async fn map(&mut self) -> Result<Map> {
        let found = self.call(async |client| Ok(client.get(MAP).await?.into_record())).await?;
        Ok(found.and_then(|record| decode(MAP, record.value())).unwrap_or_default())
    }

    pub(crate) async fn report(&mut self, host: &Name, report: &Report) -> Result<()> {
        let lease = self.lease().await?;
        self.put(&format!("{REPORTS}{host}"), report, Some(lease), Vec::new).await.map(drop)
    }

    /// Takes or keeps the placer's office, unless another has it.
    pub(crate) async fn campaign(&mut self, before: &Snapshot, placer: &Name) -> Result<bool> {
        if before.placer.as_ref().is_some_and(|elected| elected != placer) {
            return Ok(false);
        }
        // In every turn, which shows the commands that it lives.
        let lease = self.lease().await?;
        self.put(PLACER, placer, Some(lease), || vec![before.unchanged(PLACER)]).await
    }

    pub(crate) async fn swap_map(&mut self, before: &Snapshot, placer: &Name, map: &Map) -> Result<bool> {
        let (name, grants) = (serde_json::to_vec(placer)?, serde_json::to_vec(&before.upgrades)?);
        let decides =
            before.upgrades.keys().any(|cell| map.has_decided(cell) && !before.map.has_decided(cell));
        let checks = || {
            let in_office = [before.unchanged(MAP), TransactionCheck::value(PLACER, Equal, name.clone())];
            // That cannot be taken back, so a pause or a withdrawal since the snapshot must still count.
            let as_ordered =
                [before.unchanged(ORDERS), TransactionCheck::value(UPGRADE, Equal, grants.clone())];
            in_office.into_iter().chain(as_ordered.into_iter().filter(|_| decides)).collect()
        };
        self.put(MAP, map, None, checks).await
    }

    pub(crate) async fn swap_orders(&mut self, before: &Snapshot, orders: &Orders) -> Result<bool> {
        self.put(ORDERS, orders, None, || vec![before.unchanged(ORDERS)]).await
    }

    async fn put(
        &mut self,
        key: &str,
        value: &impl Serialize,
        lease: Option<LeaseId>,
        checks: impl Fn() -> Vec<TransactionCheck>,
    ) -> Result<bool> {
        let value = serde_json::to_vec(value)?;
        self.call(async |client| {
            let put = lease.into_iter().fold(Put::new(key).value(value.clone()), Put::lease);
            Ok(client.transaction().when(checks()).and_then_do(put).commit().await?.succeeded())
        })
        .await
    }

    async fn lease(&mut self) -> Result<LeaseId> {
        if let Some((lease, _)) = self.lease.filter(|(_, granted)| granted.elapsed() < NEW_LEASE_EVERY) {
            return Ok(lease);
        }
        let lease = self.call(async |client| Ok(client.grant_lease().ttl(LEASE).await?.lease_id)).await?;
        Ok(self.lease.insert((lease, Instant::now())).0)
    }

    /// Tries each member once, and stays with one that answers. A balanced channel would go on using a hung one.
    async fn call<T>(&mut self, request: impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
        let mut failures = Vec::new();
        for _ in 0..self.members.len() {
            let client = self.client.take().map_or_else(|| self.connect(), Ok)?;
            match tokio::time::timeout(PATIENCE, request(&client)).await.context("no answer").flatten() {
                Ok(answer) => {
                    self.client = Some(client);
                    return Ok(answer);
                }
                Err(cause) => failures.push(format!("{}: {}", self.members[0], cause.root_cause())),
            }
            self.members.rotate_left(1);
        }
        Err(anyhow!("cannot reach etcd ({})", failures.join("; ")))
    }

    fn connect(&self) -> Result<Client> {
        let read = |name| wire::PemFile::read(&self.bundle.join(name)).map(|pem| pem.text);
        let tls = ClientTlsConfig::new()
            .domain_name(SERVER_NAME)
            .ca_certificate(Certificate::from_pem(read(TRUSTED_FILE)?))
            .identity(Identity::from_pem(read(IDENTITY_FILE)?, read(IDENTITY_FILE)?));
        let endpoint = Endpoint::from_shared(format!("https://{}", self.members[0]))?.tls_config(tls)?;
        Ok(Client::builder().add_endpoint(endpoint).retry_never().build()?)
    }
}

fn decode<T: DeserializeOwned>(key: &str, value: &[u8]) -> Option<T> {
    serde_json::from_slice(value)
        .inspect_err(|_| warn!(key, "ignoring a value in etcd that cannot be read"))
        .ok()
}
