//! Random channels, and their commitments as LDK builds them.

use std::sync::LazyLock;

use bitcoin::secp256k1::{All, Secp256k1};
use lightning::{
    chain::transaction::OutPoint,
    ln::chan_utils::{
        ChannelPublicKeys, ChannelTransactionParameters, CommitmentTransaction,
        CounterpartyChannelTransactionParameters, HTLCOutputInCommitment,
    },
    types::{features::ChannelTypeFeatures, payment::PaymentHash as LdkHash},
};
use quorumwatch_channel::{
    Basepoints, ChannelParams, Commitment, Funding, Party, Point, Side, SideSecrets, tx,
};
use rand::Rng;

pub const FIRST_INDEX: u64 = (1 << 48) - 1;

pub static SECP: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

pub fn secrets(side: Side, rng: &mut impl Rng) -> SideSecrets {
    SideSecrets::from_hash(side, blake3::Hasher::new_keyed(&rng.random()).finalize_xof())
}

pub fn random_params(both: &[SideSecrets; 2], rng: &mut impl Rng) -> ChannelParams {
    let [holder, counterparty] = both
        .each_ref()
        .map(|secrets| Party { keys: secrets.basepoints(), to_self_delay: rng.random_range(1..2016) });
    let funding = Funding { txid: rng.random(), vout: rng.random(), value_sat: 1 << 30 };
    ChannelParams {
        funding,
        holder_is_funder: rng.random(),
        holder,
        counterparty,
        limits: None,
        close_script: Vec::new(),
    }
}

/// The channel as LDK would see it from the side of `owner`.
pub fn ldk_params(params: &ChannelParams, owner: Side) -> ChannelTransactionParameters {
    let keys = |keys: &Basepoints| ChannelPublicKeys {
        funding_pubkey: keys.funding.parse().unwrap(),
        revocation_basepoint: keys.revocation.parse().unwrap().into(),
        payment_point: keys.payment.parse().unwrap(),
        delayed_payment_basepoint: keys.delayed_payment.parse().unwrap().into(),
        htlc_basepoint: keys.htlc.parse().unwrap().into(),
    };
    let (own, other) = (params.party(owner), params.party(owner.other()));
    ChannelTransactionParameters {
        holder_pubkeys: keys(&own.keys),
        holder_selected_contest_delay: other.to_self_delay,
        is_outbound_from_holder: params.funder() == owner,
        counterparty_parameters: Some(CounterpartyChannelTransactionParameters {
            pubkeys: keys(&other.keys),
            selected_contest_delay: own.to_self_delay,
        }),
        funding_outpoint: Some(OutPoint {
            txid: tx::funding_outpoint(params).txid,
            index: params.funding.vout,
        }),
        splice_parent_funding_txid: None,
        channel_type_features: ChannelTypeFeatures::anchors_zero_htlc_fee_and_dependencies(),
        channel_value_satoshis: params.funding.value_sat,
    }
}

pub fn ldk_commitment(
    ldk: &ChannelTransactionParameters,
    owner: Side,
    point: Point,
    commitment: &Commitment,
) -> CommitmentTransaction {
    let htlcs = commitment.htlcs.iter().map(|htlc| HTLCOutputInCommitment {
        offered: htlc.direction.payer() == owner,
        amount_msat: htlc.amount_msat,
        cltv_expiry: htlc.cltv_expiry,
        payment_hash: LdkHash(htlc.payment_hash.0),
        transaction_output_index: None,
    });
    CommitmentTransaction::new(
        FIRST_INDEX - commitment.number,
        &point.parse().unwrap(),
        commitment.balance_sat(owner),
        commitment.balance_sat(owner.other()),
        0,
        htlcs.collect(),
        &ldk.as_holder_broadcastable(),
        &SECP,
    )
}
