//! The hosts of a local pool, and every replica that an agent has asked to start.

use std::{fs, net::SocketAddr, path::PathBuf, sync::Arc, time::Instant};

use anyhow::{Context, Result};
use rustix::process::Signal;
use trace::{
    Harm, HostOp, Life,
    record::{self, Milestone},
};
use wire::{ChainEntry, ClusterFile};

use super::{
    Parts,
    launcher::{self, Request},
    task::Task,
};
use crate::{
    Process,
    cluster::{bundles::url, machine::Disks, network::Host, process::Usage},
};

pub struct Machine {
    pub harm: Harm,
    /// Absent until the pool has taken the host.
    pub agent: Option<Process>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Candidate,
    Copying,
    Voting,
    Superseded,
}

pub enum Run {
    Absent,
    /// Its launcher waits for leave.
    Held(Arc<Task>),
    Running(Arc<Task>),
}

pub struct Member {
    pub who: record::Process,
    pub harm: Harm,
    pub standing: Standing,
    pub run: Run,
    pub disks: Disks,
    pub metrics: SocketAddr,
    pub log: PathBuf,
    /// When it was last known to have no more than its standing.
    pub sighted: Instant,
    /// How often it exited by itself after it was given its slot.
    pub exits: u32,
    agents_file: PathBuf,
    own_file: PathBuf,
    chain: SocketAddr,
    earlier_lives: Usage,
    this_life: Usage,
}

impl Member {
    pub fn task(&self) -> Option<Arc<Task>> {
        if let Run::Running(task) = &self.run { Some(Arc::clone(task)) } else { None }
    }

    pub fn holds_slot(&self) -> bool {
        matches!(self.standing, Standing::Copying | Standing::Voting)
    }

    pub fn usage(&mut self) -> Usage {
        self.this_life = self.task().and_then(|task| task.usage()).unwrap_or(self.this_life);
        self.earlier_lives.rss_max_bytes = self.earlier_lives.rss_max_bytes.max(self.this_life.rss_max_bytes);
        Usage { cpu: self.earlier_lives.cpu + self.this_life.cpu, ..self.earlier_lives }
    }
}

pub struct Roster {
    pub machines: Vec<Machine>,
    /// By their numbers.
    pub members: Vec<Member>,
    pub milestones: Vec<(Instant, Milestone, record::Process)>,
    /// When a move was last seen to get further.
    pub progressed: Instant,
}

impl Roster {
    pub fn harm_of(&self, member: &Member) -> Harm {
        member.harm.and(self.machines[usize::from(member.who.host)].harm)
    }

    /// Notes that a member's process is gone, or has been told to go.
    pub fn bury(&mut self, number: usize) {
        let member = &mut self.members[number];
        (member.earlier_lives, member.this_life) = (member.usage(), Usage::default());
        if let Run::Running(_) = std::mem::replace(&mut member.run, Run::Absent) {
            member.harm.suffer(HostOp::Resume);
            self.milestones.push((Instant::now(), Milestone::Exited, member.who));
        }
    }

    pub fn bury_the_dead(&mut self) {
        for number in 0..self.members.len() {
            let member = &mut self.members[number];
            if member.task().is_some_and(|task| !task.is_alive()) {
                member.exits += u32::from(member.standing != Standing::Candidate);
                self.bury(number);
            }
        }
    }
}

impl Parts {
    pub fn admit(&self, Request { pid, host, cluster_file }: Request) -> Result<()> {
        let mut roster = self.roster.lock();
        let Ok(task) = Task::of(pid) else { return Ok(()) };
        let file = ClusterFile::load(&cluster_file);
        if roster.machines[usize::from(host)].harm.life == Life::Stopped || !cluster_file.exists() {
            // Its agent started it just as the host went down.
            task.signal(Signal::KILL);
            return Ok(());
        }
        let mut file = file?;
        roster.bury_the_dead();
        let known = roster.members.iter().position(|member| member.agents_file == cluster_file);
        let number = known.unwrap_or(roster.members.len());
        if known.is_none() {
            roster.members.push(self.enrol(number as u32, host, cluster_file, &file)?);
        }

        // Each process logs in to the chain under its own name, so that the record tells who sent what.
        let member = &mut roster.members[number];
        let user = Some(format!("replica{}-{number}", member.who.replica));
        file.replicas[usize::from(member.who.replica)].chain =
            Some(ChainEntry { user, ..ChainEntry::new(url(member.chain)) });
        file.save(&member.own_file)?;
        member.run = Run::Held(Arc::new(task));
        self.revive(&mut roster, number)
    }

    fn enrol(&self, process: u32, host: u8, agents_file: PathBuf, file: &ClusterFile) -> Result<Member> {
        // The agent names the file's folder CELL.SLOT.GENERATION.run.
        let place = || {
            let mut words = agents_file.parent()?.file_name()?.to_str()?.strip_prefix("cell")?.split('.');
            Some((words.next()?.parse().ok()?, words.next()?.parse::<u8>().ok()?))
        };
        let (cell, replica) = place().with_context(|| format!("{} names no slot", agents_file.display()))?;
        let entry = &file.replicas[usize::from(replica)];
        let folder = |folder: &Option<PathBuf>| folder.clone().context("the agent gave a replica no folders");
        let name = format!("process{process}");
        let log = self.site.logs.join(&name).with_extension("log");
        fs::write(&log, "")?;
        Ok(Member {
            who: record::Process { process, cell, replica, host },
            harm: Harm::default(),
            standing: Standing::Candidate,
            run: Run::Absent,
            disks: Disks {
                data: folder(&entry.data)?,
                witness: folder(&entry.witness)?,
                durable_witness: folder(&entry.durable_witness)?,
                snapshot: self.site.home.join(format!("snapshots/cell{cell}.{replica}")),
            },
            metrics: entry.metrics.context("the agent gave a replica no metrics port")?,
            log,
            sighted: Instant::now(),
            exits: 0,
            own_file: self.site.home.join(name).with_extension("toml"),
            agents_file,
            chain: match self.options.chain_cuts {
                true => self.network.link(Host::Process(process), Host::Chain, self.site.chain_address)?,
                false => self.site.chain_address,
            },
            earlier_lives: Usage::default(),
            this_life: Usage::default(),
        })
    }

    /// Sets a member's link to the chain, and lets it run unless a fault forbids that.
    pub fn revive(&self, roster: &mut Roster, number: usize) -> Result<()> {
        let harm = roster.harm_of(&roster.members[number]);
        let member = &mut roster.members[number];
        self.network.connect_to_chain(Host::Process(member.who.process), !harm.is_off_chain);
        match (&member.run, harm.life) {
            (Run::Running(task), Life::Running) => task.signal(Signal::CONT),
            (Run::Held(task), Life::Running) => {
                member.sighted = Instant::now();
                launcher::give_leave(&self.site, task.pid(), &member.own_file, &member.log)?;
                member.run = Run::Running(Arc::clone(task));
                roster.milestones.push((member.sighted, Milestone::Started, member.who));
            }
            _ => {}
        }
        Ok(())
    }
}
