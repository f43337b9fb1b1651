//! Finds the preimages in a close that no cluster watches, where an old database makes `onchaind` pass over them.

use std::{collections::HashSet, time::Duration};

use anyhow::Result;
use bitcoin::{BlockHash, Txid};
use channel::Preimage;
use tokio::sync::watch;

use super::node::Node;
use crate::rules::guarded::Guarded;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Ends a walk that misses the close, as after a reorg. No HTLC lasts longer.
const MOST_BLOCKS: usize = 2016;

#[derive(Default)]
pub struct Found {
    /// The chain is searched up to here.
    pub height: u32,
    pub preimages: Vec<Preimage>,
}

impl Node {
    /// It lasts for as long as anyone holds what this returns.
    pub fn begin_search(&'static self, close: Txid) -> watch::Receiver<Found> {
        let (finds, found) = watch::channel(Found::default());
        tokio::spawn(self.search(close, finds));
        found
    }

    async fn search(&'static self, close: Txid, found: watch::Sender<Found>) {
        let mut searched = HashSet::new();
        while !found.is_closed() {
            if let Err(error) = self.search_new_blocks(close, &mut searched, &found).await {
                tracing::warn!("cannot look for the preimages of close {close}: {error:#}");
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// It goes back from the tip, so it also covers the blocks of a reorg.
    async fn search_new_blocks(
        &'static self,
        close: Txid,
        searched: &mut HashSet<BlockHash>,
        found: &watch::Sender<Found>,
    ) -> Result<()> {
        let rpc = self.rpc().await;
        let (tip, mut new) = (rpc.height().await?, Vec::new());
        if tip == found.borrow().height {
            return Ok(());
        }
        for height in (0..=tip).rev().take(MOST_BLOCKS) {
            let block = rpc.block(height).await?;
            if searched.contains(&block.block_hash()) {
                break;
            }
            new.push(block.block_hash());
            let inputs = block.txdata.iter().flat_map(|tx| &tx.input);
            let items =
                inputs.filter(|input| input.previous_output.txid == close).flat_map(|input| &input.witness);
            let shown: Vec<_> = items.filter_map(|item| item.try_into().ok().map(Preimage)).collect();
            self.keep_preimages(shown.clone()).await;
            found.send_modify(|found| found.preimages.extend(shown));
            if block.txdata.iter().any(|tx| tx.compute_txid() == close) {
                break;
            }
        }
        searched.extend(new);
        found.send_modify(|found| found.height = tip);
        Ok(())
    }

    /// The close may hold a forward that the database lacks, whose preimage counts until its source expires.
    pub async fn await_end_of_search(&self, found: &mut watch::Receiver<Found>) {
        if !self.is_stranded() {
            self.level.wait().await;
        }
        let last = |rules: &mut Guarded| rules.received().map(|htlc| htlc.cltv_expiry).max();
        let expiry = self.closing().iter().filter_map(|channel| channel.with(last)).max();
        _ = found.wait_for(|found| Some(found.height) >= expiry).await;
    }
}
