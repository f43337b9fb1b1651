//! The coins that pay for transactions whose own fee is fixed.

use bitcoin::{
    Amount, CompressedPublicKey, OutPoint, Script, ScriptBuf, Sequence, Transaction, TxOut, Weight, Witness,
    secp256k1::{PublicKey, SecretKey},
    sighash::SighashCache,
};
use channel::curve;

use super::{
    ClaimError, INPUT_WEIGHT, SIGNATURE_WEIGHT, empty_transaction, for_witness, input, remainder, sign_input,
};
use crate::{Seed, Signer};

/// A confirmed output of the fee wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeeCoin {
    pub value: Amount,
    pub outpoint: OutPoint,
}

impl FeeCoin {
    pub const INPUT_WEIGHT: Weight = Weight::from_wu(INPUT_WEIGHT + 1 + SIGNATURE_WEIGHT + 34);
}

/// A transaction's fee, and the coins that pay it. The change returns to the fee wallet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Payment {
    pub fee: Amount,
    pub coins: Vec<FeeCoin>,
}

pub(crate) struct FeeKey {
    secret: SecretKey,
    public: PublicKey,
    script: ScriptBuf,
}

impl Drop for FeeKey {
    fn drop(&mut self) {
        self.secret.non_secure_erase();
    }
}

impl FeeKey {
    pub fn derive(seed: &Seed) -> Self {
        // Changing this label strands the reserve.
        let secret = SecretKey::from_slice(&blake3::derive_key("quorumwatch v1 fee wallet", &seed.0))
            .expect("finding a hash outside the group order takes 2^127 tries");
        let public = curve::public_key(&secret);
        Self { secret, public, script: ScriptBuf::new_p2wpkh(&CompressedPublicKey(public).wpubkey_hash()) }
    }
}

impl Signer {
    /// The fee wallet's one address, the same on every replica.
    pub fn fee_script(&self) -> &Script {
        &self.fee_key.script
    }

    /// Splits off coins of these values.
    pub fn sign_split(&self, payment: &Payment, pieces: &[Amount]) -> Result<Transaction, ClaimError> {
        let pieces = pieces.iter().map(|piece| remainder(*piece, Amount::ZERO, self.fee_script()));
        let output = pieces.collect::<Result<Vec<TxOut>, _>>()?;
        let mut transaction = Transaction { output, ..empty_transaction() };
        self.pay(&mut transaction, Amount::ZERO, payment)?;
        Ok(transaction)
    }

    /// Takes the coins out of the fee wallet. All but the fee goes to the sweep address.
    pub fn sign_withdrawal(&self, payment: &Payment) -> Result<Transaction, ClaimError> {
        let mut transaction = empty_transaction();
        self.pay_with_change_to(self.payout_script(), &mut transaction, Amount::ZERO, payment)?;
        Ok(transaction)
    }

    /// Completes a transaction whose inputs so far bring `brought`: adds the coins and change, and signs the coins.
    pub(super) fn pay(
        &self,
        transaction: &mut Transaction,
        brought: Amount,
        payment: &Payment,
    ) -> Result<(), ClaimError> {
        self.pay_with_change_to(self.fee_script(), transaction, brought, payment)
    }

    fn pay_with_change_to(
        &self,
        change: &Script,
        transaction: &mut Transaction,
        brought: Amount,
        payment: &Payment,
    ) -> Result<(), ClaimError> {
        let total = brought + payment.coins.iter().map(|coin| coin.value).sum();
        let spent = payment.fee + transaction.output.iter().map(|output| output.value).sum();
        transaction.output.push(remainder(total, spent, change)?);
        let first = transaction.input.len();
        let spend = |coin: &FeeCoin| input(coin.outpoint, Sequence::ENABLE_RBF_NO_LOCKTIME);
        transaction.input.extend(payment.coins.iter().map(spend));

        let FeeKey { secret, public, script } = &self.fee_key;
        let code = script.p2wpkh_script_code().expect("the wallet's script is P2WPKH");
        let mut cache = SighashCache::new(transaction);
        for (index, coin) in (first..).zip(&payment.coins) {
            let signature = for_witness(&sign_input(&mut cache, index, &code, coin.value, secret));
            *cache.witness_mut(index).expect("the input was just added") =
                Witness::p2wpkh(&signature, public);
        }
        Ok(())
    }
}
