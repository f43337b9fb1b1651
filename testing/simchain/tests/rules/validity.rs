use bitcoin::absolute::LockTime;
use bitcoin::secp256k1::{Message, Secp256k1, SecretKey};
use bitcoin::sighash::SighashCache;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, CompressedPublicKey, EcdsaSighashType, ScriptBuf, Sequence, Transaction, TxOut, Witness, ecdsa,
};
use quorumwatch_simchain::{Chain, START_HEIGHT};

use crate::common::*;
use crate::{accept, funded, refuse};

fn edited(edit: impl FnOnce(&mut Transaction)) -> Transaction {
    let mut tx = spend(coin(0), 1000);
    edit(&mut tx);
    tx
}

#[test]
fn a_signature_must_cover_the_real_amount() {
    let (secp, secret) = (Secp256k1::new(), SecretKey::from_slice(&[7; 32]).unwrap());
    let key = CompressedPublicKey(secret.public_key(&secp));
    let (outpoint, mut output) = coin(500);
    output.script_pubkey = ScriptBuf::new_p2wpkh(&key.wpubkey_hash());
    let signed_for = |sat| {
        let mut tx = spend(coin(500), 1000);
        let sighash = SighashCache::new(&tx)
            .p2wpkh_signature_hash(0, &output.script_pubkey, Amount::from_sat(sat), EcdsaSighashType::All)
            .unwrap();
        let signature = ecdsa::Signature::sighash_all(secp.sign_ecdsa(&Message::from(sighash), &secret));
        tx.input[0].witness = Witness::p2wpkh(&signature, &key.0);
        tx
    };
    let (mut checking, mut trusting) = (Chain::new(), Chain::without_script_checks());
    checking.fund([(outpoint, output.clone())]);
    trusting.fund([(outpoint, output.clone())]);

    refuse(&mut checking, &[&signed_for(COIN_SAT - 1)], "mempool-script-verify-flag-failed");
    assert!(checking.submit_to_miner(signed_for(COIN_SAT - 1)).is_err());
    accept(&mut checking, &signed_for(COIN_SAT));
    accept(&mut trusting, &signed_for(COIN_SAT - 1));
}

#[test]
fn malformed_and_nonstandard_transactions_are_refused_by_name() {
    let big_item = vec![0; 81];
    let burn = |sat| TxOut { value: Amount::from_sat(sat), script_pubkey: ScriptBuf::from(vec![0x6a]) };
    let cases = [
        (edited(|tx| tx.input.clear()), "bad-txns-vin-empty"),
        (edited(|tx| tx.output.clear()), "bad-txns-vout-empty"),
        (edited(|tx| tx.input.push(tx.input[0].clone())), "bad-txns-inputs-duplicate"),
        (edited(|tx| tx.output = vec![open_output(u64::MAX); 2]), "bad-txns-txouttotal-toolarge"),
        (edited(|tx| tx.output = vec![open_output(COIN_SAT + 1)]), "bad-txns-in-belowout"),
        (edited(|tx| tx.input[0].previous_output.vout = 1), "bad-txns-inputs-missingorspent"),
        (edited(|tx| tx.version = Version(4)), "version"),
        (edited(|tx| tx.output[0].script_pubkey = ScriptBuf::from(vec![0x51])), "scriptpubkey"),
        (edited(|tx| tx.input[0].script_sig = ScriptBuf::from(vec![0x76])), "scriptsig-not-pushonly"),
        (edited(|tx| tx.output = vec![burn(1)]), "Unspendable output exceeds"),
        (edited(|tx| tx.output = vec![burn(0)]), "tx-size-small"),
        (edited(|tx| tx.input[0].witness = vec![big_item, vec![0x51]].into()), "bad-witness-nonstandard"),
    ];
    let mut chain = funded();
    for (tx, reason) in cases {
        refuse(&mut chain, &[&tx], reason);
    }
}

#[test]
fn a_spend_that_the_script_library_cannot_check_is_refused() {
    let (outpoint, mut output) = coin(500);
    output.script_pubkey = ScriptBuf::from([&[0x51, 32][..], &[2; 32]].concat());
    let mut chain = Chain::new();
    chain.fund([(outpoint, output)]);
    refuse(&mut chain, &[&spend(coin(500), 1000)], "bad-txns-nonstandard-inputs");
}

#[test]
fn an_anchor_is_the_smallest_output() {
    let mut chain = funded();
    refuse(&mut chain, &[&edited(|tx| tx.output.push(open_output(329)))], "dust");
    accept(&mut chain, &edited(|tx| tx.output.push(open_output(330))));
}

#[test]
fn only_the_miner_takes_more_than_the_standard_weight() {
    let (fits, heavy) = (split(&[coin(0)], 2324, 1_000_000), split(&[coin(1)], 2325, 1_000_000));
    assert!(fits.weight().to_wu() <= 400_000 && heavy.weight().to_wu() > 400_000);
    let mut chain = funded();
    accept(&mut chain, &fits);
    refuse(&mut chain, &[&heavy], "tx-size");
    chain.submit_to_miner(heavy.clone()).unwrap();
    assert_eq!(mined(&chain.mine()), txids([&heavy, &fits]));
}

#[test]
fn a_locktime_passes_once_the_tip_reaches_it() {
    let mut chain = funded();
    let locked = edited(|tx| tx.lock_time = LockTime::from_consensus(START_HEIGHT + 1));
    refuse(&mut chain, &[&locked], "non-final");
    assert!(chain.submit_to_miner(locked.clone()).is_err());
    chain.mine();
    accept(&mut chain, &locked);
}

#[test]
fn a_commitments_obscured_locktime_is_in_the_past() {
    let mut chain = funded();
    refuse(&mut chain, &[&edited(|tx| tx.lock_time = LockTime::from_consensus(u32::MAX))], "non-final");
    let commitment = edited(|tx| {
        tx.lock_time = LockTime::from_consensus(0x20ff_ffff);
        tx.input[0].sequence = Sequence(0x80ff_ffff);
    });
    accept(&mut chain, &commitment);
}

#[test]
fn a_relative_lock_counts_confirmations() {
    // 1,536 seconds are between two and three blocks.
    let by_time = Sequence::from_512_second_intervals(3);
    for (lock, confirmations) in
        [(Sequence::from_height(1), 1), (Sequence::from_height(144), 144), (by_time, 3)]
    {
        let (mut chain, parent) = (funded(), spend(coin(0), 1000));
        let mut delayed = child(&parent, 1000);
        delayed.input[0].sequence = lock;
        accept(&mut chain, &parent);
        for _ in 0..confirmations {
            refuse(&mut chain, &[&delayed], "non-BIP68-final");
            chain.mine();
        }
        accept(&mut chain, &delayed);
    }
}

#[test]
fn a_resend_is_told_apart_by_how_far_the_first_got() {
    let (mut chain, tx) = (funded(), spend(coin(0), 1000));
    accept(&mut chain, &tx);
    accept(&mut chain, &tx);
    chain.mine();
    refuse(&mut chain, &[&tx], "Transaction outputs already in utxo set");
    accept(&mut chain, &child(&tx, 1000));
    chain.mine();
    refuse(&mut chain, &[&tx], "bad-txns-inputs-missingorspent");
}
