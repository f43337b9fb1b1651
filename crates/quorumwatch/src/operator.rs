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
    // A peer can offer a channel that names another's funding. Only the true one is ever updated.
    let mut by_use = Vec::from_iter(channels);
    by_use.sort_by_key(|brief| brief.holder_number);
    let funded = by_use.into_iter().filter_map(|brief| Some((outpoint(brief.funding.as_ref()?), brief)));
    ids.chain(funded.map(|(outpoint, brief)| (ChannelName::Funding(outpoint), brief))).collect()
}

pub fn outpoint(funding: &Funding) -> OutPoint {
    OutPoint::new(Txid::from_byte_array(funding.txid), funding.vout.into())
}

#[cfg(test)]
mod tests {
    use channel::ChannelId;

    use super::*;

    #[test]
    fn a_funding_that_two_channels_name_stands_for_the_one_in_use() {
        let funding = Funding { txid: [1; 32], vout: 0, value_sat: 1000 };
        let brief = |(id, number)| ChannelBrief {
            holder_number: Some(number),
            funding: Some(funding),
            ..ChannelBrief::of(&quorum::Channel::empty(ChannelId(id)))
        };
        for channels in [[(1, 7), (2, 0)], [(1, 0), (2, 7)]].map(|pair| pair.map(brief)) {
            assert_eq!(by_name(&channels)[&ChannelName::Funding(outpoint(&funding))].holder_number, Some(7));
        }
    }
}
