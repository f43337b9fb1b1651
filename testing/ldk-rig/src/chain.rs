//! The simulated chain, as the nodes and the checks see it.

use anyhow::{Context, Result, anyhow};
use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness, absolute::LockTime,
    hashes::Hash, opcodes::OP_TRUE, script::Builder, transaction::Version,
};
use lightning::chain::BestBlock;
use lightning_block_sync::{BlockSourceError, http::HttpEndpoint, rpc::RpcClient};
use simchain::Control;

const FUNDING_FEE_SAT: u64 = 5_000;
/// The simulated chain takes any credentials. This is `node:` in base 64.
const CREDENTIALS: &str = "bm9kZTo=";

pub fn block_source(url: &str) -> Result<RpcClient> {
    let (host, port) =
        url.trim_start_matches("http://").trim_end_matches('/').split_once(':').context("no port")?;
    Ok(RpcClient::new(CREDENTIALS, HttpEndpoint::for_host(host.to_owned()).with_port(port.parse()?)))
}

pub fn failed(cause: BlockSourceError) -> anyhow::Error {
    anyhow!("reading the chain: {}", cause.into_inner())
}

pub fn tip(chain: &Control) -> Result<BestBlock> {
    let tip = chain.tip()?;
    Ok(BestBlock::new(tip.hash, tip.height))
}

pub fn block(chain: &Control, height: u32) -> Result<Block> {
    let hash = chain.node(async |node| node.block_hash(height).await)?.context("no such block")?;
    Ok(chain.node(async |node| node.block(hash).await)?)
}

/// Nodes send some transactions twice, or too early, so a refusal is no error.
pub fn broadcast(chain: &Control, tx: &Transaction) -> Result<()> {
    chain.node(async |node| node.broadcast(&[[tx.clone()]]).await)?;
    Ok(())
}

/// Pays a channel's funding output from a coin that is made for the purpose.
pub fn funding(chain: &Control, script_pubkey: ScriptBuf, value_sat: u64) -> Result<Transaction> {
    let anyone = Builder::new().push_opcode(OP_TRUE).into_script();
    let previous_output = OutPoint { txid: Txid::from_byte_array(rand::random()), vout: 0 };
    let coin =
        TxOut { value: Amount::from_sat(value_sat + FUNDING_FEE_SAT), script_pubkey: anyone.to_p2wsh() };
    chain.fund(&[(previous_output, coin)])?;
    Ok(Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output, witness: Witness::from_slice(&[anyone]), ..TxIn::default() }],
        output: vec![TxOut { value: Amount::from_sat(value_sat), script_pubkey }],
    })
}

pub fn confirmed_sat(chain: &Control, script: ScriptBuf) -> Result<u64> {
    let scan = chain.node(async |node| node.scan(&[script]).await)?;
    Ok(scan.coins.iter().map(|coin| coin.value.to_sat()).sum())
}

pub fn is_spent(chain: &Control, outpoint: OutPoint) -> Result<bool> {
    Ok(chain.spenders(&[outpoint])?.iter().any(Option::is_some))
}
