//! Fixed-size values, kept as bytes: most replicas store an update without ever parsing a curve point.

use std::{fmt, num::ParseIntError, str::FromStr};

use bitcoin::{
    hashes::{Hash, sha256},
    secp256k1::{PublicKey, SecretKey, ecdsa},
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Invalid, curve};

/// What a node calls one of its channels.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChannelId(pub u64);

impl fmt::Display for ChannelId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for ChannelId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for ChannelId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

macro_rules! byte_array {
    ($(#[$doc:meta])* $name:ident, $len:literal, $show:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&$show(&self.0))
            }
        }
    };
}

fn redacted(_: &[u8; 32]) -> String {
    "<secret>".to_owned()
}

byte_array!(
    /// A BLAKE3 hash of a value's encoding.
    Digest, 32, hex::encode
);
byte_array!(
    /// A compressed secp256k1 point.
    Point, 33, hex::encode
);
byte_array!(
    /// A compact ECDSA signature.
    Signature, 64, hex::encode
);
byte_array!(
    /// The SHA-256 hash that locks an HTLC.
    PaymentHash, 32, hex::encode
);
byte_array!(
    /// What unlocks an HTLC.
    Preimage, 32, redacted
);
byte_array!(
    /// A per-commitment secret. Handing it over revokes the commitment.
    Secret, 32, redacted
);

byte_array!(
    /// The signed part of a BOLT 7 `channel_announcement` that has no feature bits.
    Announcement, 174, hex::encode
);

impl Digest {
    /// What the first update of a channel follows.
    pub const NONE: Self = Self([0; 32]);

    pub fn of(value: &impl BorshSerialize) -> Self {
        // One call over the whole encoding is several times faster than one for each field.
        Self::of_bytes(&borsh::to_vec(value).expect("encoding to memory cannot fail"))
    }

    pub(crate) fn of_bytes(encoded: &[u8]) -> Self {
        Self(blake3::hash(encoded).into())
    }
}

impl Secret {
    /// The per-commitment point, or `None` for bytes that are no secret key.
    pub fn point(&self) -> Option<Point> {
        SecretKey::from_slice(&self.0).ok().map(|key| curve::public_key(&key).into())
    }
}

impl Point {
    pub fn parse(&self) -> Result<PublicKey, Invalid> {
        curve::parse(self).ok_or(Invalid::BadPoint)
    }
}

impl From<PublicKey> for Point {
    fn from(key: PublicKey) -> Self {
        Self(key.serialize())
    }
}

impl Signature {
    pub fn parse(&self) -> Option<ecdsa::Signature> {
        ecdsa::Signature::from_compact(&self.0).ok()
    }
}

impl Preimage {
    pub fn hash(&self) -> PaymentHash {
        PaymentHash(sha256::Hash::hash(&self.0).to_byte_array())
    }
}
