//! What our closes paid, against the least that would have confirmed them in time.

use rustc_hash::{FxHashMap, FxHashSet};

use super::Evidence;
use super::closes::Close;
use super::ledger::{ANCHOR_SAT, BLOCK_WEIGHT, Chain};

/// What the chain asks before any `feerate` event.
const STARTING_SAT_VB: f64 = 2.0;
pub const COMMITMENT_SAT_VB: f64 = 2.5;
/// A child with the anchor, one coin and change.
pub const CHILD_WEIGHT: u64 = 720;

/// What other people's traffic pays at `t`.
pub fn market_rate(evidence: &Evidence, t: f64) -> f64 {
    evidence.run.feerates.iter().rfind(|change| change.t <= t).map_or(STARTING_SAT_VB, |change| change.sat_vb)
}

/// For the least, each commitment, most urgent first, goes in the earliest block with room after its request, just
/// over the going rate, with one smallest child.
pub fn paid_and_least(evidence: &Evidence, chain: &Chain, asked: &[Close]) -> (u64, u64) {
    let ledger = &evidence.ledger;
    let windows: FxHashMap<_, _> = asked
        .iter()
        .filter_map(|close| Some((close.confirmed?.1.id, (close.first, close.deadline))))
        .collect();
    let mut commitments: Vec<_> = chain
        .closings()
        .filter(|(_, _, tx)| tx.is_our_commitment())
        .map(|(_, block, tx)| (windows.get(&tx.id).copied().unwrap_or((block, block)), block, tx))
        .collect();
    commitments.sort_by_key(|((_, deadline), ..)| *deadline);

    let rates: Vec<f64> = chain.blocks.iter().map(|block| market_rate(evidence, block.t)).collect();
    let mut room: Vec<u64> =
        chain.blocks.iter().map(|block| if block.is_filler { 0 } else { BLOCK_WEIGHT }).collect();
    let mut children = FxHashSet::default();
    let (mut paid, mut least) = (0, 0);
    for ((first, _), confirmed, tx) in commitments {
        let own_fee = ledger.fee_of(tx).unwrap_or_default();
        paid += own_fee;
        for (anchor, _) in tx.outpoints().filter(|(_, sat)| *sat == ANCHOR_SAT) {
            let child = chain.spend_of(&anchor).map(|spend| spend.tx);
            if let Some(child) = child.filter(|child| child.is_ours && children.insert(child.id)) {
                paid += ledger.fee_of(child).unwrap_or_default();
            }
        }

        let weight = tx.weight + CHILD_WEIGHT;
        let block = (first..room.len()).find(|block| room[*block] >= weight).unwrap_or(confirmed);
        room[block] = room[block].saturating_sub(weight);
        least += own_fee.max((weight.div_ceil(4) as f64 * rates[block]) as u64 + 1);
    }
    (paid, least)
}
