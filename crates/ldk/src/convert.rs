//! LDK's types as the cluster's, and back.

use std::sync::Arc;

use bitcoin::{ScriptBuf, hashes::Hash, secp256k1::ecdsa};
use channel::{
    ANCHOR_SAT, Basepoints, ChannelId, ChannelParams, Closing, Commitment, CommitmentSignatures,
    CounterpartyCommitment, Direction, Funding, HolderCommitment, Htlc, Invalid, Party, PaymentHash, Side,
    Signature, tx,
};
use lightning::{
    ln::{
        chan_utils::{
            ChannelPublicKeys, ChannelTransactionParameters, ClosingTransaction, CommitmentTransaction,
            HolderCommitmentTransaction,
        },
        channel_state::ChannelDetails,
    },
    types::features::ChannelTypeFeatures,
};

pub(crate) type LdkChannelId = lightning::ln::types::ChannelId;
/// The id of a channel's keys. A peer can give a channel another's id in LDK.
pub(crate) type KeysId = [u8; 32];
/// With the funding script, which holds our key. The id alone will not do: any peer can offer a channel with
/// another's id, as its temporary one or by naming the same funding output, and LDK shows that to its signer.
pub(crate) type LdkName = (LdkChannelId, ScriptBuf);

/// LDK numbers commitments down from here, and the cluster up from 0.
const FIRST_INDEX: u64 = (1 << 48) - 1;
/// Tells our key ids from those of another signer, and versions their layout.
const KEYS_ID_TAG: &[u8; 24] = b"quorumwatch channel v1\0\0";

pub(crate) fn number(index: u64) -> u64 {
    !index & FIRST_INDEX
}

pub(crate) fn keys_id(id: ChannelId) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes[..24].copy_from_slice(KEYS_ID_TAG);
    bytes[24..].copy_from_slice(&id.0.to_be_bytes());
    bytes
}

pub(crate) fn channel_of(keys_id: &[u8; 32]) -> Option<ChannelId> {
    Some(ChannelId(u64::from_be_bytes(keys_id.strip_prefix(KEYS_ID_TAG)?.try_into().ok()?)))
}

pub(crate) fn ldk_name(params: &ChannelParams) -> LdkName {
    (
        LdkChannelId::v1_from_funding_txid(&params.funding.txid, params.funding.vout),
        tx::funding_script(params),
    )
}

pub(crate) fn name_of(channel: &ChannelDetails) -> Option<LdkName> {
    Some((channel.channel_id, channel.funding_redeem_script.clone()?))
}

pub(crate) fn public_keys(keys: &Basepoints) -> Result<ChannelPublicKeys, Invalid> {
    Ok(ChannelPublicKeys {
        funding_pubkey: keys.funding.parse()?,
        revocation_basepoint: keys.revocation.parse()?.into(),
        payment_point: keys.payment.parse()?,
        delayed_payment_basepoint: keys.delayed_payment.parse()?.into(),
        htlc_basepoint: keys.htlc.parse()?.into(),
    })
}

fn basepoints(keys: &ChannelPublicKeys) -> Basepoints {
    Basepoints {
        funding: keys.funding_pubkey.into(),
        revocation: keys.revocation_basepoint.0.into(),
        payment: keys.payment_point.into(),
        delayed_payment: keys.delayed_payment_basepoint.0.into(),
        htlc: keys.htlc_basepoint.0.into(),
    }
}

pub(crate) fn is_supported(channel_type: &ChannelTypeFeatures) -> bool {
    channel_type.supports_anchors_zero_fee_htlc_tx()
}

/// `None` until the channel has a peer's keys and a funding output.
pub(crate) fn params(ldk: &ChannelTransactionParameters) -> Option<ChannelParams> {
    let (peer, outpoint) = (ldk.counterparty_parameters.as_ref()?, ldk.funding_outpoint?);
    Some(ChannelParams {
        funding: Funding {
            txid: outpoint.txid.to_byte_array(),
            vout: outpoint.index,
            value_sat: ldk.channel_value_satoshis,
        },
        holder_is_funder: ldk.is_outbound_from_holder,
        // Each side selects the delay that the other must wait.
        holder: Party { keys: basepoints(&ldk.holder_pubkeys), to_self_delay: peer.selected_contest_delay },
        counterparty: Party {
            keys: basepoints(&peer.pubkeys),
            to_self_delay: ldk.holder_selected_contest_delay,
        },
        limits: None,
        close_script: Vec::new(),
    })
}

