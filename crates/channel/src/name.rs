//! How the product names a node, and a channel among those of all nodes.

use std::{fmt, io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ChannelId;

/// Begins the encoding of every name that is not just an id. It was drawn at random, so no stored id is equal to it.
const LONG_FORM: u64 = 0xb7e3_5a19_c4d2_860f;

/// One of the nodes that a cluster guards.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    /// The node that `init` makes.
    pub const FIRST: Self = Self(0);
    /// That node's name.
    pub const FIRST_NAME: &str = "node";

    /// The node that has this name in its certificate.
    pub fn named(name: &str) -> Self {
        if name == Self::FIRST_NAME {
            return Self::FIRST;
        }
        let hash = blake3::derive_key("quorumwatch node id v1", name.as_bytes());
        Self(u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")).max(1))
    }

    /// This node's channel of that id.
    pub const fn channel(self, id: ChannelId) -> ChannelName {
        ChannelName { node: self, id }
    }

    /// Every name that a channel of this node can have.
    pub const fn channels(self) -> RangeInclusive<ChannelName> {
        self.channel(ChannelId(0))..=self.channel(ChannelId(u64::MAX))
    }
}

/// A channel's node, and the id that the node gave it. The holder's keys, and every digest, share and receipt, cover both.
///
/// A name of the first node is encoded and shown as its id alone.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChannelName {
    pub node: NodeId,
    pub id: ChannelId,
}

impl ChannelName {
    pub const MIN: Self = Self::of_first_node(0);
    pub const MAX: Self = NodeId(u64::MAX).channel(ChannelId(u64::MAX));

    pub const fn of_first_node(id: u64) -> Self {
        NodeId::FIRST.channel(ChannelId(id))
    }

    /// The id, if the channel is that node's.
    pub fn id_at(self, node: NodeId) -> Option<ChannelId> {
        (self.node == node).then_some(self.id)
    }

    /// For spreading channels over shards or replicas. Two names may share it.
    pub const fn folded(self) -> u64 {
        self.node.0 ^ self.id.0
    }

    /// Writes the encoding to the start of the buffer.
    pub fn encoded(self, buffer: &mut [u8; 24]) -> &[u8] {
        let mut rest = &mut buffer[..];
        self.serialize(&mut rest).expect("a name has at most three words");
        let unused = rest.len();
        &buffer[..buffer.len() - unused]
    }

    /// Reads what [`Display`](fmt::Display) wrote.
    pub fn from_shown(text: &str) -> Option<Self> {
        let (node, id) = text.split_once('.').unwrap_or(("0", text));
        Some(NodeId(u64::from_str_radix(node, 16).ok()?).channel(id.parse().ok()?))
    }

    fn is_short(self) -> bool {
        self.node == NodeId::FIRST && self.id.0 != LONG_FORM
    }
}

impl BorshSerialize for ChannelName {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.is_short() {
            (LONG_FORM, self.node).serialize(writer)?;
        }
        self.id.serialize(writer)
    }
}

impl BorshDeserialize for ChannelName {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first = u64::deserialize_reader(reader)?;
        if first != LONG_FORM {
            return Ok(Self::of_first_node(first));
        }
        let (node, id) = BorshDeserialize::deserialize_reader(reader)?;
        // With two encodings, one update could have two digests.
        Some(Self { node, id }).filter(|name| !name.is_short()).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, "a channel's name is longer than it need be")
        })
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for ChannelName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.node {
            NodeId::FIRST => self.id.fmt(f),
            node => write!(f, "{node}.{}", self.id),
        }
    }
}

impl fmt::Debug for ChannelName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_nodes_channels_are_encoded_as_their_ids() {
        for id in [0, 7, u64::MAX] {
            let name = NodeId::named("node").channel(ChannelId(id));
            assert_eq!(borsh::to_vec(&name).unwrap(), id.to_le_bytes());
            assert_eq!(name.to_string(), ChannelId(id).to_string());
        }
    }

    #[test]
    fn every_name_has_one_encoding() {
        for node in [NodeId::FIRST, NodeId::named("paris"), NodeId(LONG_FORM)] {
            for name in [0, LONG_FORM, u64::MAX].map(|id| node.channel(ChannelId(id))) {
                assert_eq!(borsh::from_slice::<ChannelName>(&borsh::to_vec(&name).unwrap()).unwrap(), name);
                assert_eq!(ChannelName::from_shown(&name.to_string()), Some(name));
            }
        }
        assert!(borsh::from_slice::<ChannelName>(&borsh::to_vec(&[LONG_FORM, 0, 7]).unwrap()).is_err());
    }
}
