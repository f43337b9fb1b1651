//! BOLT 3's chain of per-commitment secrets, written from the specification.

use bitcoin::hashes::{Hash, sha256};

/// The secrets that no later one has yet been shown to derive, oldest first.
#[derive(Default)]
pub struct SecretChain {
    roots: Vec<[u8; 32]>,
}

impl SecretChain {
    /// Takes the secret of commitment `number`, which must come right after the last one taken.
    /// False if it does not derive the earlier secrets that it should.
    pub fn extend(&mut self, number: u64, secret: [u8; 32]) -> bool {
        // BOLT 3 counts down from 2^48 - 1, so its index ends in as many zeros as `number` does in ones.
        // Flipping each of those bits gives one earlier root, the lowest bit the newest.
        let mut fits = true;
        for bit in 0..number.trailing_ones() as usize {
            let mut flipped = secret;
            flipped[bit / 8] ^= 1 << (bit % 8);
            fits &= self.roots.pop().is_none_or(|root| root == sha256::Hash::hash(&flipped).to_byte_array());
        }
        self.roots.push(secret);
        fits
    }
}
