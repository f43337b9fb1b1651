//! Requests to the signer, and their replies.

use bitcoin::{Psbt, Transaction, Witness, consensus};
use channel::{
    Announcement, Basepoints, CommitmentSignatures, Direction, Funding, Htlc, Party, PaymentHash, Point,
    Revocation, Secret, Signature,
};

use super::{Reader, message, peer};

/// The connector's own two. Each tapped socket follows as two descriptors: the outer end, and one to the daemon.
pub const TAP_OPENINGD: u16 = 0xfffc;
pub const TAP_CHANNELD: u16 = 0xfffd;
pub const TAP_ONCHAIND: u16 = 0xfffe;

/// Well formed, and valid for nothing. Core Lightning's copy of a transaction is rejected, and the cluster's confirms.
pub const FALSE_SIGNATURE: Signature = Signature([1; 64]);

const SIGHASH_ALL: u8 = 1;
const SIGHASH_SINGLE_ANYONECANPAY: u8 = 0x83;
/// The type and the four signatures of a `channel_announcement`.
const UNSIGNED_PART: usize = 258;

/// What `lightningd` asks. Its main loop waits for each reply, and it dies of most refusals.
#[derive(Debug)]
pub enum NodeRequest {
    /// The only one that gets no reply.
    Preinit,
    /// It comes before the node opens its database, and may take for ever.
    Init,
    Socket(Client),
    NewChannel {
        dbid: u64,
    },
    Basepoints {
        dbid: u64,
    },
    Forget {
        dbid: u64,
    },
    SignAnnouncement {
        peer: Point,
        dbid: u64,
        announcement: Option<Box<Announcement>>,
    },
    /// Our commitment, or a cooperative close.
    SignClose {
        peer: Point,
        dbid: u64,
        tx: Transaction,
        /// Of our newest commitment in the database.
        number: u64,
    },
    SignClaim {
        dbid: u64,
    },
    /// A child of an anchor, or an HTLC transaction with coins for its fee. `coins` has the channel of each that a
    /// peer's commitment paid us.
    SignWithCoins {
        kind: u16,
        dbid: u64,
        coins: Vec<u64>,
        psbt: Vec<u8>,
    },
    Other,
}

/// A daemon that has a socket to the signer.
#[derive(Clone, Copy, Debug)]
pub struct Client {
    pub peer: Point,
    /// The channel's row in the node's database, or 0 for a daemon that has no channel.
    pub dbid: u64,
    permissions: u64,
}

/// What a channel's daemon asks.
#[derive(Debug)]
pub enum Request {
    TapChanneld,
    TapOnchaind,
    TapOpeningd,
    Setup(Box<Setup>),
    Point(u64),
    Validate(Proposal, CommitmentSignatures),
    Revoke(u64),
    SignCommitment(Proposal, Point),
    SignHtlc(Transaction),
    Revocation(Revocation),
    SignPenalty,
    SignClose(Transaction),
    FutureSecret(Revocation),
    /// It needs none of the channel's keys.
    Stock,
    Unknown(u16),
}

#[derive(Debug)]
pub struct Setup {
    pub holder_is_funder: bool,
    pub funding: Funding,
    pub holder_delay: u16,
    pub close_to: Vec<u8>,
    pub counterparty: Party,
    pub has_anchors: bool,
}

/// A commitment of either side's.
#[derive(Debug)]
pub struct Proposal {
    pub tx: Transaction,
    pub number: u64,
    pub feerate_per_kw: u32,
    /// In the order of their outputs, and without the trimmed ones.
    pub htlcs: Vec<Htlc>,
}

