//! The processes on a machine of replicas or of routers, and what they use.

use std::{
    ffi::OsString,
    fs,
    io::{Read, Write},
    mem,
    net::{SocketAddr, TcpStream},
    os::unix::fs::MetadataExt,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use client::{ClientConfig, Operator};
use lab::{Janitor, Process};
use procfs::DiskStat;
use rustix::fs::makedev;
use trace::REPLICAS;
use wire::{Member, ReplicaConfig};

use crate::{
    plan::Plan,
    samples::{self, Metric},
};

/// The other machines may be started by hand.
const START_PATIENCE: Duration = Duration::from_secs(300);
const SECTOR_BYTES: u64 = 512;
const SCRAPE_PATIENCE: Duration = Duration::from_secs(5);

fn start(plan: &Plan, name: String, arguments: Vec<OsString>, janitor: &Janitor) -> Result<Process> {
    let logs = plan.dir.join("logs");
    fs::create_dir_all(&logs)?;
    let mut process =
        Process::new(std::env::current_exe()?, arguments, logs.join(name + ".log"), janitor.group());
    process.start().map(|()| process)
}

fn ended(process: &Process) -> String {
    let log = fs::read_to_string(&process.log).unwrap_or_default();
    format!("{} ends with: {}", process.log.display(), log.lines().last().unwrap_or_default())
}

/// A total that only grows, noted as what it has grown by.
#[derive(Default)]
struct Meter(u64);

impl Meter {
    fn note(&mut self, metric: Metric, source: usize, total: u64) {
        samples::note(metric, source, total.saturating_sub(mem::replace(&mut self.0, total)));
    }
}

fn is_new_second(last: &mut u64) -> bool {
    let now = samples::second();
    mem::replace(last, now) != now
}

struct Replica {
    process: Process,
    metrics: SocketAddr,
    meters: [Meter; 2],
}

pub struct Replicas {
    machine: usize,
    all: Vec<Replica>,
    /// The device that holds their data.
    device: u64,
    written: Meter,
    sampled: u64,
}

impl Replicas {
    pub fn start(plan: &Plan, machine: usize, janitor: &Janitor) -> Result<Self> {
        ensure!(machine < REPLICAS, "the replicas' machines are numbered 0 to 4");
        let all = (0..plan.clusters).map(|cluster| {
            let bundle = plan.bundle(cluster, Member::Replica(machine as u8));
            let metrics =
                ReplicaConfig::load(&bundle)?.entry().metrics.context("a replica has no metrics")?;
            let arguments = vec!["replica".into(), bundle.into()];
            let process = start(plan, format!("cluster{cluster}-replica{machine}"), arguments, janitor)?;
            Ok(Replica { process, metrics, meters: <_>::default() })
        });
        let (device, written) = (fs::metadata(&plan.dir)?.dev(), Meter::default());
        Ok(Self { machine, all: all.collect::<Result<_>>()?, device, written, sampled: 0 })
    }

    pub fn look(&mut self) -> Result<()> {
        if !is_new_second(&mut self.sampled) {
            return Ok(());
        }
        if let Some(bytes) = written_to(self.device) {
            self.written.note(Metric::Written, self.machine, bytes);
        }
        let (mut memory, mut all_values) = (0, 0);
        for Replica { process, metrics, meters: [cpu, logged] } in &mut self.all {
            ensure!(process.is_alive(), "a replica has stopped. {}", ended(process));
            let usage = process.usage();
            cpu.note(Metric::ReplicaCpu, self.machine, usage.cpu.as_micros() as u64);
            memory += usage.rss_max_bytes;
            // It fails while the replica starts.
            if let Ok([flushed, values]) = scrape(*metrics, ["flushed_bytes_total", "value_bytes"]) {
                logged.note(Metric::Logged, self.machine, flushed);
                all_values += values;
            }
        }
        samples::note(Metric::ReplicaMemory, self.machine, memory);
        samples::note(Metric::Values, self.machine, all_values);
        Ok(())
    }
}

/// By any process, if it is a block device. A process's own count is many times too high on a file system with large
/// folios, where a flush of one block counts as the whole folio.
fn written_to(device: u64) -> Option<u64> {
    let is_it = |disk: &DiskStat| makedev(disk.major as u32, disk.minor as u32) == device;
    Some(procfs::diskstats().ok()?.into_iter().find(is_it)?.sectors_written * SECTOR_BYTES)
}

fn scrape<const N: usize>(address: SocketAddr, names: [&str; N]) -> Result<[u64; N]> {
    let (mut stream, mut page) = (TcpStream::connect(address)?, String::new());
    stream.set_read_timeout(Some(SCRAPE_PATIENCE))?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    stream.read_to_string(&mut page)?;
    let find = |name: &&str| {
        let line = page.lines().find_map(|line| line.strip_prefix("quorumwatch_")?.strip_prefix(name))?;
        Some(line.rsplit(' ').next()?.parse::<f64>().ok()? as u64)
    };
    let found: Vec<_> = names.iter().filter_map(find).collect();
    Ok(found[..].try_into()?)
}

struct Router {
    number: usize,
    process: Process,
    cpu: Meter,
}

pub struct Routers {
    all: Vec<Router>,
    sampled: u64,
}

impl Routers {
    /// Bootstraps each one's cluster first.
    pub fn start(plan: &Plan, machine: usize, janitor: &Janitor) -> Result<Self> {
        let started = Instant::now();
        let all = plan.share(machine, plan.router_machines)?.map(|number| {
            let operator = Operator::start(&ClientConfig::load(&plan.bundle(number, Member::Operator))?)?;
            while !lab::is_ready(&operator) {
                // It also fails once an earlier router of this cluster has a channel.
                drop(pollster::block_on(operator.bootstrap()));
                ensure!(started.elapsed() < START_PATIENCE, "cluster {number} has not come up");
                std::thread::sleep(Duration::from_millis(100));
            }
            let arguments = vec!["router".into(), plan.dir.clone().into(), number.to_string().into()];
            let process = start(plan, format!("router{number}"), arguments, janitor)?;
            Ok(Router { number, process, cpu: Meter::default() })
        });
        Ok(Self { all: all.collect::<Result<_>>()?, sampled: 0 })
    }

    pub fn kill(&mut self, count: usize) {
        self.all.iter_mut().take(count).for_each(|router| router.process.kill());
    }

    /// Starts a standby for each that has been killed. One that stops by itself is a miss.
    pub fn look(&mut self) -> Result<()> {
        let is_due = is_new_second(&mut self.sampled);
        for Router { number, process, cpu } in &mut self.all {
            if process.crashes().iter().any(|status| status.code().is_some()) {
                bail!("a router has stopped. {}", ended(process));
            }
            process.start()?;
            if is_due {
                let usage = process.usage();
                cpu.note(Metric::RouterCpu, *number, usage.cpu.as_micros() as u64);
                samples::note(Metric::RouterMemory, *number, usage.rss_max_bytes);
            }
        }
        Ok(())
    }
}
