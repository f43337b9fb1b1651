//! Plays a profile to a `channeld`, which has no other socket and no secret of the node's.
//!
//! Each message goes in only once the daemon has sent all that came before it, and sleeps. So one that is sent early
//! shows, and the outcome does not depend on the machine's speed.

use std::{
    collections::VecDeque,
    io::{ErrorKind, Read, Write},
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::Path,
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};

use super::profile::{ENDS, Profile};
use crate::{protocol::Reader, socket::framed};

/// Only a daemon that waits for something else reaches this.
const PATIENCE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_micros(200);
/// Lines for the log, traces, the billboard and the version.
const IGNORED: [u16; 4] = [0xfff0, 0xfff1, 0xfff5, 0xfff6];

struct Daemon {
    process: Child,
    sockets: Vec<UnixStream>,
    unread: [Vec<u8>; 3],
}

/// For each socket, what the daemon has yet to send, with each message's place in the recording.
type Due<'a> = [VecDeque<(usize, &'a [u8])>; 3];

pub fn play(program: &Path, profile: &Profile) -> Result<()> {
    let (mut daemon, mut due) = (Daemon::start(program)?, Due::default());
    for (message, place) in profile.messages.iter().zip(1..) {
        if message.is_output {
            due[message.end].push_back((place, &message.bytes));
        } else {
            daemon.expect(&mut due).with_context(|| format!("before message {place}"))?;
            let sent = daemon.sockets[message.end].write_all(&framed(&message.bytes));
            sent.with_context(|| format!("it does not take message {place}"))?;
        }
    }
    daemon.expect(&mut due).context("at the end")
}

impl Daemon {
    fn start(program: &Path) -> Result<Self> {
        let mut sockets = Vec::new();
        let mut pair = || {
            let (ours, its) = UnixStream::pair()?;
            ours.set_nonblocking(true)?;
            sockets.push(ours);
            anyhow::Ok(OwnedFd::from(its))
        };
        // It wants them as descriptors 0, 3 and 4, which safe Rust cannot give a child.
        let process = Command::new("/bin/sh")
            .args(["-c", r#"exec "$0" 3<&1 4<&2 >/dev/null 2>&1"#])
            .arg(program)
            .stdin(pair()?)
            .stdout(pair()?)
            .stderr(pair()?)
            .spawn()
            .with_context(|| format!("cannot run {program:?}"))?;
        Ok(Self { process, sockets, unread: Default::default() })
    }

    fn expect(&mut self, due: &mut Due) -> Result<()> {
        let began = Instant::now();
        loop {
            let was_done = due.iter().all(VecDeque::is_empty) && self.is_asleep()?;
            for (end, due) in due.iter_mut().enumerate() {
                while let Some(sent) = self.next_message(end)? {
                    let (kind, to) = (Reader(&sent).u16().unwrap_or(0), ENDS[end]);
                    match due.pop_front() {
                        Some((_, bytes)) if bytes == sent => {}
                        Some((place, _)) => {
                            bail!("it sends {to} a message of type {kind} that differs from message {place}")
                        }
                        None => bail!("it sends {to} a message of type {kind} out of turn"),
                    }
                }
            }
            if was_done {
                return Ok(());
            }
            ensure!(began.elapsed() < PATIENCE, "it leaves out a message");
            std::thread::sleep(LOOK_EVERY);
        }
    }

    fn next_message(&mut self, end: usize) -> Result<Option<Vec<u8>>> {
        let unread = &mut self.unread[end];
        let is_open =
            self.sockets[end].read_to_end(unread).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
        loop {
            let r = &mut Reader(unread);
            let Some(message) = r.u32().and_then(|length| r.take(length as usize)).map(<[u8]>::to_vec) else {
                ensure!(is_open, "it has ended");
                return Ok(None);
            };
            unread.drain(..4 + message.len());
            if end != 0 || Reader(&message).u16().is_none_or(|kind| !IGNORED.contains(&kind)) {
                return Ok(Some(message));
            }
        }
    }

    fn is_asleep(&self) -> Result<bool> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.process.id()))?;
        Ok(stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('S')))
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        _ = (self.process.kill(), self.process.wait());
    }
}
