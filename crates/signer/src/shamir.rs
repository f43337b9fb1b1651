//! 3-of-5 Shamir sharing of a 32-byte key, byte by byte in GF(2⁸). Replica `n` holds the value at `n + 1`.
//!
//! Every replica makes a share for every update, so this allocates nothing.

#![expect(clippy::manual_strip, reason = "in the code that `gf` generates")]

use std::array;

use ::gf256::gf::gf;
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use crate::{Share, is_majority};

// The library's default type looks products up in a table, whose timing depends on the secret.
#[gf(polynomial = 0x11d, generator = 0x2, barret)]
type gf256;

/// The key, and the randomness of the polynomial that hides it.
pub(crate) struct Polynomial([[u8; 32]; 2]);

impl Polynomial {
    pub fn from_hash(mut output: blake3::OutputReader) -> Self {
        let mut words = [[0; 32]; 2];
        output.fill(words.as_flattened_mut());
        Self(words)
    }

    pub fn key(&self) -> [u8; 32] {
        self.0[0]
    }

    /// Shares of different releases must combine, so the coefficients are always drawn in this way.
    pub fn share(&self, replica: u8) -> Share {
        let (mut drawn, x) = ([[[0; 4]; 2]; 32], place(replica));
        ChaCha20Rng::from_seed(self.0[1]).fill_bytes(drawn.as_flattened_mut().as_flattened_mut());
        let coefficients = |degree: usize| array::from_fn(|at| drawn[at][2 - degree][0]);
        // Horner's rule on whole rows, which the compiler makes vector instructions of.
        let mut share: [u8; 32] = coefficients(2);
        for row in [coefficients(1), self.key()] {
            for (sum, byte) in share.iter_mut().zip(&row) {
                *sum = (gf256(*sum) * x + gf256(*byte)).0;
            }
        }
        Share(share)
    }
}

/// The key, if the shares are of one polynomial, and otherwise noise.
pub(crate) fn combine(shares: &[(u8, Share); 3]) -> Option<[u8; 32]> {
    if !is_majority(shares) {
        return None;
    }
    let places = shares.each_ref().map(|(replica, _)| place(*replica));
    // Lagrange's weights for the value at 0. The library's `product` starts from 0, and so is of no use.
    let weight =
        |own| places.iter().filter(|x| **x != own).fold(gf256(1), |weight, x| weight * *x / (*x - own));
    let mut key = [0; 32];
    // Whole rows, as in a share.
    for ((_, share), weight) in shares.iter().zip(places.map(weight)) {
        for (sum, byte) in key.iter_mut().zip(&share.0) {
            *sum = (gf256(*sum) + gf256(*byte) * weight).0;
        }
    }
    Some(key)
}

fn place(replica: u8) -> gf256 {
    gf256(replica + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_those_of_the_library_that_earlier_releases_use() {
        for seed in 0..200u8 {
            let polynomial = Polynomial::from_hash(blake3::Hasher::new().update(&[seed]).finalize_xof());
            let mut rng = ChaCha20Rng::from_seed(polynomial.0[1]);
            for (replica, theirs) in (0..5).zip(blahaj::Sharks(3).dealer_rng(&polynomial.key(), &mut rng)) {
                assert_eq!(polynomial.share(replica).0, Vec::from(&theirs)[1..]);
            }
            let three = [seed % 5, (seed + 1) % 5, (seed + 3) % 5]
                .map(|replica| (replica, polynomial.share(replica)));
            assert_eq!(combine(&three), Some(polynomial.key()));
        }
    }
}
