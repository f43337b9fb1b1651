//! Whether every output of every revoked commitment of theirs was taken within three blocks.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;

use super::Evidence;
use super::fees::market_rate;
use super::findings::Findings;
use super::ledger::{ANCHOR_SAT, Chain, MAX_HTLC_SAT, Tx};
use crate::report::{Cheats, Promise};

const BLOCKS_ALLOWED: u32 = 3;

/// What became of one output of a revoked commitment.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    /// By us, in the block with this index.
    Taken(usize),
    Unspent,
    Lost,
}

/// Follows an output through the counterparty's second-stage transaction, if one got there first.
/// Returns its fate and the amount at the end of the trail.
pub fn follow(chain: &Chain, outpoint: OutPoint, sat: u64) -> (Fate, u64) {
    let (outpoint, sat) = end_of_trail(chain, outpoint, sat);
    let fate = match chain.spend_of(&outpoint) {
        None => Fate::Unspent,
        Some(spend) if spend.tx.is_ours => Fate::Taken(spend.block),
        Some(_) => Fate::Lost,
    };
    (fate, sat)
}

fn end_of_trail(chain: &Chain, outpoint: OutPoint, sat: u64) -> (OutPoint, u64) {
    let spend = chain.spend_of(&outpoint);
    // Our signature on a second-stage input binds the output at the same index.
    let second_stage = spend
        .filter(|spend| !spend.tx.is_ours && sat <= MAX_HTLC_SAT)
        .and_then(|spend| spend.tx.outpoints().nth(spend.input));
    second_stage.unwrap_or((outpoint, sat))
}

pub fn judge(evidence: &Evidence, findings: &mut Findings) -> Cheats {
    // A penalty that was late stays late when a reorg later wipes the slate.
    let mut breaches = BTreeMap::new();
    let mut blocks_max = 0;
    for chain in evidence.ledger.abandoned_chains() {
        blocks_max = judge_chain(evidence, &chain, &mut breaches).blocks_max.max(blocks_max);
    }
    let mut cheats = judge_chain(evidence, &evidence.ledger.last_chain(), &mut breaches);
    cheats.blocks_max = cheats.blocks_max.max(blocks_max);

    let decided = cheats.punished.max(breaches.len() as u64);
    findings.examined(Promise::Punished, "cheats", if decided > 0 { cheats.confirmed } else { 0 });
    if breaches.is_empty() && cheats.punished < cheats.confirmed {
        let open = cheats.confirmed - cheats.punished;
        findings.note(format!("cheats whose three blocks had not passed when the run ended: {open}"));
    }
    for (ch, how) in breaches {
        findings.broken(Promise::Punished, format!("channel {ch}: {how}"));
    }
    cheats
}

fn judge_chain(evidence: &Evidence, chain: &Chain, breaches: &mut BTreeMap<u32, String>) -> Cheats {
    // counted[i] is how many of the first i blocks count against a penalty.
    let mut counted = vec![0];
    for (index, block) in chain.blocks.iter().enumerate() {
        counted.push(
            counted[index] + u32::from(!block.is_filler && evidence.timeline.at(block.t).must_punish()),
        );
    }

    let (mut cheats, mut penalties) = (Cheats::default(), BTreeSet::new());
    for (ch, block, tx) in chain.closings() {
        let Some(revoked_at) = evidence.requests.revoked_at.get(&tx.id) else { continue };
        let start = chain.first_after(*revoked_at).max(block + 1);
        let blocks_until = |end: usize| counted[end].saturating_sub(counted[start]);
        let (mut blocks, mut unspent_sat, mut lost_sat) = (0, 0, 0);
        for (outpoint, sat) in revocable_outputs(chain, tx) {
            match follow(chain, outpoint, sat) {
                (Fate::Taken(block), _) => blocks = blocks_until(block + 1).max(blocks),
                (Fate::Unspent, sat) => unspent_sat += sat,
                (Fate::Lost, sat) => lost_sat += sat,
            }
            let penalty = chain.spend_of(&end_of_trail(chain, outpoint, sat).0).map(|spend| spend.tx);
            if let Some(penalty) = penalty.filter(|penalty| penalty.is_ours && penalties.insert(penalty.id)) {
                let in_time = chain.blocks.iter().skip(start).take(BLOCKS_ALLOWED as usize);
                let rate = in_time.map(|block| market_rate(evidence, block.t)).reduce(f64::min);
                cheats.fees_sat += evidence.ledger.fee_of(penalty).unwrap_or_default();
                cheats.least_fees_sat +=
                    (penalty.weight.div_ceil(4) as f64 * rate.unwrap_or_default()) as u64;
            }
        }
        cheats.confirmed += 1;
        cheats.punished += u64::from(unspent_sat + lost_sat == 0);
        cheats.unclaimed_sat += unspent_sat + lost_sat;
        cheats.blocks_max = cheats.blocks_max.max(blocks);

        let passed = blocks_until(chain.blocks.len());
        let how = if unspent_sat > 0 && passed >= BLOCKS_ALLOWED {
            format!("still had {unspent_sat} sat unclaimed after {passed} blocks")
        } else if blocks > BLOCKS_ALLOWED {
            format!("took {blocks} blocks to punish in full")
        } else if lost_sat > 0 && passed >= BLOCKS_ALLOWED {
            format!("got away with {lost_sat} sat")
        } else {
            continue;
        };
        breaches.insert(ch, format!("the cheat at height {} {how}", chain.blocks[block].height));
    }
    cheats
}

/// All outputs but the anchors and our own balance, which is safe without a penalty.
fn revocable_outputs(chain: &Chain, commitment: &Tx) -> Vec<(OutPoint, u64)> {
    let outputs = || commitment.outpoints().filter(|(_, sat)| *sat != ANCHOR_SAT);
    let is_to_remote =
        |outpoint| chain.spend_of(&outpoint).map(|spend| spend.tx.inputs[spend.input].is_to_remote);
    // A script shows only when it is spent. If one of two balances proves to be theirs, the other is ours.
    let balances: Vec<OutPoint> =
        outputs().filter(|(_, sat)| *sat > MAX_HTLC_SAT).map(|(at, _)| at).collect();
    let ours = match *balances.as_slice() {
        [a, b] if is_to_remote(a) == Some(false) && is_to_remote(b).is_none() => Some(b),
        [a, b] if is_to_remote(b) == Some(false) && is_to_remote(a).is_none() => Some(a),
        _ => None,
    };
    outputs().filter(|(at, _)| Some(*at) != ours && is_to_remote(*at) != Some(true)).collect()
}
