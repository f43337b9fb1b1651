//! A host's agent, which keeps the host's replicas running, starts the ones that the map adds, and reports.
//!
//! The map can only add a replica. One ends when it says so itself, so a wrong map stops none and deletes none.

mod cgroup;
mod check;
mod identity;
mod process;
mod replica;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    fs::File,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use quorum::{Service, SlotReport, Tenancy};
use tokio::{sync::watch, time::sleep};
use tracing::{error, info, warn};
use wire::{EXIT_REFUSED, EXIT_SUPERSEDED, REPLICAS};

pub use self::replica::Id;
use self::{
    check::Verdict,
    process::Process,
    replica::{Replica, Site, Stage},
};
use crate::{CellMap, Etcd, Freshness, Layout, Map, Name, Reason, Report, Running, Wire, Work};

const TURN_EVERY: Duration = Duration::from_millis(300);
/// For a placer to be elected and withdraw the repairs that etcd has kept through an outage.
const MAP_IS_REVIEWED_WITHIN: Duration = Duration::from_secs(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Runs until it is dropped, which leaves the replicas running. Each gets a control group under `cgroup`.
pub async fn run(bundle: &Path, cgroup: Option<PathBuf>) -> Result<()> {
    let site = Site::load(bundle)?;
    identity::require_address(&site.host)?;
    let lock = File::open(bundle)?;
    lock.try_lock().context("another agent runs with this bundle")?;
    let members = site.host.etcd.clone().unwrap_or_else(|| site.layout.etcd_members());
    let (mut etcd, host) = (Etcd::through(bundle, members), site.host.name.clone());
    let layout = site.layout.clone();
    let http = reqwest::Client::builder().no_proxy().timeout(ANSWER_WITHIN).build()?;
    let mut agent = Agent { site, cgroup, http, processes: BTreeMap::new(), other_wire: BTreeSet::new() };
    // What ran here before does not wait for etcd.
    agent.tend_all(&Map::default()).await;
    let map = watch::Sender::new(etcd.map().await.unwrap_or_default().without_repairs());
    let report = watch::Sender::new(agent.report().await);
    tokio::select! {
        never = agent.supervise(&map, &report) => match never {},
        never = correspond(etcd, &layout, &host, &map, &report) => match never {},
    }
}

/// The operator's way to start a successor that no placer would: empty, or on the old store of that generation.
/// Returns its address. It takes part only once its peers or `quorumwatch admit` have accepted it.
pub fn place(bundle: &Path, id: &Id, old_store: Option<u64>) -> Result<wire::HostPort> {
    let site = Site::load(bundle)?;
    let replica = site.replica(id.clone())?;
    ensure!(id.generation > 0, "a successor's generation is over 0");
    ensure!(replica.has_bundle(), "this host is no standby for that slot");
    ensure!(replica.stage() == Stage::Absent, "{id} has run here before, so give a higher generation");
    ensure!(site.live().all(|other| other.id.cell != id.cell), "this host runs a replica of {}", id.cell);
    match old_store {
        Some(generation) => replica.inherit(&site.replica(Id { generation, ..id.clone() })?)?,
        None => replica.create().and_then(|()| replica.keep())?,
    }
    Ok(site.host.address_of(replica.cell, id.slot))
}

async fn correspond(
    mut etcd: Etcd,
    layout: &Layout,
    host: &Name,
    map: &watch::Sender<Map>,
    report: &watch::Sender<Option<Report>>,
) -> Infallible {
    let (mut sent, mut sent_at, mut in_touch_since) = (None, Instant::now(), None);
    let review_takes = MAP_IS_REVIEWED_WITHIN.min(layout.repair_after());
    loop {
        let exchange = async {
            let newest = report.borrow().clone();
            if let Some(newest) = newest
                && (sent.as_ref() != Some(&newest) || sent_at.elapsed() >= layout.silent_after() / 5)
            {
                etcd.report(host, &Report { beat: rand::random(), ..newest.clone() }).await?;
                (sent, sent_at) = (Some(newest), Instant::now());
            }
            etcd.map().await
        };
        let newest = exchange.await.inspect_err(|cause| warn!("{cause:#}"));
        in_touch_since = newest.is_ok().then(|| in_touch_since.unwrap_or_else(Instant::now));
        let is_reviewed = in_touch_since.is_some_and(|since| since.elapsed() >= review_takes);
        let newest = newest.unwrap_or_default();
        map.send_replace(if is_reviewed { newest } else { newest.without_repairs() });
        sleep(TURN_EVERY).await;
    }
}

struct Agent {
    site: Site,
    cgroup: Option<PathBuf>,
    http: reqwest::Client,
    processes: BTreeMap<Id, Process>,
    /// Those that spoke another wire version at the last report.
    other_wire: BTreeSet<Id>,
}

impl Agent {
    async fn supervise(
        &mut self,
        map: &watch::Sender<Map>,
        report: &watch::Sender<Option<Report>>,
    ) -> Infallible {
        loop {
            let map = map.borrow().clone();
            report.send_replace(self.turn(&map).await);
            self.drop_old_stores(&map).await;
            sleep(TURN_EVERY).await;
        }
    }

    async fn turn(&mut self, map: &Map) -> Option<Report> {
        self.site.reload();
        self.add_replicas(map);
        self.tend_all(map).await;
        let report = self.report().await?;
        let foreign = report.replicas.iter().filter(|(_, running)| running.freshness == Freshness::OtherWire);
        self.other_wire = foreign
            .map(|(cell, at)| Id { cell: cell.clone(), slot: at.slot, generation: at.generation })
            .collect();
        Some(report)
    }

    fn add_replicas(&self, map: &Map) {
        let mut live = Vec::from_iter(self.site.live().map(|replica| replica.id.cell));
        for replica in self.site.assigned(map) {
            if !live.contains(&replica.id.cell) && replica.stage() == Stage::Absent && replica.has_bundle() {
                live.push(replica.id.cell.clone());
                complain(&replica, replica.create());
            }
        }
    }

    async fn tend_all(&mut self, map: &Map) {
        for replica in self.site.live() {
            let process = self.processes.entry(replica.id.clone()).or_default();
            let work = map.cells.get(&replica.id.cell).and_then(|cell| cell.work.as_ref());
            if let Some(Work::Move(moving)) = work
                && (moving.slot, moving.to.generation) == (replica.id.slot, replica.id.generation)
                && !replica.is_kept()
            {
                complain(&replica, replica.set_awaiting_drain(moving.reason == Reason::Spread));
            }
            complain(&replica, keep_running(&replica, process, self.cgroup.as_deref()));
            let is_leaving = matches!(work, Some(Work::Move(moving)) if moving.slot == replica.id.slot
                && moving.reason != Reason::Repair
                && moving.to.generation > replica.id.generation);
            complain(&replica, replica.set_draining(is_leaving));
            process.checks.reap(&replica);
            let restarted = match self.other_wire.contains(&replica.id) {
                true => change_wire(&self.http, &replica, process, map).await,
                false => restart_if_due(&self.http, &replica, process, map).await,
            };
            complain(&replica, restarted);
        }
    }

    /// A host whose disk has failed says nothing, and so is replaced like a dead one.
    async fn report(&self) -> Option<Report> {
        self.site.probe_disk().inspect_err(|cause| error!("the disk has failed: {cause:#}")).ok()?;
        let replicas = self.site.live().map(async |replica| {
            // In this order, what a stopped process said is never credited to its replacement.
            let ((freshness, siblings), pid) = (process::freshness(&replica), process::pid(&replica, None));
            let says = ask_own(&self.http, &replica).await;
            let pid = pid.or_else(|| process::pid(&replica, says.as_ref()));
            let is_foreign = says.as_ref().is_some_and(process::speaks_other_wire);
            let freshness = if is_foreign { Freshness::OtherWire } else { freshness };
            let tended = self.processes.get(&replica.id);
            let fault = tended.and_then(|process| process.fault(&replica, freshness));
            let passed_round = tended.and_then(|process| process.checks.verdict(&replica)?.passed_round());
            // Another release's word is about its own next start, which will not come.
            let obstacle = says.as_ref().filter(|_| !is_foreign).and_then(|says| says.start_obstacle.clone());
            let fault = self.site.fault.clone().or(fault).or(obstacle);
            let Id { cell, slot, generation } = replica.id;
            (cell, Running { slot, generation, pid, freshness, fault, passed_round, siblings, says })
        });
        Some(Report {
            beat: 0,
            wire_version: wire::WIRE_VERSION,
            bundles: self.site.bundles(),
            replicas: join_all(replicas).await.into_iter().collect(),
            old_stores: self.site.known().filter(|replica| replica.stage() == Stage::Retired).count(),
        })
    }

    /// The map only suggests this. The host's own clock and the slot's holder must agree.
    async fn drop_old_stores(&self, map: &Map) {
        let keep = self.site.layout.keep_old_stores();
        let ripe = self.site.known().filter(|replica| replica.retired_for().is_some_and(|time| time >= keep));
        let checks = ripe.map(async |replica| {
            let mapped = map.cells.get(&replica.id.cell).filter(|cell| cell.drops_old_stores)?;
            let holder = self.site.layout.host(&mapped.slots[replica.id.slot].host).ok()?;
            let says = ask(&self.http, holder.metrics_of(replica.cell, replica.id.slot)).await?;
            (says.tenancy == Tenancy::Holding
                && says.generation > replica.id.generation
                && says.ready.len() == REPLICAS)
                .then_some(replica)
        });
        for replica in join_all(checks).await.into_iter().flatten() {
            info!(replica = %replica.id, "deleting its old store");
            complain(&replica, replica.delete_store());
        }
    }
}

fn keep_running(replica: &Replica, process: &mut Process, cgroup: Option<&Path>) -> Result<()> {
    if let Some(status) = process.reap() {
        cgroup.inspect(|parent| cgroup::remove(parent, &replica.id));
        match status.code().and_then(|code| u8::try_from(code).ok()) {
            Some(EXIT_SUPERSEDED) => {
                info!(replica = %replica.id, "it has a successor, and is retired");
                return replica.retire();
            }
            Some(EXIT_REFUSED) if !replica.is_kept() => {
                warn!(replica = %replica.id, "its peers have not accepted it");
                return replica.forget();
            }
            _ => warn!(replica = %replica.id, %status, "it has ended"),
        }
    }
    let started = process.start(replica)?;
    started.zip(cgroup).map_or(Ok(()), |(pid, parent)| cgroup::enter(parent, &replica.id, pid))
}

/// One on another wire version is checked ahead. After the placer's decision no check can keep it, since its peers
/// stop too.
async fn change_wire(
    http: &reqwest::Client,
    replica: &Replica<'_>,
    process: &mut Process,
    map: &Map,
) -> Result<()> {
    let wire = map.cells.get(&replica.id.cell).map_or(Wire::Undecided, |mapped| mapped.wire);
    if wire == (Wire::Decided { version: wire::WIRE_VERSION })
        && let Some(says) = ask_own(http, replica).await.filter(process::speaks_older_wire)
    {
        return process.restart(replica, &says);
    }
    restart_if_due(http, replica, process, map).await?;
    let has_passed = process.checks.verdict(replica).is_some_and(|verdict| verdict.has_passed);
    if wire.round().is_some() || !has_passed { process.checks.renew(replica, wire.round()) } else { Ok(()) }
}

/// Stops it only if what is installed now would start.
async fn restart_if_due(
    http: &reqwest::Client,
    replica: &Replica<'_>,
    process: &mut Process,
    map: &Map,
) -> Result<()> {
    let Some(says) = due_for_restart(http, replica, map).await else { return Ok(()) };
    match process.checks.verdict(replica).is_some_and(Verdict::is_fresh_pass) {
        true => process.restart(replica, &says),
        false => process.checks.renew(replica, None),
    }
}

/// The map alone is never a reason: something must have changed on this host, and the replica must be spare.
async fn due_for_restart(http: &reqwest::Client, replica: &Replica<'_>, map: &Map) -> Option<SlotReport> {
    let mapped = map.cells.get(&replica.id.cell)?;
    if mapped.slots[replica.id.slot].generation > replica.id.generation {
        // Its peers may all have left for hosts that it has not heard of, so that none can tell it of its successor.
        let says = process::has_new_candidates(replica).then(|| ask_own(http, replica))?.await?;
        return says.ready.is_empty().then_some(says);
    }
    match *mapped.work.as_ref()? {
        Work::Restart { slot }
            if slot == replica.id.slot && process::freshness(replica).0 != Freshness::Current =>
        {
            let says = ask_own(http, replica).await.filter(|says| !process::speaks_other_wire(says))?;
            Service::may_restart(services(http, replica, mapped, &says).await?, slot).then_some(says)
        }
        _ => None,
    }
}

/// The replica tells which of the five are ready, and the others whether they are trusted.
async fn services(
    http: &reqwest::Client,
    replica: &Replica<'_>,
    mapped: &CellMap,
    own: &SlotReport,
) -> Option<[Service; REPLICAS]> {
    let unready = async |slot: usize| {
        if slot == replica.id.slot {
            return Some(own.service(false));
        }
        let host = replica.site.layout.host(&mapped.slots[slot].host).ok()?;
        let says = ask(http, host.metrics_of(replica.cell, slot)).await?;
        (says.generation == own.placements[slot].generation).then(|| says.service(false))
    };
    let all = (0..REPLICAS).map(async |slot| match own.ready.contains(&(slot as u8)) {
        true => Service::Ready,
        false => unready(slot).await.unwrap_or(Service::Idle),
    });
    join_all(all).await.try_into().ok()
}

async fn ask_own(http: &reqwest::Client, replica: &Replica<'_>) -> Option<SlotReport> {
    let bound = replica.metrics();
    let ip = match bound.ip() {
        IpAddr::V4(ip) if ip.is_unspecified() => std::net::Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(ip) if ip.is_unspecified() => std::net::Ipv6Addr::LOCALHOST.into(),
        ip => ip,
    };
    let says = ask(http, SocketAddr::new(ip, bound.port())).await?;
    if (usize::from(says.replica), says.generation) != (replica.id.slot, replica.id.generation) {
        return None;
    }
    if says.tenancy == Tenancy::Holding && !replica.is_kept() {
        complain(replica, replica.keep());
    }
    if says.tenancy == Tenancy::Holding && says.is_trusted && !says.is_full {
        complain(replica, identity::record(&replica.site.host, &replica.site.bundle));
    }
    Some(says)
}

async fn ask(http: &reqwest::Client, address: impl std::fmt::Display) -> Option<SlotReport> {
    http.get(format!("http://{address}/slot")).send().await.ok()?.json().await.ok()
}

/// One replica's trouble must not keep the agent from the others.
fn complain(replica: &Replica, outcome: Result<()>) {
    if let Err(cause) = outcome {
        warn!(replica = %replica.id, "{cause:#}");
    }
}
