//! Authenticated encryption of an answer.
//!
//! Each key is bound to one update, and the update decides the contents, so a key locks one message only.
//! Signers of two versions might still encode that message differently. AES-GCM-SIV stays safe then: under
//! a repeated key and nonce it shows only whether two messages are equal.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) fn lock(key: &[u8; 32], contents: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = borsh::to_vec(contents).expect("encoding to memory cannot fail");
    cipher(key)
        .seal_in_place_append_tag(nonce(), Aad::empty(), &mut bytes)
        .expect("an answer is under 64 GiB");
    bytes
}

pub(crate) fn open<T: BorshDeserialize>(key: &[u8; 32], locked: &[u8]) -> Option<T> {
    let mut bytes = locked.to_vec();
    borsh::from_slice(cipher(key).open_in_place(nonce(), Aad::empty(), &mut bytes).ok()?).ok()
}

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).expect("the key has the cipher's length"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

#[cfg(test)]
mod tests {
    use aes_gcm_siv::{Aes256GcmSiv, KeyInit, aead::Aead};

    use super::*;

    #[test]
    fn locks_are_those_of_the_library_that_earlier_releases_use() {
        for length in 0..300_usize {
            let (key, contents) = ([length as u8; 32], vec![7_u8; length]);
            let plain = borsh::to_vec(&contents).unwrap();
            let theirs = Aes256GcmSiv::new(&key.into()).encrypt(&Default::default(), &plain[..]).unwrap();
            assert_eq!(lock(&key, &contents), theirs);
            assert_eq!(open(&key, &theirs), Some(contents));
        }
    }
}
