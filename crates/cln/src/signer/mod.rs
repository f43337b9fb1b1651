//! The process that stands in for `hsmd`, and is the cluster's writer.

mod announcements;
mod arrivals;
mod bumps;
mod bundle;
mod channel;
mod channeld;
mod chores;
mod close_to;
mod closes;
mod daemons;
mod health;
mod hooks;
pub mod journal;
mod json;
mod labels;
mod leaving;
mod lightningd;
mod loading;
mod log;
mod migration;
mod node;
pub mod notes;
mod onchaind;
mod openingd;
mod openings;
mod payments;
mod preimages;
mod released;
pub mod rpc;
mod search;
mod stale_offers;
pub mod standby;
mod start;
pub mod stranded;
mod takeover;
mod unguarded;

use std::{
    fs::Permissions,
    os::unix::{fs::PermissionsExt, net::UnixStream},
    path::Path,
};

use anyhow::{Context, Result};
pub use hooks::manifest;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{
    folder, secret,
    socket::Socket,
    stock::{self, Daemon},
};

pub fn run() -> Result<()> {
    crate::release::admit_running()?;
    let mut requests = stock::inherited(3)?;
    let lightningd = requests.try_clone()?;
    // `lightningd` ends with this socket, which must outlast the words of a refusal.
    std::mem::forget(lightningd.try_clone()?);
    let notes = notes::NoteFile::open(Path::new(folder::NAME))?;
    // A restore may have opened it to others.
    std::fs::set_permissions(folder::NAME, Permissions::from_mode(0o700))
        .context("cannot make the connector's folder private")?;

    let (stock, stocks_end) = UnixStream::pair()?;
    rustix::io::dup2(stocks_end, &mut requests)?;
    // It ends with its socket. It alone keeps the standard input, whose end tells `lightningd` that hsmd is gone.
    let hsmd = secret::spawn_with_it(Daemon::Hsmd.command()?).context("cannot run the stock hsmd")?;
    drop(requests);
    rustix::stdio::dup2_stdin(std::fs::File::open("/dev/null")?)?;

    // Each connected channel takes six.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;

    // Most of the work is passing messages on, and a second thread only adds wake-ups to that.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let path = folder::path(folder::SOCKET);
        _ = std::fs::remove_file(&path);
        let listener =
            tokio::net::UnixListener::bind(&path).with_context(|| format!("cannot listen on {path:?}"))?;
        let node = node::Node::load(notes, Socket::new(stock)?)?;
        tokio::spawn(hooks::serve(node, listener, log::start()));
        let lightningd = Socket::new(lightningd)?;
        tokio::spawn(node.watch(hsmd));
        lightningd::serve(node, lightningd).await;
        // As after a crash, which loses nothing.
        std::process::exit(0)
    })
}
