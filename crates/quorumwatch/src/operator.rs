//! What the commands that talk to a running cluster share.

use std::{collections::HashMap, path::PathBuf};

use anyhow::{Context, bail};
use bitcoin::{OutPoint, Txid, hashes::Hash};
use channel::{ChannelId, Funding};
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

/// The channels under each of their names.
pub struct Directory(HashMap<ChannelName, Vec<ChannelId>>);

impl Directory {
    pub fn of(channels: &[ChannelBrief]) -> Self {
        let mut named = HashMap::<_, Vec<_>>::new();
        for brief in channels {
            let funding = brief.funding.as_ref().map(|funding| ChannelName::Funding(outpoint(funding)));
            for name in funding.into_iter().chain([ChannelName::Id(brief.id)]) {
                named.entry(name).or_default().push(brief.id);
            }
        }
        Self(named)
    }

    /// A peer can open a channel that names another's funding output, and update it too. So nothing in the
    /// records says which of several is the real one.
    pub fn find(&self, name: ChannelName) -> anyhow::Result<ChannelId> {
        match self.0.get(&name).map_or(&[][..], Vec::as_slice) {
            [] => bail!("the cluster has no channel {name}"),
            [id] => Ok(*id),
            ids => {
                let ids = ids.iter().map(ChannelId::to_string).collect::<Vec<_>>().join(", ");
                bail!("several channels claim the funding output {name}, so name one by its id: {ids}")
            }
        }
    }
}

pub fn outpoint(funding: &Funding) -> OutPoint {
    OutPoint::new(Txid::from_byte_array(funding.txid), funding.vout.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_funding_that_two_channels_name_stands_for_neither() {
        let funding = Funding { txid: [1; 32], vout: 0, value_sat: 1000 };
        let brief = |(id, number)| ChannelBrief {
            holder_number: Some(number),
            funding: Some(funding),
            ..ChannelBrief::of(&quorum::Channel::empty(ChannelId(id)))
        };
        let (channels, name) = ([(1, 7), (2, 0)].map(brief), ChannelName::Funding(outpoint(&funding)));
        assert_eq!(Directory::of(&channels[..1]).find(name).unwrap(), ChannelId(1));
        let error = Directory::of(&channels).find(name).unwrap_err().to_string();
        assert!(error.ends_with("0000000000000001, 0000000000000002"), "{error}");
    }
}
