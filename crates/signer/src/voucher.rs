//! One signer's word that a secret belongs to a point, which spares the others the multiplication.
//!
//! A voucher names no channel and no state. It says only what is true of the curve, so it cannot go stale, and any
//! signer may give one for any secret.

use channel::{Point, Secret};

use crate::{Signer, Voucher};

impl Signer {
    /// For bytes that are no secret key, the voucher fits no point.
    pub fn vouch(&self, secret: &Secret) -> Voucher {
        secret.point().map_or(Voucher([0; 32]), |point| self.voucher_for(secret, &point))
    }

    /// True only if `point` is the secret's. False proves nothing, since the voucher may be junk.
    pub fn is_vouched_for(&self, secret: &Secret, point: &Point, voucher: &Voucher) -> bool {
        self.voucher_for(secret, point) == *voucher
    }

    fn voucher_for(&self, secret: &Secret, point: &Point) -> Voucher {
        let mut hasher = blake3::Hasher::new_keyed(&self.voucher_key);
        Voucher(hasher.update(&secret.0).update(&point.0).finalize().into())
    }
}
