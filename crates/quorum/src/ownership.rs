//! Which requests a node may make, given whose channels they name.

use channel::{ChannelName, NodeId};

use crate::{Proof, Request};

impl Request {
    /// Whether the request names no other node's channel. What names none at all is answered for the asker alone.
    pub fn is_own_business(&self, node: NodeId) -> bool {
        let is_own = |channel: &ChannelName| channel.node == node;
        match self {
            Self::Close { channel, .. }
            | Self::Keys { channel, .. }
            | Self::SignAnnouncement { channel, .. }
            | Self::Read { channel, .. }
            | Self::Recall { channel, .. }
            | Self::List { from: channel, .. }
            | Self::OnChain(channel)
            | Self::Withdraw(channel) => is_own(channel),
            Self::Look { have, .. } => is_own(&have.summary.id),
            Self::Update(proposal, _) => is_own(&proposal.update.channel),
            Self::Facts(set) => is_own(&set.channel),
            Self::Settle(saved) => saved.iter().all(|(channel, _)| is_own(channel)),
            Self::Prove(proofs) => proofs
                .iter()
                .all(|(Proof::Receipt { channel, .. } | Proof::Secret { channel, .. })| is_own(channel)),
            Self::Ping
            | Self::Echo
            | Self::Status
            | Self::Lineage
            | Self::Events { .. }
            | Self::Promise(_)
            | Self::Announce(_)
            | Self::Unsettled
            | Self::Relay(_)
            | Self::Vouch(_)
            | Self::Inquire(_) => true,
            // A writer names its values by their ids alone.
            Self::PutValues { values, .. } => values.iter().all(|value| value.id.node == NodeId::FIRST),
            Self::ListValues { from, .. } => from.node == NodeId::FIRST,
            Self::FetchValues(names) => names.iter().all(|name| name.node == NodeId::FIRST),
            Self::Seal { .. }
            | Self::Choose { .. }
            | Self::ChooseHeld { .. }
            | Self::Certify { .. }
            | Self::Changes(_)
            | Self::Fetch(_)
            | Self::Page { .. }
            | Self::Rows { .. }
            | Self::Ship { .. }
            | Self::Gossip(_)
            | Self::Setback(_)
            | Self::Rejoined(_)
            | Self::Nodes
            | Self::Found(_)
            | Self::Decide(_) => false,
        }
    }
}
