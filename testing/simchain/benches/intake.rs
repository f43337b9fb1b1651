//! Times a mass close through the server: a million coins, then 10,000 packages of four signatures.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Instant;

use bitcoin::secp256k1::{Message, Secp256k1, SecretKey};
use bitcoin::sighash::SighashCache;
use bitcoin::{CompressedPublicKey, EcdsaSighashType, ScriptBuf, Witness, ecdsa};
use bitcoind::Client;
use common::{Coin, coin, output, split};
use quorumwatch_simchain::{Control, serve};
use rayon::prelude::*;

const SENDERS: usize = 5;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what}: {:.0?}", start.elapsed());
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (secp, secret) = (Secp256k1::new(), SecretKey::from_slice(&[7; 32])?);
    let key = CompressedPublicKey(secret.public_key(&secp));
    let script = ScriptBuf::new_p2wpkh(&key.wpubkey_hash());
    let mut coins = Vec::from_iter((0..1_000_000).map(coin));
    coins.iter_mut().for_each(|(_, output)| output.script_pubkey = script.clone());
    let signed = |inputs: &[Coin], fee| {
        let mut tx = split(inputs, 1, fee);
        tx.output[0].script_pubkey = script.clone();
        for (index, (_, spent)) in inputs.iter().enumerate() {
            let sighash = SighashCache::new(&tx)
                .p2wpkh_signature_hash(index, &script, spent.value, EcdsaSighashType::All)
                .expect("the input exists");
            let signature = ecdsa::Signature::sighash_all(secp.sign_ecdsa(&Message::from(sighash), &secret));
            tx.input[index].witness = Witness::p2wpkh(&signature, &key.0);
        }
        tx
    };
    let packages = |fee| -> Vec<_> {
        let package = |three: &[Coin]| {
            let parent = signed(&three[..2], 0);
            let child = signed(&[output(&parent, 0), three[2].clone()], fee);
            [parent, child]
        };
        coins[..30_000].par_chunks(3).map(package).collect()
    };

    let runtime = tokio::runtime::Runtime::new()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let url = format!("http://{}", listener.local_addr()?);
    runtime.spawn(serve(listener, None));
    let (control, client) = (Control::new(&url)?, Client::new(&url, "replica0", "")?);
    timed("fund 1,000,000 coins", || control.fund(&coins))?;
    for (what, packages) in
        [("take 10,000 packages", packages(5000)), ("replace their children", packages(9000))]
    {
        let send = |share: &[_]| {
            let (client, share) = (client.clone(), share.to_vec());
            runtime.spawn(async move { client.broadcast(&share).await })
        };
        timed(what, || {
            for sender in Vec::from_iter(packages.chunks(packages.len() / SENDERS).map(send)) {
                runtime.block_on(sender)??.into_iter().collect::<Result<(), _>>()?;
            }
            Ok::<_, Box<dyn std::error::Error>>(())
        })?;
    }
    let tip = timed("mine a full block", || control.mine(1))?;
    timed("fetch it", || runtime.block_on(client.block(tip.hash)))?;
    timed("reorg it", || control.reorg(1))?;
    Ok(())
}
