//! One server process, which can be killed, paused and started again.

use std::{
    ffi::OsString,
    fs::File,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// What a server has used over all of its lives.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu: Duration,
    pub rss_max_bytes: u64,
}

impl Usage {
    /// For the record, with the size of this data folder.
    pub(crate) fn with_disk(self, data: &Path) -> trace::record::Usage {
        trace::record::Usage {
            who: None,
            cpu_s: self.cpu.as_secs_f64(),
            rss_max_mib: self.rss_max_bytes as f64 / f64::from(1 << 20),
            disk_bytes: super::machine::disk_bytes(data),
        }
    }
}

pub struct Process {
    program: PathBuf,
    arguments: Vec<OsString>,
    pub log: PathBuf,
    group: i32,
    child: Option<Child>,
    paused: bool,
    earlier_lives: Usage,
    /// How each life ended that we did not end ourselves.
    crashes: Vec<ExitStatus>,
}

impl Process {
    pub fn new(program: PathBuf, arguments: Vec<OsString>, log: PathBuf, group: i32) -> Self {
        let earlier_lives = Usage::default();
        Self {
            program,
            arguments,
            log,
            group,
            child: None,
            paused: false,
            earlier_lives,
            crashes: Vec::new(),
        }
    }

    /// Does nothing if it runs already.
    pub fn start(&mut self) -> Result<()> {
        if self.is_alive() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("opening {}", self.log.display()))?;
        let child = Command::new(&self.program)
            .args(&self.arguments)
            .process_group(self.group)
            .env("NO_COLOR", "1")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        self.child = Some(child.with_context(|| format!("starting {}", self.program.display()))?);
        Ok(())
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self) {
        if self.is_alive() {
            self.bury();
        }
    }

    /// Returns once every thread has stopped.
    pub fn pause(&mut self) -> Result<()> {
        if self.is_alive() && !self.paused {
            let pid = self.signal(Signal::STOP)?;
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
            self.paused = true;
        }
        Ok(())
    }

    pub fn resume(&mut self) -> Result<()> {
        if self.is_alive() && self.paused {
            self.signal(Signal::CONT)?;
            self.paused = false;
        }
        Ok(())
    }

    pub fn is_paused(&self) -> bool {
        self.paused
    }

    pub fn is_alive(&mut self) -> bool {
        let Some(child) = &self.child else { return false };
        // The corpse stays until `bury` has read its CPU time.
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if matches!(waitid(WaitId::Pid(Pid::from_child(child)), peek), Ok(None)) {
            return true;
        }
        let status = self.bury();
        self.crashes.extend(status);
        false
    }

    pub fn crashes(&mut self) -> &[ExitStatus] {
        self.is_alive();
        &self.crashes
    }

    pub(crate) fn describe_crashes(&mut self) -> Vec<String> {
        self.is_alive();
        let name = self.log.file_stem().unwrap_or_default().display();
        self.crashes
            .iter()
            .map(|status| format!("{name} ended by itself ({status}); see {}", self.log.display()))
            .collect()
    }

    pub fn usage(&mut self) -> Usage {
        let entry =
            self.child.as_ref().and_then(|child| procfs::process::Process::new(child.id() as i32).ok());
        let now = entry.and_then(|entry| usage_of(&entry).ok()).unwrap_or_default();
        // The kernel forgets the peak when a process dies, so keep the highest seen.
        self.earlier_lives.rss_max_bytes = self.earlier_lives.rss_max_bytes.max(now.rss_max_bytes);
        Usage { cpu: self.earlier_lives.cpu + now.cpu, ..self.earlier_lives }
    }

    fn signal(&self, signal: Signal) -> Result<Pid> {
        let pid = Pid::from_child(self.child.as_ref().context("the process is not running")?);
        kill_process(pid, signal)?;
        Ok(pid)
    }

    fn bury(&mut self) -> Option<ExitStatus> {
        self.earlier_lives = self.usage();
        self.paused = false;
        let mut child = self.child.take()?;
        let _ = child.kill();
        child.wait().ok()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn usage_of(process: &procfs::process::Process) -> procfs::ProcResult<Usage> {
    let (stat, status) = (process.stat()?, process.status()?);
    Ok(Usage {
        cpu: Duration::from_secs_f64((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64),
        rss_max_bytes: status.vmhwm.unwrap_or(0) * 1024,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(script: &str, folder: &tempfile::TempDir) -> Process {
        Process::new("sh".into(), vec!["-c".into(), script.into()], folder.path().join("log"), 0)
    }

    fn state(process: &Process) -> char {
        let pid = process.child.as_ref().unwrap().id() as i32;
        procfs::process::Process::new(pid).unwrap().stat().unwrap().state
    }

    #[test]
    fn a_kill_is_no_crash_even_while_paused() {
        let folder = tempfile::tempdir().unwrap();
        let mut process = shell("exec sleep 60", &folder);
        process.start().unwrap();
        process.pause().unwrap();
        assert_eq!(state(&process), 'T');
        process.kill();
        process.start().unwrap();
        assert_ne!(state(&process), 'T');
        assert!(process.crashes().is_empty());
    }

    #[test]
    fn an_exit_of_its_own_is_a_crash() {
        let folder = tempfile::tempdir().unwrap();
        let mut process = shell("exit 3", &folder);
        process.start().unwrap();
        while process.is_alive() {
            std::thread::yield_now();
        }
        assert_eq!(process.crashes()[0].code(), Some(3));
    }
}
