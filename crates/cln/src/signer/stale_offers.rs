//! Offers that may have outlived the HTLCs which were to pay for them.

use std::time::Duration;

use anyhow::Result;
use channel::Htlc;

use super::{node::Node, payments::LOOK_AGAIN_AFTER};

const LOOK_FOR_A_BLOCK_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// Returns once none of these offers may be stale. It needs no majority, and a fenced node waits for ever.
    pub async fn await_fresh(&self, offers: &[Htlc]) {
        let Some(expiry) = offers.iter().map(|offer| offer.cltv_expiry).min() else { return };
        let client = self.connecting.wait().await;
        while client.tidings().await.map_or(true, |tidings| tidings.is_stale_offer(expiry)) {
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// The node gives a block's time only with the whole block, so it is asked only while no replica has a height.
    pub async fn tell_tips(&self) {
        let (client, mut told) = (self.connecting.wait().await, None);
        while let Ok(tidings) = client.tidings().await {
            if tidings.height == 0 {
                match self.tell_tip_after(told).await {
                    Ok(height) => told = Some(height),
                    Err(error) => tracing::debug!("cannot read the node's best block: {error:#}"),
                }
            }
            tokio::time::sleep(LOOK_FOR_A_BLOCK_EVERY).await;
        }
    }

    async fn tell_tip_after(&self, told: Option<u32>) -> Result<u32> {
        let rpc = self.rpc().await;
        let height = rpc.height().await?;
        if told != Some(height) {
            let time = rpc.block(height).await?.header.time;
            self.connecting.wait().await.set_tip(height, time).await?;
        }
        Ok(height)
    }
}
