//! The curve operations that updates spend their time in, all done by libsecp256k1.
//!
//! Work on secrets goes to a newer release of the library than the one under the `bitcoin` crate, because it
//! multiplies the generator faster. Callers see only the `bitcoin` crate's types.

use std::sync::LazyLock;

use bitcoin::secp256k1::{Message, PublicKey, Scalar, Secp256k1, SecretKey, VerifyOnly};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::{Point, Signature};

static CONTEXT: LazyLock<Secp256k1<VerifyOnly>> = LazyLock::new(Secp256k1::verification_only);

/// The `rand` feature blinds it against side channels when it is made.
static SECRET_CONTEXT: LazyLock<secp256k1::Secp256k1<secp256k1::SignOnly>> =
    LazyLock::new(secp256k1::Secp256k1::signing_only);

/// About 16 MiB. A check needs three of the counterparty's basepoints, and signing two.
const MAX_PARSED_BASEPOINTS: usize = 1 << 18;

static PARSED_BASEPOINTS: LazyLock<Cache<Point, PublicKey>> =
    LazyLock::new(|| Cache::new(MAX_PARSED_BASEPOINTS));

/// `key * G`, in constant time.
pub fn public_key(key: &SecretKey) -> PublicKey {
    let point = newer(key).public_key(&SECRET_CONTEXT).serialize_uncompressed();
    PublicKey::from_slice(&point).expect("both releases use the same curve")
}

/// Plain RFC 6979. Grinding for a low R would double the cost to save half a byte.
pub fn sign(message: &Message, key: &SecretKey) -> Signature {
    let message = secp256k1::Message::from_digest(*message.as_ref());
    Signature(SECRET_CONTEXT.sign_ecdsa(message, &newer(key)).serialize_compact())
}

/// A signature with a high S fails, as it would not relay.
pub fn verify(message: &Message, signature: &Signature, key: &PublicKey) -> bool {
    signature.parse().is_some_and(|signature| CONTEXT.verify_ecdsa(message, &signature, key).is_ok())
}

pub(crate) fn parse(point: &Point) -> Option<PublicKey> {
    PublicKey::from_slice(&point.0).ok()
}

/// For a commitment's point, which its signing and its check both parse within a millisecond.
pub fn parse_commitment_point(point: &Point) -> Option<PublicKey> {
    static RECENT: [Mutex<Option<(Point, PublicKey)>>; 256] = [const { Mutex::new(None) }; 256];
    let slot = &RECENT[usize::from(point.0[1])];
    let known = slot.lock().filter(|(known, _)| known == point);
    known.map(|(_, key)| key).or_else(|| parse(point).inspect(|key| *slot.lock() = Some((*point, *key))))
}

/// For a point that every commitment of a channel uses. Parsing takes a square root.
pub(crate) fn parse_basepoint(point: &Point) -> Option<PublicKey> {
    PARSED_BASEPOINTS
        .get(point)
        .or_else(|| parse(point).inspect(|key| PARSED_BASEPOINTS.insert(*point, *key)))
}

/// `factor * point`. The time depends on the factor, which must be public.
pub(crate) fn multiply(point: PublicKey, factor: &Scalar) -> Option<PublicKey> {
    point.mul_tweak(&CONTEXT, factor).ok()
}

/// A way to work out `base + factor * G`, which is most of deriving a commitment's keys.
pub type AddMultiple = fn(base: Option<PublicKey>, factor: &SecretKey) -> Option<PublicKey>;

/// The [`AddMultiple`] that takes constant time, and so may be given real secrets.
pub(crate) fn add_multiple(base: Option<PublicKey>, factor: &SecretKey) -> Option<PublicKey> {
    let multiple = public_key(factor);
    base.map_or(Some(multiple), |base| base.combine(&multiple).ok())
}

fn newer(key: &SecretKey) -> secp256k1::SecretKey {
    secp256k1::SecretKey::from_byte_array(key.secret_bytes()).expect("both releases use the same curve")
}
