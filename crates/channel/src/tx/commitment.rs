//! Commitment transactions, and the HTLC transactions that spend them.

use std::sync::Arc;

use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid,
    absolute::LockTime,
    hashes::{Hash, sha256},
    secp256k1::{Message, PublicKey},
    sighash::SighashCache,
    transaction::Version,
};

use super::{
    Scripts, anchor_script, funding_outpoint, funding_sighash,
    keys::{Derivation, Known},
    scripts::ToLocal,
    to_remote_script,
};
use crate::{
    ANCHOR_SAT, ChannelParams, Commitment, CommitmentSignatures, Cores, Htlc, Invalid, Point, Side,
    SideSecrets, curve,
};

// The obscured commitment number is split over the low 24 bits of the sequence and of the lock time.
const SEQUENCE_TAG: u32 = 0x80 << 24;
const LOCK_TIME_TAG: u32 = 0x20 << 24;
const LOW_24_BITS: u32 = (1 << 24) - 1;

/// Under 100 µs of work, but the helper is then awake for the signatures.
const SCRIPTS_PER_HELPER: usize = 64;
/// About 400 µs of work, which is worth waking a thread for.
const SIGNATURES_PER_HELPER: usize = 12;

/// An unsigned commitment transaction, and where its outputs are.
#[derive(Clone, Debug)]
pub struct CommitmentTx {
    pub owner: Side,
    pub point: Point,
    pub tx: Transaction,
    pub txid: Txid,
    /// Guards the owner's balance, and the output of each of its HTLC transactions.
    pub to_local_script: ScriptBuf,
    /// In output order, which is also the order of the HTLC signatures.
    pub htlcs: Vec<HtlcOutput>,
    /// What each HTLC transaction pays to.
    to_local_output: ScriptBuf,
    /// The key behind the other side's HTLC signatures. With no HTLCs it may not be derived.
    others_htlc_key: Option<PublicKey>,
}

#[derive(Clone, Debug)]
pub struct HtlcOutput {
    pub htlc: Htlc,
    pub vout: u32,
    /// The witness script.
    pub script: ScriptBuf,
}

impl CommitmentTx {
    pub fn build(
        params: &ChannelParams,
        owner: Side,
        point: Point,
        commitment: &Commitment,
    ) -> Result<Self, Invalid> {
        Self::with_keys(&Derivation::new(params, owner, point, Known::Nothing), commitment)
    }

    pub fn with_keys(keys: &Derivation, commitment: &Commitment) -> Result<Self, Invalid> {
        Self::assemble(keys, commitment, &Cores::default())
    }

    pub fn assemble(keys: &Derivation, commitment: &Commitment, cores: &Cores) -> Result<Self, Invalid> {
        let &Derivation { params, owner, point, .. } = keys;
        let scripts = (!commitment.htlcs.is_empty()).then(|| Scripts::with_keys(keys)).transpose()?;
        let to_local_script = match &scripts {
            Some(scripts) => scripts.to_local.clone(),
            None => ToLocal::derive(keys)?.script,
        };

        let mut outputs = Vec::with_capacity(commitment.htlcs.len() + 4);
        let balances = [(owner, &to_local_script), (owner.other(), &to_remote_script(params, owner.other()))];
        for (side, script) in balances {
            if commitment.balance_sat(side) > 0 {
                outputs.push((pay(commitment.balance_sat(side), script), None));
            }
            if commitment.has_anchor(side) {
                outputs.push((pay(ANCHOR_SAT, &anchor_script(params, side)), None));
            }
        }
        let others_htlc_key = scripts.as_ref().map(|scripts| scripts.htlc_key(owner.other()));
        if let Some(scripts) = scripts {
            let htlcs = commitment.htlcs.clone();
            outputs.extend(cores.map(htlcs.len(), SCRIPTS_PER_HELPER, move |index| {
                let htlc = htlcs[index];
                let script = scripts.htlc(&htlc.past());
                (pay(htlc.amount_sat(), &script), Some((htlc, script)))
            }));
        }
        // Outputs order by value and then by script. The expiry settles ties between offered HTLCs.
        outputs.sort_by(|(a, a_htlc), (b, b_htlc)| {
            let expiry = |htlc: &Option<(Htlc, _)>| htlc.as_ref().map(|(htlc, _)| htlc.cltv_expiry);
            (a.value, &a.script_pubkey, expiry(a_htlc)).cmp(&(b.value, &b.script_pubkey, expiry(b_htlc)))
        });

        let mut tx = without_outputs(params, commitment.number);
        let mut htlcs = Vec::with_capacity(commitment.htlcs.len());
        for (vout, (output, htlc)) in (0..).zip(outputs) {
            tx.output.push(output);
            htlcs.extend(htlc.map(|(htlc, script)| HtlcOutput { htlc, vout, script }));
        }
        let (txid, to_local_output) = (tx.compute_txid(), to_local_script.to_p2wsh());
        Ok(Self { owner, point, txid, tx, to_local_script, htlcs, to_local_output, others_htlc_key })
    }

    /// The index of the output that `witness_script` guards.
    pub fn find(&self, witness_script: &ScriptBuf) -> Option<u32> {
        let wanted = witness_script.to_p2wsh();
        (0..).zip(&self.tx.output).find(|(_, output)| output.script_pubkey == wanted).map(|(vout, _)| vout)
    }

