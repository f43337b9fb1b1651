//! Spends that the holder can sign alone: penalties, claims on the counterparty's HTLC outputs, and balances.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxOut, Weight, Witness, absolute::LockTime,
    secp256k1::SecretKey, sighash::SighashCache,
};
use channel::{
    ChannelName, ChannelParams, Invalid, PastHtlc, Point, Preimage, Secret, Side, curve,
    tx::{self, Scripts},
};

use super::{
    ClaimError, INPUT_WEIGHT, SIGNATURE_WEIGHT, empty_transaction, for_witness, input, remainder, sign_input,
};
use crate::{PaymentKey, Signer};

/// With anchors, every output but the owner's balance waits for this.
const ONE_CONFIRMATION: Sequence = Sequence(1);

/// An input's script, its key, and the witness item that chooses a path.
type Opening = (ScriptBuf, SecretKey, Option<Vec<u8>>);

/// The commitment that some outputs come from, directly or through its HTLC transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    Holder {
        number: u64,
    },
    Counterparty {
        point: Point,
    },
    Revoked {
        secret: Secret,
    },
    /// Only [`Lock::ToRemote`] can be claimed.
    Unknown,
}

/// What guards an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lock {
    /// The holder's balance in a commitment of the counterparty.
    ToRemote,
    /// The owner's balance, or the output of one of its HTLC transactions.
    ToLocal,
    /// Claimed by revocation if the basis allows, else by this preimage, else by timeout.
    Htlc(PastHtlc, Option<Preimage>),
    /// The funding output of a channel between two of our nodes.
    Funding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Swept {
    pub outpoint: OutPoint,
    pub value: Amount,
    pub lock: Lock,
}

impl Lock {
    /// An upper bound for the input that opens it.
    pub fn input_weight(&self) -> Weight {
        // What follows the signature in the witness: the choice of path, then the script.
        let rest = match self {
            Self::ToRemote => 38,
            Self::ToLocal => 2 + 79,
            Self::Htlc(..) => 34 + 144,
            Self::Funding => 1 + SIGNATURE_WEIGHT + 72,
        };
        Weight::from_wu(INPUT_WEIGHT + 1 + SIGNATURE_WEIGHT + rest)
    }
}

impl Signer {
    /// Moves outputs of one closed channel to the sweep address. They pay the fee, and any `refill` of the fee wallet.
    pub fn sign_sweep(
        &self,
        (channel, params): (ChannelName, &ChannelParams),
        basis: Basis,
        inputs: &[Swept],
        fee: Amount,
        refill: Option<Amount>,
    ) -> Result<Transaction, ClaimError> {
        let secrets = self.secrets(channel);
        // The scripts and the key that depend on the commitment's point.
        let derived = match basis {
            _ if inputs.iter().all(|swept| swept.lock == Lock::ToRemote) => None,
            Basis::Holder { number } => {
                let point = secrets.commitment_point(number);
                Some((Scripts::derive(params, Side::Holder, point)?, secrets.delayed_key(params, &point)))
            }
            Basis::Counterparty { point } => {
                Some((Scripts::derive(params, Side::Counterparty, point)?, secrets.htlc_key(params, &point)))
            }
            Basis::Revoked { secret } => {
                let found = secret.point().zip(secrets.revocation_key(params, &secret));
                let (point, key) = found.ok_or(Invalid::BadPoint)?;
                Some((Scripts::derive(params, Side::Counterparty, point)?, key))
            }
            Basis::Unknown => None,
        };

        let mut sweep = empty_transaction();
        let mut openings = Vec::with_capacity(inputs.len());
        for swept in inputs {
            let mut sequence = ONE_CONFIRMATION;
            let (script, key, path) = match (swept.lock, basis, &derived) {
                (Lock::ToRemote, ..) => {
                    self.open_balance(self.payment_key(channel, params.holder.keys.payment))
                }
                (Lock::ToLocal, Basis::Holder { .. }, Some((scripts, key))) => {
                    sequence = Sequence::from_height(params.holder.to_self_delay);
                    (scripts.to_local.clone(), *key, Some(Vec::new()))
                }
                (Lock::ToLocal, Basis::Revoked { .. }, Some((scripts, key))) => {
                    sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
                    (scripts.to_local.clone(), *key, Some(vec![1]))
                }
                (Lock::Htlc(htlc, _), Basis::Revoked { .. }, Some((scripts, key))) => {
                    (scripts.htlc(&htlc), *key, Some(scripts.revocation_key().serialize().to_vec()))
                }
                (Lock::Htlc(htlc, preimage), Basis::Counterparty { .. }, Some((scripts, key))) => {
                    (scripts.htlc(&htlc), *key, Some(htlc_path(&htlc, preimage, &mut sweep.lock_time)?))
                }
                _ => return Err(ClaimError::NoPath),
            };
            sweep.input.push(input(swept.outpoint, sequence));
            openings.push((script, key, path));
        }
        self.finish_sweep(sweep, inputs, openings, fee, refill)
    }

