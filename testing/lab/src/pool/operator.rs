//! Plays a pool's operator, by the commands of the manual. It makes no statement about any disk.

use std::{
    ffi::OsStr,
    fs,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use trace::Life;

use super::{Parts, layout::host_name};

const RETRY_EVERY: Duration = Duration::from_millis(100);
/// In place of the alert that a cell lacks a standby.
const RENEW_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub enum Order {
    /// With its table.
    AddHost(u8, String),
    Drain(u8),
}

/// Gives each order until the pool takes it. Once anything has happened to a host, it also renews the standbys.
pub fn run(parts: &Parts) {
    let mut renewed = Instant::now();
    while parts.rest(RETRY_EVERY) {
        let mut outcome = None;
        while let Some(order) = { parts.orders.lock().front().cloned() } {
            if outcome.insert(parts.give(order)).is_err() {
                break;
            }
            parts.orders.lock().pop_front();
        }
        if parts.is_stirred.get().is_some() && renewed.elapsed() > RENEW_EVERY {
            outcome =
                Some(outcome.unwrap_or(Ok(())).and(parts.command(&[&"renew", &"--dir", &parts.folder()])));
            renewed = Instant::now();
        }
        if let Some(outcome) = outcome {
            *parts.last_refusal.lock() = outcome.err().map(|error| format!("{error:#}"));
        }
    }
}

impl Parts {
    /// Runs `quorumwatch pool` with these arguments.
    pub fn command(&self, arguments: &[&dyn AsRef<OsStr>]) -> Result<()> {
        let output = Command::new(&self.options.binary).arg("pool").args(arguments).output()?;
        let (name, said) = (arguments[0].as_ref().display(), String::from_utf8_lossy(&output.stderr));
        ensure!(output.status.success(), "`pool {name}` failed: {}", said.trim());
        Ok(())
    }

    fn give(&self, order: Order) -> Result<()> {
        match order {
            Order::Drain(host) => {
                self.command(&[&"drain", &host_name(host), &"--dir", &self.folder().join("operator")])
            }
            Order::AddHost(host, table) => {
                let file = self.site.home.join(host_name(host)).with_extension("toml");
                fs::write(&file, table)?;
                self.command(&[&"host", &"add", &file, &"--dir", &self.folder()])?;
                self.report(self.install_agent(host));
                Ok(())
            }
        }
    }

    pub fn install_agent(&self, host: u8) -> Result<()> {
        let (name, mut roster) = (host_name(host), self.roster.lock());
        let bundle = self.folder().join("hosts").join(&name);
        let machine = &mut roster.machines[usize::from(host)];
        let agent = machine.agent.insert(self.site.process(
            &name,
            &self.options.binary,
            &[&"pool", &"agent", &"--dir", &bundle],
        ));
        if machine.harm.life == Life::Running { agent.start() } else { Ok(()) }
    }
}