    pub fn sighash(&self, params: &ChannelParams) -> Message {
        funding_sighash(params, &self.tx)
    }

    /// The unsigned HTLC-timeout transaction for an HTLC that the owner pays, or else the HTLC-success one.
    /// It pays no fee. Inputs and outputs may be added, as long as its own two keep a common index.
    pub fn htlc_tx(&self, output: &HtlcOutput) -> Transaction {
        let times_out = output.htlc.direction.payer() == self.owner;
        let previous_output = OutPoint { txid: self.txid, vout: output.vout };
        let value = Amount::from_sat(output.htlc.amount_sat());
        Transaction {
            version: Version::TWO,
            lock_time: LockTime::from_consensus(if times_out { output.htlc.cltv_expiry } else { 0 }),
            input: vec![TxIn { previous_output, sequence: Sequence(1), ..TxIn::default() }],
            output: vec![TxOut { value, script_pubkey: self.to_local_output.clone() }],
        }
    }

    /// What the other side signs for each HTLC transaction.
    pub fn htlc_sighashes(&self) -> impl Iterator<Item = Message> {
        self.htlcs.iter().map(|output| self.htlc_sighash(output))
    }

    fn htlc_sighash(&self, output: &HtlcOutput) -> Message {
        let value = Amount::from_sat(output.htlc.amount_sat());
        SighashCache::new(self.htlc_tx(output))
            .p2wsh_signature_hash(0, &output.script, value, EcdsaSighashType::SinglePlusAnyoneCanPay)
            .expect("an HTLC transaction has an input")
            .into()
    }

    /// Signs it and its HTLC transactions, with the secrets of the side that does not own it.
    pub fn sign(self, params: &ChannelParams, others: &SideSecrets, cores: &Cores) -> CommitmentSignatures {
        let htlc_key = others.htlc_key(params, &self.point);
        let built = Arc::new(self);
        let shared = built.clone();
        let (htlcs, commitment) = cores.map_beside(
            built.htlcs.len(),
            SIGNATURES_PER_HELPER,
            move |index| curve::sign(&shared.htlc_sighash(&shared.htlcs[index]), &htlc_key),
            || curve::sign(&built.sighash(params), &others.funding),
        );
        CommitmentSignatures { commitment, htlcs }
    }

    /// Checks the other side's signatures.
    pub fn verify(&self, params: &ChannelParams, signatures: &CommitmentSignatures) -> Result<(), Invalid> {
        self.clone().verify_on(params, signatures, &Cores::default())
    }

    pub fn verify_on(
        self,
        params: &ChannelParams,
        signatures: &CommitmentSignatures,
        cores: &Cores,
    ) -> Result<(), Invalid> {
        if signatures.htlcs.len() != self.htlcs.len() {
            return Err(Invalid::SignatureCount);
        }
        let funding_key = curve::parse_basepoint(&params.party(self.owner.other()).keys.funding)
            .ok_or(Invalid::BadPoint)?;
        let built = Arc::new(self);
        let (shared, for_htlcs) = (built.clone(), signatures.htlcs.clone());
        let passes = move |index: usize| {
            let sighash = shared.htlc_sighash(&shared.htlcs[index]);
            shared.others_htlc_key.is_some_and(|key| curve::verify(&sighash, &for_htlcs[index], &key))
        };
        let (passed, is_signed) = cores.map_beside(built.htlcs.len(), SIGNATURES_PER_HELPER, passes, || {
            curve::verify(&built.sighash(params), &signatures.commitment, &funding_key)
        });
        if !is_signed {
            return Err(Invalid::BadCommitmentSignature);
        }
        match (0..).zip(passed).find(|(_, passed)| !passed) {
            Some((index, _)) => Err(Invalid::BadHtlcSignature { index }),
            None => Ok(()),
        }
    }
}

/// The 48 bits that hide a channel's commitment numbers from everyone else.
pub fn obscuring_factor(params: &ChannelParams) -> u64 {
    let points = [params.funder(), params.funder().other()].map(|side| params.party(side).keys.payment.0);
    let hash = sha256::Hash::hash(points.as_flattened());
    hash[26..].iter().fold(0, |factor, &byte| factor << 8 | u64::from(byte))
}

/// The number of a commitment of either side, or `None` for any other spend of the funding output.
pub fn commitment_number(params: &ChannelParams, tx: &Transaction) -> Option<u64> {
    let [input] = &tx.input[..] else { return None };
    let (high, low) = (input.sequence.0 ^ SEQUENCE_TAG, tx.lock_time.to_consensus_u32() ^ LOCK_TIME_TAG);
    (high <= LOW_24_BITS && low <= LOW_24_BITS)
        .then(|| (u64::from(high) << 24 | u64::from(low)) ^ obscuring_factor(params))
}

fn without_outputs(params: &ChannelParams, number: u64) -> Transaction {
    let obscured = number ^ obscuring_factor(params);
    let sequence = Sequence(SEQUENCE_TAG | (obscured >> 24) as u32 & LOW_24_BITS);
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::from_consensus(LOCK_TIME_TAG | obscured as u32 & LOW_24_BITS),
        input: vec![TxIn { previous_output: funding_outpoint(params), sequence, ..TxIn::default() }],
        output: Vec::new(),
    }
}

fn pay(sat: u64, witness_script: &ScriptBuf) -> TxOut {
    TxOut { value: Amount::from_sat(sat), script_pubkey: witness_script.to_p2wsh() }
}
