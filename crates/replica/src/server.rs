//! Starting and stopping a replica.

use std::{
    io,
    path::PathBuf,
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};

use consensus::Replica;
use marks::MarkStore;
use quorum::{Date, Time};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use store::{AfterReboot, Flusher, Opened, Owner};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
    sync::oneshot,
};
use tracing::{info, warn};
use wire::{Credentials, ReplicaConfig};

use crate::{
    Handle, disk,
    dispatch::Dispatcher,
    event_loop::EventLoop,
    machine_load, marker, metrics,
    moves::{self, Ousted},
    network, node_names,
    own_cores::Places,
    settings::Agreement,
    watcher::Watcher,
    workers::{self, Workers},
};

/// For room to make a store or upgrade one, or for reads to work again.
const WAIT_FOR_DISK: Duration = Duration::from_secs(2);

/// Why a replica does not start, or ends by itself.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] wire::ConfigError),
    #[error("cannot open {}: {cause}", data.display())]
    Store { data: PathBuf, cause: store::Error },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error(transparent)]
    Chain(#[from] bitcoind::Error),
    #[error(transparent)]
    Ousted(#[from] Ousted),
    #[error(
        "stopped without its last mark, so a snapshot from before this stop may pass for the real disks: {0}"
    )]
    NoLastMark(String),
    #[error("cannot start: {0}")]
    System(#[from] io::Error),
}

/// Runs a replica until SIGTERM or SIGINT, or until it has no slot.
pub fn run(config: ReplicaConfig) -> Result<(), Error> {
    allow_many_connections();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?; // From before the start, so that a replica that has said it listens always stops cleanly.
    let (mut terminate, mut interrupt) = {
        let _inside = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    let mut stop = pin!(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    });
    let (mut server, ousted) = loop {
        let mut server = match Server::start(config.clone()) {
            Err(Error::Store { cause, .. }) if cause.is_passing() => {
                warn!(%cause, "waiting for the disk");
                match runtime.block_on(async { tokio::time::timeout(WAIT_FOR_DISK, &mut stop).await }) {
                    Ok(()) => return Ok(()),
                    Err(_) => continue,
                }
            }
            started => started?,
        };
        let end = runtime.block_on(async {
            tokio::select! {
                () = &mut stop => Some(None),
                Ok(ousted) = &mut server.ousted => Some(Some(ousted)),
                Ok(()) = &mut server.witness_is_back => None,
            }
        });
        match end {
            Some(ousted) => break (server, ousted),
            None => info!("the durable witness answers now, so the replica starts again"),
        }
    };
    info!("stopping");
    let marked = server.stop();
    drop(server);
    info!("stopped");
    ousted.map_or(marked, |ousted| Err(ousted.into()))
}

/// A replica on threads of its own. Dropping it closes its sockets, flushes, and frees its folders.
pub struct Server {
    replica: Handle,
    ousted: oneshot::Receiver<Ousted>,
    witness_is_back: oneshot::Receiver<()>,
    /// For the peers, and for the nodes' writers.
    event_loops: Option<[EventLoop; 2]>,
    watcher: Option<Watcher>,
    _workers: Workers,
    _history: Arc<store::HistoryReader>,
    _metrics: Option<wire::monitoring::Endpoint>,
}

impl Server {
    /// Returns once the store is loaded and the replica listens.
    pub fn start(config: ReplicaConfig) -> Result<Self, Error> {
        let places = Places::choose(config.entry().own_cores)?;
        places.around(|| Self::start_in(places, config))
    }

