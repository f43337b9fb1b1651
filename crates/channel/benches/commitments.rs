//! Checking and signing one commitment, our way and with LDK's builders, by number of HTLCs.
//!
//! `cargo bench -p quorumwatch-channel`

#[path = "../tests/ldk/mod.rs"]
mod ldk;

use bitcoin::{
    EcdsaSighashType,
    secp256k1::{Message, SecretKey},
    sighash::SighashCache,
};
use divan::Bencher;
use ldk::{FIRST_INDEX, SECP, ldk_commitment, ldk_params, random_params, secrets};
use lightning::ln::chan_utils::{self, CommitmentTransaction};
use quorumwatch_channel::{
    ChannelParams, Commitment, CommitmentSignatures, Direction, Htlc, PaymentHash, Point, Side, SideSecrets,
    tx::{self, CommitmentTx},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HTLCS: [usize; 4] = [0, 2, 10, 966];

fn main() {
    divan::main();
}

/// A commitment of `owner`, signed by `other`.
struct Case {
    owner: SideSecrets,
    other: SideSecrets,
    params: ChannelParams,
    commitment: Commitment,
    point: Point,
    signatures: CommitmentSignatures,
}

impl Case {
    fn new(htlcs: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let both = [secrets(Side::Holder, rng), secrets(Side::Counterparty, rng)];
        let (params, [owner, other]) = (random_params(&both, rng), both);
        let htlcs = (0..htlcs).map(|index| Htlc {
            direction: [Direction::Offered, Direction::Received][index % 2],
            amount_msat: rng.random_range(20_000_000..40_000_000),
            payment_hash: PaymentHash(rng.random()),
            cltv_expiry: 800_000,
        });
        let commitment = Commitment {
            number: 1000,
            to_holder_sat: 1 << 20,
            to_counterparty_sat: 1 << 21,
            fee_sat: 0,
            htlcs: htlcs.collect(),
        };
        let point = owner.commitment_point(commitment.number);
        let signatures = other.sign_other_commitment(&params, point, &commitment).unwrap();
        Self { owner, other, params, commitment, point, signatures }
    }

    /// The commitment's sighash, and then each HTLC's.
    fn ldk_sighashes(&self, built: &CommitmentTransaction) -> Vec<Message> {
        let (built, delay) = (built.trust(), self.params.holder.to_self_delay);
        let (keys, features) = (built.keys(), built.channel_type_features());
        let htlcs = built.nondust_htlcs().iter().map(|htlc| {
            let delayed = &keys.broadcaster_delayed_payment_key;
            let tx = chan_utils::build_htlc_transaction(
                &built.txid(),
                0,
                delay,
                htlc,
                features,
                delayed,
                &keys.revocation_key,
            );
            let script = chan_utils::get_htlc_redeemscript(htlc, features, keys);
            let kind = EcdsaSighashType::SinglePlusAnyoneCanPay;
            SighashCache::new(tx)
                .p2wsh_signature_hash(0, &script, htlc.to_bitcoin_amount(), kind)
                .unwrap()
                .into()
        });
        [tx::funding_sighash(&self.params, &built.built_transaction().transaction)]
            .into_iter()
            .chain(htlcs)
            .collect()
    }
}

/// LDK's side starts with its basepoints parsed, and does not grind.
#[divan::bench(args = HTLCS)]
fn check_with_ldk(bencher: Bencher, htlcs: usize) {
    let case = Case::new(htlcs);
    let params = ldk_params(&case.params, Side::Holder);
    let funding_key = case.params.counterparty.keys.funding.parse().unwrap();
    bencher.bench(|| {
        let index = FIRST_INDEX - case.commitment.number;
        let secret = chan_utils::build_commitment_secret(&case.owner.commitment_seed, index);
        let point = SecretKey::from_slice(&secret).unwrap().public_key(&SECP);
        let built = ldk_commitment(&params, Side::Holder, point.into(), &case.commitment);
        let htlc_key = built.trust().keys().countersignatory_htlc_key.0;
        let htlc_signatures = case.signatures.htlcs.iter().map(|signature| (signature, &htlc_key));
        let signatures = [(&case.signatures.commitment, &funding_key)].into_iter().chain(htlc_signatures);
        for (sighash, (signature, key)) in case.ldk_sighashes(&built).iter().zip(signatures) {
            SECP.verify_ecdsa(sighash, &signature.parse().unwrap(), key).unwrap();
        }
    });
}

#[divan::bench(args = HTLCS)]
fn check_from_public_keys(bencher: Bencher, htlcs: usize) {
    let Case { owner, params, commitment, signatures, .. } = &Case::new(htlcs);
    bencher.bench(|| {
        let built =
            CommitmentTx::build(params, owner.side, owner.commitment_point(commitment.number), commitment);
        built.unwrap().verify(params, signatures).unwrap();
    });
}

#[divan::bench(args = HTLCS)]
fn check(bencher: Bencher, htlcs: usize) {
    let Case { owner, params, commitment, signatures, .. } = &Case::new(htlcs);
    bencher.bench(|| owner.own_commitment(params, commitment).unwrap().verify(params, signatures).unwrap());
}

/// The floor: what no work done ahead of the update can remove.
#[divan::bench(args = HTLCS)]
fn check_signatures_only(bencher: Bencher, htlcs: usize) {
    let Case { owner, params, commitment, signatures, .. } = &Case::new(htlcs);
    let built = owner.own_commitment(params, commitment).unwrap();
    bencher.bench(|| built.verify(params, signatures).unwrap());
}

#[divan::bench(args = HTLCS)]
fn sign_with_ldk(bencher: Bencher, htlcs: usize) {
    let case = Case::new(htlcs);
    let params = ldk_params(&case.params, Side::Holder);
    bencher.bench(|| {
        let built = ldk_commitment(&params, Side::Holder, case.point, &case.commitment);
        let htlc_key = chan_utils::derive_private_key(&SECP, &built.per_commitment_point(), &case.other.htlc);
        let keys = [&case.other.funding].into_iter().chain(std::iter::repeat(&htlc_key));
        case.ldk_sighashes(&built)
            .iter()
            .zip(keys)
            .map(|(sighash, key)| SECP.sign_ecdsa(sighash, key))
            .collect::<Vec<_>>()
    });
}

#[divan::bench(args = HTLCS)]
fn sign(bencher: Bencher, htlcs: usize) {
    let Case { other, params, commitment, point, .. } = &Case::new(htlcs);
    bencher.bench(|| other.sign_other_commitment(params, *point, commitment).unwrap());
}
