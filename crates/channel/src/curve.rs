//! The curve operations that updates spend their time in, all done by libsecp256k1.

use std::sync::LazyLock;

use bitcoin::secp256k1::{All, Message, PublicKey, Scalar, Secp256k1, SecretKey};

use crate::{Point, Signature};

static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// `key * G`, in constant time.
pub fn public_key(key: &SecretKey) -> PublicKey {
    key.public_key(&CONTEXT)
}

/// Plain RFC 6979. Grinding for a low R would double the cost to save half a byte.
pub fn sign(message: &Message, key: &SecretKey) -> Signature {
    Signature(CONTEXT.sign_ecdsa(message, key).serialize_compact())
}

/// A signature with a high S fails, as it would not relay.
pub fn verify(message: &Message, signature: &Signature, key: &PublicKey) -> bool {
    signature.parse().is_some_and(|signature| CONTEXT.verify_ecdsa(message, &signature, key).is_ok())
}

pub(crate) fn parse(point: &Point) -> Option<PublicKey> {
    PublicKey::from_slice(&point.0).ok()
}

/// `factor * point`. The time depends on the factor, which must be public.
pub(crate) fn multiply(point: &Point, factor: &Scalar) -> Option<PublicKey> {
    parse(point)?.mul_tweak(&CONTEXT, factor).ok()
}

pub(crate) fn add(a: &PublicKey, b: &PublicKey) -> Option<PublicKey> {
    a.combine(b).ok()
}
