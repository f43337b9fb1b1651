//! The transactions that hang on the holder's commitment: its anchor's child, and its HTLC transactions.

use bitcoin::{Amount, OutPoint, Sequence, Transaction, Weight, Witness, sighash::SighashCache};
use channel::{ANCHOR_SAT, ChannelState, Invalid, Preimage, Side, tx};

use super::{
    ClaimError, INPUT_WEIGHT, Payment, SIGNATURE_WEIGHT, empty_transaction, for_witness, input, sign_input,
};
use crate::{Certificate, SignError, Signer};

pub const ANCHOR_INPUT_WEIGHT: Weight = Weight::from_wu(INPUT_WEIGHT + 1 + SIGNATURE_WEIGHT + 41);

/// An HTLC output of the holder's commitment, to be claimed by preimage or else by timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HtlcClaim {
    pub vout: u32,
    pub preimage: Option<Preimage>,
}

impl HtlcClaim {
    /// That of a claim by preimage.
    pub const MAX_WEIGHT: Weight = Self { vout: 0, preimage: Some(Preimage([0; 32])) }.weight();

    /// Its input and its output.
    pub const fn weight(&self) -> Weight {
        let witness = if self.preimage.is_some() { 327 } else { 288 };
        Weight::from_wu(INPUT_WEIGHT + witness + 172)
    }
}

impl Signer {
    /// The holder's commitment and a child that pays for it.
    pub fn sign_commitment_with_child(
        &self,
        state: &ChannelState,
        certificate: &Certificate,
        payment: &Payment,
    ) -> Result<[Transaction; 2], ClaimError> {
        let parent = self.sign_holder_commitment(state, certificate)?;
        let anchor = tx::anchor_script(&state.params, Side::Holder).to_p2wsh();
        let found = (0..).zip(&parent.output).find(|(_, output)| output.script_pubkey == anchor);
        let outpoint = OutPoint::new(parent.compute_txid(), found.ok_or(ClaimError::NoPath)?.0);

        Ok([parent, self.sign_anchor_child(state, outpoint, payment)?])
    }

    /// A child that pays for either side's commitment through the holder's anchor on it.
    ///
    /// This needs no certificate: it moves only the anchor and fee coins, and completes no commitment.
    pub fn sign_anchor_child(
        &self,
        state: &ChannelState,
        outpoint: OutPoint,
        payment: &Payment,
    ) -> Result<Transaction, ClaimError> {
        let (script, value) = (tx::anchor_script(&state.params, Side::Holder), Amount::from_sat(ANCHOR_SAT));
        let mut child = empty_transaction();
        child.input.push(input(outpoint, Sequence::ENABLE_RBF_NO_LOCKTIME));
        self.pay(&mut child, value, payment)?;
        let key = self.secrets(state.id).funding;
        let signature = sign_input(&mut SighashCache::new(&mut child), 0, &script, value, &key);
        child.input[0].witness =
            Witness::from_slice(&[for_witness(&signature).to_vec(), script.into_bytes()]);
        Ok(child)
    }

    /// Merges HTLC transactions of the holder's commitment in `state`.
    ///
    /// This needs no certificate: the result is void unless that commitment was signed, which does.
    pub fn sign_htlc_claims(
        &self,
        state: &ChannelState,
        claims: &[HtlcClaim],
        payment: &Payment,
    ) -> Result<Transaction, ClaimError> {
        let holder = state.holder.as_ref().ok_or(SignError::NoHolderCommitment)?;
        let secrets = self.secrets(state.id);
        let built = secrets.own_commitment(&state.params, &holder.commitment)?;

        let (mut merged, mut places) = (empty_transaction(), Vec::with_capacity(claims.len()));
        for claim in claims {
            let place = built.htlcs.binary_search_by_key(&claim.vout, |output| output.vout);
            let place = place.map_err(|_| ClaimError::NoPath)?;
            let htlc = built.htlcs[place].htlc;
            let needed = (htlc.direction.payer() == Side::Counterparty).then_some(htlc.payment_hash);
            if claim.preimage.map(|preimage| preimage.hash()) != needed {
                return Err(ClaimError::NoPath);
            }
            let alone = built.htlc_tx(&built.htlcs[place]);
            if !places.is_empty() && alone.lock_time != merged.lock_time {
                return Err(ClaimError::MixedLockTimes);
            }
            merged.lock_time = alone.lock_time;
            merged.input.extend(alone.input);
            merged.output.extend(alone.output);
            places.push(place);
        }
        let passed_on = merged.output.iter().map(|output| output.value).sum();
        self.pay(&mut merged, passed_on, payment)?;

        let key = secrets.htlc_key(&state.params, &built.point);
        let mut cache = SighashCache::new(&mut merged);
        for (index, (claim, place)) in claims.iter().zip(places).enumerate() {
            let output = &built.htlcs[place];
            let value = Amount::from_sat(output.htlc.amount_sat());
            let ours = sign_input(&mut cache, index, &output.script, value, &key);
            let theirs = holder.counterparty_signatures.htlcs.get(place).ok_or(Invalid::SignatureCount)?;
            let witness = tx::htlc_witness(&output.script, &ours, theirs, claim.preimage);
            *cache.witness_mut(index).expect("the input was just added") =
                witness.ok_or(Invalid::BadHtlcSignature { index: place as _ })?;
        }
        Ok(merged)
    }
}
