//! Gives a local cluster a large store, and measures a replica's memory, its restart, and its rebuilding under load.
//!
//! The stores are filled while their replicas are stopped, and share their large files by hard links. So a run takes
//! twice the store's size on the disk, and the senders read from the page cache.

use std::{
    fs,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use channel::{ChannelName, Direction, HistoryRow, PastHtlc, PaymentHash, Point};
use clap::Parser;
use client::Writer;
use counterparty::Peer;
use quorum::{Change, Channel, Gap, History, Shipment, Stamp, Trust, Value, ValueId};
use quorumwatch_lab::{Cluster, ClusterOptions};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use store::{Chore, Opened};
use trace::Op;
use wire::{Member, ReplicaConfig};

const REBUILT: u8 = 0;
const VALUE_BYTES: usize = 64 << 10;
const VALUES_IN_A_FILE: usize = 128;
const BYTES_PER_ROW: f64 = 34.2;
/// The stores are filled side by side, and their files are linked after each part.
const PARTS: usize = 8;
const LOAD_THREADS: u32 = 32;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "target/release/quorumwatch")]
    program: PathBuf,
    /// Where the stores lie.
    #[arg(long, default_value = "target")]
    folder: PathBuf,
    /// Where the rebuilt one lies, if it is to have a disk of its own.
    #[arg(long)]
    rebuilt_folder: Option<PathBuf>,
    #[arg(long, default_value_t = 0.0)]
    values_gb: f64,
    #[arg(long, default_value_t = 0.0)]
    history_gb: f64,
    /// How many have that history, in equal parts.
    #[arg(long, default_value_t = 10_000)]
    channels: usize,
    /// Updates a second.
    #[arg(long, default_value_t = 1000)]
    rate: u32,
}

struct Opening {
    peer: Peer,
    /// Of the current commitment, and of the next.
    points: [Point; 2],
}

fn open(writer: &Writer) -> Result<Opening> {
    let keys = writer.new_channel().wait()?;
    let peer = Peer::new(keys.id.0, keys.id, keys.basepoints, true);
    writer.open(keys.id, peer.state().step(keys.points[0])).wait()?;
    Ok(Opening { peer, points: [keys.points[0], keys.points[1]] })
}

fn in_threads<T: Send>(work: impl Fn() -> Result<Vec<T>> + Sync) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..LOAD_THREADS).map(|_| scope.spawn(&work)));
        let results = threads.into_iter().map(|thread| thread.join().expect("a thread panicked"));
        Ok(results.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    })
}

/// Runs `work` under load. An update's wait counts from when it was due, so a stall shows in all that it held up.
fn under_load(writer: &Writer, rate: u32, name: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (is_over, gap) = (AtomicBool::new(false), Duration::from_secs(1) * LOAD_THREADS / rate);
    let update = || {
        let Opening { mut peer, mut points } = open(writer)?;
        let (mut due, mut waits) = (Instant::now() + gap.mul_f64(rand::random()), Vec::new());
        while !is_over.load(Relaxed) {
            let step = peer.advance(1, 100_000).step(points[1]);
            due += gap;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let saved = writer.update(peer.id(), step).wait()?;
            waits.push(due.elapsed());
            ensure!(saved.secret.and_then(|(_, secret)| secret.point()) == Some(points[0]), "a wrong secret");
            points = [points[1], saved.next_point];
        }
        Ok(waits)
    };
    let mut waits = thread::scope(|scope| {
        let (load, worked) = (scope.spawn(|| in_threads(update)), work());
        is_over.store(true, Relaxed);
        worked.and(load.join().expect("the load panicked"))
    })?;
    waits.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{} updates {name}: p50 {p50:.1?}, p99 {p99:.1?}, longest {most:.1?}", waits.len());
    Ok(())
}

/// What every store is given.
struct Filling {
    values: u32,
    noise: Vec<u8>,
    channels: Vec<ChannelName>,
    /// Each channel has the same.
    rows: Vec<HistoryRow>,
}

