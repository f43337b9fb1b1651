//! The witness scripts of a commitment's outputs.
//!
//! LDK builds those that hold derived keys. The ones over basepoints are written out here, because LDK's
//! builders take parsed points, and parsing one costs a square root.

use std::sync::LazyLock;

use bitcoin::{
    ScriptBuf, Witness,
    opcodes::all::{OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CSV, OP_ENDIF, OP_IFDUP, OP_NOTIF},
    script::Builder,
    secp256k1::PublicKey,
};
use lightning::{
    ln::{
        chan_utils::{self, HTLCOutputInCommitment, TxCreationKeys},
        channel_keys::{DelayedPaymentKey, HtlcKey, RevocationKey},
    },
    types::{
        features::ChannelTypeFeatures,
        payment::{PaymentHash, PaymentPreimage},
    },
};

use super::keys::{Derivation, Known};
use crate::{ChannelParams, Invalid, PastHtlc, Point, Preimage, Side, Signature};

static ANCHORS: LazyLock<ChannelTypeFeatures> =
    LazyLock::new(ChannelTypeFeatures::anchors_zero_htlc_fee_and_dependencies);

/// The scripts that depend on a commitment's point.
#[derive(Clone)]
pub struct Scripts {
    owner: Side,
    /// Guards the owner's balance, and the output of each of its HTLC transactions.
    pub to_local: ScriptBuf,
    keys: TxCreationKeys,
}

impl Scripts {
    pub fn derive(params: &ChannelParams, owner: Side, point: Point) -> Result<Self, Invalid> {
        Self::with_keys(&Derivation::new(params, owner, point, Known::Nothing))
    }

    pub fn with_keys(keys: &Derivation) -> Result<Self, Invalid> {
        let to_local = ToLocal::derive(keys)?;
        Ok(Self {
            owner: keys.owner,
            to_local: to_local.script,
            keys: TxCreationKeys {
                // No script holds the point, so any key that is already parsed can fill its place.
                per_commitment_point: to_local.delayed.0,
                revocation_key: to_local.revocation,
                broadcaster_htlc_key: HtlcKey(keys.htlc(keys.owner)?),
                countersignatory_htlc_key: HtlcKey(keys.htlc(keys.owner.other())?),
                broadcaster_delayed_payment_key: to_local.delayed,
            },
        })
    }

    pub fn htlc(&self, htlc: &PastHtlc) -> ScriptBuf {
        let output = HTLCOutputInCommitment {
            offered: htlc.direction.payer() == self.owner,
            amount_msat: 0,
            cltv_expiry: htlc.cltv_expiry,
            payment_hash: PaymentHash(htlc.payment_hash.0),
            transaction_output_index: None,
        };
        chan_utils::get_htlc_redeemscript(&output, &ANCHORS, &self.keys)
    }

    /// A penalty on an HTLC output shows this key in its witness.
    pub fn revocation_key(&self) -> PublicKey {
        self.keys.revocation_key.0
    }

    pub fn htlc_key(&self, side: Side) -> PublicKey {
        if side == self.owner {
            self.keys.broadcaster_htlc_key.0
        } else {
            self.keys.countersignatory_htlc_key.0
        }
    }
}

/// All that a commitment without HTLCs needs derived.
pub(super) struct ToLocal {
    revocation: RevocationKey,
    delayed: DelayedPaymentKey,
    pub script: ScriptBuf,
}

impl ToLocal {
    pub fn derive(keys: &Derivation) -> Result<Self, Invalid> {
        let (revocation, delayed) = (RevocationKey(keys.revocation()?), DelayedPaymentKey(keys.delayed()?));
        let delay = keys.params.party(keys.owner).to_self_delay;
        let script = chan_utils::get_revokeable_redeemscript(&revocation, delay, &delayed);
        Ok(Self { revocation, delayed, script })
    }
}

/// Guards the balance of `payee` in the other side's commitments.
pub fn to_remote_script(params: &ChannelParams, payee: Side) -> ScriptBuf {
    payment_script(params.party(payee).keys.payment)
}

/// The same for the payee that has this payment basepoint.
pub fn payment_script(Point(key): Point) -> ScriptBuf {
    Builder::new()
        .push_slice(key)
        .push_opcode(OP_CHECKSIGVERIFY)
        .push_int(1)
        .push_opcode(OP_CSV)
        .into_script()
}

/// Guards the anchor of `side`, in either side's commitments.
pub fn anchor_script(params: &ChannelParams, side: Side) -> ScriptBuf {
    Builder::new()
        .push_slice(params.party(side).keys.funding.0)
        .push_opcode(OP_CHECKSIG)
        .push_opcode(OP_IFDUP)
        .push_opcode(OP_NOTIF)
        .push_int(16)
        .push_opcode(OP_CSV)
        .push_opcode(OP_ENDIF)
        .into_script()
}

/// The witness of an HTLC-success input or, with no preimage, an HTLC-timeout input. The owner's signature
/// is `SIGHASH_ALL`. `None` if a signature is malformed.
pub fn htlc_witness(
    script: &ScriptBuf,
    owners: &Signature,
    others: &Signature,
    preimage: Option<Preimage>,
) -> Option<Witness> {
    let preimage = preimage.map(|preimage| PaymentPreimage(preimage.0));
    Some(chan_utils::build_htlc_input_witness(
        &owners.parse()?,
        &others.parse()?,
        &preimage,
        script,
        &ANCHORS,
    ))
}
