//! A whole pool on loopback: etcd, the placer and an agent for each host, run by their public commands.

mod callers;
mod faults;
mod launcher;
mod layout;
mod map;
mod operator;
mod roster;
mod task;
mod watch;

use std::{
    collections::VecDeque,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, OnceLock},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bitcoin::ScriptBuf;
use client::{ClientConfig, Operator};
use parking_lot::Mutex;
use simchain::Control;
use trace::{
    Header, HostOp, Op, REPLICAS,
    record::{self, Milestone, Usage},
};
use wire::Member;

use self::{
    callers::Callers,
    launcher::Requests,
    layout::Addresses,
    operator::Order,
    roster::{Machine, Roster, Standing},
};
use crate::{
    ClusterOptions, Process, Rig, Struck,
    cluster::{network::Network, site::Site},
    fee_script, is_ready, wallet,
};

/// A few of the player's threads stand for the machines of all nodes, and would starve among the hosts' hundreds. The
/// replicas' own background threads still have ten steps below this.
const BELOW_THE_PLAYER: &[&str] = &["nice", "-n", "9"];
/// A smaller pool keeps its priority, since other programs may share its machine.
const MANY_NODES: u32 = 64;

/// A running pool. It stops when dropped, and when this process ends in any way.
pub struct Pool {
    parts: Arc<Parts>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    pub cells: Vec<Cell>,
}

pub struct Cell {
    /// As `init` writes one for a cluster.
    pub folder: PathBuf,
    pub fee_script: ScriptBuf,
    /// It learns where the replicas are as the nodes do, so a partition counts it as `"client"`.
    pub observer: Operator,
}

/// What the pool's threads share.
struct Parts {
    header: Header,
    options: ClusterOptions,
    site: Site,
    addresses: Addresses,
    network: Network,
    callers: Callers,
    requests: Requests,
    roster: Mutex<Roster>,
    /// etcd and the placer.
    control: Mutex<Vec<Process>>,
    orders: Mutex<VecDeque<Order>>,
    drained: Mutex<Vec<u8>>,
    last_refusal: Mutex<Option<String>>,
    /// What went wrong in the pool's own threads.
    failures: Mutex<Vec<String>>,
    /// Set by the first fault.
    is_stirred: OnceLock<()>,
    is_over: OnceLock<()>,
}

impl Parts {
    /// Sleeps, and says whether the pool still runs.
    fn rest(&self, time: Duration) -> bool {
        thread::sleep(time);
        self.is_over.get().is_none()
    }

    fn report(&self, result: Result<()>) {
        self.failures.lock().extend(result.err().map(|error| format!("the player failed: {error:#}")));
    }
}

impl Pool {
    /// Returns once every cell has five voters. `options.channels` counts those of all cells.
    pub fn start(options: &ClusterOptions, header: Header) -> Result<Self> {
        Command::new("etcd").arg("--version").output().context("a pool needs `etcd` on the PATH")?;
        let prefix = if header.nodes > MANY_NODES { BELOW_THE_PLAYER } else { &[] };
        let (site, (callers, questions)) = (Site::start(options, prefix)?, Callers::new());
        let machines =
            (0..header.host_count()).map(|_| Machine { harm: Default::default(), agent: None }).collect();
        let roster =
            Roster { machines, members: Vec::new(), milestones: Vec::new(), progressed: Instant::now() };
        let parts = Arc::new(Parts {
            header,
            options: options.clone(),
            addresses: Addresses::draw(),
            network: Network::new()?,
            callers,
            requests: Requests::open(&site)?,
            site,
            roster: Mutex::new(roster),
            control: Mutex::default(),
            orders: Mutex::default(),
            drained: Mutex::default(),
            last_refusal: Mutex::default(),
            failures: Mutex::default(),
            is_stirred: OnceLock::new(),
            is_over: OnceLock::new(),
        });
        let admit = |parts: &Parts| {
            parts
                .requests
                .iter()
                .for_each(|request| parts.report(request.and_then(|request| parts.admit(request))));
        };
        let spawn = |work: fn(&Parts)| {
            let parts = Arc::clone(&parts);
            thread::spawn(move || work(&parts))
        };
        let threads = Mutex::new(vec![spawn(admit), spawn(watch::run), spawn(operator::run)]);
        let weak = Arc::downgrade(&parts);
        thread::spawn(move || callers::answer(&weak, &questions));
        let mut pool = Self { parts, threads, cells: Vec::new() };
        pool.provision()?;
        pool.boot()?;
        Ok(pool)
    }

