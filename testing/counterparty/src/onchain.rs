//! The transactions that the peer publishes.
//!
//! The HTLC outputs of a commitment can be spent only from the block after the one that confirms it.

use std::collections::{BTreeMap, HashMap};

use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, Script, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness,
    absolute::LockTime, ecdsa, secp256k1::SecretKey, sighash::SighashCache, transaction::Version,
};
use channel::{
    Closing, CommitmentSignatures, Direction, Invalid, PaymentHash, Point, Preimage, Signature, curve,
    tx::{self, CommitmentTx, HtlcOutput},
};

use crate::State;

/// About 2.5 sat/vB, for a cooperative close or the claim of one HTLC.
const FEE_SAT: u64 = 450;

/// A commitment of the peer's, signed by both sides. Publishing it is a cheat if it was revoked.
#[derive(Clone, Debug)]
pub struct Published {
    pub tx: Transaction,
    pub(crate) state: State,
    pub(crate) built: CommitmentTx,
    pub(crate) holders_htlc_signatures: Vec<Signature>,
}

impl State {
    /// Completes the peer's commitment with the holder's signatures, which it checks.
    pub fn publish(&self, holders: &CommitmentSignatures) -> Result<Published, Invalid> {
        let published = self.publish_unchecked(holders)?;
        published.built.verify(&self.params, holders)?;
        Ok(published)
    }

    /// The same, for a caller that checks the holder's signatures at another time.
    pub fn publish_unchecked(&self, holders: &CommitmentSignatures) -> Result<Published, Invalid> {
        let built = self.own_commitment()?;
        let tx = self.spend_funding(built.tx.clone(), &holders.commitment)?;
        Ok(Published { tx, state: self.clone(), built, holders_htlc_signatures: holders.htlcs.clone() })
    }

    /// A transaction for each HTLC that the peer can take from the holder's commitment, in the block after
    /// `height`: by preimage those that it is paid, and by timeout its own.
    pub fn claim_from_holder(&self, holder_point: Point, height: u32) -> Result<Vec<Transaction>, Invalid> {
        let secrets = self.identity.secrets();
        let built = secrets.other_commitment(&self.params, holder_point, &self.commitment())?;
        let (key, payout) = (secrets.htlc_key(&self.params, &holder_point), self.identity.payout_script());
        let claim = |Claimable { output, lock_time, preimage, .. }| {
            let previous_output = OutPoint { txid: built.txid, vout: output.vout };
            let value = Amount::from_sat(output.htlc.amount_sat() - FEE_SAT);
            let mut tx = Transaction {
                version: Version::TWO,
                lock_time: LockTime::from_consensus(lock_time),
                input: vec![TxIn { previous_output, sequence: Sequence(1), ..TxIn::default() }],
                output: vec![TxOut { value, script_pubkey: payout.clone() }],
            };
            let signature = sign_input(&mut SighashCache::new(&tx), 0, output, &key);
            let signature = ecdsa::Signature::sighash_all(signature.parse().expect("the peer just made it"));
            let preimage = preimage.as_ref().map_or(&[][..], |preimage| &preimage.0);
            tx.input[0].witness =
                Witness::from_slice(&[&signature.to_vec(), preimage, output.script.as_bytes()]);
            tx
        };
        Ok(self.claimable(&built, height).into_iter().map(claim).collect())
    }

    /// The terms of a cooperative close. The state must have no HTLCs.
    pub fn closing(&self, holder_script: &Script) -> Closing {
        let [to_holder_sat, to_counterparty_sat] = self.ledger.outputs_sat(self.params.funder(), FEE_SAT);
        Closing {
            to_holder_sat,
            to_counterparty_sat,
            holder_script: holder_script.to_bytes(),
            counterparty_script: self.payout_script().into_bytes(),
        }
    }

    /// Completes a cooperative close with the holder's signature, which it checks.
    pub fn closing_tx(&self, closing: &Closing, holders: &Signature) -> Result<Transaction, Invalid> {
        self.spend_funding(tx::closing_tx(&self.params, closing), holders)
    }

    /// Where the peer sends its claims, and its part of a cooperative close.
    pub fn payout_script(&self) -> ScriptBuf {
        self.identity.payout_script()
    }

    /// Adds both signatures to any spend of the funding output, after checking the holder's.
    pub fn spend_funding(&self, mut tx: Transaction, holders: &Signature) -> Result<Transaction, Invalid> {
        let sighash = tx::funding_sighash(&self.params, &tx);
        if !curve::verify(&sighash, holders, &self.params.holder.keys.funding.parse()?) {
            return Err(Invalid::BadCommitmentSignature);
        }
        let own = curve::sign(&sighash, &self.identity.secrets().funding);
        tx.input[0].witness =
            tx::funding_witness(&self.params, holders, &own).expect("both signatures are good");
        Ok(tx)
    }

    fn claimable<'a>(&self, built: &'a CommitmentTx, height: u32) -> Vec<Claimable<'a>> {
        let preimages: HashMap<PaymentHash, Preimage> =
            self.preimages().map(|known| (known.hash(), known)).collect();
        let claimable = built.htlcs.iter().enumerate().map(|(index, output)| {
            let (lock_time, preimage) = match output.htlc.direction {
                Direction::Offered => (0, Some(preimages[&output.htlc.payment_hash])),
                Direction::Received => (output.htlc.cltv_expiry, None),
            };
            Claimable { index, output, lock_time, preimage }
        });
        claimable.filter(|claim| claim.lock_time <= height).collect()
    }
}

impl Published {
    /// Every HTLC transaction that is valid in the block after `height`. They pay no fee. With `merged`,
    /// all that share a lock time become one transaction, as anchor channels allow.
    pub fn second_stage(&self, height: u32, merged: bool) -> Vec<Transaction> {
        let mut groups: BTreeMap<_, Vec<Claimable>> = BTreeMap::new();
        for claim in self.state.claimable(&self.built, height) {
            groups.entry((claim.lock_time, (!merged).then_some(claim.index))).or_default().push(claim);
        }
        let key = self.state.identity.secrets().htlc_key(&self.state.params, &self.built.point);
        groups.values().map(|group| self.htlc_tx(group, &key)).collect()
    }

    fn htlc_tx(&self, group: &[Claimable], key: &SecretKey) -> Transaction {
        let mut parts = group.iter().map(|claim| self.built.htlc_tx(claim.output));
        let mut tx = parts.next().expect("no group is empty");
        for part in parts {
            tx.input.extend(part.input);
            tx.output.extend(part.output);
        }
        let mut sighashes = SighashCache::new(&mut tx);
        for (input, claim) in group.iter().enumerate() {
            let own = sign_input(&mut sighashes, input, claim.output, key);
            let holders = &self.holders_htlc_signatures[claim.index];
            let witness = tx::htlc_witness(&claim.output.script, &own, holders, claim.preimage);
            *sighashes.witness_mut(input).expect("one input a claim") =
                witness.expect("both signatures are good");
        }
        tx
    }
}

struct Claimable<'a> {
    /// Among the commitment's HTLC outputs.
    index: usize,
    output: &'a HtlcOutput,
    lock_time: u32,
    preimage: Option<Preimage>,
}

fn sign_input(
    sighashes: &mut SighashCache<impl std::borrow::Borrow<Transaction>>,
    input: usize,
    spent: &HtlcOutput,
    key: &SecretKey,
) -> Signature {
    let value = Amount::from_sat(spent.htlc.amount_sat());
    let sighash = sighashes.p2wsh_signature_hash(input, &spent.script, value, EcdsaSighashType::All);
    curve::sign(&sighash.expect("one input a claim").into(), key)
}
