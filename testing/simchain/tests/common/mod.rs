//! Coins that anyone can spend, and transactions with exact fees.
#![allow(dead_code, reason = "each test program uses a part")]

use bitcoin::hashes::Hash;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::{
    Amount, Block, FeeRate, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, Witness,
};
use bitcoin::{absolute, transaction};

pub const COIN_SAT: u64 = 100_000_000;

pub type Coin = (OutPoint, TxOut);

fn open_script() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_TRUE).into_script()
}

pub fn open_output(sat: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sat), script_pubkey: open_script().to_p2wsh() }
}

pub fn coin(number: u32) -> Coin {
    (OutPoint::new(Txid::hash(&number.to_le_bytes()), 0), open_output(COIN_SAT))
}

pub fn output(tx: &Transaction, vout: u32) -> Coin {
    (OutPoint::new(tx.compute_txid(), vout), tx.output[vout as usize].clone())
}

/// Spends `coins` into equal outputs, the first of which takes the remainder.
pub fn split(coins: &[Coin], outputs: u64, fee: u64) -> Transaction {
    let left = coins.iter().map(|(_, output)| output.value.to_sat()).sum::<u64>() - fee;
    let input = |(outpoint, _): &Coin| TxIn {
        previous_output: *outpoint,
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        witness: Witness::from_slice(&[open_script()]),
        ..TxIn::default()
    };
    let share = |index| open_output(left / outputs + if index == 0 { left % outputs } else { 0 });
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: coins.iter().map(input).collect(),
        output: (0..outputs).map(share).collect(),
    }
}

/// One input and one output: 381 weight units, or 96 virtual bytes.
pub fn spend(coin: Coin, fee: u64) -> Transaction {
    split(&[coin], 1, fee)
}

pub fn child(parent: &Transaction, fee: u64) -> Transaction {
    spend(output(parent, 0), fee)
}

pub fn sat_vb(rate: u64) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate * 250)
}

pub fn txids<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Vec<Txid> {
    transactions.into_iter().map(Transaction::compute_txid).collect()
}

pub fn mined(block: &Block) -> Vec<Txid> {
    txids(&block.txdata[1..])
}
