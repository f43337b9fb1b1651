//! 3-of-5 Shamir sharing of a 32-byte key.

use blahaj::Sharks;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{Share, is_majority};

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

    pub fn share(&self, replica: u8) -> Share {
        let mut rng = ChaCha20Rng::from_seed(self.0[1]);
        let share =
            Sharks(3).dealer_rng(&self.0[0], &mut rng).nth(replica.into()).expect("there are 255 shares");
        Share(Vec::from(&share)[1..].try_into().expect("a share is as long as the key"))
    }
}

/// The key, if the shares are of one polynomial, and otherwise noise.
pub(crate) fn combine(shares: &[(u8, Share); 3]) -> Option<[u8; 32]> {
    if !is_majority(shares) {
        return None;
    }
    let parse = |(replica, share): &(u8, Share)| {
        blahaj::Share::try_from(&[&[replica + 1][..], &share.0].concat()[..]).ok()
    };
    let shares: Vec<_> = shares.iter().map(parse).collect::<Option<_>>()?;
    Sharks(3).recover(&shares).ok()?.try_into().ok()
}
