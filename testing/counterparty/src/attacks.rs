//! Spends of a commitment's outputs with the fee, size and extra coins that an attacker chooses.

use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, Script, Transaction, TxIn, TxOut, Witness, absolute::LockTime, ecdsa,
    secp256k1::SecretKey, sighash::SighashCache,
};
use channel::{
    ANCHOR_SAT, Direction, Invalid, Point, Side, Signature,
    tx::{self, CommitmentTx},
};

use crate::{Published, State, shortcuts};

/// Either side's commitment, as something to attack.
#[derive(Clone, Debug)]
pub struct Target {
    pub built: CommitmentTx,
    state: State,
    /// Only the peer's own commitment has them.
    holders_htlc_signatures: Vec<Signature>,
}

impl State {
    pub fn holders_target(&self, holder_point: Point) -> Result<Target, Invalid> {
        let built =
            self.identity.secrets().other_commitment(&self.params, holder_point, &self.commitment())?;
        Ok(Target { built, state: self.clone(), holders_htlc_signatures: Vec::new() })
    }
}

impl Published {
    pub fn target(&self) -> Target {
        let Self { built, state, holders_htlc_signatures, .. } = self.clone();
        Target { built, state, holders_htlc_signatures }
    }
}

/// Each takes `payer`, a transaction of coins that need no signature, which sets the fee and the size.
impl Target {
    /// Adds the peer's anchor to `payer`.
    pub fn spend_anchor(&self, mut payer: Transaction) -> Transaction {
        let script = tx::anchor_script(&self.state.params, Side::Counterparty);
        let vout = self.built.find(&script).expect("the peer has a balance, and so an anchor");
        let previous_output = OutPoint::new(self.built.txid, vout);
        payer.input.insert(0, TxIn { previous_output, ..TxIn::default() });
        let signature = sign(&payer, 0, &script, ANCHOR_SAT, &self.state.identity.secrets().funding);
        payer.input[0].witness = Witness::from_slice(&[&encoded(signature), script.as_bytes()]);
        payer
    }

    /// Adds claims by preimage to `payer`, for HTLCs that the holder offered. `htlcs` index those of `built`.
    pub fn claim_by_preimage(&self, htlcs: &[usize], mut payer: Transaction) -> Transaction {
        let is_own = self.built.owner == Side::Counterparty;
        for (place, output) in htlcs.iter().map(|index| &self.built.htlcs[*index]).enumerate() {
            assert_eq!(output.htlc.direction, Direction::Offered, "the peer is paid only by these");
            let Transaction { mut input, output: mut second_stage, .. } = self.built.htlc_tx(output);
            let value = Amount::from_sat(output.htlc.amount_sat());
            let direct = TxOut { value, script_pubkey: self.state.payout_script() };
            payer.input.insert(place, input.remove(0));
            payer.output.insert(place, if is_own { second_stage.remove(0) } else { direct });
        }
        payer.lock_time = LockTime::ZERO;
        let key = self.state.identity.secrets().htlc_key(&self.state.params, &self.built.point);
        for (place, index) in htlcs.iter().enumerate() {
            let output = &self.built.htlcs[*index];
            let preimage = self.state.preimage(&output.htlc.payment_hash).expect("the HTLC is the state's");
            let own = sign(&payer, place, &output.script, output.htlc.amount_sat(), &key);
            payer.input[place].witness = match self.holders_htlc_signatures.get(*index) {
                Some(holders) => tx::htlc_witness(&output.script, &own, holders, Some(preimage))
                    .expect("both signatures are good"),
                None => Witness::from_slice(&[&encoded(own), &preimage.0[..], output.script.as_bytes()]),
            };
        }
        payer
    }
}

fn sign(tx: &Transaction, input: usize, script: &Script, sat: u64, key: &SecretKey) -> Signature {
    let sighash = SighashCache::new(tx).p2wsh_signature_hash(
        input,
        script,
        Amount::from_sat(sat),
        EcdsaSighashType::All,
    );
    shortcuts::sign(&sighash.expect("the input is there").into(), key)
}

fn encoded(signature: Signature) -> Vec<u8> {
    ecdsa::Signature::sighash_all(signature.parse().expect("the peer just made it")).to_vec()
}
