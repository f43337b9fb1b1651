//! Money for the fee wallet, out of the simulated chain's thin air.

use anyhow::Result;
use bitcoin::{
    Amount, OutPoint, Script, Transaction, TxIn, TxOut, Txid, absolute::LockTime, hashes::Hash,
    transaction::Version,
};
use claims::Reserve;
use simchain::Control;

/// Gives a cluster that has not started yet the reserve recommended for so many channels.
pub fn endow(chain: &Control, wallet: &Script, channels: u32) -> Result<()> {
    let reserve = Reserve::recommended(channels as usize);
    let payment = payment(wallet, reserve.coins, reserve.coin_sat);
    let txid = payment.compute_txid();
    let coins: Vec<_> = (0..).map(|vout| OutPoint { txid, vout }).zip(payment.output).collect();
    Ok(chain.fund(&coins)?)
}

/// Brings a running cluster's wallet up to that reserve, which takes a block.
pub fn top_up(chain: &Control, wallet: &Script, channels: u32) -> Result<()> {
    let reserve = Reserve::recommended(channels as usize);
    let held_sat: u64 = coins(chain, wallet)?.iter().map(|(_, sat)| sat).sum();
    let missing = reserve.total_sat().saturating_sub(held_sat).div_ceil(reserve.coin_sat);
    if missing > 0 {
        chain.deposit(&payment(wallet, missing as usize, reserve.coin_sat))?;
        chain.mine(1)?;
    }
    Ok(())
}

/// The wallet's confirmed coins, with their values in satoshis.
pub fn coins(chain: &Control, wallet: &Script) -> Result<Vec<(OutPoint, u64)>> {
    let scan = chain.node(async |node| node.scan(&[wallet.to_owned()]).await)?;
    Ok(scan.coins.iter().map(|coin| (coin.outpoint(), coin.value.to_sat())).collect())
}

fn payment(wallet: &Script, coins: usize, coin_sat: u64) -> Transaction {
    let previous_output = OutPoint { txid: Txid::from_byte_array(rand::random()), vout: 0 };
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output, ..TxIn::default() }],
        output: vec![TxOut { value: Amount::from_sat(coin_sat), script_pubkey: wallet.to_owned() }; coins],
    }
}
