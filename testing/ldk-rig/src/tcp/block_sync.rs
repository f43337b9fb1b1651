//! Following the chain with LDK's own client.

use std::time::Duration;

use anyhow::Result;
use bitcoin::Network;
use lightning::chain::BestBlock;
use lightning_block_sync::{
    SpvClient, UnboundedCache,
    init::validate_best_block_header,
    poll::{ChainPoller, Poll, ValidatedBlockHeader},
    rpc::RpcClient,
};

use super::node::{Host, Manager, Monitors, Node, Signer};
use crate::chain::{self, failed};

pub struct Chain {
    source: RpcClient,
    headers: UnboundedCache,
    poll_every: Duration,
}

impl Chain {
    pub fn at(url: &str, poll_every: Duration) -> Result<Self> {
        Ok(Self { source: chain::block_source(url)?, headers: UnboundedCache::new(), poll_every })
    }

    pub async fn best_block(&self) -> Result<BestBlock> {
        Ok(validate_best_block_header(&self.source).await.map_err(failed)?.to_best_block())
    }

    pub async fn catch_up<S: Signer>(
        &mut self,
        signer: &S,
        saved: S::Saved,
        node: (&Manager<S>, &Monitors<S>, &Host),
    ) -> Result<ValidatedBlockHeader> {
        self.fetch_headers_from(S::all(&saved).iter().map(|it| it.current_best_block().height).min()).await?;
        signer.catch_up(saved, node, &self.source, &mut self.headers).await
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
                S::scan_blocks(guard, &self.source, monitors).await;
            }
            tokio::time::sleep(self.poll_every).await;
        }
    }
}
