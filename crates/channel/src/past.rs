//! What a penalty needs to know of an HTLC, and how that is stored and sent.

use std::io;

use bitcoin::hashes::{Hash, ripemd160};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Direction, PaymentHash};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PastHtlc {
    pub direction: Direction,
    pub payment_hash: PastHash,
    pub cltv_expiry: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PastHash {
    Whole(PaymentHash),
    /// Its RIPEMD-160, which is all that an output's script holds. Old history keeps no more, so an HTLC that is
    /// known only by this has left every commitment that is not revoked.
    Short([u8; 20]),
}

impl From<PaymentHash> for PastHash {
    fn from(hash: PaymentHash) -> Self {
        Self::Whole(hash)
    }
}

impl PastHash {
    pub fn whole(self) -> Option<PaymentHash> {
        if let Self::Whole(hash) = self { Some(hash) } else { None }
    }

    pub fn ripemd160(self) -> [u8; 20] {
        match self {
            Self::Whole(hash) => ripemd160::Hash::hash(&hash.0).to_byte_array(),
            Self::Short(short) => short,
        }
    }

    pub fn stands_for(self, hash: PaymentHash) -> bool {
        match self {
            Self::Whole(whole) => whole == hash,
            Self::Short(short) => short == Self::Whole(hash).ripemd160(),
        }
    }
}

impl PastHtlc {
    /// In the first byte, beside the direction. A release before 0.4.0 fails to read such an HTLC, and so cannot
    /// take it for a whole one.
    pub const SHORT: u8 = 2;

    pub fn shortened(self) -> Self {
        Self { payment_hash: PastHash::Short(self.payment_hash.ripemd160()), ..self }
    }
}

/// Always 37 bytes: zeros follow a short hash.
impl BorshSerialize for PastHtlc {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (mut kind, mut hash) = (self.direction as u8, [0; 32]);
        match self.payment_hash {
            PastHash::Whole(whole) => hash = whole.0,
            PastHash::Short(short) => {
                kind |= Self::SHORT;
                hash[..short.len()].copy_from_slice(&short);
            }
        }
        (kind, hash, self.cltv_expiry).serialize(writer)
    }
}

impl BorshDeserialize for PastHtlc {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (kind, hash, cltv_expiry) = <(u8, [u8; 32], u32)>::deserialize_reader(reader)?;
        let payment_hash = match hash.first_chunk().filter(|_| kind & Self::SHORT != 0) {
            Some(short) => PastHash::Short(*short),
            None => PastHash::Whole(PaymentHash(hash)),
        };
        Ok(Self { direction: Direction::try_from_slice(&[kind & !Self::SHORT])?, payment_hash, cltv_expiry })
    }
}
