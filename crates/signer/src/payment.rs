//! The keys that the counterparty's commitments pay. A channel's is one of a few that derive from the seed
//! and its node's name alone, so our balance can be found on the chain when all else is lost.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{ScriptBuf, secp256k1::SecretKey};
use channel::{Basepoints, ChannelName, NodeId, Point, Side, SideSecrets, curve, tx};
use parking_lot::Mutex;

use crate::{Signer, node_secrets::FIXED_KEYS_OF_ADDED_NODE};

/// The first node's. Changing this changes the key of every open channel.
const FIXED_KEYS: u16 = 1_000;

/// They take 15 ms to derive, and a process makes many signers from one seed.
static FIXED_SCRIPTS: Mutex<Option<Arc<PaymentScripts>>> = Mutex::new(None);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentKey {
    /// One of the first node's.
    Fixed(u16),
    OfAddedNode(NodeId, u16),
    /// A channel that was opened before release 0.5.0 has its own.
    Own(ChannelName),
}

/// Output scripts, with the keys that open them.
pub type PaymentScripts = BTreeMap<ScriptBuf, PaymentKey>;

impl PaymentKey {
    fn fixed_for(channel: ChannelName) -> Self {
        let index = |keys| (channel.id.0 % u64::from(keys)) as u16;
        match channel.node {
            NodeId::FIRST => Self::Fixed(index(FIXED_KEYS)),
            node => Self::OfAddedNode(node, index(FIXED_KEYS_OF_ADDED_NODE)),
        }
    }
}

impl Signer {
    /// For a new channel.
    pub fn basepoints(&self, channel: ChannelName) -> Basepoints {
        self.basepoints_with(channel, PaymentKey::fixed_for(channel))
    }

    /// For a channel that has [its own payment key](PaymentKey::Own).
    pub fn original_basepoints(&self, channel: ChannelName) -> Basepoints {
        self.basepoints_with(channel, PaymentKey::Own(channel))
    }

    /// Whether this signer holds the secrets of a channel with these keys.
    pub fn owns(&self, channel: ChannelName, keys: &Basepoints) -> bool {
        *keys == self.basepoints(channel) || *keys == self.original_basepoints(channel)
    }

    pub fn payment_script(&self, key: PaymentKey) -> ScriptBuf {
        tx::payment_script(self.payment_point(key)).to_p2wsh()
    }

    /// The first node's.
    pub fn fixed_payment_scripts(&self) -> Arc<PaymentScripts> {
        let entry = |key| (self.payment_script(key), key);
        let mut known = FIXED_SCRIPTS.lock();
        known.take_if(|scripts| !scripts.contains_key(&self.payment_script(PaymentKey::Fixed(0))));
        known
            .get_or_insert_with(|| Arc::new((0..FIXED_KEYS).map(PaymentKey::Fixed).map(entry).collect()))
            .clone()
    }

    /// The key of a channel whose parameters name this point.
    pub(crate) fn payment_key(&self, channel: ChannelName, point: Point) -> PaymentKey {
        let fixed = PaymentKey::fixed_for(channel);
        if self.payment_point(fixed) == point { fixed } else { PaymentKey::Own(channel) }
    }

    pub(crate) fn payment_point(&self, key: PaymentKey) -> Point {
        curve::public_key(&self.payment_secret(key)).into()
    }

    pub(crate) fn payment_secret(&self, key: PaymentKey) -> SecretKey {
        match key {
            PaymentKey::Fixed(index) => {
                let mut hasher = blake3::Hasher::new_keyed(&self.fixed_payment_key);
                SideSecrets::from_hash(Side::Holder, hasher.update(&index.to_le_bytes()).finalize_xof())
                    .payment
            }
            PaymentKey::OfAddedNode(node, index) => self.node_secrets().payment_secret(node, index),
            PaymentKey::Own(channel) => self.secrets(channel).payment,
        }
    }

    fn basepoints_with(&self, channel: ChannelName, payment: PaymentKey) -> Basepoints {
        let mut secrets = self.secrets(channel);
        secrets.payment = self.payment_secret(payment);
        secrets.basepoints()
    }
}