/// What the funder pays, without the dust.
pub(crate) fn base_fee_sat(tx: &CommitmentTransaction) -> u64 {
    let weight = channel::commitment_weight(tx.nondust_htlcs().len());
    u64::from(tx.negotiated_feerate_per_kw()) * weight.to_wu() / 1000
}

/// The dust is left for [`with_fee`], since a channel's first commitment may come before its value.
pub(crate) fn commitment(tx: &CommitmentTransaction, owner: Side) -> Commitment {
    let ours = owner == Side::Holder;
    let (owners, others) = (tx.to_broadcaster_value_sat(), tx.to_countersignatory_value_sat());
    let htlcs = tx.nondust_htlcs().iter().map(|htlc| Htlc {
        direction: if htlc.offered == ours { Direction::Offered } else { Direction::Received },
        amount_msat: htlc.amount_msat,
        payment_hash: PaymentHash(htlc.payment_hash.0),
        cltv_expiry: htlc.cltv_expiry,
    });
    Commitment {
        number: number(tx.commitment_number()),
        to_holder_sat: if ours { owners } else { others },
        to_counterparty_sat: if ours { others } else { owners },
        fee_sat: base_fee_sat(tx),
        htlcs: htlcs.collect(),
    }
}

pub(crate) fn with_fee(commitment: Commitment, funding: &Funding) -> Commitment {
    let of_side = |side| commitment.balance_sat(side) + u64::from(commitment.has_anchor(side)) * ANCHOR_SAT;
    let htlcs_sat: u64 = commitment.htlcs.iter().map(Htlc::amount_sat).sum();
    let outputs_sat = of_side(Side::Holder) + of_side(Side::Counterparty) + htlcs_sat;
    Commitment { fee_sat: funding.value_sat.saturating_sub(outputs_sat), ..commitment }
}

pub(crate) fn counterparty_commitment(
    tx: &CommitmentTransaction,
    funding: &Funding,
) -> Arc<CounterpartyCommitment> {
    let commitment = with_fee(commitment(tx, Side::Counterparty), funding);
    Arc::new(CounterpartyCommitment { commitment, point: tx.per_commitment_point().into() })
}

pub(crate) fn holder_commitment(tx: &HolderCommitmentTransaction) -> HolderCommitment {
    let compact = |signature: &ecdsa::Signature| Signature(signature.serialize_compact());
    HolderCommitment {
        commitment: commitment(tx, Side::Holder),
        counterparty_signatures: CommitmentSignatures {
            commitment: compact(&tx.counterparty_sig),
            htlcs: tx.counterparty_htlc_sigs.iter().map(compact).collect(),
        },
    }
}

pub(crate) fn signatures(ours: &CommitmentSignatures) -> Option<(ecdsa::Signature, Vec<ecdsa::Signature>)> {
    Some((ours.commitment.parse()?, ours.htlcs.iter().map(Signature::parse).collect::<Option<_>>()?))
}

pub(crate) fn closing(tx: &ClosingTransaction) -> Closing {
    Closing {
        to_holder_sat: tx.to_holder_value_sat(),
        to_counterparty_sat: tx.to_counterparty_value_sat(),
        holder_script: tx.to_holder_script().to_bytes(),
        counterparty_script: tx.to_counterparty_script().to_bytes(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_key_ids_name_a_channel() {
        let id = ChannelId(0x0102_0304_0506_0708);
        assert_eq!(channel_of(&keys_id(id)), Some(id));
        assert_eq!(channel_of(&[7; 32]), None);
    }

    #[test]
    fn the_fee_is_what_outputs_and_their_anchors_leave() {
        let funding = Funding { txid: [0; 32], vout: 0, value_sat: 10_000 };
        let one_sided = Commitment {
            number: 0,
            to_holder_sat: 8_000,
            to_counterparty_sat: 0,
            fee_sat: 0,
            htlcs: [].into(),
        };
        assert_eq!(with_fee(one_sided.clone(), &funding).fee_sat, 2_000 - ANCHOR_SAT);
        let htlc = Htlc {
            direction: Direction::Offered,
            amount_msat: 1_000_999,
            payment_hash: PaymentHash([0; 32]),
            cltv_expiry: 1,
        };
        let with_htlc = Commitment { htlcs: [htlc].into(), ..one_sided };
        assert_eq!(with_fee(with_htlc, &funding).fee_sat, 1_000 - 2 * ANCHOR_SAT);
    }
}
