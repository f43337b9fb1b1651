//! Stores under a replica's load, side by side on one disk: how long writes wait, what they cost, and how
//! long a store takes to open afterwards. Half of the updates go to the busiest 1% of channels.

#[path = "../tests/store/traffic.rs"]
mod traffic;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::{Barrier, mpsc},
    thread,
    time::{Duration, Instant},
};

use channel::ChannelName;
use clap::Parser;
use quorum::{Change, History, Image};
use quorumwatch_store::{Config, Flusher, Opened, Owner, Sizes, open};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// The server's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 5)]
    replicas: u8,
    #[arg(long, default_value_t = 40_000)]
    channels: u64,
    /// Updates a second. Each is followed by a fact.
    #[arg(long, default_value_t = 3_000)]
    rate: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Print when a write waits longer than this, and when files come and go.
    #[arg(long, value_name = "MS")]
    spikes: Option<u64>,
    /// Leave the data behind, and print where.
    #[arg(long)]
    keep: bool,
    /// Only open the first store in this folder, as a new process would after a crash.
    #[arg(long, value_name = "FOLDER")]
    open: Option<PathBuf>,
    /// Where the data goes. It is removed afterwards.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

/// Waits are counted in steps of this, so that a long run takes no more memory than a short one.
const STEP: Duration = Duration::from_micros(10);
const STEPS: usize = 200_000;

fn channel(index: u64) -> ChannelName {
    ChannelName::of_first_node(index.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn update(image: &mut Image, id: ChannelName) -> Vec<quorum::Write> {
    let accept = image.apply(traffic::accept(image, id));
    let settle = image.apply(Change::Settle(id));
    vec![accept, settle, image.apply(traffic::fact(image, id))]
}

fn drive(args: &Args, config: &Config, together: &Barrier, waits: mpsc::Sender<Duration>) {
    let Opened { store, mut image, .. } = open(config).unwrap();
    let done =
        move |sent: std::vec::Drain<Instant>| sent.for_each(|sent| waits.send(sent.elapsed()).unwrap());
    let flusher = Flusher::start(store, done, |_| {});
    flusher.submit(vec![image.apply(traffic::meta(1, true))], None);
    for index in 0..args.channels {
        flusher.submit(update(&mut image, channel(index)), None);
    }
    while flusher.pending() > 0 {
        thread::sleep(Duration::from_millis(10));
    }
    together.wait();
    let (start, mut rng) = (Instant::now(), SmallRng::seed_from_u64(1));
    for n in 0..args.rate * args.seconds {
        let among = if rng.random() { args.channels } else { args.channels.div_ceil(100) };
        let writes = update(&mut image, channel(rng.random_range(0..among)));
        thread::sleep(Duration::from_secs_f64(n as f64 / args.rate as f64).saturating_sub(start.elapsed()));
        flusher.submit(writes, Some(Instant::now()));
    }
    together.wait();
    together.wait();
}

fn proc_field(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(file).unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok()).unwrap()
}

fn store_cpu() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    let ours =
        threads.filter(|task| std::fs::read_to_string(task.join("comm")).unwrap().starts_with("store-"));
    Duration::from_nanos(ours.map(|task| proc_field(task.join("schedstat").to_str().unwrap(), "")).sum())
}

fn bytes_in(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| bytes_in(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().unwrap().len(),
    }
}

/// Ties long waits to what the first store's tables were doing, a tenth of a second at a time.
struct Spikes {
    data: PathBuf,
    threshold: Duration,
    began: Instant,
    tenths: u128,
    longest: Duration,
    files: BTreeSet<String>,
}

impl Spikes {
    fn new(data: &Path, threshold: Duration) -> Self {
        let (tenths, longest, files) = Default::default();
        Self { data: data.to_owned(), threshold, began: Instant::now(), tenths, longest, files }
    }

    fn note(&mut self, wait: Duration) {
        self.longest = self.longest.max(wait);
        let tenths = self.began.elapsed().as_millis() / 100;
        if std::mem::replace(&mut self.tenths, tenths) == tenths {
            return;
        }
        let names = |part: &'static str| {
            let entries = std::fs::read_dir(self.data.join(part)).unwrap();
            entries.map(move |entry| format!("{}{}", &part[..1], entry.unwrap().file_name().display()))
        };
        let files: BTreeSet<_> =
            ["log", "records/tables", "history/tables"].into_iter().flat_map(names).collect();
        let (longest, before) =
            (std::mem::take(&mut self.longest), std::mem::replace(&mut self.files, files));
        let (came, went) = (&self.files - &before, &before - &self.files);
        if longest > self.threshold || !came.is_empty() || !went.is_empty() {
            println!("{:5.1} s: {longest:6.1?}  came {came:?}  went {went:?}", tenths as f64 / 10.0);
        }
    }
}