impl Filling {
    fn new(options: &Options, mut channels: Vec<ChannelName>) -> Self {
        let (mut random, mut noise) = (StdRng::seed_from_u64(1), vec![0; 64 * VALUE_BYTES]);
        random.fill_bytes(&mut noise);
        channels.sort_unstable();
        let count = options.history_gb * 1e9 / BYTES_PER_ROW / channels.len().max(1) as f64;
        let row = |seq| {
            let payment_hash = PaymentHash(random.random());
            let htlc = PastHtlc { direction: Direction::Offered, payment_hash, cltv_expiry: 100_000 };
            HistoryRow { number: 0, seq, htlcs: vec![htlc] }
        };
        let values = (options.values_gb * 1e9 / VALUE_BYTES as f64) as u32;
        Self { values, noise, channels, rows: (1..=count as u64).map(row).collect() }
    }

    fn value(&self, id: u32) -> Value {
        let bytes = self.noise[id as usize % (63 * VALUE_BYTES)..][..VALUE_BYTES].into();
        Value { id: ValueId(id).into(), stamp: Stamp { attempt: 1, ..Stamp::default() }, bytes }
    }

    fn fill(&self, Opened { mut store, mut image, .. }: Opened, part: usize) -> Result<()> {
        let within = |count: usize| count * part / PARTS..count * (part + 1) / PARTS;
        let (history, opened) = (store.history(), image.channels.clone());
        let mut commit = |changes: &mut dyn Iterator<Item = Change>| {
            // The second flush finds a checkpoint waiting, which then makes no pauses.
            for some in Vec::from_iter(changes).chunks(VALUES_IN_A_FILE) {
                store.append(some.iter().map(|change| image.apply(change.clone())))?;
                store.flush()?;
            }
            store.upkeep().run(Chore::Checkpoint)
        };
        for ids in Vec::from_iter(within(self.values as usize)).chunks(4 * VALUES_IN_A_FILE) {
            commit(&mut ids.iter().map(|id| Change::CopyValue(self.value(*id as u32))))?;
        }
        let Some(&first) = self.channels.first() else { return Ok(()) };
        let packed = self.packed(first)?;
        for some in self.channels[within(self.channels.len())].chunks(1 + (256 << 20) / packed.pages.len()) {
            let shipments =
                Vec::from_iter(some.iter().map(|&channel| Shipment { channel, ..packed.clone() }));
            ensure!(history.adopt(&shipments), "the history was not stored");
            commit(&mut some.iter().map(|id| {
                let mut record = Channel::clone(&opened[id]);
                Arc::make_mut(record.saved.as_mut().expect("it is open")).seq = self.rows.len() as u64;
                Change::Merge { record: record.into(), history: Vec::new() }
            }))?;
        }
        Ok(())
    }

    /// Has a scratch store pack the rows.
    fn packed(&self, id: ChannelName) -> Result<Shipment> {
        let folder = tempfile::tempdir_in("/dev/shm")?;
        let [data, witness, durable_witness] =
            ["data", "witness", "durable"].map(|name| folder.path().join(name));
        let (after_reboot, owner) =
            (store::AfterReboot::Rejoin, store::Owner { cluster: [0; 32], replica: 0 });
        let sizes = store::Sizes { checkpoint_bytes: 1024, ..Default::default() };
        let Opened { mut store, mut image, .. } = store::open(&store::Config {
            data,
            witness,
            durable_witness,
            needs_second_device: false,
            after_reboot,
            owner,
            sizes,
        })?;
        store.append([
            image.apply(Change::Merge { record: Channel::empty(id).into(), history: self.rows.clone() })
        ])?;
        store.flush()?;
        store.upkeep().run(Chore::Checkpoint)?;
        store.history().pack(Gap::rest_of(id, Gap::FIRST_PLACE), usize::MAX).context("nothing was packed")
    }

    fn verify(&self, Opened { store, .. }: Opened) -> Result<()> {
        let history = store.history();
        for value in (0..self.values).map(|id| self.value(id)) {
            ensure!(history.value(value.id) == Ok(Some(value)), "a value was not copied");
        }
        let is_whole = |id: &ChannelName| history.rows_from(*id, Gap::FIRST_PLACE, usize::MAX) == self.rows;
        ensure!(self.channels.par_iter().all(is_whole), "a row was not copied");
        Ok(())
    }
}

