//! A placer's process: it stands for election, keeps the map while it is elected, and serves metrics.

use std::{
    net::{SocketAddr, TcpListener},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tracing::{info, warn};

use super::{Placer, metrics::Published};
use crate::{Etcd, LAYOUT_FILE, Layout, Map, Name, Orders, Overview, Snapshot, Work, layout::to_bind};

const TURN_EVERY: Duration = Duration::from_millis(250);

/// Runs until it is dropped.
pub async fn run(bundle: &Path) -> Result<()> {
    let (mut layout, name) = Layout::of_machine(bundle)?;
    let control = layout.named_controls().find(|(control, _)| *control == name);
    let (_, control) =
        control.with_context(|| format!("this is the bundle of {name}, which is no control"))?;
    let address = SocketAddr::new(to_bind(&control.address), control.metrics_port.get());
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let published = Arc::new(Mutex::new(Published::default()));
    let served = published.clone();
    let _endpoint = wire::monitoring::Endpoint::start(listener, move |path| served.lock().page_at(path))?;

    let (etcd, started) = (Etcd::new(bundle, &layout), Instant::now());
    let mut candidate = Candidate { name, etcd, started, in_office: None, orders: Orders::default() };
    loop {
        match Layout::load(&bundle.join(LAYOUT_FILE)) {
            Ok(newer) => layout = newer,
            Err(cause) => warn!("going on with the pool file as it was: {cause:#}"),
        }
        let seen = candidate.take_turn(&layout).await.inspect_err(|cause| warn!("{cause:#}"));
        *published.lock() = Published {
            cells: layout.cells.iter().map(|cell| cell.name.clone()).collect(),
            is_elected: candidate.in_office.is_some(),
            overview: seen.ok().map(|snapshot| Overview::of(&layout, &snapshot)),
        };
        tokio::time::sleep(TURN_EVERY).await;
    }
}

struct Candidate {
    name: Name,
    etcd: Etcd,
    started: Instant,
    in_office: Option<Placer>,
    /// The newest that it has seen. Unlike the map, they cannot be made again from the reports.
    orders: Orders,
}

impl Candidate {
    async fn take_turn(&mut self, layout: &Layout) -> Result<Snapshot> {
        // Only a whole turn keeps it in office, so any failure starts its clocks again.
        let in_office = self.in_office.take();
        let mut snapshot = self.etcd.snapshot().await?;
        if snapshot.orders.version < self.orders.version {
            warn!("etcd has lost orders, which are put back");
            self.etcd.swap_orders(&snapshot, &self.orders).await?;
            snapshot.orders = self.orders.clone();
        }
        self.orders = snapshot.orders.clone();
        if self.etcd.campaign(&snapshot, &self.name).await? {
            if in_office.is_none() {
                info!("elected");
            }
            let mut placer = in_office.unwrap_or_default();
            let map = placer.decide(self.started.elapsed(), layout, &snapshot);
            if map != snapshot.map && self.etcd.swap_map(&snapshot, &self.name, &map).await? {
                log_changes(&snapshot.map, &map);
                snapshot.map = map;
            }
            self.in_office = Some(placer);
        }
        Ok(snapshot)
    }
}

fn log_changes(old: &Map, new: &Map) {
    for (host, state) in new.hosts.iter().filter(|(host, state)| old.hosts.get(host) != Some(state)) {
        info!(peer = %host, ?state, "a host's state has changed");
    }
    for (cell, mapped) in &new.cells {
        let before = old.cells.get(cell);
        match &mapped.work {
            work if work.as_ref() == before.and_then(|before| before.work.as_ref()) => {}
            Some(Work::Move(crate::Move { slot, from, to, reason })) => {
                info!(replica = %format!("{cell}.{slot}.{}", to.generation), %from, to = %to.host, ?reason, "moving");
            }
            Some(Work::Restart { slot }) => info!(replica = %format!("{cell}.{slot}"), "restarting"),
            None => {}
        }
        if new.has_decided(cell) && !old.has_decided(cell) {
            info!(%cell, "its replicas are to speak wire version {}", wire::WIRE_VERSION);
        }
        if let Some(wait) =
            mapped.waits.filter(|wait| before.is_none_or(|before| before.waits != Some(*wait)))
        {
            warn!(%cell, "a move waits: {wait}");
        }
    }
}
