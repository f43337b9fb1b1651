//! Authenticated encryption of an answer.
//!
//! Each key is bound to one update, and the update decides the contents, so a key locks one message only.
//! Signers of two versions might still encode that message differently. AES-GCM-SIV stays safe then: under
//! a repeated key and nonce it shows only whether two messages are equal.

use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce, aead::Aead};
use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) fn lock(key: &[u8; 32], contents: &impl BorshSerialize) -> Vec<u8> {
    let plain = borsh::to_vec(contents).expect("encoding to memory cannot fail");
    Aes256GcmSiv::new(key.into()).encrypt(&Nonce::default(), &plain[..]).expect("an answer is under 64 GiB")
}

pub(crate) fn open<T: BorshDeserialize>(key: &[u8; 32], locked: &[u8]) -> Option<T> {
    let plain = Aes256GcmSiv::new(key.into()).decrypt(&Nonce::default(), locked).ok()?;
    borsh::from_slice(&plain).ok()
}
