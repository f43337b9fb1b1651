//! The one encoding of everything that is hashed, whatever its shape in memory.
//!
//! Digests link a channel's updates, and a freeze's certificate covers the digest of a whole state. So a value
//! that a release could hold must encode to the same bytes for ever, and no list below may change.
//!
//! There is room to grow wherever a byte is always 0 or 1, as a `bool`'s is and an `Option`'s first. A later field
//! goes before such a byte, behind a tag of 2 or more, and only if it is set. A release that does not know the tag
//! refuses it.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Basepoints, ChannelLimits, ChannelParams, ChannelState, Commitment, CommitmentSignatures,
    CounterpartyCommitment, Fees, Funding, HistoryRow, HolderCommitment, Htlc, OwnFees, Party, PastHtlc,
    Revocation, Step, Update,
};

/// Encodes a struct as these fields, in this order. It does not compile once the struct gains a field.
#[macro_export]
macro_rules! fixed_encoding {
    ($name:ty { $($field:ident),+ } $(then $finish:path)?) => {
        impl borsh::BorshSerialize for $name {
            #[inline]
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let Self { $($field),+ } = self;
                $(borsh::BorshSerialize::serialize($field, writer)?;)+
                Ok(())
            }
        }

        impl borsh::BorshDeserialize for $name {
            #[inline]
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let value = Self { $($field: borsh::BorshDeserialize::deserialize_reader(reader)?),+ };
                $(let value = $finish(value);)?
                Ok(value)
            }
        }
    };
}

/// The same, with the later fields in brackets. The field after those must start with a byte of 0 or 1.
macro_rules! grown_encoding {
    ($name:ty { $($first:ident,)* [$($later:ident = $tag:literal),+], $next:ident $(, $rest:ident)* }
     $(then $finish:path)?) => {
        impl BorshSerialize for $name {
            #[inline]
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                let Self { $($first,)* $($later,)+ $next $(, $rest)* } = self;
                $($first.serialize(writer)?;)*
                $(write_if_set($tag, $later, writer)?;)+
                $next.serialize(writer)?;
                $($rest.serialize(writer)?;)*
                Ok(())
            }
        }

        impl BorshDeserialize for $name {
            #[inline]
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                $(let $first = read(reader)?;)*
                let mut byte = read(reader)?;
                $(let $later = read_if_tagged($tag, &mut byte, reader)?;)+
                let $next = read(&mut [byte].chain(&mut *reader))?;
                let value = Self { $($first,)* $($later,)+ $next $(, $rest: read(reader)?)* };
                $(let value = $finish(value);)?
                Ok(value)
            }
        }
    };
}

fn write_if_set<T>(tag: u8, field: &T, writer: &mut impl io::Write) -> io::Result<()>
where
    T: BorshSerialize + Default + PartialEq,
{
    if *field == T::default() { Ok(()) } else { (tag, field).serialize(writer) }
}

/// `byte` is the one that was read last, and becomes the one after the field.
fn read_if_tagged<T>(tag: u8, byte: &mut u8, reader: &mut impl Read) -> io::Result<T>
where
    T: BorshDeserialize + Default + PartialEq,
{
    if *byte != tag {
        return Ok(T::default());
    }
    let field = read(reader)?;
    *byte = read(reader)?;
    // A value has one encoding.
    Some(field)
        .filter(|field| *field != T::default())
        .ok_or_else(|| io::Error::other("a tagged field is not set"))
}

#[inline]
fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

fixed_encoding!(Update { channel, seq, previous, step });
grown_encoding!(Step { [own_fees = 2], open, holder, counterparty, revocation });
grown_encoding!(
    ChannelState { id, seq, digest, previous, params, [fees = 2], holder, counterparty, revocations }
    then sharing_htlcs
);
fixed_encoding!(OwnFees { holder, counterparty });
fixed_encoding!(Fees { own, dearest_sat, dearest_htlcs });

grown_encoding!(ChannelParams { funding, [limits = 2, close_script = 3], holder_is_funder, holder, counterparty });
fixed_encoding!(ChannelLimits { feerate_sat_vb, htlcs_each_way, dust_sat });
fixed_encoding!(Funding { txid, vout, value_sat });
fixed_encoding!(Party { keys, to_self_delay });
fixed_encoding!(Basepoints { funding, revocation, payment, delayed_payment, htlc });

fixed_encoding!(HolderCommitment { commitment, counterparty_signatures });
fixed_encoding!(CounterpartyCommitment { commitment, point });
fixed_encoding!(Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs });
fixed_encoding!(CommitmentSignatures { commitment, htlcs });
fixed_encoding!(Htlc { direction, amount_msat, payment_hash, cltv_expiry });
fixed_encoding!(Revocation { number, secret });

fixed_encoding!(HistoryRow { number, seq, htlcs });
fixed_encoding!(PastHtlc { direction, payment_hash, cltv_expiry });

fn sharing_htlcs(mut state: ChannelState) -> ChannelState {
    state.share_htlcs();
    state
}
