//! What `lightningd` and a `channeld` or an `onchaind` tell each other.

use bitcoin::{
    Txid,
    hashes::{Hash, ripemd160},
};
use channel::{Direction, Htlc, PaymentHash, Preimage};

use super::{Reader, message, peer::BoltId, short};

const REFUND: u16 = 1006;
const FEERATES: u16 = 1027;
const OFFER_REPLY: u16 = 1104;
const KNOWN_PREIMAGE: u16 = 5007;
const FOUND_PREIMAGE: u16 = 5008;
const TEMPORARY_NODE_FAILURE: u16 = 0x2002;

const FEATURE_SETS: usize = 9;
const HTLC_STATES: usize = 20;
const ONION_BYTES: usize = 1366;

/// The states of a received HTLC: just added, in both commitments for good, and resolved but not yet signed away.
const ADDED: u8 = 10;
const COMMITTED: u8 = 14;
const RESOLVED: u8 = 15;

/// A reply that accepts an offer, without what later releases have added.
pub const BARE_OFFER_REPLY_BYTES: usize = 2 + 8 + 2 + 1;

/// The lengths that differ between releases. All are of fields that the connector passes over.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// In `channeld_init`, from the funding up to the heights' states.
    pub funding: usize,
    /// From the fee rates' states up to the first signature.
    pub rates: usize,
    /// From the last commitment's changes up to the HTLCs.
    pub counters: usize,
    /// In the reply to an offer, after its text.
    pub offer_reply: usize,
}

pub enum Order {
    /// The funding has confirmed at this short channel id.
    Confirmed(u64),
    Offer(Htlc),
    Fulfil {
        id: u64,
        preimage: Preimage,
    },
    Refund {
        id: u64,
    },
    /// The commitments' rate for 1,000 weight units, if we fund the channel.
    Feerate(u32),
    KnownPreimage(Preimage),
}

impl Order {
    /// `None` for any other message.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        Some(match r.u16()? {
            1002 if r.flag()? => Self::Confirmed(r.u64()?),
            1004 => Self::Offer(Htlc {
                direction: Direction::Offered,
                amount_msat: r.u64()?,
                cltv_expiry: r.u32()?,
                payment_hash: PaymentHash(r.array()?),
            }),
            1005 => Self::Fulfil { id: r.u64()?, preimage: Preimage(r.array()?) },
            REFUND => Self::Refund { id: r.u64()? },
            FEERATES => Self::Feerate(r.u32()?),
            KNOWN_PREIMAGE => Self::KnownPreimage(Preimage(r.array()?)),
            _ => return None,
        })
    }

    pub fn preimage(self) -> Option<Preimage> {
        let (Self::Fulfil { preimage, .. } | Self::KnownPreimage(preimage)) = self else { return None };
        Some(preimage)
    }
}

/// `order` is an [`Order::Feerate`].
pub fn with_feerate(order: &[u8], per_kw: u32) -> Vec<u8> {
    message(FEERATES, &[&per_kw.to_be_bytes(), &order[2 + 4..]])
}

pub fn is_offer_reply(bytes: &[u8]) -> bool {
    Reader(bytes).u16() == Some(OFFER_REPLY)
}

/// What `channeld` says of an HTLC that it cannot add.
pub fn declined_offer(why: &str, layout: Layout) -> Vec<u8> {
    message(
        OFFER_REPLY,
        &[
            &[0; 8],
            &short(&TEMPORARY_NODE_FAILURE.to_be_bytes()),
            why.as_bytes(),
            &vec![0; 1 + layout.offer_reply],
        ],
    )
}

pub fn known_preimage(preimage: Preimage) -> Vec<u8> {
    message(KNOWN_PREIMAGE, &[&preimage.0])
}

pub fn found_preimage(preimage: Preimage) -> Vec<u8> {
    message(FOUND_PREIMAGE, &[&preimage.0])
}

/// What an `onchaind` has made of the chain.
pub enum Finding {
    /// This transaction spends the funding, if it is the first, or else an output of the close.
    Spend(Txid),
    /// The peer has claimed an HTLC that we offered.
    Preimage(Preimage),
    /// The close has no output for an HTLC that we offered.
    Missing(Stub),
    /// The node may forget the channel.
    AllResolved,
}

pub struct Stub {
    pub cltv_expiry: u32,
    hash160: [u8; 20],
}

impl Finding {
    /// `None` for any other message.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        Some(match r.u16()? {
            FOUND_PREIMAGE => Self::Preimage(Preimage(r.array()?)),
            5009 => Self::Missing(Stub { cltv_expiry: r.skip(1)?.u32()?, hash160: r.skip(8)?.array()? }),
            5011 => Self::AllResolved,
            5036 => Self::Spend(Txid::from_byte_array(r.array()?)),
            _ => return None,
        })
    }
}

impl Stub {
    pub fn is_of(&self, htlc: &Htlc) -> bool {
        htlc.cltv_expiry == self.cltv_expiry && self.has_hash(htlc.payment_hash)
    }

    pub fn has_hash(&self, hash: PaymentHash) -> bool {
        ripemd160::Hash::hash(&hash.0).to_byte_array() == self.hash160
    }
}

