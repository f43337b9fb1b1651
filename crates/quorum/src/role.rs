//! Who may make which request.

use channel::{ChannelName, NodeId};

use crate::{CloseKind, Decision, MAJORITY, Request};

/// What a certificate makes its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Node(NodeId),
    Operator,
    /// An operator who may change nothing.
    Reader,
    Replica,
}

impl Role {
    pub const FIRST_NODE: Self = Self::Node(NodeId::FIRST);

    pub fn node(self) -> Option<NodeId> {
        if let Self::Node(node) = self { Some(node) } else { None }
    }

    pub fn is_node(self) -> bool {
        self.node().is_some()
    }
}

/// Whom a replica is linked with. A link has carried every revocation that its other end knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peers {
    /// Two, which make a majority with it.
    Majority,
    /// All four, or this many trusted ones. Disks that are empty or old have forgotten their revocations, and a rejoin
    /// can end beside no fewer anyway.
    AllOrTrusted(usize),
}

impl Request {
    /// A relay counts, since it only carries one replica's signed word to another, which a read may need.
    fn only_reads(&self) -> bool {
        matches!(
            self,
            Self::Ping
                | Self::Echo
                | Self::Status
                | Self::Lineage
                | Self::Look { .. }
                | Self::List { .. }
                | Self::OnChain(_)
                | Self::Events { .. }
                | Self::Nodes
                | Self::Claims(_)
                | Self::Stories(_)
                | Self::Relay(_)
        )
    }

    /// Whose word a replica must have that the caller is not revoked, if it will act on this alone.
    pub fn needs_word_of(&self) -> Option<Peers> {
        match self {
            Self::Decide(Decision::Drain { .. }) => None,
            Self::Decide(Decision::Replace { .. }) => Some(Peers::AllOrTrusted(MAJORITY)),
            // It also helps beside two that have excluded a third.
            Self::Decide(Decision::Attest { .. }) => Some(Peers::AllOrTrusted(MAJORITY - 1)),
            Self::Close { .. } | Self::Decide(_) => Some(Peers::Majority),
            _ => None,
        }
    }

    /// A node may name only its own channels. What names none is answered for the asker's node alone.
    pub fn allowed_for(&self, role: Role) -> bool {
        let owns = |channel: &ChannelName| role == Role::Node(channel.node);
        match self {
            _ if role == Role::Reader => self.only_reads() && self.allowed_for(Role::Operator),

            // Anyone's.
            Self::Ping | Self::Echo | Self::Status | Self::Lineage | Self::Nodes => true,
            Self::Look { have, trusted_only: true } => !role.is_node() || owns(&have.summary.id),

            // A client's.
            Self::Close { channel, kind: CloseKind::Ordered, .. }
            | Self::List { from: channel, .. }
            | Self::OnChain(channel) => role == Role::Operator || owns(channel),
            Self::Events { .. } | Self::Relay(_) => role != Role::Replica,

            // The operator's.
            Self::Found(_) | Self::Decide(_) | Self::Claims(_) | Self::Stories(_) => role == Role::Operator,

            // A node's.
            Self::Close { channel, .. }
            | Self::Keys { channel, .. }
            | Self::SignAnnouncement { channel, .. }
            | Self::Read { channel, .. }
            | Self::Veto { channel, .. }
            | Self::Recall { channel, .. }
            | Self::Withdraw(channel) => owns(channel),
            Self::Update(proposal, _) => owns(&proposal.update.channel),
            Self::Facts(set) => owns(&set.channel),
            Self::Settle(saved) => role.is_node() && saved.iter().all(|(channel, _)| owns(channel)),
            Self::Prove(proofs) => role.is_node() && proofs.iter().all(|proof| owns(&proof.claim().0)),
            Self::Promise(_)
            | Self::Announce(_)
            | Self::Vouch(_)
            | Self::Inquire(_)
            | Self::Unsettled
            | Self::Report(_) => role.is_node(),
            // The replica puts the asker's node into each name of a value.
            Self::PutValues { .. } | Self::ListValues { .. } => role.is_node(),
            Self::FetchValues(_) => role != Role::Operator,

            // A replica's.
            Self::Look { .. }
            | Self::Seal { .. }
            | Self::Choose { .. }
            | Self::ChooseHeld { .. }
            | Self::Certify { .. }
            | Self::Changes(_)
            | Self::Fetch(_)
            | Self::InspectValues(_)
            | Self::Rows { .. }
            | Self::Ship { .. }
            | Self::Page { .. }
            | Self::Rejoined(..)
            | Self::Stance
            | Self::Nudge
            | Self::Gossip(_) => role == Role::Replica,
        }
    }
}
