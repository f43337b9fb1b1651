//! The installed program's `--check`, which runs beside the agent's turns so that no start or report waits for it.

use std::{
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::process::{Child, Command};
use tracing::warn;
use wire::{CLUSTER_FILE, ClusterFile, WIRE_VERSION};

use super::{Replica, process};

const ENDS_WITHIN: Duration = Duration::from_secs(10);
const FRESH_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Checks {
    running: Option<(Question, Child, Instant)>,
    last: Option<Verdict>,
}

#[derive(PartialEq)]
struct Question {
    /// What was installed when the check began.
    build: String,
    /// The placer's round that the agent knew of then.
    round: Option<u64>,
}

pub(super) struct Verdict {
    of: Question,
    at: Instant,
    pub has_passed: bool,
}

impl Verdict {
    pub fn is_fresh_pass(&self) -> bool {
        self.has_passed && self.at.elapsed() < FRESH_FOR
    }

    pub fn passed_round(&self) -> Option<u64> {
        self.of.round.filter(|_| self.has_passed)
    }
}

impl Checks {
    /// Takes in the check that has ended, or has had its time.
    pub fn reap(&mut self, replica: &Replica) {
        let Some((_, child, began)) = &mut self.running else { return };
        let status = child.try_wait().ok().flatten();
        if (status.is_some() || began.elapsed() >= ENDS_WITHIN)
            && let Some((of, ..)) = self.running.take()
        {
            self.conclude(replica, of, status.is_some_and(|status| status.success()));
        }
    }

    /// The last one about what is installed now.
    pub fn verdict(&self, replica: &Replica) -> Option<&Verdict> {
        self.last.as_ref().filter(|last| process::build(replica).is_ok_and(|build| build == last.of.build))
    }

    /// Begins a check, unless one runs or a fresh verdict answers the same question.
    pub fn renew(&mut self, replica: &Replica, round: Option<u64>) -> Result<()> {
        let question = Question { build: process::build(replica)?, round };
        let is_answered = |last: &Verdict| last.of == question && last.at.elapsed() < FRESH_FOR;
        if self.running.is_some() || self.last.as_ref().is_some_and(is_answered) {
            return Ok(());
        }
        match spawn(replica) {
            Ok(child) => self.running = Some((question, child, Instant::now())),
            Err(cause) => {
                self.conclude(replica, question, false);
                return Err(cause);
            }
        }
        Ok(())
    }

    fn conclude(&mut self, replica: &Replica, of: Question, has_passed: bool) {
        if !has_passed {
            warn!(replica = %replica.id, "--check fails");
        }
        self.last = Some(Verdict { of, at: Instant::now(), has_passed });
    }
}

fn spawn(replica: &Replica) -> Result<Child> {
    let run = replica.run_folder();
    wire::create_private_folder(&run)?;
    let mut check = Command::from(process::command(replica, &run.join("next.toml"))?);
    // A start needs no bucket, so it is proven only if the restart changes it or its keys.
    let access = |file: ClusterFile| Some((file.marks?, file.bucket_keys_file));
    let in_use = ClusterFile::load(&run.join(CLUSTER_FILE)).ok().and_then(access);
    if in_use.is_some() && in_use == access(replica.cluster_file()?) {
        check.arg("--skip-marks");
    }
    check.args(["--wire-version", &WIRE_VERSION.to_string(), "--check"]);
    Ok(check.stdin(Stdio::null()).kill_on_drop(true).spawn()?)
}