/// A `channeld`'s first message, which has the channel as the database does.
pub struct Init<'a> {
    pub chain: [u8; 32],
    pub channel: BoltId,
    pub short_id: Option<u64>,
    pub htlcs: Vec<Existing<'a>>,
    /// The highest of any commitment that is not revoked.
    pub feerate_per_kw: u32,
    /// The higher of the two sides'.
    pub dust_limit_sat: u64,
    /// The peer's `max_accepted_htlcs`.
    pub most_offers: u16,
    most_offers_at: usize,
    before_htlcs: &'a [u8],
    after_htlcs: &'a [u8],
}

pub struct Existing<'a> {
    state: u8,
    pub id: u64,
    pub htlc: Htlc,
    pub preimage: Option<Preimage>,
    before_failure: &'a [u8],
    failure: Option<&'a [u8]>,
    after_failure: &'a [u8],
}

impl<'a> Init<'a> {
    pub fn parse(bytes: &'a [u8], layout: Layout) -> Option<Self> {
        let r = &mut Reader(bytes);
        let (mut feerate_per_kw, mut dust_limit_sat, mut most_offers, mut most_offers_at) = (0, 0, 0, 0);
        let (before_htlcs, (chain, channel, count)) = spanned(r, |r| {
            let most_by_state = |r: &mut Reader| {
                // Any other flag shows a wrong layout, after which the rest may fit by chance.
                (0..HTLC_STATES).try_fold(0, |most, _| match r.u8()? {
                    0 => Some(most),
                    1 => Some(r.u32()?.max(most)),
                    _ => None,
                })
            };
            r.u16().filter(|kind| *kind == 1000)?;
            let chain = r.array()?;
            (0..FEATURE_SETS).try_for_each(|_| r.short().map(drop))?;
            let (_capabilities, channel) = (r.list(Reader::u32)?, BoltId(r.array()?));
            // The funding and heights, our settings and the peer's, and then the fee rates.
            most_by_state(r.skip(layout.funding)?)?;
            r.skip(4)?;
            for _ in 0..2 {
                dust_limit_sat = r.u64()?.max(dust_limit_sat);
                most_offers_at = bytes.len() - r.skip(3 * 8 + 2)?.0.len();
                most_offers = r.u16()?;
                r.skip(8)?;
            }
            feerate_per_kw = most_by_state(r)?;
            r.skip(layout.rates)?;
            // A signature, the peer's keys, the funder, our balance, our keys, a timer and a flag.
            r.skip(65 + 7 * 33 + 1 + 8 + 5 * 33 + 4 + 1)?;
            let _last_sent = r.list(|r| r.take(1 + 8))?;
            Some((chain, channel, r.skip(layout.counters)?.u16()?))
        })?;
        let htlcs = (0..count).map(|_| Existing::parse(r)).collect::<Option<_>>()?;
        let after_htlcs = r.0;
        let short_id = Some(r.skip(2)?.u64()?).filter(|id| *id != 0);
        Some(Self {
            chain,
            channel,
            short_id,
            htlcs,
            feerate_per_kw,
            dust_limit_sat,
            most_offers,
            most_offers_at,
            before_htlcs,
            after_htlcs,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.before_htlcs.to_vec();
        bytes[self.most_offers_at..][..2].copy_from_slice(&self.most_offers.to_be_bytes());
        for htlc in &self.htlcs {
            let (has_failed, failure) = (htlc.failure.is_some().into(), htlc.failure.unwrap_or_default());
            bytes.extend(
                [&[htlc.state], htlc.before_failure, &[has_failed], failure, htlc.after_failure].concat(),
            );
        }
        bytes.extend(self.after_htlcs);
        bytes
    }
}

impl<'a> Existing<'a> {
    fn parse(r: &mut Reader<'a>) -> Option<Self> {
        let state = r.u8().filter(|state| usize::from(*state) < HTLC_STATES)?;
        let direction = if state < ADDED { Direction::Offered } else { Direction::Received };
        let (before_failure, (id, htlc, preimage)) = spanned(r, |r| {
            let (id, amount_msat, payment_hash) = (r.u64()?, r.u64()?, PaymentHash(r.array()?));
            let htlc = Htlc { direction, amount_msat, payment_hash, cltv_expiry: r.u32()? };
            let preimage = if r.skip(ONION_BYTES)?.flag()? { Some(Preimage(r.array()?)) } else { None };
            Some((id, htlc, preimage))
        })?;
        let reason = |r: &mut Reader<'a>| if r.skip(8)?.u16()? == 0 { r.short() } else { r.take(32) };
        let failure = if r.flag()? { Some(spanned(r, reason)?.0) } else { None };
        let (after_failure, ()) =
            spanned(r, |r| if r.skip_optional(33)?.flag()? { r.short().map(drop) } else { Some(()) })?;
        Some(Self { state, id, htlc, preimage, before_failure, failure, after_failure })
    }

    /// Whether it is a received one that we have not signed away.
    pub fn is_incoming(&self) -> bool {
        (ADDED..=RESOLVED).contains(&self.state)
    }

    /// Takes out a refund that `channeld` would send by itself, and returns the order that would have it sent.
    pub fn take_refund(&mut self) -> Option<Vec<u8>> {
        let failure = self.failure.take_if(|_| self.state == RESOLVED)?;
        self.state = COMMITTED;
        Some(message(REFUND, &[failure]))
    }
}

/// Also gives the bytes that `read` has taken.
fn spanned<'a, T>(
    r: &mut Reader<'a>,
    read: impl FnOnce(&mut Reader<'a>) -> Option<T>,
) -> Option<(&'a [u8], T)> {
    let all = r.0;
    let value = read(r)?;
    Some((&all[..all.len() - r.0.len()], value))
}
