//! A node's process, as the check holds it.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, Command as Program, Stdio},
    sync::mpsc::Sender,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use crate::messages::{Command, Report, Settings};

/// Tells one process from every other, also from an earlier one of the same node.
pub type Life = u32;

/// It is killed when dropped.
pub struct Process(Child);

impl Process {
    pub fn start(settings: &Settings, reports: Sender<(Life, Report)>) -> Result<Self> {
        let mut program = Program::new(std::env::current_exe()?);
        program
            .args(["node", &serde_json::to_string(settings)?])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = program.spawn()?;
        let (life, output) = (child.id(), child.stdout.take().context("the node has no output")?);
        std::thread::spawn(move || {
            let lines =
                BufReader::new(output).lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
            lines.chain([Report::Gone]).try_for_each(|report| reports.send((life, report)))
        });
        Ok(Self(child))
    }

    pub fn life(&self) -> Life {
        self.0.id()
    }

    pub fn tell(&self, command: &Command) -> Result<()> {
        let line = serde_json::to_string(command)? + "\n";
        Ok(self.0.stdin.as_ref().context("the node has no input")?.write_all(line.as_bytes())?)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Either fails only if it has ended already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
