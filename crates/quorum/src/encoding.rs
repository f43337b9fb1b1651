//! How records are stored and sent. Stored bytes must read the same in every later release, so no list below
//! may change: a record that needs another shape takes a new version, and the old one keeps its reader.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::fixed_encoding;

use crate::{
    Birth, Channel, Choice, Epoch, Forerunners, Intent, Meta, Proven, ReplicaSet, Seal, Setback, Stamp, Tail,
    Value, Vector,
};

fixed_encoding!(Tail { update, state, stamp, checked });
fixed_encoding!(Seal { ballot, intent, choice });
fixed_encoding!(Intent { cooperative, deadline });
fixed_encoding!(Choice { ballot, state, certificate });
fixed_encoding!(Stamp { epoch, attempt });
fixed_encoding!(Value { id, stamp, bytes });

/// Says which version of [`Meta`] follows its first fields. Version 1 ended there, in a bool.
const META_VERSION_2: u8 = 2;
/// Adds the origin and the setback.
const META_VERSION_3: u8 = 3;
/// Adds the setback's forerunners. Only a setback that has any takes it.
const META_VERSION_4: u8 = 4;

impl BorshSerialize for Meta {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { vector, promised, announced, trusted, blank, birth, rejoined, excluded, origin, setback } =
            self;
        (vector, promised, announced, trusted).serialize(writer)?;
        let forerunners = setback.map(|one| one.forerunners).filter(|all| *all != Forerunners::default());
        let version = if forerunners.is_some() { META_VERSION_4 } else { META_VERSION_3 };
        (version, blank, birth, rejoined, excluded, origin, setback.map(first_fields)).serialize(writer)?;
        forerunners.iter().try_for_each(|all| all.serialize(writer))
    }
}

fn first_fields(setback: Setback) -> impl BorshSerialize {
    let Setback { number, channel, proven, returned, recovered, accepted_under, forerunners: _ } = setback;
    (number, channel, proven, returned, recovered, accepted_under)
}

fn read_setback(reader: &mut impl io::Read, version: u8) -> io::Result<Option<Setback>> {
    let Some(first_fields) = Option::deserialize_reader(reader)? else { return Ok(None) };
    let (number, channel, proven, returned, recovered, accepted_under) = first_fields;
    let forerunners = match version {
        META_VERSION_4 => Forerunners::deserialize_reader(reader)?,
        _ => Forerunners::default(),
    };
    Ok(Some(Setback { number, channel, proven, returned, recovered, accepted_under, forerunners }))
}

impl BorshDeserialize for Meta {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (vector, promised, announced, trusted) = BorshDeserialize::deserialize_reader(reader)?;
        let version = u8::deserialize_reader(reader)?;
        let (blank, birth, rejoined, excluded) = match version {
            // The first release took an incarnation at its first start, so only a store that never ran has none.
            blank @ (0 | 1) => {
                let birth = (vector != Vector::default()).then_some(Birth::FIRST_RELEASE);
                (blank == 1, birth, Vector::default(), ReplicaSet::default())
            }
            META_VERSION_2..=META_VERSION_4 => BorshDeserialize::deserialize_reader(reader)?,
            version => {
                return Err(io::Error::other(format!("unknown version {version} of a replica's own record")));
            }
        };
        let (origin, setback) = match version {
            META_VERSION_3 | META_VERSION_4 => {
                (BorshDeserialize::deserialize_reader(reader)?, read_setback(reader, version)?)
            }
            _ => Default::default(),
        };
        Ok(Self { vector, promised, announced, trusted, blank, birth, rejoined, excluded, origin, setback })
    }
}

/// Says that a count of HTLCs follows a [`Channel`]'s first fields. Version 1 ended there, in a bool, and still
/// stands for a record with no count.
const CHANNEL_VERSION_2: u8 = 2;
/// Adds what is proven. Only a record with a proof takes it, so release 0.2.0 can copy every other.
const CHANNEL_VERSION_3: u8 = 3;
/// Adds a veto. Only the disk takes it, since release 0.3.0 must be able to read every copy.
const CHANNEL_VERSION_4: u8 = 4;

impl BorshSerialize for Channel {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_channel(self, self.veto, writer)
    }
}

pub(crate) fn write_without_veto(record: &Channel, writer: &mut impl io::Write) -> io::Result<()> {
    write_channel(record, None, writer)
}

fn write_channel(record: &Channel, veto: Option<Epoch>, writer: &mut impl io::Write) -> io::Result<()> {
    let Channel { id, saved, tail, veto: _, facts, seal, pruned, past_htlcs, proven } = record;
    (id, saved, tail, facts, seal).serialize(writer)?;
    match past_htlcs {
        _ if veto.is_some() => (CHANNEL_VERSION_4, pruned, past_htlcs, proven, veto).serialize(writer),
        _ if *proven != Proven::default() => {
            (CHANNEL_VERSION_3, pruned, past_htlcs, proven).serialize(writer)
        }
        0 => pruned.serialize(writer),
        _ => (CHANNEL_VERSION_2, pruned, past_htlcs).serialize(writer),
    }
}

impl BorshDeserialize for Channel {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, saved, tail, facts, seal) = BorshDeserialize::deserialize_reader(reader)?;
        let version = u8::deserialize_reader(reader)?;
        let (pruned, past_htlcs, proven) = match version {
            pruned @ (0 | 1) => (pruned == 1, 0, Proven::default()),
            CHANNEL_VERSION_2 => {
                (bool::deserialize_reader(reader)?, u64::deserialize_reader(reader)?, Proven::default())
            }
            CHANNEL_VERSION_3 | CHANNEL_VERSION_4 => BorshDeserialize::deserialize_reader(reader)?,
            version => {
                return Err(io::Error::other(format!("unknown version {version} of a channel's record")));
            }
        };
        let veto = if version == CHANNEL_VERSION_4 { Option::deserialize_reader(reader)? } else { None };
        Ok(Self { id, saved, tail, veto, facts, seal, pruned, past_htlcs, proven })
    }
}

#[cfg(test)]
mod tests {
    use channel::ChannelId;

    use super::*;

    #[test]
    fn a_setback_keeps_its_forerunners_on_disk_and_release_0_3_0_has_none() {
        let after = |last| Setback::after(last, &0_u8, ChannelId(7), Proven::default());
        let (first, second) = (after(None), after(Some(after(None))));
        assert_eq!(Vec::from_iter(second.forerunners.numbers()), [first.number]);
        for setback in [first, second] {
            let followed = (Meta { setback: Some(setback), ..Meta::default() }, 9_u8);
            assert_eq!(
                borsh::from_slice::<(Meta, u8)>(&borsh::to_vec(&followed).unwrap()).unwrap(),
                followed
            );
        }
        let old = borsh::to_vec(&first_fields(second)).unwrap();
        assert!(borsh::to_vec(&second).unwrap().starts_with(&old));
        let read = borsh::from_slice::<Setback>(&old).unwrap();
        assert_eq!(read, Setback { forerunners: Forerunners::default(), ..second });
    }
}
