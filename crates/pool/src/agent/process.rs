//! A replica's process, which may be older than the agent.
//!
//! Its standard input is a locked file. The kernel frees the lock when the process ends, so any later agent can tell
//! whether it runs, and never mistakes another process that has got its id.

use std::{
    fs::{self, File},
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use quorum::SlotReport;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tracing::info;
use wire::{CLUSTER_FILE, SIBLINGS_FILE, WIRE_VERSION};

use super::{Replica, check::Checks};
use crate::{Freshness, put};

const LOCK: &str = "lock";
const PID: &str = "pid";
const STARTED_WITH: &str = "started-with";
const RESTART_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Process {
    /// `None` also if an earlier agent started it. One that was superseded says so again at its next start.
    child: Option<Child>,
    last_restart: Option<Instant>,
    pub checks: Checks,
}

impl Process {
    pub fn reap(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?.inspect(|_| self.child = None)
    }

    /// Returns the new process's id, unless it runs already.
    pub fn start(&mut self, replica: &Replica) -> Result<Option<u32>> {
        let run = replica.run_folder();
        if self.child.is_some() || is_orphan(replica) {
            return Ok(None);
        }
        wire::create_private_folder(&run)?;
        let lock = File::options().create(true).read(true).append(true).open(run.join(LOCK))?;
        if lock.try_lock().is_err() {
            return Ok(None);
        }
        _ = fs::remove_file(run.join(PID));
        let mut command = command(replica, &run.join(CLUSTER_FILE))?;
        let inputs = serde_json::to_string(&Inputs::of(replica)?)?;
        let child = command.stdin(lock).spawn();
        let pid = self
            .child
            .insert(child.with_context(|| format!("cannot start {:?}", command.get_program()))?)
            .id();
        info!(replica = %replica.id, pid, "started");
        self.checks = Checks::default();
        put(&run.join(STARTED_WITH), &inputs)?;
        put(&run.join(PID), &pid.to_string()).map(|_| Some(pid))
    }

    /// Stops the process that has said this. The next turn starts what is installed.
    pub fn restart(&mut self, replica: &Replica, says: &SlotReport) -> Result<()> {
        if self.last_restart.is_some_and(|at| at.elapsed() < RESTART_EVERY) {
            return Ok(());
        }
        self.last_restart = Some(Instant::now());
        let pid = self.child.as_ref().map(Child::id).or_else(|| pid(replica, Some(says)));
        let pid = pid.and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
        info!(replica = %replica.id, "restarting");
        Ok(kill_process(pid.context("its process is unknown, so stop it by hand")?, Signal::TERM)?)
    }

    /// What is known to stand in the way of its next start.
    pub fn fault(&self, replica: &Replica, freshness: Freshness) -> Option<String> {
        let has_passed = self.checks.verdict(replica).map(|verdict| verdict.has_passed);
        match (Inputs::of(replica), has_passed, freshness) {
            (Err(cause), ..) => Some(format!("{cause:#}")),
            (_, _, Freshness::Current) => None,
            (_, Some(false), _) => Some("--check fails, and its log says why".to_owned()),
            (_, None, Freshness::OtherWire) => Some("the installed program has yet to be checked".to_owned()),
            _ => None,
        }
    }
}

pub(super) fn pid(replica: &Replica, says: Option<&SlotReport>) -> Option<u32> {
    with_lock(replica).or_else(|| Some(says?.process?.pid))
}

/// One whose folder in memory has been emptied still locks its store. Under the agent's unit, /proc would not show it.
fn is_orphan(replica: &Replica) -> bool {
    let is_locked = |store| {
        File::open(store).is_ok_and(|store| store.try_lock_shared().is_err() || store.unlock().is_err())
    };
    !replica.run_folder().join(LOCK).exists() && replica.store().is_ok_and(is_locked)
}

fn with_lock(replica: &Replica) -> Option<u32> {
    File::open(replica.run_folder().join(LOCK)).ok()?.try_lock().err()?;
    fs::read_to_string(replica.run_folder().join(PID)).ok()?.parse().ok()
}

pub(super) fn speaks_other_wire(says: &SlotReport) -> bool {
    says.process.is_none_or(|process| process.wire_version != WIRE_VERSION)
}

pub(super) fn speaks_older_wire(says: &SlotReport) -> bool {
    says.process.is_none_or(|process| process.wire_version < WIRE_VERSION)
}

/// Names what a start would run now.
pub(super) fn build(replica: &Replica) -> Result<String> {
    Ok(Inputs::of(replica)?.build)
}

/// With the number of siblings that it knows.
pub(super) fn freshness(replica: &Replica) -> (Freshness, usize) {
    let then = Inputs::at_start(replica);
    let freshness = match Inputs::of(replica) {
        Ok(now) if now.siblings > then.siblings => Freshness::LacksSibling,
        Ok(now) if now.build == then.build => Freshness::Current,
        _ => Freshness::Outdated,
    };
    (freshness, then.siblings)
}

pub(super) fn has_new_candidates(replica: &Replica) -> bool {
    Inputs::of(replica).is_ok_and(|now| now.candidates > Inputs::at_start(replica).candidates)
}

pub(super) fn command(replica: &Replica, cluster_file: &Path) -> Result<Command> {
    replica.cluster_file()?.save(cluster_file)?;
    let host = &replica.site.host;
    let mut command = Command::new(&host.command[0]);
    command
        .args(&host.command[1..])
        .arg("--dir")
        .arg(replica.bundle())
        .arg("--cluster-file")
        .arg(cluster_file);
    if let Some(logs) = &host.logs {
        wire::create_private_folder(logs)?;
        command.stderr(
            File::options().create(true).append(true).open(logs.join(format!("{}.log", replica.id)))?,
        );
    }
    command.stdout(Stdio::null());
    Ok(command)
}

/// What a replica reads only at its start.
#[derive(Default, Serialize, Deserialize)]
struct Inputs {
    /// Changes with the command, the program, the settings and the siblings.
    build: String,
    siblings: usize,
    candidates: usize,
}

impl Inputs {
    fn of(replica: &Replica) -> Result<Self> {
        let command = &replica.site.host.command;
        which::which(&command[0]).with_context(|| command[0].clone())?;
        // The first may be only a wrapper, such as `nice`.
        let programs = command.iter().filter_map(|word| which::which(word).ok());
        let programs =
            programs.map(|path| fs::metadata(path).and_then(|found| Ok((found.len(), found.modified()?))));
        let programs = programs.collect::<std::io::Result<Vec<_>>>()?;
        let mut file = replica.cluster_file()?;
        let candidates = file.replicas.iter_mut().flat_map(|entry| entry.candidates.drain(..)).count();
        let settings = file.to_toml().map_err(|cause| anyhow!(cause))?;
        let siblings = wire::read_text(&replica.bundle().join(SIBLINGS_FILE))?;
        Ok(Self {
            build: serde_json::to_string(&(command, programs, settings, &siblings))?,
            siblings: siblings.lines().filter(|line| line.starts_with(char::is_alphanumeric)).count(),
            candidates,
        })
    }

    fn at_start(replica: &Replica) -> Self {
        let text = fs::read(replica.run_folder().join(STARTED_WITH)).unwrap_or_default();
        serde_json::from_slice(&text).unwrap_or_default()
    }
}
