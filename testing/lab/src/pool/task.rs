//! A process that an agent started, as seen from outside.

use std::time::Duration;

use anyhow::Result;
use procfs::process::{FDTarget, Process};
use rustix::{
    fd::OwnedFd,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};

use crate::{
    cluster::process::{Usage, usage_of},
    poll_until,
};

/// Another fault may wake a process before it is seen to have stopped.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// Both handles stay with this process, even once another has its number.
pub struct Task {
    entry: Process,
    handle: OwnedFd,
}

impl Task {
    pub fn of(pid: i32) -> Result<Self> {
        let handle = pidfd_open(Pid::from_raw(pid).ok_or(rustix::io::Errno::SRCH)?, PidfdFlags::empty())?;
        Ok(Self { entry: Process::new(pid)?, handle })
    }

    pub fn pid(&self) -> i32 {
        self.entry.pid()
    }

    pub fn is_alive(&self) -> bool {
        self.entry.stat().is_ok_and(|stat| stat.state != 'Z' || stat.num_threads > 1)
    }

    /// It fails only if the process is gone.
    pub fn signal(&self, signal: Signal) {
        let _ = pidfd_send_signal(&self.handle, signal);
    }

    /// After SIGKILL, waits until it is gone.
    pub fn await_death(&self) {
        poll_until(Duration::MAX, || !self.is_alive());
    }

    /// After SIGSTOP, waits until every thread has stopped.
    pub fn await_stop(&self) {
        let states = || {
            self.entry
                .tasks()
                .into_iter()
                .flatten()
                .filter_map(|thread| Some(thread.ok()?.stat().ok()?.state))
        };
        poll_until(STOP_PATIENCE, || states().all(|state| matches!(state, 'T' | 'Z')));
    }

    pub fn usage(&self) -> Option<Usage> {
        usage_of(&self.entry).ok()
    }

    /// Their inodes.
    pub fn sockets(&self) -> impl Iterator<Item = u64> {
        let files = self.entry.fd().into_iter().flatten().flatten();
        files.filter_map(|file| if let FDTarget::Socket(inode) = file.target { Some(inode) } else { None })
    }
}
