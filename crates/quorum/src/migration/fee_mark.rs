//! The fact that recorded a peer's dear commitment, before states did.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Nothing makes a new one. It cannot move into the channel's state, whose digest a certificate may cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FeeMark {
    /// The most by which a commitment that the counterparty holds, revoked or not, was over the fee limit.
    pub excess_sat: u64,
}

/// Facts have no version, so a mark keeps the room of its second figure, which estimated the holder's part.
impl BorshSerialize for FeeMark {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.excess_sat, 0_u64).serialize(writer)
    }
}

impl BorshDeserialize for FeeMark {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        <(u64, u64)>::deserialize_reader(reader).map(|(excess_sat, _)| Self { excess_sat })
    }
}
