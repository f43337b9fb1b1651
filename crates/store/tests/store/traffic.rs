//! Changes of the shape and size that a replica logs. Their signatures are noise, which no store looks at.

use std::sync::Arc;

use channel::{
    ANCHOR_SAT, Basepoints, ChannelName, ChannelParams, Commitment, CommitmentSignatures,
    CounterpartyCommitment, Digest, Direction, Funding, HolderCommitment, Htlc, Party, PaymentHash, Point,
    Revocation, Secret, Signature, Step, Update,
};
use lightning::ln::chan_utils::build_commitment_secret;
use quorum::{Change, Fact, Image, Incarnation, LastVote, Meta, Stamp, Vector};

const FUNDING_SAT: u64 = 10_000_000;
const HTLC_SAT: u64 = 5_000;

fn noise<const N: usize>(id: ChannelName, number: u64, purpose: u64) -> [u8; N] {
    let mut bytes = [0; N];
    let input = [id.id.0, number, purpose].map(u64::to_le_bytes);
    blake3::Hasher::new().update(input.as_flattened()).finalize_xof().fill(&mut bytes);
    bytes
}

fn revocation(id: ChannelName, number: u64) -> Revocation {
    // Only the low bits of the index: the secrets still chain, at a fraction of the hashing.
    Revocation { number, secret: Secret(build_commitment_secret(&noise(id, 0, 0), !number & 0xf_ffff)) }
}

fn params(id: ChannelName) -> Arc<ChannelParams> {
    let key = Point(noise(id, 0, 1));
    let keys = Basepoints { funding: key, revocation: key, payment: key, delayed_payment: key, htlc: key };
    let party = Party { keys, to_self_delay: 144 };
    let funding = Funding { txid: noise(id, 0, 2), vout: 0, value_sat: FUNDING_SAT };
    Arc::new(ChannelParams {
        funding,
        holder_is_funder: true,
        holder: party,
        counterparty: party,
        limits: None,
        close_script: Vec::new(),
    })
}

/// The channel's next update. Each has two HTLCs, one of them new.
pub fn accept(image: &Image, id: ChannelName) -> Change {
    accept_with(image, id, 2)
}

pub fn accept_with(image: &Image, id: ChannelName, htlcs: u64) -> Change {
    let saved = image.channels.get(&id).and_then(|record| record.saved.as_deref());
    let (number, previous) = saved.map_or((0, Digest::NONE), |state| (state.seq + 1, state.digest));
    let htlc = |n| Htlc {
        direction: Direction::Offered,
        amount_msat: HTLC_SAT * 1000,
        payment_hash: PaymentHash(noise(id, n, 3)),
        cltv_expiry: 800_000,
    };
    let commitment = Commitment {
        number,
        to_holder_sat: FUNDING_SAT / 2 - htlcs * HTLC_SAT - 2 * ANCHOR_SAT - 1000,
        to_counterparty_sat: FUNDING_SAT / 2,
        fee_sat: 1000,
        htlcs: (number..number + htlcs).map(htlc).collect(),
    };
    let signature = Signature(noise(id, number, 4));
    let counterparty_signatures =
        CommitmentSignatures { commitment: signature, htlcs: vec![signature; htlcs as usize] };
    let step = Step {
        open: saved.is_none().then(|| params(id)),
        own_fees: channel::OwnFees::default(),
        holder: Some(Arc::new(HolderCommitment { commitment: commitment.clone(), counterparty_signatures })),
        counterparty: Some(Arc::new(CounterpartyCommitment {
            commitment,
            point: Point(noise(id, number, 5)),
        })),
        revocation: number.checked_sub(2).map(|number| revocation(id, number)),
    };
    Change::Accept {
        update: Arc::new(Update { channel: id, seq: number, previous, step }),
        stamp: Stamp::default(),
    }
}

/// The revocation that follows the channel's saved update.
pub fn fact(image: &Image, id: ChannelName) -> Change {
    let saved = image.channels.get(&id).map_or(0, |record| record.saved_count());
    Change::Facts { channel: id, facts: vec![Fact::Revocation(revocation(id, saved.saturating_sub(2)))] }
}

pub fn meta(counter: u32, trusted: bool) -> Change {
    Change::Meta(Meta { vector: Vector([Incarnation { counter, random: 7 }; 5]), trusted, ..Meta::default() })
}

/// The same from a store whose rejoin has had its first pages, and that counts its votes.
#[allow(dead_code, reason = "the examples share this file")]
pub fn admitted(counter: u32, trusted: bool) -> Change {
    let Change::Meta(meta) = meta(counter, trusted) else { unreachable!() };
    Change::Meta(Meta { admitted: meta.vector.of(0), last_vote: FIRST_VOTE, ..meta })
}

const FIRST_VOTE: LastVote = LastVote { life: Incarnation { counter: 0, random: 0 }, count: 1 };

/// The first record of a trusted store that counts its votes.
#[allow(dead_code, reason = "the examples share this file")]
pub fn counting() -> Change {
    let Change::Meta(meta) = meta(1, true) else { unreachable!() };
    Change::Meta(Meta { last_vote: FIRST_VOTE, ..meta })
}
