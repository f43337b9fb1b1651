//! A node that runs without its cluster, which is behind, so that its wallet can be used.
//!
//! Nothing is left that could show a channel to be current, since the folder may be old too. So no commitment is
//! signed or revoked, guarded or not, and every peer is asked to close. The start never gets level.

use anyhow::{Result, ensure};
use client::{Connecting, Operator};
use quorum::MAJORITY;
use serde_json::json;

use super::{
    node::Node,
    start::{Listing, warn_of_payments},
};
use crate::{
    rules::{
        entry::{Order, Recovery},
        guarded::Stage,
    },
    secret,
};

pub const ADVICE: &str = "the cluster is behind, so it cannot judge the node's database. To use the node's wallet, run \
                          `quorumwatch-cln recover --without-cluster`, which has the peers close every channel";

/// A channel that the node has failed has no daemon, whose tap would ask the peer.
pub const NO_CLOSE: &str = "the node runs without its cluster, so only the peer can close: connect to it";

/// It never serves again. Fewer such stores may stand beside a sound cluster.
pub async fn is_behind(cluster: &Operator) -> bool {
    let statuses = cluster.status().await;
    statuses.iter().flatten().filter(|status| status.recovery.behind.is_some()).count() >= MAJORITY
}

impl Node {
    /// The folder and the database both keep that, since either may be replaced. Only a new order ends it.
    pub fn is_stranded(&self) -> bool {
        let order = self.notes.lock().order;
        match order {
            Order::None => self.header.lock().recovery == Recovery::WithoutCluster,
            Order::Recover => false,
            Order::RecoverWithoutCluster => true,
        }
    }

    /// Before any daemon is answered.
    pub async fn strand(&'static self, listing: &Listing, has_header: bool) -> Result<()> {
        secret::seal(&self.bundle_name())?;
        // Without one no start does without the cluster anyway, and a new one would hide an earlier release's journal.
        if has_header {
            self.edit_header(|header| header.recovery = Recovery::WithoutCluster).wait().await;
        }
        self.all().iter().for_each(|channel| channel.reach(Stage::Lost));
        listing.values().for_each(warn_of_payments);
        _ = self.connecting.set(Connecting::start_aside(&self.config)?);
        tracing::warn!(
            "the node runs without its cluster, so it signs no commitment and asks every peer to close"
        );
        Ok(())
    }

    /// The stock signer would sign any channel's commitment.
    pub async fn leave_stranded(&'static self) -> Result<()> {
        let listed = self.rpc().await.channels(json!({})).await?.len();
        ensure!(listed == 0, "the node lists {listed} channels: wait until their peers' closes are buried");
        _ = self.left.set(());
        // First, or a node that came back to the connector would give up the channels that it has opened since.
        self.edit_header(|header| header.recovery = Recovery::Done).wait().await;
        self.edit_notes(|notes| notes.order = Order::None).await;
        self.unguard().await
    }
}
