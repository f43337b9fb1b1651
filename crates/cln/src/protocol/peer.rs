//! BOLT 2's messages from a peer, and BOLT 7's announcement.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{
    Announcement, ChannelParams, Direction, Funding, Htlc, PaymentHash, Point, Preimage, Revocation, Secret,
};

use super::{Reader, message, short};

pub const ANCHORS: usize = 22;
const TX_ABORT: u16 = 74;

/// BOLT 2's `channel_id`, by which the node and its peer know a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BoltId(pub [u8; 32]);

impl BoltId {
    pub fn of(funding: &Funding) -> Self {
        let (mut id, [high, low]) = (funding.txid, funding.vout.to_be_bytes());
        id[30] ^= high;
        id[31] ^= low;
        Self(id)
    }
}

impl std::fmt::Display for BoltId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

pub enum FromPeer {
    Add {
        id: u64,
        htlc: Htlc,
    },
    Fulfil(Preimage),
    /// With the last secret that the peer has had from us.
    Reestablish(Revocation),
    Splice,
    Abort,
}

impl FromPeer {
    /// `None` for any other message, and for one so short that `channeld` will reject it.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        let (kind, _channel) = (r.u16()?, r.take(32)?);
        Some(match kind {
            128 => {
                let (id, amount_msat, payment_hash) = (r.u64()?, r.u64()?, PaymentHash(r.array()?));
                let htlc =
                    Htlc { direction: Direction::Received, amount_msat, payment_hash, cltv_expiry: r.u32()? };
                Self::Add { id, htlc }
            }
            130 => Self::Fulfil(Preimage(r.skip(8)?.array()?)),
            136 => Self::Reestablish(Revocation {
                number: r.skip(8)?.u64()?.checked_sub(1)?,
                secret: Secret(r.array()?),
            }),
            72 | 80 => Self::Splice,
            TX_ABORT => Self::Abort,
            _ => return None,
        })
    }
}

/// An `accept_channel`.
pub struct Acceptance<'a> {
    /// The temporary one.
    pub channel: BoltId,
    pub dust_limit_sat: u64,
    /// Empty if it names none.
    pub close_script: &'a [u8],
}

impl<'a> Acceptance<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        r.u16().filter(|kind| *kind == 33)?;
        let (channel, dust_limit_sat) = (BoltId(r.array()?), r.u64()?);
        // It is the first record, and too short for a length of several bytes.
        let mut script = || {
            let length = (r.skip(3 * 8 + 4 + 2 + 2 + 6 * 33)?.u8()? == 0).then(|| r.u8())??;
            r.take(length.into())
        };
        Some(Self { channel, dust_limit_sat, close_script: script().unwrap_or_default() })
    }
}

pub fn is_commitment(bytes: &[u8]) -> bool {
    Reader(bytes).u16() == Some(132)
}

pub fn error(channel: BoltId, text: &str) -> Vec<u8> {
    message(17, &[&channel.0, &short(text.as_bytes())])
}

pub fn abort(channel: BoltId, text: &str) -> Vec<u8> {
    message(TX_ABORT, &[&channel.0, &short(text.as_bytes())])
}

/// Whether either bit of the pair that begins at `even` is set.
pub fn has_feature(features: &[u8], even: usize) -> bool {
    features.iter().rev().nth(even / 8).is_some_and(|byte| (byte >> (even % 8)) & 3 != 0)
}

/// The other is the peer's choice, and could be ours of another channel.
pub fn our_funding_key(text: &Announcement, peer: Point) -> Point {
    let (_, &[first, _, first_key, second_key]) =
        text.0.as_rchunks().1.split_last_chunk().expect("it has four points");
    Point(if first == peer.0 { second_key } else { first_key })
}

pub fn announcement(
    chain: [u8; 32],
    short_id: u64,
    us: Point,
    peer: Point,
    params: &ChannelParams,
) -> Announcement {
    let mut ends = [(us, params.holder.keys.funding), (peer, params.counterparty.keys.funding)];
    ends.sort();
    let [(first, first_key), (second, second_key)] = ends;
    let fields =
        [&short(&[])[..], &chain, &short_id.to_be_bytes(), &first.0, &second.0, &first_key.0, &second_key.0];
    Announcement(fields.concat().try_into().expect("the fields have fixed lengths"))
}
