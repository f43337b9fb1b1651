//! The funding output, and how it is spent.

use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, ScriptBuf, Transaction, Txid, Witness, ecdsa, hashes::Hash,
    opcodes::all::OP_CHECKMULTISIG, script::Builder, secp256k1::Message, sighash::SighashCache,
};
use lightning::ln::chan_utils::build_closing_transaction;

use crate::{ChannelParams, Closing, Point, Signature};

pub fn funding_outpoint(params: &ChannelParams) -> OutPoint {
    OutPoint { txid: Txid::from_byte_array(params.funding.txid), vout: params.funding.vout.into() }
}

/// The witness script. The output itself is its `to_p2wsh()`.
pub fn funding_script(params: &ChannelParams) -> ScriptBuf {
    let [Point(first), Point(second)] =
        in_key_order(params, params.holder.keys.funding, params.counterparty.keys.funding);
    let keys = Builder::new().push_int(2).push_slice(first).push_slice(second);
    keys.push_int(2).push_opcode(OP_CHECKMULTISIG).into_script()
}

/// What both sides sign for a commitment or closing transaction.
///
/// # Panics
/// If the transaction has no input.
pub fn funding_sighash(params: &ChannelParams, tx: &Transaction) -> Message {
    let value = Amount::from_sat(params.funding.value_sat);
    SighashCache::new(tx)
        .p2wsh_signature_hash(0, &funding_script(params), value, EcdsaSighashType::All)
        .expect("the transaction spends the funding output")
        .into()
}

/// Whether the first input, which must exist, bears our funding key's signature.
pub fn is_signed_by_holder(params: &ChannelParams, tx: &Transaction) -> bool {
    let Some(key) = crate::curve::parse_basepoint(&params.holder.keys.funding) else { return false };
    let sighash = funding_sighash(params, tx);
    let mut signatures =
        tx.input[0].witness.iter().filter_map(|item| ecdsa::Signature::from_slice(item).ok());
    signatures.any(|mut found| {
        // A miner may have flipped it.
        found.signature.normalize_s();
        crate::curve::verify(&sighash, &Signature(found.signature.serialize_compact()), &key)
    })
}

/// `None` if a signature is malformed.
pub fn funding_witness(
    params: &ChannelParams,
    holders: &Signature,
    counterpartys: &Signature,
) -> Option<Witness> {
    let mut witness = Witness::new();
    witness.push([]);
    for signature in in_key_order(params, holders, counterpartys) {
        witness.push_ecdsa_signature(&ecdsa::Signature::sighash_all(signature.parse()?));
    }
    witness.push(funding_script(params));
    Some(witness)
}

/// The unsigned transaction of a cooperative close.
pub fn closing_tx(params: &ChannelParams, closing: &Closing) -> Transaction {
    build_closing_transaction(
        Amount::from_sat(closing.to_holder_sat),
        Amount::from_sat(closing.to_counterparty_sat),
        closing.holder_script.clone().into(),
        closing.counterparty_script.clone().into(),
        funding_outpoint(params),
    )
}

fn in_key_order<T>(params: &ChannelParams, holders: T, counterpartys: T) -> [T; 2] {
    if params.holder.keys.funding < params.counterparty.keys.funding {
        [holders, counterpartys]
    } else {
        [counterpartys, holders]
    }
}
