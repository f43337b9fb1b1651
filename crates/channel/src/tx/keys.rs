//! The public keys of one commitment (BOLT 3, "Key Derivation").
//!
//! Each key is a sum of multiples of points. Where we know a point's secret, its multiple is one
//! multiplication of the generator, which is twice as fast and needs no point parsed.

use bitcoin::{
    hashes::{Hash, HashEngine, sha256},
    secp256k1::{PublicKey, SecretKey},
};

use crate::{ChannelParams, Invalid, Point, Secret, Side, SideSecrets, curve, secrets::hash_as_key};

pub enum Known<'a> {
    Nothing,
    /// The owner's secrets, and the commitment's own.
    Owner(&'a SideSecrets, Secret),
    /// The secrets of the side that does not own the commitment.
    Other(&'a SideSecrets),
}

pub struct Derivation<'a> {
    pub params: &'a ChannelParams,
    pub owner: Side,
    pub point: Point,
    pub known: Known<'a>,
    pub add_multiple: curve::AddMultiple,
}

impl<'a> Derivation<'a> {
    pub fn new(params: &'a ChannelParams, owner: Side, point: Point, known: Known<'a>) -> Self {
        Self { params, owner, point, known, add_multiple: curve::add_multiple }
    }

    pub fn delayed(&self) -> Result<PublicKey, Invalid> {
        let secret = self.secrets(self.owner).map(|secrets| &secrets.delayed_payment);
        self.derive(&self.params.party(self.owner).keys.delayed_payment, secret)
    }

    pub fn htlc(&self, side: Side) -> Result<PublicKey, Invalid> {
        self.derive(&self.params.party(side).keys.htlc, self.secrets(side).map(|secrets| &secrets.htlc))
    }

    pub fn revocation(&self) -> Result<PublicKey, Invalid> {
        let base = &self.params.party(self.owner.other()).keys.revocation;
        let point = &self.point;
        let multiple_of_base =
            || curve::multiply(curve::parse_basepoint(base)?, &hash_pair(base, point).into());
        let multiple_of_point =
            || curve::multiply(curve::parse_commitment_point(point)?, &hash_pair(point, base).into());
        let plus_share = |term: Option<PublicKey>, secret: &SecretKey, point, other| {
            (self.add_multiple)(Some(term?), &revocation_share(secret, point, other))
        };
        match &self.known {
            Known::Nothing => {
                multiple_of_base().zip(multiple_of_point()).and_then(|(a, b)| a.combine(&b).ok())
            }
            Known::Owner(_, secret) => plus_share(multiple_of_base(), &hash_as_key(&secret.0), point, base),
            Known::Other(secrets) => plus_share(multiple_of_point(), &secrets.revocation, base, point),
        }
        .ok_or(Invalid::BadPoint)
    }

    fn secrets(&self, side: Side) -> Option<&SideSecrets> {
        match self.known {
            Known::Owner(secrets, _) | Known::Other(secrets) if secrets.side == side => Some(secrets),
            _ => None,
        }
    }

    fn derive(&self, base: &Point, base_secret: Option<&SecretKey>) -> Result<PublicKey, Invalid> {
        match base_secret {
            Some(secret) => (self.add_multiple)(None, &derived_secret(secret, base, &self.point)),
            None => curve::parse_basepoint(base)
                .and_then(|key| (self.add_multiple)(Some(key), &hash_pair(&self.point, base))),
        }
        .ok_or(Invalid::BadPoint)
    }
}

/// `base_secret + SHA256(point || base)`
pub(crate) fn derived_secret(base_secret: &SecretKey, base: &Point, point: &Point) -> SecretKey {
    base_secret.add_tweak(&hash_pair(point, base).into()).expect("a hash cannot be made to cancel a secret")
}

/// `secret * SHA256(point || other)`, where `point` is the secret's. A revocation key is the sum of two.
pub(crate) fn revocation_share(secret: &SecretKey, point: &Point, other: &Point) -> SecretKey {
    secret.mul_tweak(&hash_pair(point, other).into()).expect("neither factor is zero")
}

fn hash_pair(first: &Point, second: &Point) -> SecretKey {
    let mut engine = sha256::Hash::engine();
    engine.input(&first.0);
    engine.input(&second.0);
    hash_as_key(sha256::Hash::from_engine(engine).as_byte_array())
}
