//! Choosing a block's transactions and building it.

use bitcoin::block::{Header, Version};
use bitcoin::hashes::Hash;
use bitcoin::merkle_tree::calculate_root;
use bitcoin::{Amount, Block, FeeRate, ScriptBuf, Transaction, TxIn, TxOut, Witness, Wtxid};
use bitcoin::{absolute, script, transaction};

use crate::cluster::{Bid, chunks, clusters};
use crate::ledger::Mined;
use crate::mempool::{Entry, Mempool};

pub(crate) const SECONDS_PER_BLOCK: u32 = 600;
/// 4,000,000 weight units, less what Core's miner keeps for the header and the coinbase.
pub(crate) const BLOCK_SPACE: u64 = 4_000_000 - 8_000;
const WITNESS_COMMITMENT_TAG: [u8; 4] = [0xaa, 0x21, 0xa9, 0xed];
const WITNESS_RESERVED_VALUE: [u8; 32] = [0; 32];

/// What a block's space cost, counting the other people's traffic that fills the rest of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRates {
    pub least: FeeRate,
    /// At 10, 25, 50, 75 and 90% of the weight, cheapest first.
    pub percentiles: [FeeRate; 5],
    pub weight: u64,
}

impl BlockRates {
    /// As in Core, each transaction counts at its own rate, and not at its package's.
    pub(crate) fn of<'a>(entries: impl Iterator<Item = &'a Entry>, background: FeeRate) -> Self {
        let rate = |entry: &Entry| entry.fee.to_sat() * 1000 / entry.candidate.weight;
        let mut parts = Vec::from_iter(entries.map(|entry| (rate(entry), entry.candidate.weight)));
        let used: u64 = parts.iter().map(|(_, weight)| weight).sum();
        parts.push((background.to_sat_per_kwu(), BLOCK_SPACE - used));
        parts.sort_unstable();
        let rate_at = |percent: u64| {
            let mut below = 0;
            let reached = parts.iter().find(|(_, weight)| {
                below += weight;
                below > BLOCK_SPACE * percent / 100
            });
            FeeRate::from_sat_per_kwu(reached.expect("the parts fill the block").0)
        };
        Self { least: rate_at(0), percentiles: [10, 25, 50, 75, 90].map(rate_at), weight: BLOCK_SPACE }
    }
}

/// Takes the best-paying chunks that fit and that outbid other people's traffic.
pub(crate) fn select(mempool: &Mempool, background: FeeRate) -> Vec<&Entry> {
    let clusters = clusters(mempool.entries());
    let mut offers = Vec::new();
    for (index, cluster) in clusters.iter().enumerate() {
        offers.extend(chunks(cluster).into_iter().map(|chunk| (index, chunk)));
    }
    // Stable, so that ties go to the older cluster and a cluster's chunks stay in order.
    offers.sort_by(|(_, a), (_, b)| b.bid.compare_rate(a.bid));

    let to_beat = Bid::from(background);
    let mut skipped = vec![false; clusters.len()];
    let (mut chosen, mut space) = (Vec::new(), i128::from(BLOCK_SPACE));
    for (cluster, chunk) in
        offers.into_iter().take_while(|(_, chunk)| chunk.bid.compare_rate(to_beat).is_gt())
    {
        skipped[cluster] |= chunk.bid.weight > space;
        if !skipped[cluster] {
            space -= chunk.bid.weight;
            chosen.extend(chunk.entries);
        }
    }
    chosen
}

/// Builds a valid regtest block whose coinbase pays nobody. `serial` tells rival blocks apart.
pub(crate) fn assemble(
    parent: &Header,
    height: u32,
    time: u32,
    serial: usize,
    transactions: &[Mined],
) -> Block {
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
        time,
        bits: parent.bits,
        nonce: 0,
    };
    while header.validate_pow(header.target()).is_err() {
        header.nonce += 1;
    }
    let txdata = [coinbase].into_iter().chain(candidates().map(|candidate| candidate.tx.clone())).collect();
    Block { header, txdata }
}