    fn provision(&mut self) -> Result<()> {
        let parts = &*self.parts;
        let (header, layout) = (parts.header, parts.site.home.join("layout.toml"));
        fs::create_dir_all(&parts.site.home)?;
        fs::write(&layout, parts.layout()?)?;
        parts.command(&[
            &"init",
            &parts.folder(),
            &"--layout",
            &layout,
            &"--cells",
            &header.cell_count().to_string(),
        ])?;
        for cell in 0..header.cell_count() {
            let folder = parts.cell_folder(cell);
            let (fee_script, channels) =
                (fee_script(&folder)?, (0..parts.options.channels).filter(|ch| header.cell_of(*ch) == cell));
            wallet::endow(&parts.site.chain, &fee_script, channels.count() as u32)?;
            let observer = Operator::start(&ClientConfig::load(&folder.join(Member::Operator.to_string()))?)?;
            self.cells.push(Cell { folder, fee_script, observer });
        }
        Ok(())
    }

    fn boot(&self) -> Result<()> {
        let (parts, site) = (&*self.parts, &self.parts.site);
        let control = parts.folder().join("controls/control0");
        let etcd = r#"cd "$0" && exec etcd --config-file etcd.json"#;
        *parts.control.lock() = vec![
            site.process("etcd", Path::new("sh"), &[&"-c", &etcd, &control]),
            site.process("placer", &parts.options.binary, &[&"pool", &"placer", &"--dir", &control]),
        ];
        parts.control.lock().iter_mut().try_for_each(Process::start)?;
        (0..parts.header.host_count()).try_for_each(|host| parts.install_agent(host))?;

        let mut outcome = Ok(());
        let born = site.wait_for(
            "the cells to be bootstrapped",
            || self.crashes(),
            || {
                outcome = parts.command(&[
                    &"bootstrap",
                    &"--wait",
                    &"5",
                    &"--dir",
                    &parts.folder().join("operator"),
                ]);
                outcome.is_ok()
            },
        );
        born.with_context(|| outcome.err().map_or("starting the pool".into(), |error| error.to_string()))?;
        let voters = || {
            parts.roster.lock().members.iter().filter(|member| member.standing == Standing::Voting).count()
        };
        site.wait_for(
            "every replica to vote and to see its fee coins",
            || self.crashes(),
            || {
                voters() == REPLICAS * self.cells.len()
                    && self.cells.iter().all(|cell| is_ready(&cell.observer))
            },
        )
    }

    pub fn chain(&self) -> &Control {
        &self.parts.site.chain
    }

    /// In order of time.
    pub fn milestones(&self) -> Vec<(Instant, Milestone, record::Process)> {
        let mut milestones = self.parts.roster.lock().milestones.clone();
        milestones.sort_by_key(|(at, ..)| *at);
        milestones
    }

    /// The process that logs in to the chain as this user.
    pub fn sender(&self, user: &str) -> Option<record::Process> {
        let number: usize = user.split_once('-')?.1.parse().ok()?;
        Some(self.parts.roster.lock().members.get(number)?.who)
    }

    /// When a move was last seen to get further.
    pub fn progressed(&self) -> Instant {
        self.parts.roster.lock().progressed
    }

    /// Why the operator's last command failed, if it did.
    pub fn last_refusal(&self) -> Option<String> {
        self.parts.last_refusal.lock().clone()
    }
}

impl Rig for Pool {
    fn strike(&self, fault: &Op) -> Result<Struck> {
        self.parts.strike(fault)
    }

    fn usages(&self) -> Vec<Usage> {
        let mut roster = self.parts.roster.lock();
        let members = Vec::from_iter(
            roster.members.iter_mut().map(|member| (member.who, member.usage(), member.disks.data.clone())),
        );
        // Walking the disks must not hold up a fault.
        drop(roster);
        members
            .into_iter()
            .map(|(who, usage, data)| Usage { who: Some(who), ..usage.with_disk(&data) })
            .collect()
    }

    fn crashes(&self) -> Vec<String> {
        let parts = &self.parts;
        let mut crashes = [parts.site.crashes(), parts.failures.lock().clone()].concat();
        crashes.extend(parts.control.lock().iter_mut().flat_map(Process::describe_crashes));
        let mut roster = parts.roster.lock();
        crashes.extend(
            roster
                .machines
                .iter_mut()
                .flat_map(|machine| &mut machine.agent)
                .flat_map(Process::describe_crashes),
        );
        // A superseded replica exits once, to retire.
        let crashed = roster
            .members
            .iter()
            .filter(|member| member.exits > u32::from(member.standing == Standing::Superseded));
        crashes.extend(crashed.map(|member| {
            format!("process {} ended by itself; see {}", member.who.process, member.log.display())
        }));
        crashes
    }

    fn stop(&self) {
        let (parts, mut threads) = (&self.parts, self.threads.lock());
        parts.is_over.get_or_init(|| ());
        self.cells.iter().for_each(|cell| cell.observer.shutdown());
        parts.requests.end();
        threads.drain(..).for_each(|thread| drop(thread.join()));
        for machine in &mut parts.roster.lock().machines {
            machine.harm.suffer(HostOp::Kill);
            machine.agent = None;
        }
        parts.control.lock().clear();
        // The janitor kills the replicas.
        parts.site.stop();
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.stop();
    }
}
