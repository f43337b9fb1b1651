//! Ages one store's history as fast as the disk allows, and prints what each cost has come to along the way.
//!
//! Half of the HTLCs go to a hundredth of the channels. At the end a quarter of the channels are pruned.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use channel::{ChannelName, Direction, HistoryRow, PastHtlc, PaymentHash};
use clap::Parser;
use quorum::{Change, Channel, History, Write};
use quorumwatch_store::{Chore, Config, Owner, Sizes, Store, open};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// What 64 MiB of log holds, at one new HTLC for each update.
const HTLCS_IN_A_CHECKPOINT: u64 = 90_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 40_000)]
    channels: usize,
    /// Each stands for 30 s at 3,000 updates a second.
    #[arg(long, default_value_t = 480)]
    checkpoints: u64,
    /// How many lines to print.
    #[arg(long, default_value_t = 8)]
    steps: u64,
    /// Where to make the store, which is deleted afterwards.
    #[arg(long, default_value = "target")]
    folder: PathBuf,
}

fn id(channel: usize) -> ChannelName {
    ChannelName::of_first_node((channel as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// The room that a folder takes, and its count of files.
fn usage(folder: &Path) -> (u64, u64) {
    let each =
        fs::read_dir(folder).unwrap().map(Result::unwrap).map(|entry| match entry.metadata().unwrap() {
            found if found.is_dir() => usage(&entry.path()),
            found => (found.blocks() * 512, 1),
        });
    each.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
}

/// The bytes that this thread has written, and the nanoseconds that it has run.
fn spent() -> (u64, u64) {
    let number = |file: &str, name: &str| {
        let text = fs::read_to_string(format!("/proc/thread-self/{file}")).unwrap();
        text.lines()
            .find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
            .unwrap()
    };
    (number("io", "wchar:"), number("schedstat", ""))
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

/// What the chores have taken since the last line.
#[derive(Default)]
struct Costs {
    written: u64,
    nanos: u64,
    longest: [Duration; 2],
}

struct Traffic {
    /// Each channel's newest commitment, or none once it is pruned.
    numbers: Vec<Option<u64>>,
    rng: ChaCha8Rng,
}

impl Traffic {
    fn writes(&mut self) -> Vec<Write> {
        let Self { numbers, rng } = self;
        let mut rows = vec![Vec::new(); numbers.len()];
        for _ in 0..HTLCS_IN_A_CHECKPOINT {
            let among = if rng.random() { numbers.len() } else { numbers.len().div_ceil(100) };
            let channel = rng.random_range(0..among);
            let Some(number) = &mut numbers[channel] else { continue };
            *number += 1;
            let htlc = PastHtlc {
                direction: if rng.random() { Direction::Offered } else { Direction::Received },
                payment_hash: PaymentHash(rng.random()),
                cltv_expiry: rng.random_range(900_000..901_000),
            };
            rows[channel].push(HistoryRow { number: *number, seq: *number, htlcs: vec![htlc] });
        }
        let busy = rows.into_iter().enumerate().filter(|(_, rows)| !rows.is_empty());
        busy.map(|(channel, rows)| write(Channel::empty(id(channel)), rows)).collect()
    }
}

/// The log and the records get next to nothing, so that the costs are those of history.
fn write(record: Channel, history: Vec<HistoryRow>) -> Write {
    Write { change: Change::Settle(record.id), channel: Some(Arc::new(record)), history, value: None }
}

fn checkpoint(store: &mut Store, writes: Vec<Write>, costs: &mut Costs) {
    store.append(writes).unwrap();
    store.flush().unwrap();
    store.upkeep().run(Chore::Segments).unwrap();
    let before = spent();
    for (chore, longest) in [Chore::Checkpoint, Chore::Compaction].into_iter().zip(&mut costs.longest) {
        *longest = timed(|| store.upkeep().run(chore).unwrap()).1.max(*longest);
    }
    let after = spent();
    costs.written += after.0 - before.0;
    costs.nanos += after.1 - before.1;
}

fn main() {
    let Options { channels, checkpoints, steps, folder } = Options::parse();
    let (data, witness) = (TempDir::new_in(folder).unwrap(), TempDir::new_in("/dev/shm").unwrap());
    // Each flush then begins a checkpoint, and chores leave out their pauses.
    let sizes = Sizes { checkpoint_bytes: 0, ..Sizes::default() };
    let owner = Owner { cluster: [0; 32], replica: 0 };
    let config = Config {
        data: data.path().into(),
        witness: witness.path().into(),
        after_reboot: Default::default(),
        needs_second_device: false,
        durable_witness: data.path().join("witness"),
        owner,
        sizes,
    };
    let (history, mut store) = (data.path().join("history"), open(&config).unwrap().store);
    let mut traffic = Traffic { numbers: vec![Some(0); channels], rng: ChaCha8Rng::seed_from_u64(1) };

    println!(
        "HTLCs, millions | MB | files | written for each, B | CPU for each, ns | longest checkpoint, ms | longest merge, ms | open, ms | a penalty's read, µs"
    );
    let (in_a_step, mut written) = (checkpoints / steps, 0);
    for step in 1..=steps {
        let mut costs = Costs::default();
        (0..in_a_step).for_each(|_| checkpoint(&mut store, traffic.writes(), &mut costs));
        drop(store);
        let opening;
        (store, opening) = timed(|| open(&config).unwrap().store);
        let ((), reading) = timed(|| {
            for (channel, newest) in traffic.numbers.iter().enumerate().take(400) {
                let number = newest.unwrap().div_ceil(2);
                let rows = store.history().rows_back(id(channel), (number, u64::MAX), 1024);
                assert!(rows.iter().map(|row| row.number).eq((1..=number).rev().take(1024)));
            }
        });
        let (htlcs, (bytes, files)) = (in_a_step * HTLCS_IN_A_CHECKPOINT, usage(&history));
        let [checkpoint, merge, opening] =
            [costs.longest[0], costs.longest[1], opening].map(|took| took.as_millis());
        println!(
            "{:.1} | {} | {files} | {} | {} | {checkpoint} | {merge} | {opening} | {}",
            (step * htlcs) as f64 / 1e6,
            bytes / 1_000_000,
            costs.written / htlcs,
            costs.nanos / htlcs,
            reading.as_micros() / 400,
        );
        written += costs.written;
    }

    let (before, mut costs) = (usage(&history).0, Costs::default());
    let pruned = Vec::from_iter((0..channels).step_by(4).inspect(|channel| traffic.numbers[*channel] = None));
    let writes = pruned.iter().map(|channel| write(Channel::tombstone(id(*channel)), Vec::new())).collect();
    checkpoint(&mut store, writes, &mut costs);
    println!(
        "pruning {} channels: {} to {} MB, {} MB written, checkpoint {:.2?}, merge {:.2?}",
        pruned.len(),
        before / 1_000_000,
        usage(&history).0 / 1_000_000,
        costs.written / 1_000_000,
        costs.longest[0],
        costs.longest[1],
    );
    println!("{} MB written in all", written / 1_000_000);
}
