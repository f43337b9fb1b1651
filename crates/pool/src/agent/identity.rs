//! Which host an agent is, when the bundle that it was given may be another's.

use std::{
    fs,
    io::ErrorKind,
    net::UdpSocket,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};

use crate::{Host, Layout, put};

/// In `host.data`. It also names the machine and the bundle's folder, so that disks can be put into another host.
const MARK: &str = "host";

pub(super) fn mark_of(host: &Host) -> PathBuf {
    host.data.join(MARK)
}

fn mark_text(host: &Host, bundle: &Path) -> String {
    let machine = fs::read_to_string("/etc/machine-id").unwrap_or_default();
    format!("{}\n{}\n{}\n", host.name, machine.trim(), bundle.display())
}

/// For a host whose replica its peers trust.
pub(super) fn record(host: &Host, bundle: &Path) -> Result<()> {
    put(&mark_of(host), &mark_text(host, bundle)).map(drop)
}

/// The host that this agent has served as, which need not be the one that its bundle names.
pub(super) fn recorded<'a>(layout: &'a Layout, named: &'a Host, bundle: &Path) -> &'a Host {
    let is_marked =
        |host: &&Host| fs::read_to_string(mark_of(host)).is_ok_and(|text| text == mark_text(host, bundle));
    std::iter::once(named).chain(&layout.hosts).find(is_marked).unwrap_or(named)
}

pub(super) fn require_address(host: &Host) -> Result<()> {
    match UdpSocket::bind((host.ip_to_bind(), 0)) {
        Err(cause) if cause.kind() == ErrorKind::AddrNotAvailable => bail!(
            "this is the bundle of {}, and this machine does not have its address {}",
            host.name,
            host.ip_to_bind()
        ),
        _ => Ok(()),
    }
}
