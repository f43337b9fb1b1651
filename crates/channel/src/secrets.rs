//! One side's secret keys for one channel, and what BOLT 3 derives from them.

use bitcoin::secp256k1::SecretKey;
use lightning::ln::chan_utils::build_commitment_secret;
use zeroize::{Zeroize, Zeroizing};

use crate::{
    Basepoints, ChannelParams, Commitment, CommitmentSignatures, Cores, Invalid, Point, Secret, Side, curve,
    tx::{
        CommitmentTx,
        keys::{Derivation, Known, derived_secret, revocation_share},
    },
};

/// BOLT 3 indexes per-commitment secrets downwards from here.
const FIRST_INDEX: u64 = (1 << 48) - 1;

/// Not `Debug`, so that it cannot reach a log.
#[derive(Clone)]
pub struct SideSecrets {
    pub side: Side,
    pub funding: SecretKey,
    pub revocation: SecretKey,
    pub payment: SecretKey,
    pub delayed_payment: SecretKey,
    pub htlc: SecretKey,
    pub commitment_seed: [u8; 32],
}

impl SideSecrets {
    /// Takes the keys, in the order of the fields, from the output of a keyed hash.
    pub fn from_hash(side: Side, mut output: blake3::OutputReader) -> Self {
        let mut words = Zeroizing::new([[0; 32]; 6]);
        output.fill(words.as_flattened_mut());
        let key = |index: usize| hash_as_key(&words[index]);
        Self {
            side,
            funding: key(0),
            revocation: key(1),
            payment: key(2),
            delayed_payment: key(3),
            htlc: key(4),
            commitment_seed: words[5],
        }
    }

    pub fn basepoints(&self) -> Basepoints {
        let point = |key| curve::public_key(key).into();
        Basepoints {
            funding: point(&self.funding),
            revocation: point(&self.revocation),
            payment: point(&self.payment),
            delayed_payment: point(&self.delayed_payment),
            htlc: point(&self.htlc),
        }
    }

    /// The secret that revokes this side's commitment `number`. Only the low 48 bits of the number count.
    pub fn commitment_secret(&self, number: u64) -> Secret {
        Secret(build_commitment_secret(&self.commitment_seed, !number & FIRST_INDEX))
    }

    pub fn commitment_point(&self, number: u64) -> Point {
        point_of(&self.commitment_secret(number))
    }

    /// This side's key for the HTLCs of the commitment, of either side, that has `point`.
    pub fn htlc_key(&self, params: &ChannelParams, point: &Point) -> SecretKey {
        derived_secret(&self.htlc, &params.party(self.side).keys.htlc, point)
    }

    /// The key for the delayed outputs of this side's own commitment that has `point`.
    pub fn delayed_key(&self, params: &ChannelParams, point: &Point) -> SecretKey {
        derived_secret(&self.delayed_payment, &params.party(self.side).keys.delayed_payment, point)
    }

    /// The key that punishes the other side's commitment that `secret` revoked.
    pub fn revocation_key(&self, params: &ChannelParams, secret: &Secret) -> Option<SecretKey> {
        let (base, point) = (&params.party(self.side).keys.revocation, &secret.point()?);
        let theirs = revocation_share(&SecretKey::from_slice(&secret.0).ok()?, point, base);
        revocation_share(&self.revocation, base, point).add_tweak(&theirs.into()).ok()
    }

    /// Builds this side's own commitment transaction.
    pub fn own_commitment(
        &self,
        params: &ChannelParams,
        commitment: &Commitment,
    ) -> Result<CommitmentTx, Invalid> {
        let secret = self.commitment_secret(commitment.number);
        CommitmentTx::with_keys(&self.own_keys(params, secret, point_of(&secret)), commitment)
    }

    /// For this side's commitment that has this secret and point.
    pub fn own_keys<'a>(&'a self, params: &'a ChannelParams, secret: Secret, point: Point) -> Derivation<'a> {
        Derivation::new(params, self.side, point, Known::Owner(self, secret))
    }

    pub fn other_keys<'a>(&'a self, params: &'a ChannelParams, point: Point) -> Derivation<'a> {
        Derivation::new(params, self.side.other(), point, Known::Other(self))
    }

    /// Builds the other side's commitment transaction.
    pub fn other_commitment(
        &self,
        params: &ChannelParams,
        point: Point,
        commitment: &Commitment,
    ) -> Result<CommitmentTx, Invalid> {
        CommitmentTx::with_keys(&self.other_keys(params, point), commitment)
    }

    /// Signs the other side's commitment and its HTLC transactions.
    pub fn sign_other_commitment(
        &self,
        params: &ChannelParams,
        point: Point,
        commitment: &Commitment,
    ) -> Result<CommitmentSignatures, Invalid> {
        Ok(self.other_commitment(params, point, commitment)?.sign(params, self, &Cores::default()))
    }
}

impl Drop for SideSecrets {
    fn drop(&mut self) {
        [
            &mut self.funding,
            &mut self.revocation,
            &mut self.payment,
            &mut self.delayed_payment,
            &mut self.htlc,
        ]
        .into_iter()
        .for_each(SecretKey::non_secure_erase);
        self.commitment_seed.zeroize();
    }
}

/// The secrets of 256 commitments in a row. Each takes at most 8 hashes from here, and up to 48 from the seed.
#[derive(Clone)]
pub struct SecretRun {
    last: u64,
    last_secret: Zeroizing<[u8; 32]>,
}

impl SecretRun {
    const PLACES: u64 = 0xff;

    /// The run that holds commitment `number`.
    pub fn around(secrets: &SideSecrets, number: u64) -> Self {
        let last = number | Self::PLACES;
        Self { last, last_secret: secrets.commitment_secret(last).0.into() }
    }

    pub fn holds(&self, number: u64) -> bool {
        number | Self::PLACES == self.last
    }

    /// The same as [`SideSecrets::commitment_secret`], for the secrets that this run came from.
    pub fn secret(&self, secrets: &SideSecrets, number: u64) -> Secret {
        if self.holds(number) {
            Secret(build_commitment_secret(&self.last_secret, self.last - number))
        } else {
            secrets.commitment_secret(number)
        }
    }

    pub fn point(&self, secrets: &SideSecrets, number: u64) -> Point {
        point_of(&self.secret(secrets, number))
    }
}

fn point_of(secret: &Secret) -> Point {
    curve::public_key(&hash_as_key(&secret.0)).into()
}

pub(crate) fn hash_as_key(hash: &[u8; 32]) -> SecretKey {
    SecretKey::from_slice(hash).expect("finding a hash outside the group order takes 2^127 tries")
}
