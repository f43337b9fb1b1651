//! The witness scripts of a commitment's outputs.
//!
//! LDK builds the delayed output's. The others are written out here, and tested against LDK's. Its builders take parsed
//! points, which cost a square root, and they encode and hash the same keys again for each HTLC.

use std::sync::LazyLock;

use bitcoin::{
    ScriptBuf, Witness,
    hashes::{Hash, hash160},
    opcodes::all::*,
    script::Builder,
    secp256k1::PublicKey,
};
use lightning::{
    ln::{
        chan_utils,
        channel_keys::{DelayedPaymentKey, RevocationKey},
    },
    types::{features::ChannelTypeFeatures, payment::PaymentPreimage},
};

use super::keys::{Derivation, Known};
use crate::{ChannelParams, Invalid, PastHtlc, Point, Preimage, Side, Signature};

/// The most that an HTLC's script takes.
const HTLC_SCRIPT_BYTES: usize = 144;
/// The most that a script over one basepoint takes.
const KEY_SCRIPT_BYTES: usize = 40;

static ANCHORS: LazyLock<ChannelTypeFeatures> =
    LazyLock::new(ChannelTypeFeatures::anchors_zero_htlc_fee_and_dependencies);

/// The scripts that depend on a commitment's point.
#[derive(Clone)]
pub struct Scripts {
    owner: Side,
    /// Guards the owner's balance, and the output of each of its HTLC transactions.
    pub to_local: ScriptBuf,
    revocation_key: PublicKey,
    /// The owner's, and then the other side's.
    htlc_keys: [PublicKey; 2],
    /// What every HTLC's script begins with.
    htlc_opening: ScriptBuf,
    owners_htlc_key: Point,
}

impl Scripts {
    pub fn derive(params: &ChannelParams, owner: Side, point: Point) -> Result<Self, Invalid> {
        Self::with_keys(&Derivation::new(params, owner, point, Known::Nothing))
    }

    pub fn with_keys(keys: &Derivation) -> Result<Self, Invalid> {
        let to_local = ToLocal::derive(keys)?;
        let (revocation_key, htlc_keys) =
            (to_local.revocation.0, [keys.htlc(keys.owner)?, keys.htlc(keys.owner.other())?]);
        let htlc_opening = with_room(HTLC_SCRIPT_BYTES, &[])
            .push_opcode(OP_DUP)
            .push_opcode(OP_HASH160)
            .push_slice(hash160::Hash::hash(&revocation_key.serialize()).to_byte_array())
            .push_opcode(OP_EQUAL)
            .push_opcode(OP_IF)
            .push_opcode(OP_CHECKSIG)
            .push_opcode(OP_ELSE)
            .push_slice(htlc_keys[1].serialize())
            .push_opcode(OP_SWAP)
            .push_opcode(OP_SIZE)
            .push_int(32)
            .push_opcode(OP_EQUAL)
            .into_script();
        let (owner, owners_htlc_key) = (keys.owner, htlc_keys[0].into());
        Ok(Self {
            owner,
            to_local: to_local.script,
            revocation_key,
            htlc_keys,
            htlc_opening,
            owners_htlc_key,
        })
    }

    /// BOLT 3's offered or received HTLC output, with `option_anchors`.
    pub fn htlc(&self, htlc: &PastHtlc) -> ScriptBuf {
        let both_sign = |script: Builder| {
            let keys = script.push_int(2).push_opcode(OP_SWAP).push_slice(self.owners_htlc_key.0);
            keys.push_int(2).push_opcode(OP_CHECKMULTISIG)
        };
        let shows_preimage = |script: Builder| {
            let hash = htlc.payment_hash.ripemd160();
            script.push_opcode(OP_HASH160).push_slice(hash).push_opcode(OP_EQUALVERIFY)
        };
        let opening = with_room(HTLC_SCRIPT_BYTES, self.htlc_opening.as_bytes());
        let branches = if htlc.direction.payer() == self.owner {
            let timeout = both_sign(opening.push_opcode(OP_NOTIF).push_opcode(OP_DROP));
            shows_preimage(timeout.push_opcode(OP_ELSE))
        } else {
            let success = both_sign(shows_preimage(opening.push_opcode(OP_IF)));
            let timeout = success.push_opcode(OP_ELSE).push_opcode(OP_DROP);
            timeout.push_int(htlc.cltv_expiry.into()).push_opcode(OP_CLTV).push_opcode(OP_DROP)
        };
        let unrevoked = branches.push_opcode(OP_CHECKSIG).push_opcode(OP_ENDIF);
        unrevoked.push_int(1).push_opcode(OP_CSV).push_opcode(OP_DROP).push_opcode(OP_ENDIF).into_script()
    }

    /// A penalty on an HTLC output shows this key in its witness.
    pub fn revocation_key(&self) -> PublicKey {
        self.revocation_key
    }

    pub fn htlc_key(&self, side: Side) -> PublicKey {
        self.htlc_keys[usize::from(side != self.owner)]
    }
}

/// A builder that need not grow.
fn with_room(bytes: usize, opening: &[u8]) -> Builder {
    let mut script = Vec::with_capacity(bytes);
    script.extend_from_slice(opening);
    script.into()
}

/// All that a commitment without HTLCs needs derived.
pub(super) struct ToLocal {
    revocation: RevocationKey,
    pub script: ScriptBuf,
}

impl ToLocal {
    pub fn derive(keys: &Derivation) -> Result<Self, Invalid> {
        let (revocation, delayed) = (RevocationKey(keys.revocation()?), DelayedPaymentKey(keys.delayed()?));
        let delay = keys.params.party(keys.owner).to_self_delay;
        let script = chan_utils::get_revokeable_redeemscript(&revocation, delay, &delayed);
        Ok(Self { revocation, script })
    }
}

/// Guards the balance of `payee` in the other side's commitments.
pub fn to_remote_script(params: &ChannelParams, payee: Side) -> ScriptBuf {
    with_room(KEY_SCRIPT_BYTES, &[])
        .push_slice(params.party(payee).keys.payment.0)
        .push_opcode(OP_CHECKSIGVERIFY)
        .push_int(1)
        .push_opcode(OP_CSV)
        .into_script()
}

/// Guards the anchor of `side`, in either side's commitments.
pub fn anchor_script(params: &ChannelParams, side: Side) -> ScriptBuf {
    with_room(KEY_SCRIPT_BYTES, &[])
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