    /// The same for balances on the counterparty's commitments, of which only the key is known.
    pub fn sign_balances(
        &self,
        key: PaymentKey,
        inputs: &[Swept],
        fee: Amount,
    ) -> Result<Transaction, ClaimError> {
        let mut sweep = empty_transaction();
        sweep.input.extend(inputs.iter().map(|swept| input(swept.outpoint, ONE_CONFIRMATION)));
        self.finish_sweep(sweep, inputs, vec![self.open_balance(key); inputs.len()], fee, None)
    }

    /// Moves a whole channel between two of our nodes to the sweep address. No state is involved, so none can be revoked.
    pub fn sign_funding_sweep(
        &self,
        holder_and_counterparty: [ChannelName; 2],
        params: &ChannelParams,
        fee: Amount,
    ) -> Result<Transaction, ClaimError> {
        let mut sweep = empty_transaction();
        sweep.input.push(input(tx::funding_outpoint(params), Sequence::ENABLE_RBF_NO_LOCKTIME));
        sweep.output.push(remainder(Amount::from_sat(params.funding.value_sat), fee, self.payout_script())?);
        let sighash = tx::funding_sighash(params, &sweep);
        let [ours, theirs] =
            holder_and_counterparty.map(|end| curve::sign(&sighash, &self.secrets(end).funding));
        sweep.input[0].witness = tx::funding_witness(params, &ours, &theirs).ok_or(ClaimError::NoPath)?;
        Ok(sweep)
    }

    fn open_balance(&self, key: PaymentKey) -> Opening {
        (tx::payment_script(self.payment_point(key)), self.payment_secret(key), None)
    }

    fn finish_sweep(
        &self,
        mut sweep: Transaction,
        inputs: &[Swept],
        openings: Vec<Opening>,
        fee: Amount,
        refill: Option<Amount>,
    ) -> Result<Transaction, ClaimError> {
        let value = inputs.iter().map(|swept| swept.value).sum();
        sweep.output.push(remainder(value, fee + refill.unwrap_or_default(), self.payout_script())?);
        sweep.output.extend(refill.map(|value| TxOut { value, script_pubkey: self.fee_script().to_owned() }));

        let mut cache = SighashCache::new(&mut sweep);
        for (index, (swept, (script, key, path))) in inputs.iter().zip(openings).enumerate() {
            let signature = for_witness(&sign_input(&mut cache, index, &script, swept.value, &key)).to_vec();
            let items: Vec<_> =
                [Some(signature), path, Some(script.into_bytes())].into_iter().flatten().collect();
            *cache.witness_mut(index).expect("the input was just added") = Witness::from_slice(&items);
        }
        Ok(sweep)
    }
}

/// The witness item that claims an HTLC of an unrevoked commitment. A timeout also raises the lock time.
fn htlc_path(
    htlc: &PastHtlc,
    preimage: Option<Preimage>,
    lock_time: &mut LockTime,
) -> Result<Vec<u8>, ClaimError> {
    match (htlc.direction.payer(), preimage) {
        (Side::Counterparty, Some(preimage)) if preimage.hash() == htlc.payment_hash => {
            Ok(preimage.0.to_vec())
        }
        (Side::Holder, None) => {
            *lock_time = LockTime::from_consensus(lock_time.to_consensus_u32().max(htlc.cltv_expiry));
            Ok(Vec::new())
        }
        _ => Err(ClaimError::NoPath),
    }
}
