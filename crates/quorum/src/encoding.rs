//! How records are stored and sent. Stored bytes must read the same in every later release, so no list below
//! may change: a record that needs another shape takes a new version, and [`migration`] reads the old one.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::fixed_encoding;

use crate::{Cause, Channel, Choice, Intent, Meta, Seal, Stamp, Tail, Value, migration};

fixed_encoding!(Tail { update, state, stamp, checked });
fixed_encoding!(Seal { ballot, intent, choice });
fixed_encoding!(Choice { ballot, state, certificate });
fixed_encoding!(Stamp { epoch, attempt });
fixed_encoding!(Value { id, stamp, bytes });

/// Of a [`Channel`]. It follows the fields that every version begins with.
const VERSION: u8 = 5;
/// The same for a [`Meta`].
const META_VERSION: u8 = 6;

impl BorshSerialize for Meta {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            vector,
            promised,
            announced,
            trusted,
            blank,
            extent,
            birth,
            rejoined,
            admitted,
            proof_wait_s,
            excluded,
            origin,
            tripwire,
            setback,
            last_vote,
            cold_start,
        } = self;
        (vector, promised, announced, trusted, META_VERSION).serialize(writer)?;
        (blank, extent, birth, rejoined, admitted, proof_wait_s, excluded, origin, tripwire, setback)
            .serialize(writer)?;
        (last_vote, cold_start).serialize(writer)
    }
}

impl BorshDeserialize for Meta {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (vector, promised, announced, trusted, version) = BorshDeserialize::deserialize_reader(reader)?;
        if version != META_VERSION && is_earlier(version, "a replica's own record")? {
            let meta = Self { vector, promised, announced, trusted, ..Self::default() };
            return migration::meta::read(meta, version, reader);
        }
        let (blank, extent, birth, rejoined, admitted, proof_wait_s, excluded, origin, tripwire, setback) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (last_vote, cold_start) = if version == META_VERSION {
            BorshDeserialize::deserialize_reader(reader)?
        } else {
            Default::default()
        };
        Ok(Self {
            vector,
            promised,
            announced,
            trusted,
            blank,
            extent,
            birth,
            rejoined,
            admitted,
            proof_wait_s,
            excluded,
            origin,
            tripwire,
            setback,
            last_vote,
            cold_start,
        })
    }
}

impl BorshSerialize for Channel {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            id,
            saved,
            tail,
            veto,
            facts,
            seal,
            pruned,
            past_htlcs,
            past_rows,
            proven,
            displaced,
            expiry_deltas,
            first_bids,
            shares,
            story,
        } = self;
        (id, saved, tail, facts, seal, VERSION).serialize(writer)?;
        let is_plain = *expiry_deltas == Default::default()
            && first_bids.is_empty()
            && *displaced == Default::default()
            && *shares == Default::default();
        (
            pruned,
            past_htlcs,
            past_rows,
            proven,
            veto,
            (!is_plain).then_some((expiry_deltas, first_bids, displaced, shares)),
        )
            .serialize(writer)?;
        if *pruned { story.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Channel {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, saved, tail, facts, seal, version) = BorshDeserialize::deserialize_reader(reader)?;
        if is_earlier(version, "a channel's record")? {
            return migration::channel::read(
                Self { saved, tail, facts, seal, ..Self::empty(id) },
                version,
                reader,
            );
        }
        let (pruned, past_htlcs, past_rows, proven, veto) = BorshDeserialize::deserialize_reader(reader)?;
        let (expiry_deltas, first_bids, displaced, shares) =
            Option::deserialize_reader(reader)?.unwrap_or_default();
        Ok(Self {
            id,
            saved,
            tail,
            veto,
            facts,
            seal,
            pruned,
            past_htlcs,
            past_rows,
            proven,
            displaced,
            expiry_deltas,
            first_bids,
            shares,
            story: if pruned { BorshDeserialize::deserialize_reader(reader)? } else { Default::default() },
        })
    }
}

/// The version of an [`Intent`] that ends in its shortest order and its cause.
const INTENT_WITH_ORDER: u8 = 6;

impl BorshSerialize for Intent {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { manner, deadline, was_cooperative, shortest_order, cause } = self;
        let is_plain = shortest_order.is_none() && *cause == Cause::Unknown;
        (if is_plain { VERSION } else { INTENT_WITH_ORDER }, manner, deadline, was_cooperative)
            .serialize(writer)?;
        if is_plain { Ok(()) } else { (shortest_order, cause).serialize(writer) }
    }
}

impl BorshDeserialize for Intent {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // Its version stands where earlier formats had a bool.
        let version = u8::deserialize_reader(reader)?;
        if version != INTENT_WITH_ORDER && is_earlier(version, "a seal's intent")? {
            return migration::intent::read(bool::try_from_slice(&[version])?, reader);
        }
        let (manner, deadline, was_cooperative) = BorshDeserialize::deserialize_reader(reader)?;
        let (shortest_order, cause) = match version {
            INTENT_WITH_ORDER => BorshDeserialize::deserialize_reader(reader)?,
            _ => (None, Cause::Unknown),
        };
        Ok(Self { manner, deadline, was_cooperative, shortest_order, cause })
    }
}

fn is_earlier(version: u8, record: &str) -> io::Result<bool> {
    if version > VERSION {
        return Err(io::Error::other(format!("unknown version {version} of {record}")));
    }
    Ok(version < VERSION)
}
