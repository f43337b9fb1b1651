//! Ties the node's database to its bundle.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, bail};
use serde_json::json;

use super::node::Node;
use crate::protocol::{
    listing::{Listed, Phase},
    peer::BoltId,
};

/// In the node's datastore. It has the bundle's name, and the channels from before its first start.
const KEY: [&str; 2] = ["quorumwatch", "bundle"];

impl Node {
    /// Under another bundle, a guarded channel would pass for unguarded and be signed for with the wrong keys.
    /// Returns whether the database is tied to this one already.
    pub async fn check_tie(&self, listing: &HashMap<BoltId, Listed>) -> Result<bool> {
        let rpc = self.rpc().await;
        if let Some(row) = rpc.list("listdatastore", json!({ "key": KEY }), "datastore").await?.first() {
            let read = || borsh::from_slice(&hex::decode(row["hex"].as_str()?).ok()?).ok();
            let (last, earlier): (String, BTreeSet<BoltId>) =
                read().with_context(|| format!("cannot read {KEY:?} in the node's datastore"))?;
            if last == self.bundle_name() {
                // If the journal is lost, this still tells which channels are not guarded.
                self.header.lock().unguarded.get_or_insert(earlier);
                return Ok(true);
            }
            let is_its =
                |one: &&Listed| one.phase() < Phase::Spent && !one.is_stub() && !earlier.contains(&one.id());
            if let Some(id) = listing.values().find(is_its).map(Listed::id) {
                bail!(
                    "channel {id} was opened with another bundle, {last}: run `quorumwatch-cln setup` with that one"
                );
            }
        }
        Ok(false)
    }

    /// Once the cluster has shown which channels are guarded, and before another can be opened.
    pub async fn tie_to_bundle(&self) -> Result<()> {
        let unguarded = self.header.lock().unguarded.clone().unwrap_or_default();
        let value = hex::encode(borsh::to_vec(&(self.bundle_name(), unguarded))?);
        let put = json!({ "key": KEY, "hex": value, "mode": "create-or-replace" });
        self.rpc().await.call("datastore", put).await.map(drop)
    }

    pub async fn untie(&self) -> Result<()> {
        let rpc = self.rpc().await;
        if !rpc.list("listdatastore", json!({ "key": KEY }), "datastore").await?.is_empty() {
            rpc.call("deldatastore", json!({ "key": KEY })).await?;
        }
        Ok(())
    }

    pub fn bundle_name(&self) -> String {
        format!("{} of cluster {}", self.config.identity.member, self.config.identity.cluster)
    }
}
