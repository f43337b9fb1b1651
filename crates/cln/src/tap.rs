//! Puts the signer between a daemon and its sockets, and then becomes the stock daemon.

use std::{
    io::Write,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
};

use anyhow::{Context, Result};

use crate::{
    protocol::hsm,
    socket,
    stock::{Daemon, inherited},
};

/// Taps the sockets to `lightningd` and to the peer.
pub fn channeld() -> Result<()> {
    run(Daemon::Channeld, hsm::TAP_CHANNELD, inherited(4)?, &mut [inherited(0)?, inherited(3)?])
}

/// Taps the socket to `lightningd`.
pub fn onchaind() -> Result<()> {
    run(Daemon::Onchaind, hsm::TAP_ONCHAIND, inherited(3)?, &mut [inherited(0)?])
}

/// Taps the sockets to `lightningd` and to the peer.
pub fn openingd() -> Result<()> {
    run(Daemon::Openingd, hsm::TAP_OPENINGD, inherited(4)?, &mut [inherited(0)?, inherited(3)?])
}

fn run(daemon: Daemon, greeting: u16, signer: OwnedFd, tapped: &mut [OwnedFd]) -> Result<()> {
    let mut signer = UnixStream::from(signer);
    signer.write_all(&socket::framed(&greeting.to_be_bytes()))?;
    for outer in tapped {
        let (signers, daemons) = UnixStream::pair()?;
        socket::send_descriptor(&signer, outer.as_fd())?;
        socket::send_descriptor(&signer, signers.as_fd())?;
        rustix::io::dup2(daemons, outer)?;
    }
    Err(daemon.command()?.exec()).with_context(|| format!("cannot run the stock {}", daemon.name()))
}
