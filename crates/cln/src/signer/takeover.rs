//! Becomes the cluster's writer. A node takes over only from its own earlier runs, or from the writer that an operator
//! or a standby has named, so that one which was replaced cannot come back.

use std::{path::Path, time::Duration};

use anyhow::{Result, anyhow};
use client::{ConnectError, Connecting, Error, Operator, Succession, Tenure, Writer};
use quorum::MAJORITY;
use tokio::time::{sleep, timeout};

use super::node::Node;
use crate::folder;

const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// An image of a disk listens 5 s for its original.
const PATIENCE: Duration = Duration::from_secs(8);
const FENCED: &str = "the cluster has another writer, or this node's folder is a copy: stop any other node, and \
                      run `quorumwatch-cln takeover`";

impl Node {
    /// Returns once `lightningd` may open its database. That ends any other node which runs on the same one.
    pub async fn await_turn(&'static self) -> Result<()> {
        if self.is_stranded() {
            return Ok(());
        }
        let operator = Operator::connect(&self.config).await?;
        if self.standby.is_some() {
            return self.stand_by(&operator).await;
        }
        // Without a majority it cannot be told, and the unguarded channels must work.
        if operator.who_hears_a_writer().await.len() >= MAJORITY {
            let is_replaced = timeout(PATIENCE, tenure().is_replaced(&operator, succession()?)).await;
            if is_replaced.unwrap_or(Ok(false))? {
                return self.unless_fenced(None).await;
            }
        }
        Ok(())
    }

    pub async fn take_over(&'static self) -> Result<Writer> {
        // A standby has done so already.
        if let Some(connecting) = self.connecting.get() {
            return self.unless_fenced(connected(connecting).await?).await;
        }
        let (mark, connecting) = self.bid().await?;
        _ = self.connecting.set(connecting.clone());
        let writer = self.unless_fenced(connected(&connecting).await?).await?;
        self.serve_as(mark, &writer)?;
        Ok(writer)
    }

    /// A host that was replaced must not start on its own folder's word in a later outage.
    async fn unless_fenced<T>(&'static self, turn: Option<T>) -> Result<T> {
        if turn.is_none() {
            self.doubt_folder().await;
        }
        turn.ok_or_else(|| anyhow!(FENCED))
    }

    pub async fn bid(&'static self) -> Result<(u32, Connecting)> {
        let succession = succession()?;
        // Another host may have gone on with those channels, and then recovered an older database.
        if succession.or_after.is_some() {
            self.edit_notes(|notes| notes.agreed.clear()).await;
        }
        Ok((succession.mark, tenure().connect(&self.config, succession)?))
    }

    pub fn serve_as(&self, mark: u32, writer: &Writer) -> Result<()> {
        tenure().note_serving(mark)?;
        self.health.note_takeover(writer);
        Ok(())
    }
}

pub fn tenure() -> Tenure {
    folder::tenure(Path::new(folder::NAME))
}

fn succession() -> Result<Succession> {
    let mut succession = tenure().begin()?;
    // A gateway's first run may replace a writer with no mark, which here would be another node.
    succession.only_after.iter_mut().for_each(|marks| marks.retain(|mark| *mark != Succession::UNMARKED));
    Ok(succession)
}

/// `None` if it is fenced.
pub async fn connected(connecting: &Connecting) -> Result<Option<Writer>> {
    let mut reported = String::new();
    loop {
        match connecting.connected().await {
            Err(ConnectError::Cluster { cause: Error::Fenced, .. }) => return Ok(None),
            Err(ref error @ ConnectError::Cluster { ref cause, .. }) if cause.is_transient() => {
                if std::mem::replace(&mut reported, error.to_string()) != reported {
                    tracing::warn!("waiting for the cluster: {error}");
                }
                sleep(CONNECT_AGAIN_AFTER).await;
            }
            connected => return Ok(Some(connected?)),
        }
    }
}
