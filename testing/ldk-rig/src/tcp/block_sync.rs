//! Following the chain with LDK's own client.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bitcoin::Network;
use lightning::chain::{BestBlock, Listen};
use lightning_block_sync::{
    BlockSourceError, SpvClient, UnboundedCache,
    init::{synchronize_listeners, validate_best_block_header},
    poll::{ChainPoller, Poll, ValidatedBlockHeader},
    rpc::RpcClient,
};

use super::{
    node::{Host, Manager, Monitors, Node, Signer},
    storage::Saved,
};
use crate::chain;

pub struct Chain {
    source: RpcClient,
    headers: UnboundedCache,
    poll_every: Duration,
}

fn failed(cause: BlockSourceError) -> anyhow::Error {
    anyhow!("reading the chain: {}", cause.into_inner())
}

impl Chain {
    pub fn at(url: &str, poll_every: Duration) -> Result<Self> {
        Ok(Self { source: chain::block_source(url)?, headers: UnboundedCache::new(), poll_every })
    }

    pub async fn best_block(&self) -> Result<BestBlock> {
        Ok(validate_best_block_header(&self.source).await.map_err(failed)?.to_best_block())
    }

    /// Brings the manager and each monitor from its own last block to the tip, and hands the monitors over.
    pub async fn catch_up<S: Signer>(
        &mut self,
        manager: &Manager<S>,
        monitors: &Monitors<S>,
        saved: Saved<S>,
        host: &Host,
    ) -> Result<ValidatedBlockHeader> {
        self.fetch_headers_from(saved.iter().map(|(_, monitor)| monitor.current_best_block().height).min())
            .await?;
        let saved: Vec<_> =
            saved.into_iter().map(|(at, monitor)| (at, (monitor, &**host, &**host, &**host))).collect();
        let mut listeners = vec![(manager.current_best_block().block_hash, manager as &dyn Listen)];
        listeners.extend(saved.iter().map(|(at, listener)| (*at, listener as &dyn Listen)));
        let tip = synchronize_listeners(&self.source, Network::Regtest, &mut self.headers, listeners).await;
        for (_, (monitor, ..)) in saved {
            monitors
                .load_existing_monitor(monitor.channel_id(), monitor)
                .ok()
                .context("a monitor came twice")?;
        }
        tip.map_err(failed)
    }

    /// Otherwise each monitor would fetch them for itself.
    async fn fetch_headers_from(&mut self, oldest: Option<u32>) -> Result<()> {
        let poller = ChainPoller::new(&self.source, Network::Regtest);
        let mut header = validate_best_block_header(&self.source).await.map_err(failed)?;
        loop {
            self.headers.insert(header.to_best_block().block_hash, header);
            if oldest.is_none_or(|oldest| header.height <= oldest) {
                return Ok(());
            }
            header = poller.look_up_previous_header(&header).await.map_err(failed)?;
        }
    }

    pub async fn follow<S: Signer>(mut self, tip: ValidatedBlockHeader, node: &Node<S>) {
        let (monitors, manager) = (&*node.monitors, &*node.manager);
        let (poller, listeners) = (ChainPoller::new(&self.source, Network::Regtest), (monitors, manager));
        let mut client = SpvClient::new(tip, poller, &mut self.headers, &listeners);
        loop {
            if let Err(cause) = client.poll_best_tip().await {
                tracing::warn!("{}", failed(cause));
            }
            if let Some(guard) = &node.guard {
                S::scan_chain(guard, &self.source, monitors).await;
            }
            tokio::time::sleep(self.poll_every).await;
        }
    }
}
