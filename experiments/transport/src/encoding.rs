//! One update with two HTLCs, from the domain type to bytes and back.
use crate::pb;
use channel::*;
use prost::Message;
use std::{hint::black_box, sync::Arc, time::Instant};

fn commitment_to(c: &Commitment) -> Option<pb::Commitment> {
    let htlc = |h: &Htlc| pb::Htlc { offered: h.direction == Direction::Offered, amount_msat: h.amount_msat, hash: h.payment_hash.0.to_vec(), expiry: h.cltv_expiry };
    Some(pb::Commitment { number: c.number, to_holder: c.to_holder_sat, to_counterparty: c.to_counterparty_sat, fee: c.fee_sat, htlcs: c.htlcs.iter().map(htlc).collect() })
}

fn commitment_from(c: pb::Commitment) -> Commitment {
    let htlc = |h: pb::Htlc| Htlc { direction: if h.offered { Direction::Offered } else { Direction::Received }, amount_msat: h.amount_msat, payment_hash: PaymentHash(h.hash.try_into().unwrap()), cltv_expiry: h.expiry };
    Commitment { number: c.number, to_holder_sat: c.to_holder, to_counterparty_sat: c.to_counterparty, fee_sat: c.fee, htlcs: c.htlcs.into_iter().map(htlc).collect() }
}

fn to_proto(u: &Update) -> pb::Update {
    let (h, c, r) = (u.step.holder.as_ref().unwrap(), u.step.counterparty.as_ref().unwrap(), u.step.revocation.unwrap());
    pb::Update {
        channel: u.channel.0, seq: u.seq, previous: u.previous.0.to_vec(), holder: commitment_to(&h.commitment),
        signature: h.counterparty_signatures.commitment.0.to_vec(),
        htlc_signatures: h.counterparty_signatures.htlcs.iter().map(|s| s.0.to_vec()).collect(),
        counterparty: commitment_to(&c.commitment), point: c.point.0.to_vec(), revoked: r.number, secret: r.secret.0.to_vec(),
    }
}

fn from_proto(u: pb::Update) -> Update {
    let signature = |s: Vec<u8>| Signature(s.try_into().unwrap());
    let counterparty_signatures = CommitmentSignatures { commitment: signature(u.signature), htlcs: u.htlc_signatures.into_iter().map(signature).collect() };
    let step = Step {
        open: None,
        holder: Some(Arc::new(HolderCommitment { commitment: commitment_from(u.holder.unwrap()), counterparty_signatures })),
        counterparty: Some(Arc::new(CounterpartyCommitment { commitment: commitment_from(u.counterparty.unwrap()), point: Point(u.point.try_into().unwrap()) })),
        revocation: Some(Revocation { number: u.revoked, secret: Secret(u.secret.try_into().unwrap()) }),
    };
    Update { channel: ChannelId(u.channel), seq: u.seq, previous: Digest(u.previous.try_into().unwrap()), step }
}

fn nanos<T>(mut f: impl FnMut() -> T) -> u128 {
    let round = |_| {
        let start = Instant::now();
        (0..100_000).for_each(|_| drop(black_box(f())));
        start.elapsed().as_nanos() / 100_000
    };
    (0..9).map(round).min().unwrap()
}

pub fn run() {
    let htlc = Htlc { direction: Direction::Offered, amount_msat: 30_000_000, payment_hash: PaymentHash([1; 32]), cltv_expiry: 900_000 };
    let commitment = Commitment { number: 5000, to_holder_sat: 49_000_000, to_counterparty_sat: 50_000_000, fee_sat: 3670, htlcs: vec![htlc; 2] };
    let counterparty_signatures = CommitmentSignatures { commitment: Signature([2; 64]), htlcs: vec![Signature([3; 64]); 2] };
    let step = Step {
        open: None,
        holder: Some(Arc::new(HolderCommitment { commitment: commitment.clone(), counterparty_signatures })),
        counterparty: Some(Arc::new(CounterpartyCommitment { commitment, point: Point([2; 33]) })),
        revocation: Some(Revocation { number: 4998, secret: Secret([4; 32]) }),
    };
    let update = Update { channel: ChannelId(u64::MAX), seq: 5000, previous: Digest([5; 32]), step };
    let (b, p) = (borsh::to_vec(&update).unwrap(), to_proto(&update).encode_to_vec());
    assert_eq!(from_proto(pb::Update::decode(&*p).unwrap()), update);
    println!("borsh: {} bytes, encode {} ns, decode {} ns", b.len(), nanos(|| borsh::to_vec(&update)), nanos(|| borsh::from_slice::<Update>(&b)));
    println!("protobuf: {} bytes, encode {} ns, decode {} ns", p.len(), nanos(|| to_proto(&update).encode_to_vec()), nanos(|| from_proto(pb::Update::decode(&*p).unwrap())));
}
