//! The funding key's one use off the chain.

use bitcoin::{
    hashes::{Hash, sha256d},
    secp256k1::Message,
};
use channel::{Announcement, ChannelName, Signature, curve};

use crate::Signer;

impl Signer {
    /// Signs any [`Announcement`], frozen or not. This can never spend: a transaction is hashed the same way,
    /// but what is hashed for a funding output has 228 bytes, and an announcement has 174.
    pub fn sign_announcement(&self, channel: ChannelName, announcement: &Announcement) -> Signature {
        let hash = sha256d::Hash::hash(&announcement.0).to_byte_array();
        curve::sign(&Message::from_digest(hash), &self.secrets(channel).funding)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{ScriptBuf, secp256k1::Secp256k1};

    use super::*;
    use crate::Seed;

    #[test]
    fn an_announcement_is_signed_by_its_own_channels_funding_key() {
        let (signer, announcement) =
            (Signer::new(&Seed([1; 32]), 0, ScriptBuf::new()), Announcement([2; 174]));
        let signature =
            signer.sign_announcement(ChannelName::of_first_node(1), &announcement).parse().unwrap();
        let message = Message::from_digest(sha256d::Hash::hash(&announcement.0).to_byte_array());
        let verifies_for = |id| {
            let key = signer.basepoints(ChannelName::of_first_node(id)).funding.parse().unwrap();
            Secp256k1::verification_only().verify_ecdsa(&message, &signature, &key).is_ok()
        };
        assert!(verifies_for(1) && !verifies_for(2));
    }
}
