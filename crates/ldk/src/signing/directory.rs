//! Each channel's peer, which LDK wants to be told and never tells its signer.

use std::collections::BTreeMap;

use bitcoin::{ScriptBuf, secp256k1::PublicKey};
use lightning::ln::channel_state::ChannelDetails;

use crate::convert::{self, LdkChannelId, LdkName};

#[derive(Default)]
pub(crate) struct Directory(BTreeMap<LdkName, PublicKey>);

impl Directory {
    pub fn of(channels: &[ChannelDetails]) -> Self {
        let entry =
            |channel: &ChannelDetails| Some((convert::name_of(channel)?, channel.counterparty.node_id));
        Self(channels.iter().filter_map(entry).collect())
    }

    /// The funding output's script and the peer of each channel that `earlier` lacks.
    pub fn beyond(&self, earlier: &Self) -> Vec<(ScriptBuf, PublicKey)> {
        let new = self.0.iter().filter(|(name, _)| !earlier.0.contains_key(name));
        new.map(|((_, script), peer)| (script.to_p2wsh(), *peer)).collect()
    }

    pub fn peer_of(&self, name: &LdkName) -> Option<PublicKey> {
        self.0.get(name).copied()
    }

    /// The funding script and the peer of each channel with that id.
    pub fn with_id(&self, id: LdkChannelId) -> impl Iterator<Item = (&ScriptBuf, PublicKey)> {
        let from_id = self.0.range((id, ScriptBuf::new())..);
        from_id.map_while(move |((other, script), peer)| (*other == id).then_some((script, *peer)))
    }
}
