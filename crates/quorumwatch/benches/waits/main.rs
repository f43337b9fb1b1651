//! Times all that users wait for besides ordinary updates, through each interface, on a cluster of any size.
//! `cargo bench -p quorumwatch --bench waits -- --help`

mod channels;
mod command_line;
mod grpc;
mod node;
mod python;
mod replicas;
mod rust;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../../tests/operator/support.rs"]
mod support;

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    path::PathBuf,
    process::Command,
    time::{Duration, Instant},
};

use clap::Parser;
use client::{ClientConfig, Writer};
use lab::{Cluster, ClusterOptions};
use tokio::runtime::Runtime;

/// How often a row is timed, unless it has taken `ENOUGH` by then.
const SAMPLES: usize = 9;
const ENOUGH: Duration = Duration::from_secs(4);

#[derive(Parser)]
struct Args {
    /// Time only the rows whose names hold one of these
    rows: Vec<String>,
    #[arg(long, default_value_t = 1_000)]
    channels: usize,
    /// The build that runs the replicas, the gateway and the commands
    #[arg(long, default_value = support::BINARY)]
    program: PathBuf,
    /// An interpreter that has the Python client. Without one, its rows are left out
    #[arg(long)]
    python: Option<PathBuf>,
    /// Where the cluster's folder is made
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    /// Keep the cluster until standard input ends, and time the rows that each line names, with commas between them
    #[arg(long)]
    hold: bool,
    /// Use the cluster that another run holds, which leaves out restarts
    #[arg(long, value_name = "FOLDER")]
    held: Option<PathBuf>,
    /// Cargo passes it
    #[arg(long, hide = true)]
    bench: bool,
}

struct Bench {
    args: Args,
    folder: PathBuf,
    node: ClientConfig,
    runtime: Runtime,
}

impl Bench {
    fn wants(&self, row: &str) -> bool {
        self.args.rows.is_empty() || self.args.rows.iter().any(|part| row.contains(part))
    }

    /// `sample` returns the wait, which leaves out what it did to prepare.
    fn sample(&self, row: &str, mut sample: impl FnMut() -> Duration) {
        if !self.wants(row) {
            return;
        }
        let (began, mut waits) = (Instant::now(), Vec::new());
        while waits.len() < SAMPLES && began.elapsed() < ENOUGH {
            waits.push(sample());
        }
        waits.sort();
        let [least, median, most] =
            [0, waits.len() / 2, waits.len() - 1].map(|at| waits[at].as_secs_f64() * 1e3);
        println!("{row:<44} {median:>10.1} ms  ({least:.1} to {most:.1} in {})", waits.len());
    }

    fn time<T>(&self, row: &str, mut work: impl FnMut() -> T) {
        self.sample(row, || timed(&mut work));
    }

    fn writer(&self) -> Writer {
        Writer::connect_blocking(&self.node).unwrap()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.args.program);
        command.current_dir(&self.folder).args(line.split(' '));
        command
    }

    /// Returns what it printed.
    fn run(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Rows open channels of their own, so there are more than were asked for.
    fn assert_whole(&self, listed: usize) {
        assert!(listed >= self.args.channels, "only {listed} channels were listed");
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let began = Instant::now();
    let _result = work();
    began.elapsed()
}

/// It has no limit, since a wait of many minutes is a result too.
fn wait_until(mut is_so: impl FnMut() -> bool) {
    while !is_so() {
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn scrape(address: SocketAddr) {
    let (mut stream, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    assert!(page.contains("quorumwatch_"), "{page}");
}

fn main() {
    let mut args = Args::parse();
    args.program = std::path::absolute(&args.program).unwrap();
    let own_folder = tempfile::Builder::new().prefix("waits-").tempdir_in(&args.dir).unwrap();
    let folder = args.held.clone().unwrap_or_else(|| own_folder.path().to_owned());
    let options =
        ClusterOptions { channels: args.channels as u32, ..ClusterOptions::new(&args.program, &folder) };
    let cluster = args.held.is_none().then(|| Cluster::start(&options).unwrap());
    let node = ClientConfig::load(&folder.join("cluster/node")).unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let mut bench = Bench { args, folder, node, runtime };
    if cluster.is_some() {
        let took = timed(|| channels::fill(&bench));
        println!("opened {} channels in {took:.1?}, in {}", bench.args.channels, bench.folder.display());
    }
    loop {
        rust::time(&bench);
        grpc::time(&bench);
        command_line::time(&bench);
        cluster.iter().for_each(|cluster| replicas::time(&bench, cluster));
        let Some(line) = bench.args.hold.then(|| std::io::stdin().lines().next()).flatten() else { return };
        bench.args.rows = line.unwrap().split(',').map(str::to_owned).collect();
    }
}
