//! What the peer derives from its seed. Deriving again is cheap, and saves memory with a million channels.

use bitcoin::{CompressedPublicKey, ScriptBuf};
use channel::{ChannelName, Preimage, Side, SideSecrets, curve};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Identity {
    pub seed: u64,
    pub name: ChannelName,
}

impl Identity {
    pub fn secrets(&self) -> SideSecrets {
        SideSecrets::from_hash(
            Side::Counterparty,
            hasher(b"keys", [self.seed, self.name.folded(), 0]).finalize_xof(),
        )
    }

    pub fn preimage(&self, payment: u32) -> Preimage {
        Preimage(hasher(b"paid", [self.seed, self.name.folded(), payment.into()]).finalize().into())
    }

    /// Random bits for a payment. The cluster picks the channel's id, so that is left out to keep runs alike.
    pub fn draw(&self, payment: u32) -> u64 {
        let mut bytes = [0; 8];
        hasher(b"draw", [self.seed, 0, payment.into()]).finalize_xof().fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    /// Where the peer sends what it gets out of the channel.
    pub fn payout_script(&self) -> ScriptBuf {
        ScriptBuf::new_p2wpkh(&CompressedPublicKey(curve::public_key(&self.secrets().payment)).wpubkey_hash())
    }
}

fn hasher(purpose: &[u8; 4], words: [u64; 3]) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
    hasher.update(purpose).update(words.map(u64::to_le_bytes).as_flattened());
    hasher
}