impl NodeRequest {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        let dbid = |r: &mut Reader| r.skip(33)?.u64();
        Some(match r.u16()? {
            99 => Self::Preinit,
            11 => Self::Init,
            9 => Self::Socket(Client { peer: r.point()?, dbid: r.u64()?, permissions: r.u64()? }),
            30 => Self::NewChannel { dbid: dbid(r)? },
            10 => Self::Basepoints { dbid: dbid(r)? },
            34 => Self::Forget { dbid: dbid(r)? },
            4 => {
                let signed = r.short()?.get(UNSIGNED_PART..)?.try_into().ok();
                Self::SignAnnouncement {
                    announcement: signed.map(Announcement).map(Box::new),
                    peer: r.point()?,
                    dbid: r.u64()?,
                }
            }
            5 => Self::SignClose {
                peer: r.point()?,
                dbid: r.u64()?,
                tx: transaction(r)?,
                number: r.skip(33)?.u64()?,
            },
            142..=144 | 146 => Self::SignClaim { dbid: u64::from_be_bytes(*bytes.last_chunk()?) },

            kind @ (147 | 149) => {
                Self::SignWithCoins { kind, dbid: dbid(r)?, coins: coins(r)?, psbt: r.long()?.to_vec() }
            }
            _ => Self::Other,
        })
    }
}

impl Request {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let r = &mut Reader(bytes);
        let revocation = |r: &mut Reader| Some(Revocation { number: r.u64()?, secret: Secret(r.array()?) });
        Some(match r.u16()? {
            TAP_CHANNELD => Self::TapChanneld,
            TAP_ONCHAIND => Self::TapOnchaind,
            TAP_OPENINGD => Self::TapOpeningd,
            31 => Self::Setup(Box::new(setup(r)?)),
            18 => Self::Point(r.u64()?),
            35 => Self::Validate(
                Proposal {
                    tx: transaction(r)?,
                    htlcs: r.list(htlc)?,
                    number: r.u64()?,
                    feerate_per_kw: r.u32()?,
                },
                CommitmentSignatures { commitment: signature(r)?, htlcs: r.list(signature)? },
            ),
            40 => Self::Revoke(r.u64()?),
            19 => {
                let (tx, point, number) = (transaction(r)?, r.skip(33)?.point()?, r.skip(1)?.u64()?);
                Self::SignCommitment(
                    Proposal { tx, number, htlcs: r.list(htlc)?, feerate_per_kw: r.u32()? },
                    point,
                )
            }
            20 => Self::SignHtlc(transaction(r)?),
            36 => Self::Revocation(revocation(r)?),
            14 => Self::SignPenalty,
            21 => Self::SignClose(transaction(r)?),
            22 => Self::FutureSecret(revocation(r)?),
            1 | 32 | 37 => Self::Stock,
            kind => Self::Unknown(kind),
        })
    }
}

impl Client {
    /// The stock signer judges what is passed on to it.
    pub fn may_ask(&self, request: &Request) -> bool {
        const CLAIMS: u64 = 4;
        const POINTS: u64 = 8;
        const COMMITMENTS: u64 = 16;
        const CLOSES: u64 = 32;
        let needed = match request {
            Request::TapOnchaind | Request::SignPenalty => CLAIMS,
            Request::Setup(_) | Request::Point(_) | Request::FutureSecret(_) => POINTS,
            Request::SignClose(_) => CLOSES,
            Request::Stock | Request::Unknown(_) => 0,
            _ => COMMITMENTS,
        };
        self.permissions & needed == needed
    }
}

fn transaction(r: &mut Reader) -> Option<Transaction> {
    let (tx, _psbt) = (r.long()?, r.long()?);
    consensus::deserialize(tx).ok()
}

fn signature(r: &mut Reader) -> Option<Signature> {
    let (signature, _sighash) = (r.array()?, r.u8()?);
    Some(Signature(signature))
}

fn htlc(r: &mut Reader) -> Option<Htlc> {
    let direction = if r.flag()? { Direction::Received } else { Direction::Offered };
    Some(Htlc {
        direction,
        amount_msat: r.u64()?,
        payment_hash: PaymentHash(r.array()?),
        cltv_expiry: r.u32()?,
    })
}

