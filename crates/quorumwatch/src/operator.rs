//! What the commands that talk to a running cluster share.

use std::{collections::HashMap, path::PathBuf};

use anyhow::Context;
use bitcoin::{OutPoint, Txid, hashes::Hash};
use channel::Funding;
use client::Operator;
use quorum::ChannelBrief;
use wire::ClientConfig;

use crate::channel_names::ChannelName;

#[derive(clap::Args)]
pub struct Bundle {
    /// The operator's bundle
    #[arg(long, global = true, env = "QUORUMWATCH_DIR", default_value = "cluster/operator")]
    dir: PathBuf,
}

impl Bundle {
    pub async fn connect(&self) -> anyhow::Result<(ClientConfig, Operator)> {
        let config = ClientConfig::load(&self.dir).context("cannot read the bundle that --dir names")?;
        let operator = Operator::connect(&config).await?;
        Ok((config, operator))
    }
}

pub async fn all_channels(operator: &Operator) -> anyhow::Result<Vec<ChannelBrief>> {
    operator.list_all().await.context("cannot list the channels (`quorumwatch status` may say why)")
}

/// Every channel under each of its names.
pub fn by_name(channels: &[ChannelBrief]) -> HashMap<ChannelName, &ChannelBrief> {
    let ids = channels.iter().map(|brief| (ChannelName::Id(brief.id), brief));
    let funded = channels.iter().filter_map(|brief| Some((outpoint(brief.funding.as_ref()?), brief)));
    ids.chain(funded.map(|(outpoint, brief)| (ChannelName::Funding(outpoint), brief))).collect()
}

pub fn outpoint(funding: &Funding) -> OutPoint {
    OutPoint::new(Txid::from_byte_array(funding.txid), funding.vout.into())
}
