//! Our shortcuts must give the very bytes that LDK's builders give.

mod ldk;

use bitcoin::secp256k1::SecretKey;
use ldk::{FIRST_INDEX, SECP, ldk_commitment, ldk_params, random_params, secrets};
use lightning::ln::chan_utils::{self, CounterpartyCommitmentSecrets};
use quorumwatch_channel::{
    Commitment, Direction, Htlc, PaymentHash, Revocation, Revocations, Side,
    tx::{self, CommitmentTx},
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// Few amounts and hashes, so that outputs tie.
fn random_commitment(rng: &mut impl Rng) -> Commitment {
    let htlcs = (0..rng.random_range(0..8)).map(|_| Htlc {
        direction: if rng.random() { Direction::Offered } else { Direction::Received },
        amount_msat: *[330_000, 5_000_000, 5_000_999].choose(rng).unwrap(),
        payment_hash: PaymentHash([rng.random_range(0..2); 32]),
        cltv_expiry: *[0, 1, 17, 200, 800_000, 499_999_999].choose(rng).unwrap(),
    });
    Commitment {
        htlcs: htlcs.collect(),
        number: rng.random_range(0..=FIRST_INDEX),
        to_holder_sat: *[0, 330, 5_000].choose(rng).unwrap(),
        to_counterparty_sat: *[0, 5_000, 70_000].choose(rng).unwrap(),
        fee_sat: 0,
    }
}

#[test]
fn every_way_to_build_a_commitment_matches_ldk() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for round in 0..500 {
        let both = [secrets(Side::Holder, rng), secrets(Side::Counterparty, rng)];
        let (params, commitment) = (random_params(&both, rng), random_commitment(rng));
        let (own, other) = (&both[round % 2], &both[1 - round % 2]);
        let point = own.commitment_point(commitment.number);
        let expected = ldk_commitment(&ldk_params(&params, own.side), own.side, point, &commitment);
        let (expected, delay) = (expected.trust(), params.party(own.side).to_self_delay);
        let keys = expected.keys();
        let htlc_txs = expected.nondust_htlcs().iter().map(|htlc| {
            let (delayed, features) =
                (&keys.broadcaster_delayed_payment_key, expected.channel_type_features());
            chan_utils::build_htlc_transaction(
                &expected.txid(),
                0,
                delay,
                htlc,
                features,
                delayed,
                &keys.revocation_key,
            )
        });
        let signatures = other.sign_other_commitment(&params, point, &commitment).unwrap();
        for built in [
            CommitmentTx::build(&params, own.side, point, &commitment),
            own.own_commitment(&params, &commitment),
            other.other_commitment(&params, point, &commitment),
        ] {
            let built = built.unwrap();
            assert_eq!(built.tx, expected.built_transaction().transaction, "round {round}");
            assert!(
                built.htlcs.iter().map(|output| built.htlc_tx(output)).eq(htlc_txs.clone()),
                "round {round}"
            );
            assert_eq!(tx::commitment_number(&params, &built.tx), Some(commitment.number));
            assert_eq!(built.verify(&params, &signatures), Ok(()));
        }
    }
}

#[test]
fn secret_keys_match_ldk() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let both = [secrets(Side::Holder, rng), secrets(Side::Counterparty, rng)];
    let (params, [holder, counterparty]) = (random_params(&both, rng), &both);
    for number in 0..20 {
        let (secret, point) = (counterparty.commitment_secret(number), counterparty.commitment_point(number));
        let (as_key, parsed) = (SecretKey::from_slice(&secret.0).unwrap(), point.parse().unwrap());
        assert_eq!(as_key.public_key(&SECP), parsed);
        assert_eq!(
            holder.htlc_key(&params, &point),
            chan_utils::derive_private_key(&SECP, &parsed, &holder.htlc)
        );
        assert_eq!(
            holder.revocation_key(&params, &secret),
            Some(chan_utils::derive_private_revocation_key(&SECP, &as_key, &holder.revocation))
        );
    }
}

#[test]
fn revocations_match_ldk_and_stay_compact() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let (honest, other) = (secrets(Side::Counterparty, rng), secrets(Side::Counterparty, rng));
    let (mut ours, mut ldks) = (Revocations::default(), CounterpartyCommitmentSecrets::new());
    for number in 0..300 {
        let wrong = other.commitment_secret(number);
        assert_eq!(
            ours.clone().insert(Revocation { number, secret: wrong }).is_ok(),
            ldks.clone().provide_secret(FIRST_INDEX - number, wrong.0).is_ok()
        );
        let secret = honest.commitment_secret(number);
        ours.insert(Revocation { number, secret }).unwrap();
        ldks.provide_secret(FIRST_INDEX - number, secret.0).unwrap();
        assert!((0..=number).all(|old| ours.get(old) == Some(honest.commitment_secret(old))));
        assert_eq!((ours.count(), ours.get(number + 1)), (number + 1, None));
        assert_eq!(borsh::object_length(&ours).unwrap(), 8 + 32 * ours.count().count_ones() as usize);
    }
}