fn setup(r: &mut Reader) -> Option<Setup> {
    let (holder_is_funder, value_sat) = (r.flag()?, r.u64()?);
    let funding = Funding { txid: r.skip(8)?.array()?, vout: r.u16()?, value_sat };
    let (to_self_delay, close_to) = (r.u16()?, r.short()?.to_vec());
    let keys = basepoints(r.skip_optional(4)?)?;
    let (holder_delay, _their_script, kind) = (r.u16()?, r.short()?, r.short()?);
    let (counterparty, has_anchors) = (Party { keys, to_self_delay }, peer::has_feature(kind, peer::ANCHORS));
    Some(Setup { holder_is_funder, funding, holder_delay, close_to, counterparty, has_anchors })
}

pub fn basepoints(r: &mut Reader) -> Option<Basepoints> {
    let (revocation, payment, htlc) = (r.point()?, r.point()?, r.point()?);
    Some(Basepoints { revocation, payment, htlc, delayed_payment: r.point()?, funding: r.point()? })
}

fn coins(r: &mut Reader) -> Option<Vec<u64>> {
    let channel_of_coin = |r: &mut Reader| {
        let _script = r.skip(36 + 8 + 4 + 1)?.short()?;
        let mut dbid = None;
        if r.flag()? {
            dbid = Some(r.u64()?);
            r.skip(33)?.skip_optional(33)?.skip(1 + 4)?;
        }
        r.skip(1).map(|_| dbid)
    };
    Some(r.list(channel_of_coin)?.into_iter().flatten().collect())
}

/// What the connector itself asks of the stock signer.
pub mod request {
    use super::*;

    pub fn basepoints(peer: Point, dbid: u64) -> Vec<u8> {
        message(10, &[&peer.0, &dbid.to_be_bytes()])
    }

    pub fn sign_anchor(peer: Point, dbid: u64, psbt: &[u8]) -> Vec<u8> {
        message(147, &[&peer.0, &dbid.to_be_bytes(), &[0, 0], &(psbt.len() as u32).to_be_bytes(), psbt])
    }
}

pub mod reply {
    use super::*;

    pub fn basepoints(keys: &Basepoints) -> Vec<u8> {
        message(
            110,
            &[&keys.revocation.0, &keys.payment.0, &keys.htlc.0, &keys.delayed_payment.0, &keys.funding.0],
        )
    }

    pub fn is_failed_init(reply: &[u8]) -> bool {
        Reader(reply).u16() == Some(115)
    }

    pub fn setup() -> Vec<u8> {
        message(131, &[])
    }

    pub fn point(point: Point) -> Vec<u8> {
        message(118, &[&point.0, &[0]])
    }

    pub fn validated(next: Point) -> Vec<u8> {
        message(135, &[&[0], &next.0])
    }

    pub fn revoked(secret: Secret, next: Point) -> Vec<u8> {
        message(140, &[&secret.0, &next.0])
    }

    pub fn revocation() -> Vec<u8> {
        message(136, &[])
    }

    pub fn signature(signature: Signature) -> Vec<u8> {
        message(112, &[&signature.0, &[SIGHASH_ALL]])
    }

    pub fn htlc_signature(signature: Signature) -> Vec<u8> {
        message(112, &[&signature.0, &[SIGHASH_SINGLE_ANYONECANPAY]])
    }

    pub fn close_signature(signature: Signature) -> Vec<u8> {
        message(105, &[&signature.0, &[SIGHASH_ALL]])
    }

    pub fn future_secret(is_ours: bool) -> Vec<u8> {
        message(122, &[&[is_ours.into()]])
    }

    /// The stock signer's reply has the node key's signature.
    pub fn announcement(stock: &[u8], funding: Signature) -> Option<Vec<u8>> {
        Some([stock.get(..2 + 64)?, &funding.0].concat())
    }

    /// `lightningd` dies of a transaction that it cannot finish, so each input gets a witness that spends nothing.
    pub fn false_witnesses(kind: u16, psbt: &[u8]) -> Option<Vec<u8>> {
        let mut psbt = Psbt::deserialize(psbt).ok()?;
        for input in &mut psbt.inputs {
            input.final_script_witness.get_or_insert_with(|| Witness::from_slice(&[[0]]));
        }
        let bytes = psbt.serialize();
        Some(message(kind + 1, &[&(bytes.len() as u32).to_be_bytes(), &bytes]))
    }
}
