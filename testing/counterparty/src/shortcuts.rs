//! Curve arithmetic that is fast because it leaks secrets. A real wallet must use none of it.
//!
//! The results are ordinary keys and valid signatures, and cost the holder as much to check as any others.

use std::{iter, sync::LazyLock};

use bitcoin::secp256k1::{Message, PublicKey, Scalar, SecretKey, constants::GENERATOR_X, ecdsa};
use channel::{Point, Secret, Signature, curve};

/// Scalars are cut into digits of this many bits. The table takes 3 MiB.
const DIGIT_BITS: usize = 11;
const DIGITS: usize = 256_usize.div_ceil(DIGIT_BITS);

/// For each digit's place, the generator's multiples for the digits from 1 up.
static MULTIPLES: LazyLock<[Vec<PublicKey>; DIGITS]> = LazyLock::new(|| {
    let mut unit = curve::public_key(&key(Scalar::ONE.to_be_bytes()));
    std::array::from_fn(|_| {
        let multiples = iter::successors(Some(unit), |last| last.combine(&unit).ok());
        let mut row: Vec<_> = multiples.take(1 << DIGIT_BITS).collect();
        unit = row.pop().expect("a row is not empty");
        row
    })
});

/// `base + factor * G`, as one sum of entries from a table.
pub(crate) fn add_multiple(base: Option<PublicKey>, factor: &SecretKey) -> Option<PublicKey> {
    let mut bytes = [0; 36];
    bytes[..32].copy_from_slice(&Scalar::from(*factor).to_le_bytes());
    // Copied out first, so that their cache misses overlap.
    let mut terms = Vec::with_capacity(DIGITS + 1);
    for (row, bit) in MULTIPLES.iter().zip((0..).step_by(DIGIT_BITS)) {
        let word = u32::from_le_bytes(*bytes[bit / 8..].first_chunk().expect("the bytes are padded"));
        let digit = (word >> (bit % 8)) as usize % (1 << DIGIT_BITS);
        terms.extend(digit.checked_sub(1).map(|index| row[index]));
    }
    terms.extend(base);
    PublicKey::combine_keys(&terms.iter().collect::<Vec<_>>()).ok()
}

/// The same as [`Secret::point`], for a secret that is no longer one.
pub fn point_of(secret: &Secret) -> Option<Point> {
    add_multiple(None, &SecretKey::from_slice(&secret.0).ok()?).map(Point::from)
}

/// ECDSA with a nonce of 1, so that `r` is the generator's x and `s` is `message + r * secret`.
pub(crate) fn sign(message: &Message, secret: &SecretKey) -> Signature {
    let s = (secret.mul_tweak(&key(GENERATOR_X).into()))
        .and_then(|product| product.add_tweak(&key(*message.as_ref()).into()))
        .expect("a hash cannot be made to cancel a secret");
    let mut signature = ecdsa::Signature::from_compact([GENERATOR_X, s.secret_bytes()].as_flattened())
        .expect("both halves are below the group order");
    signature.normalize_s();
    Signature(signature.serialize_compact())
}

fn key(bytes: [u8; 32]) -> SecretKey {
    SecretKey::from_slice(&bytes).expect("finding a hash outside the group order takes 2^127 tries")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys() -> impl Iterator<Item = SecretKey> {
        let hashes = (0..200u8).map(|seed| key(blake3::hash(&[seed]).into()));
        hashes.chain([Scalar::ONE, Scalar::MAX].map(|edge| key(edge.to_be_bytes())))
    }

    #[test]
    fn the_table_gives_what_the_library_does() {
        let base = curve::public_key(&key([7; 32]));
        for factor in keys() {
            let expected = curve::public_key(&factor);
            assert_eq!(add_multiple(None, &factor), Some(expected));
            assert_eq!(add_multiple(Some(base), &factor), base.combine(&expected).ok());
        }
        assert_eq!(point_of(&Secret([0; 32])), None);
    }

    #[test]
    fn the_library_accepts_the_signatures() {
        for secret in keys() {
            let message = Message::from_digest(blake3::hash(&secret.secret_bytes()).into());
            assert!(curve::verify(&message, &sign(&message, &secret), &curve::public_key(&secret)));
        }
    }
}