fn open_store(cluster: &Cluster, replica: u8) -> Result<(Opened, PathBuf)> {
    let mut config = replica::store_config(&ReplicaConfig::load(&cluster.bundle(Member::Replica(replica)))?);
    // The files of values are then alike in all stores.
    config.sizes.checkpoint_bytes = 4 << 20;
    Ok((store::open(&config)?, config.data))
}

/// Only files that are never written again.
fn link_equal_files(kept: &Path, copy: &Path) -> Result<()> {
    for folder in ["values", "history/channels"] {
        for entry in fs::read_dir(copy.join(folder)).into_iter().flatten() {
            let name = entry?.file_name();
            let [kept, copy] = [kept, copy].map(|data| data.join(folder).join(&name));
            if copy.metadata()?.nlink() == 1 && kept.exists() && fs::read(&kept)? == fs::read(&copy)? {
                fs::remove_file(&copy)?;
                fs::hard_link(kept, copy)?;
            }
        }
    }
    Ok(())
}

/// Returns how long it took to be trusted.
fn start(cluster: &Cluster, replica: u8) -> Result<Duration> {
    let began = Instant::now();
    cluster.apply(&Op::Start { replica })?;
    while !cluster.observer().status_of(replica).wait().is_ok_and(|status| status.trust == Trust::Trusted) {
        ensure!(began.elapsed() < Duration::from_secs(240), "replica {replica} is still not trusted");
        thread::sleep(Duration::from_millis(20));
    }
    Ok(began.elapsed())
}

fn main() -> Result<()> {
    let options = Options::parse();
    let folder = tempfile::tempdir_in(&options.folder)?;
    let cluster = Cluster::start(&ClusterOptions::new(&options.program, folder.path()))?;
    let writer = Writer::connect_blocking(&cluster.node()?)?;
    let each = if options.history_gb > 0.0 { options.channels.div_ceil(LOAD_THREADS as usize) } else { 0 };
    let filling =
        Filling::new(&options, in_threads(|| (0..each).map(|_| Ok(open(&writer)?.peer.name())).collect())?);
    thread::sleep(Duration::from_secs(2));
    println!("before the filling: {:.0} MiB of memory", cluster.usage(1).rss_max_mib);

    (0..5).try_for_each(|replica| cluster.apply(&Op::Kill { replica }))?;
    for part in 0..PARTS {
        let fill = |replica| {
            let (opened, data) = open_store(&cluster, replica)?;
            filling.fill(opened, part).map(|()| data)
        };
        let folders = (1..5u8).into_par_iter().map(fill).collect::<Result<Vec<_>>>()?;
        folders[1..].par_iter().try_for_each(|data| link_equal_files(&folders[0], data))?;
    }
    for replica in 1..5 {
        let took = start(&cluster, replica)?;
        println!(
            "replica {replica} starts in {took:.1?}, with {:.0} MiB",
            cluster.usage(replica).rss_max_mib
        );
    }
    thread::sleep(Duration::from_secs(3));
    under_load(&writer, options.rate, "before", || {
        thread::sleep(Duration::from_secs(10));
        Ok(())
    })?;
    cluster.apply(&Op::Wipe { replica: REBUILT })?;
    let own_disk = options.rebuilt_folder.as_ref().map(tempfile::tempdir_in).transpose()?;
    if let Some(folder) = &own_disk {
        let (bundle, moved) = (cluster.bundle(Member::Replica(REBUILT)), folder.path().join("bundle"));
        ensure!(Command::new("mv").args([&bundle, &moved]).status()?.success(), "the bundle was not moved");
        symlink(moved, bundle)?;
    }
    let mut took = Duration::ZERO;
    under_load(&writer, options.rate, "during the rebuilding", || {
        start(&cluster, REBUILT).map(|time| took = time)
    })?;
    let rate = (options.values_gb + options.history_gb) * 1000.0 / took.as_secs_f64();
    println!(
        "rebuilt in {took:.1?}, at {rate:.0} MB/s, with at most {:.0} MiB",
        cluster.usage(REBUILT).rss_max_mib
    );
    cluster.apply(&Op::Kill { replica: REBUILT })?;
    filling.verify(open_store(&cluster, REBUILT)?.0)?;
    println!("every value and row is there");
    Ok(())
}
