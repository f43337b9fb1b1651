//! Choosing a block's transactions and building it.

use bitcoin::block::{Header, Version};
use bitcoin::hashes::Hash;
use bitcoin::merkle_tree::calculate_root;
use bitcoin::{Amount, Block, FeeRate, ScriptBuf, Transaction, TxIn, TxOut, Witness, Wtxid};
use bitcoin::{absolute, script, transaction};

use crate::cluster::{Bid, chunks, clusters};
use crate::ledger::Mined;
use crate::mempool::Mempool;

pub(crate) const SECONDS_PER_BLOCK: u32 = 600;
/// 4,000,000 weight units, less what Core's miner keeps for the header and the coinbase.
pub(crate) const BLOCK_SPACE: u64 = 4_000_000 - 8_000;
const WITNESS_COMMITMENT_TAG: [u8; 4] = [0xaa, 0x21, 0xa9, 0xed];
const WITNESS_RESERVED_VALUE: [u8; 32] = [0; 32];

/// Takes the best-paying chunks that fit and that outbid other people's traffic.
pub(crate) fn select(mempool: &Mempool, background: FeeRate) -> Vec<Mined> {
    let clusters = clusters(mempool.entries());
    let mut offers = Vec::new();
    for (index, cluster) in clusters.iter().enumerate() {
        offers.extend(chunks(cluster).into_iter().map(|chunk| (index, chunk)));
    }
    // Stable, so that ties go to the older cluster and a cluster's chunks stay in order.
    offers.sort_by(|(_, a), (_, b)| b.bid.compare_rate(a.bid));

    let to_beat = Bid { fee: background.to_sat_per_kwu().into(), weight: 1000 };
    let mut skipped = vec![false; clusters.len()];
    let (mut chosen, mut space) = (Vec::new(), i128::from(BLOCK_SPACE));
    for (cluster, chunk) in
        offers.into_iter().take_while(|(_, chunk)| chunk.bid.compare_rate(to_beat).is_gt())
    {
        skipped[cluster] |= chunk.bid.weight > space;
        if !skipped[cluster] {
            space -= chunk.bid.weight;
            chosen.extend(chunk.entries.iter().map(|entry| entry.mined()));
        }
    }
    chosen
}

/// Builds a valid regtest block whose coinbase pays nobody. `serial` tells rival blocks apart.
pub(crate) fn assemble(parent: &Header, height: u32, serial: usize, transactions: &[Mined]) -> Block {
    let candidates = || transactions.iter().map(|mined| &mined.candidate);
    let wtxids = [Wtxid::all_zeros()].into_iter().chain(candidates().map(|candidate| candidate.wtxid));
    let witness_root = calculate_root(wtxids.map(Wtxid::to_raw_hash)).expect("there is a coinbase");
    let commitment = Block::compute_witness_commitment(&witness_root.into(), &WITNESS_RESERVED_VALUE);
    let mut tagged = [0; 36];
    tagged[..4].copy_from_slice(&WITNESS_COMMITMENT_TAG);
    tagged[4..].copy_from_slice(commitment.as_byte_array());
    let coinbase = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            script_sig: script::Builder::new().push_int(height.into()).push_int(serial as i64).into_script(),
            witness: Witness::from_slice(&[WITNESS_RESERVED_VALUE]),
            ..TxIn::default()
        }],
        output: vec![TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(tagged) }],
    };

    let txids = [coinbase.compute_txid()].into_iter().chain(candidates().map(|candidate| candidate.txid));
    let mut header = Header {
        version: Version::NO_SOFT_FORK_SIGNALLING,
        prev_blockhash: parent.block_hash(),
        merkle_root: calculate_root(txids.map(|txid| txid.to_raw_hash()))
            .expect("there is a coinbase")
            .into(),
        time: parent.time + SECONDS_PER_BLOCK,
        bits: parent.bits,
        nonce: 0,
    };
    while header.validate_pow(header.target()).is_err() {
        header.nonce += 1;
    }
    let txdata = [coinbase].into_iter().chain(candidates().map(|candidate| candidate.tx.clone())).collect();
    Block { header, txdata }
}
