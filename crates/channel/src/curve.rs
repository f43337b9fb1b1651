//! The curve operations that updates spend their time in, all done by libsecp256k1.
//!
//! Work on secrets goes to a newer release of the library than the one under the `bitcoin` crate, because it
//! multiplies the generator faster. Callers see only the `bitcoin` crate's types.

use std::sync::LazyLock;

use bitcoin::secp256k1::{Message, PublicKey, Scalar, Secp256k1, SecretKey, VerifyOnly};

use crate::{Point, Signature};

static CONTEXT: LazyLock<Secp256k1<VerifyOnly>> = LazyLock::new(Secp256k1::verification_only);

/// The `rand` feature blinds it against side channels when it is made.
static SECRET_CONTEXT: LazyLock<secp256k1::Secp256k1<secp256k1::SignOnly>> =
    LazyLock::new(secp256k1::Secp256k1::signing_only);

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

/// `factor * point`. The time depends on the factor, which must be public.
pub(crate) fn multiply(point: &Point, factor: &Scalar) -> Option<PublicKey> {
    parse(point)?.mul_tweak(&CONTEXT, factor).ok()
}

pub(crate) fn add(a: &PublicKey, b: &PublicKey) -> Option<PublicKey> {
    a.combine(b).ok()
}

/// Scalars are cut into digits of this many bits. The table takes 3 MiB.
const DIGIT_BITS: usize = 11;

/// For each digit's place, the generator's multiples for the digits from 1 up.
static MULTIPLES: LazyLock<Vec<Vec<PublicKey>>> = LazyLock::new(|| {
    let sum = |a: &PublicKey, b: &PublicKey| add(a, b).expect("no multiple here is that of the group order");
    let mut unit = public_key(&SecretKey::from_slice(&Scalar::ONE.to_be_bytes()).expect("1 is a key"));
    let row = |_| {
        let multiples = std::iter::successors(Some(unit), |last| Some(sum(last, &unit)));
        let mut row: Vec<_> = multiples.take(1 << DIGIT_BITS).collect();
        unit = row.pop().expect("a row is not empty");
        row
    };
    (0..256_usize.div_ceil(DIGIT_BITS)).map(row).collect()
});

/// `base + tweak * G`. The time depends on the tweak, which must be public.
pub(crate) fn add_public_multiple(base: &Point, tweak: &Scalar) -> Option<PublicKey> {
    let (base, bytes) = (parse(base)?, tweak.to_le_bytes());
    let bit = |index: usize| bytes.get(index / 8).map_or(0, |byte| usize::from(byte >> (index % 8) & 1));
    let terms = MULTIPLES.iter().enumerate().filter_map(|(place, row)| {
        let digit: usize = (0..DIGIT_BITS).map(|index| bit(place * DIGIT_BITS + index) << index).sum();
        digit.checked_sub(1).map(|index| &row[index])
    });
    PublicKey::combine_keys(&terms.chain([&base]).collect::<Vec<_>>()).ok()
}

fn newer(key: &SecretKey) -> secp256k1::SecretKey {
    secp256k1::SecretKey::from_byte_array(key.secret_bytes()).expect("both releases use the same curve")
}