    fn start_in(places: Places, config: ReplicaConfig) -> Result<Self, Error> {
        let credentials = Credentials::load(&config.bundle)?;
        let signer = Arc::new(Agreement::new(&config).signer().with_cores(workers::spare_cores()?));
        let roster = wire::stored_roster(&config.data).endorsed_by(&signer);
        moves::require_not_superseded(&config, &roster)?;
        // Before listening, so that callers are turned away at once while a large store loads.
        let Opened { store, image, condition, unreached_witness, .. } = open_store(&config)?;
        let bind = |address: String| {
            std::net::TcpListener::bind(&address).map_err(|cause| Error::Listen { address, cause })
        };
        let listener =
            wire::bind(&config).map_err(|cause| Error::Listen { address: config.listen(), cause })?;
        let metrics_listener = config.entry().metrics.map(|address| bind(address.to_string())).transpose()?;
        listener.set_nonblocking(true)?;
        info!(
            replica = config.index,
            cluster = %config.identity.cluster,
            address = %listener.local_addr()?,
            channels = image.channels.len(),
            store = ?condition,
            "listening",
        );

        let (history, upkeep) = (store.history(), store.upkeep().clone());
        let (marks, (to_marker, mark_requests)) =
            (MarkStore::of(&config.cluster, &config.bundle), marker::queue());
        let (dispatcher, own_messages) = Dispatcher::new(config.index, to_marker);
        let dispatcher = Arc::new(dispatcher);
        let after_flush = dispatcher.clone();
        let records = image.channels.values().cloned().collect();
        let timings = metrics::Timings::default();
        let flusher = Flusher::start_placed(
            store,
            move || places.enter(&places.flushes),
            move |actions| after_flush.perform(actions),
            timings.flush_observer(),
        );
        let mut machine = Replica::new(
            config.index,
            signer.clone(),
            image,
            condition,
            rand::random(),
            Time::ZERO,
            Date::of(SystemTime::now()),
        );
        if let Some(marks) = &marks {
            machine.set_marks_at(marks.place().to_string());
            machine.set_marks(config.cluster.mark_every);
        }
        machine.take_place(config.placement(), roster.clone());
        let stored_names = node_names::load(&config.data, &mut machine);
        machine.set_limits(config.cluster.limits);
        machine.set_exclusion_delay(config.cluster.exclude_after.unwrap_or(consensus::EXCLUDE_AFTER));
        let (lanes, inbox) = (dispatcher.lanes.clone(), dispatcher.watcher.clone());
        let for_jobs = Arc::new(history.clone());
        let replica = Handle::new(machine, flusher, dispatcher, signer, Arc::downgrade(&for_jobs), timings);
        marks
            .map(|marks| marker::start((config.clone(), marks), mark_requests, replica.clone()))
            .transpose()?;
        marker::void_left_behind(&config, replica.clone())?;
        let workers = Workers::start(lanes, &replica, config.entry().workers)?;
        let watcher = Some(Watcher::start(
            &config,
            replica.clone(),
            inbox,
            history,
            records,
            workers.right_of_way.clone(),
        )?);
        let sources = metrics::Sources {
            replica: replica.clone(),
            bundle: config.bundle.clone(),
            mark_every: config.cluster.mark_every,
        };
        let serve = |listener| wire::monitoring::Endpoint::start(listener, move |path| sources.page_at(path));
        let metrics = metrics_listener.map(serve).transpose()?;

        let directory = wire::Directory::of_replica(&config.data, roster, replica.clone());
        let ((oust, ousted), served) = (oneshot::channel(), replica.clone());
        // Among a thousand writers, each of a freeze's round trips would wait for a turn of every one.
        let (right_of_way, read) = (workers.right_of_way.clone(), replica.clone());
        let io = EventLoop::start("io", async move |stopped| {
            places.enter(&places.io);
            tokio::spawn(
                async move { right_of_way.watch(|wait| read.dispatcher().set_reading_wait(wait)).await },
            );
            _ = stopped.await
        })?;
        let writers = io.runtime.clone();
        let peers = EventLoop::start("peers", async move |stopped| {
            let listener = TcpListener::from_std(listener).expect("a new runtime has room for one socket");
            if let Some(budget) = config.entry().disk_budget_mib {
                tokio::spawn(disk::keep_to_budget(upkeep.clone(), config.data.clone(), budget));
            }
            tokio::spawn(machine_load::follow(places.all, served.clone()));
            tokio::spawn(node_names::keep(config.data.clone(), stored_names, served.clone()));
            tokio::spawn(disk::watch(upkeep, served.clone()));
            tokio::select! {
                () = network::serve(&config, credentials, (listener, writers), own_messages, &served, &directory) => {}
                Some(ousted) = moves::follow(&config, &served, &directory) => drop(oust.send(ousted)),
                _ = stopped => {}
            }
            directory.save();
        })?;
        Ok(Self {
            witness_is_back: disk::await_witness(unreached_witness, replica.clone()),
            replica,
            ousted,
            event_loops: Some([peers, io]),
            watcher,
            _workers: workers,
            _history: for_jobs,
            _metrics: metrics,
        })
    }

    pub fn handle(&self) -> &Handle {
        &self.replica
    }

    /// Only the first call does anything.
    fn stop(&mut self) -> Result<(), Error> {
        self.watcher = None;
        let Some(event_loops) = self.event_loops.take() else { return Ok(()) };
        drop(event_loops);
        let marked = marker::finish(&self.replica);
        self.replica.stop();
        marked.map_err(Error::NoLastMark)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Err(cause) = self.stop() {
            warn!("{cause}");
        }
    }
}

/// A shell allows 1,024 files unless asked, and a thousand nodes may have three connections each.
fn allow_many_connections() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        warn!(%error, files = limit.current, "the limit on open files stays as it is");
    }
}

pub fn store_config(config: &ReplicaConfig) -> store::Config {
    let owner = Owner { cluster: Owner::cluster_of(config.identity.cluster.0), replica: config.index };
    let ReplicaConfig { data, witness, durable_witness, .. } = config.clone();
    let after_reboot = match config.entry().trust_after_reboot {
        Some(true) => AfterReboot::Trust,
        _ => AfterReboot::Rejoin,
    };
    // Coins that are worthless may do with one disk.
    let needs_second_device = config.cluster.network == bitcoin::Network::Bitcoin;
    store::Config {
        data,
        witness,
        durable_witness,
        needs_second_device,
        after_reboot,
        owner,
        sizes: store::Sizes::default(),
    }
}

fn open_store(config: &ReplicaConfig) -> Result<Opened, Error> {
    let opened = store::require_in_memory(&config.witness)
        .and_then(|()| store::open_unflushed(&store_config(config)))
        .map_err(|cause| Error::Store { data: config.data.clone(), cause })?;
    if opened.is_exposed {
        warn!(
            "a witness shows that this store is an old copy. If the real disk exists, start the replica on it"
        );
    }
    if opened.took_copy {
        info!("the log lacked its last frame, and has it from the durable witness");
    }
    if let Some(damage) = &opened.damage {
        warn!(%damage, "the store was damaged, and will be rebuilt from the other replicas");
    }
    Ok(opened)
}