/// Prints a line for each sixth of the run.
fn report_waits(args: &Args, data: &Path, waits: &mpsc::Receiver<Duration>) {
    let mut spikes = args.spikes.map(|ms| Spikes::new(data, Duration::from_millis(ms)));
    let replicas = u64::from(args.replicas);
    let count = args.rate * args.seconds * replicas / 6;
    for _ in 0..6 {
        let (start, cpu, written) = (Instant::now(), store_cpu(), proc_field("/proc/self/io", "wchar:"));
        let (mut counts, mut longest) = (vec![0; STEPS], Duration::ZERO);
        for wait in waits.iter().take(count as usize) {
            counts[(wait.div_duration_f64(STEP) as usize).min(STEPS - 1)] += 1;
            longest = longest.max(wait);
            spikes.iter_mut().for_each(|spikes| spikes.note(wait));
        }
        let [p50, p99, p999] = [500, 990, 999].map(|thousandths| {
            let mut sums = counts.iter().scan(0, |sum, count| Some(*sum + count).inspect(|new| *sum = *new));
            STEP * (1 + sums.position(|sum: u64| sum * 1000 >= count * thousandths).unwrap() as u32)
        });
        let replica_seconds = start.elapsed().as_secs_f64() * replicas as f64;
        println!(
            "p50 {p50:.2?}  p99 {p99:.2?}  p99.9 {p999:.2?}  max {longest:.1?}; \
             each store: {:.0} updates/s, {:.2} cores, {:.0} MB/s, {} MiB with its records",
            count as f64 / replica_seconds,
            (store_cpu() - cpu).as_secs_f64() / replica_seconds,
            (proc_field("/proc/self/io", "wchar:") - written) as f64 / 1e6 / replica_seconds,
            proc_field("/proc/self/status", "VmRSS:") / 1024 / replicas,
        );
    }
}

fn report_open(args: &Args, config: &Config) {
    let start = Instant::now();
    let opened = open(config).unwrap();
    println!(
        "opened {} channels in {:.2?}: {:?}",
        opened.image.channels.len(),
        start.elapsed(),
        opened.condition
    );
    let start = Instant::now();
    let updates: u64 = opened.image.channels.values().map(|record| record.saved_count()).sum();
    println!("counting their {updates} updates in order takes {:.0?}", start.elapsed());
    let (start, history) = (Instant::now(), opened.store.history());
    let reads = args.channels.min(20_000);
    (0..reads).for_each(|index| _ = history.rows_back(channel(index), (u64::MAX, u64::MAX), 2));
    println!("a short history read takes {:.1?}", start.elapsed() / reads as u32);
    let [log, records, history] = ["log", "records", "history"].map(|name| bytes_in(&config.data.join(name)));
    let htlcs = 2 * args.channels + args.rate * args.seconds;
    println!(
        "on disk: log {} MiB, records {} MiB, history {} B an HTLC",
        log >> 20,
        records >> 20,
        history / htlcs
    );
    // Freeing it all would only add to a profile of the start.
    std::mem::forget(opened);
}

fn main() {
    let args = Args::parse();
    let (mut data, memory) =
        (tempfile::tempdir_in(&args.dir).unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    data.disable_cleanup(args.keep);
    let folder = args.open.as_deref().unwrap_or(data.path());
    let config = |replica: u8| Config {
        data: folder.join(replica.to_string()),
        witness: memory.path().join(replica.to_string()),
        after_reboot: Default::default(),
        needs_second_device: false,
        durable_witness: folder.join(format!("witness-{replica}")),
        owner: Owner { cluster: [0; 32], replica },
        sizes: Sizes::default(),
    };
    if args.open.is_some() {
        return report_open(&args, &config(0));
    }
    let (together, (sender, waits)) = (Barrier::new(usize::from(args.replicas) + 1), mpsc::channel());
    thread::scope(|scope| {
        for config in (0..args.replicas).map(config) {
            let (args, together, sender) = (&args, &together, sender.clone());
            scope.spawn(move || drive(args, &config, together, sender));
        }
        together.wait();
        report_waits(&args, &config(0).data, &waits);
        together.wait();
        println!("peak memory {} MiB", proc_field("/proc/self/status", "VmHWM:") / 1024);
        together.wait();
    });
    // This process has its memory mapped already, which would flatter a start.
    let sizes = [("--channels", args.channels), ("--rate", args.rate), ("--seconds", args.seconds)];
    let sizes = sizes.map(|(name, value)| format!("{name}={value}"));
    let mut fresh = std::process::Command::new(std::env::current_exe().unwrap());
    assert!(fresh.args(sizes).arg("--open").arg(folder).status().unwrap().success());
    if args.keep {
        println!("kept {}", folder.display());
    }
}
