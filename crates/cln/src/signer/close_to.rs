//! Gives each new channel the next address of the operator's descriptor.
//!
//! A negotiation only borrows one. It is used up once the channel has a funding, so failed ones leave no gaps.

use std::{
    collections::{HashMap, HashSet},
    sync::OnceLock,
};

use anyhow::{Context, Result};
use bitcoin::{Address, Network};
use channel::Point;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{node::Node, rpc::Rpc};
use crate::rules::{addresses::Addresses, settings::Terms};

pub const OPTION: &str = "quorumwatch-close-to";

#[derive(Default)]
pub struct CloseTo {
    addresses: OnceLock<Addresses>,
    indices: Mutex<Indices>,
    saving: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Indices {
    /// Above every one that is used up. The node's datastore has it too.
    next: u32,
    /// The node negotiates one channel at a time with each peer.
    lent: HashMap<Point, u32>,
}

impl CloseTo {
    pub async fn load(&self, descriptor: &str, network: Network, rpc: &Rpc) -> Result<()> {
        let addresses =
            Addresses::parse(descriptor, network).with_context(|| format!("cannot use {OPTION}"))?;
        let key = key(&addresses)?;
        if let Some(row) = rpc.list("listdatastore", json!({ "key": key }), "datastore").await?.first() {
            let read = || hex::decode(row["hex"].as_str()?).ok()?.try_into().ok().map(u32::from_be_bytes);
            self.indices.lock().next =
                read().with_context(|| format!("cannot read {key} in the node's datastore"))?;
        }
        _ = self.addresses.set(addresses);
        Ok(())
    }

    pub fn next_index(&self) -> Option<u32> {
        self.addresses.get().map(|_| self.indices.lock().next)
    }

    pub fn release(&self, peer: Point) {
        self.indices.lock().lent.remove(&peer);
    }
}

impl Node {
    /// Without a descriptor it is the sweep address. `taken` is the peer's own script.
    pub fn next_close_address(&self, terms: &Terms, peer: Point, taken: &[u8]) -> Result<Address> {
        let Some(addresses) = self.close_to.addresses.get() else { return Ok(terms.sweep.clone()) };
        // A crash can come between a channel's entry and the datastore's index.
        let channels = self.all();
        let in_use: HashSet<_> = channels.iter().map(|channel| &channel.params.close_script[..]).collect();
        let mut indices = self.close_to.indices.lock();
        indices.lent.remove(&peer);
        let (lent, mut index) = (HashSet::<u32>::from_iter(indices.lent.values().copied()), indices.next);
        loop {
            if !lent.contains(&index) {
                let address = addresses.at(index)?;
                let script = address.script_pubkey().into_bytes();
                if script != taken && !in_use.contains(&script[..]) {
                    terms.admit_close_script(&script)?;
                    indices.lent.insert(peer, index);
                    return Ok(address);
                }
            }
            index += 1;
        }
    }

    /// The channel with that peer has got its funding. It returns at once, since no daemon may wait for the datastore.
    pub fn use_up_close_address(&'static self, peer: Point, script: &[u8]) {
        let Some(addresses) = self.close_to.addresses.get() else { return };
        let mut indices = self.close_to.indices.lock();
        let is_its =
            |index: &u32| addresses.at(*index).is_ok_and(|it| it.script_pubkey().as_bytes() == script);
        let Some(index) = indices.lent.remove(&peer).filter(is_its) else { return };
        indices.next = indices.next.max(index + 1);
        tokio::spawn(async move {
            if let Err(error) = self.save_index(addresses).await {
                tracing::warn!("cannot save the index of {OPTION}: {error:#}");
            }
        });
    }

    async fn save_index(&self, addresses: &Addresses) -> Result<()> {
        let _turn = self.close_to.saving.lock().await;
        let next = hex::encode(self.close_to.indices.lock().next.to_be_bytes());
        let put = json!({ "key": key(addresses)?, "hex": next, "mode": "create-or-replace" });
        self.rpc().await.call("datastore", put).await.map(drop)
    }
}

/// Each descriptor has its own index, however it is spelled.
fn key(addresses: &Addresses) -> Result<Value> {
    Ok(json!([OPTION, addresses.at(0)?.to_string()]))
}
