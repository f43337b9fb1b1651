//! Commitments and states for the unit tests, with nothing valid about their keys.

use std::sync::Arc;

use channel::{
    Basepoints, ChannelName, ChannelParams, ChannelState, Commitment, CommitmentSignatures,
    CounterpartyCommitment, Digest, Direction, Funding, HolderCommitment, Htlc, Party, Point, Preimage,
    Signature,
};

pub const POINT: Point = Point([2; 33]);

pub fn params() -> Arc<ChannelParams> {
    let keys =
        Basepoints { funding: POINT, revocation: POINT, payment: POINT, delayed_payment: POINT, htlc: POINT };
    let party = Party { keys, to_self_delay: 144 };
    let funding = Funding { txid: [0; 32], vout: 0, value_sat: 1000 };
    Arc::new(ChannelParams {
        funding,
        holder_is_funder: true,
        holder: party,
        counterparty: party,
        limits: None,
        close_script: Vec::new(),
    })
}

pub fn htlc(direction: Direction, preimage: u8) -> Htlc {
    Htlc { direction, amount_msat: 1_000_000, payment_hash: Preimage([preimage; 32]).hash(), cltv_expiry: 9 }
}

fn commitment(number: u64, htlcs: &[Htlc]) -> Commitment {
    Commitment { number, to_holder_sat: 0, to_counterparty_sat: 0, fee_sat: 0, htlcs: htlcs.into() }
}

pub fn holder(number: u64, signature: u8) -> Arc<HolderCommitment> {
    let signatures = CommitmentSignatures { commitment: Signature([signature; 64]), htlcs: vec![] };
    Arc::new(HolderCommitment { commitment: commitment(number, &[]), counterparty_signatures: signatures })
}

pub fn theirs(number: u64, htlcs: &[Htlc]) -> Arc<CounterpartyCommitment> {
    Arc::new(CounterpartyCommitment { commitment: commitment(number, htlcs), point: POINT })
}

pub fn state(holder: Arc<HolderCommitment>, counterparty: &[Arc<CounterpartyCommitment>]) -> ChannelState {
    ChannelState {
        fees: channel::Fees::default(),
        id: ChannelName::of_first_node(1),
        seq: 0,
        digest: Digest::NONE,
        previous: Digest::NONE,
        params: params(),
        holder: Some(holder),
        counterparty: counterparty.to_vec(),
        revocations: <_>::default(),
    }
}
