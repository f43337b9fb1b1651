//! The keys of the added nodes. Each node's derive through one secret, which gives away no other node's.
//!
//! Changing any label or number here loses the funds of every open channel.

use bitcoin::{ScriptBuf, secp256k1::SecretKey};
use channel::{ChannelName, NodeId, Side, SideSecrets, curve, tx};

use crate::{PaymentKey, Seed, signer::Key};

/// Few enough that a start derives a thousand nodes' in a quarter of a second, and that one scan names them all.
pub(crate) const FIXED_KEYS_OF_ADDED_NODE: u16 = 16;

#[derive(Clone)]
pub struct NodeSecrets(Key);

impl NodeSecrets {
    pub(crate) fn new(seed: &Seed) -> Self {
        Self(Key::new(blake3::derive_key("quorumwatch v1 secrets of added nodes", &seed.0)))
    }

    /// Every script to which the node's peers' commitments pay its balances.
    pub fn payment_scripts(&self, node: NodeId) -> impl Iterator<Item = (ScriptBuf, PaymentKey)> {
        (0..FIXED_KEYS_OF_ADDED_NODE).map(move |index| {
            let point = curve::public_key(&self.payment_secret(node, index));
            (tx::payment_script(point.into()).to_p2wsh(), PaymentKey::OfAddedNode(node, index))
        })
    }

    pub(crate) fn payment_secret(&self, node: NodeId, index: u16) -> SecretKey {
        self.derive(node, [b"payment", &index.to_le_bytes()]).payment
    }

    /// A cluster of the first release drew no birth.
    pub(crate) fn of_channel(&self, birth: Option<[u8; 16]>, channel: ChannelName) -> SideSecrets {
        self.derive(channel.node, [b"channel", &birth.unwrap_or_default(), &channel.id.0.to_le_bytes()])
    }

    fn derive<const N: usize>(&self, node: NodeId, path: [&[u8]; N]) -> SideSecrets {
        let secret = Key::new(blake3::keyed_hash(&self.0, &node.0.to_le_bytes()).into());
        let mut hasher = blake3::Hasher::new_keyed(&secret);
        path.into_iter().for_each(|part| _ = hasher.update(part));
        SideSecrets::from_hash(Side::Holder, hasher.finalize_xof())
    }
}
