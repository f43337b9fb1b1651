//! One of several hosts that share the node's database. Whichever the cluster lets take over is the one that runs.

use std::{
    fs,
    io::ErrorKind,
    num::NonZeroU32,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use client::Operator;
use quorum::{Epoch, MAJORITY};
use tokio::time::sleep;

use super::{node::Node, takeover};
use crate::{folder, say, secret};

/// On top of the 3 s for which a replica remembers a writer. It lets a writer find replicas that have restarted.
const SILENCE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(200);

pub struct Standby {
    pub(super) hung_after: Duration,
}

impl Standby {
    pub fn mark(folder: &Path, hung_after: NonZeroU32) -> Result<()> {
        ensure_secret(&folder.with_file_name(secret::FILE))?;
        Ok(wire::write_private(&folder.join(folder::STANDBY), &format!("{hung_after}\n"))?)
    }

    pub fn unmark(folder: &Path) -> Result<()> {
        match fs::remove_file(folder.join(folder::STANDBY)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.context("cannot remove the standby's mark"),
        }
    }

    /// `None` for a host that is not marked.
    pub(super) fn read() -> Result<Option<Self>> {
        let path = folder::path(folder::STANDBY);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(|| format!("cannot read {path:?}"))?,
        };
        let seconds: NonZeroU32 = text
            .trim()
            .parse()
            .with_context(|| format!("{path:?} is damaged: run `setup --standby` again"))?;
        ensure_secret(Path::new(secret::FILE))?;
        Ok(Some(Self { hung_after: Duration::from_secs(seconds.get().into()) }))
    }
}

/// Without one the stock signer would make another node. Only the seal shows whose bundle and database are to be used.
fn ensure_secret(path: &Path) -> Result<()> {
    ensure!(
        path.exists(),
        "{path:?} is missing: copy the node's. A new node makes its own at a first start without --standby"
    );
    ensure!(
        secret::is_sealed(path)?,
        "{path:?} has no seal: copy it from a host on which the node has run with the connector. If there is \
         none, run `setup` with --no-standby, and start once"
    );
    Ok(())
}

impl Node {
    /// Returns once this host is the writer. A host that restarts and its standby hear the same silence, so only the
    /// takeover can choose between them, and it comes before either opens the database.
    pub(super) async fn stand_by(&'static self, operator: &Operator) -> Result<()> {
        // Under another bundle it would hear no writer, and end the node that runs.
        ensure!(
            secret::is_sealed_for(&self.bundle_name())?,
            "hsm_secret is of a node with another bundle: run `quorumwatch-cln setup` with that one"
        );
        // The node's log is out of reach until its plugins start.
        say("standing by until a majority of the cluster hears no other host");
        loop {
            takeover::tenure().allow_takeover(await_silence(operator).await)?;
            let (mark, connecting) = self.bid().await?;
            let Some(writer) = takeover::connected(&connecting).await? else { continue };
            // Two bids at once can both succeed, and then the later fences the earlier.
            sleep(LOOK_EVERY).await;
            if client::insist(|| writer.confirm()).await.is_ok() {
                say("this host has taken over");
                _ = self.connecting.set(connecting);
                return self.serve_as(mark, &writer);
            }
        }
    }

    /// Peers close the channels that a node does not know, and the cluster could not tell of the unguarded ones.
    pub(super) fn admit_empty_database(&self) -> Result<()> {
        ensure!(
            self.standby.is_none(),
            "this standby's database is empty: give it the node's line `wallet=`. If the node's database is \
             lost, run `quorumwatch-cln setup` with --no-standby"
        );
        Ok(())
    }
}

/// Returns the writer that has fallen silent. It is named first, so that one which comes meanwhile is not replaced.
async fn await_silence(operator: &Operator) -> Epoch {
    let mut silent: Option<(Epoch, Instant)> = None;
    loop {
        let deaf = operator.who_hears_a_writer().await.into_iter().filter(|hears| !hears).count();
        silent = match silent {
            _ if deaf < MAJORITY => None,
            Some((last, since)) if since.elapsed() >= SILENCE => return last,
            Some(_) => silent,
            None => operator.last_writer().await.ok().map(|last| (last, Instant::now())),
        };
        sleep(LOOK_EVERY).await;
    }
}
