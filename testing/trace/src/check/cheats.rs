//! Whether every output of a revoked commitment that brought more than it cost was taken within three blocks.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;

use super::Evidence;
use super::faults::{Conditions, Timeline};
use super::fees::market_rate;
use super::findings::Findings;
use super::ledger::{ANCHOR_SAT, Chain, MAX_HTLC_SAT, Tx};
use crate::report::{Cheats, Promise};

const BLOCKS_ALLOWED: u32 = 3;
/// What a revoked HTLC adds to a penalty, by BOLT 5's weights.
const HTLC_INPUT_VBYTES: f64 = 105.0;
/// A second stage comes after the first penalty has gone, so its output may need a transaction of its own.
const LONE_PENALTY_VBYTES: f64 = 134.0;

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

/// What was wrong with each channel's penalty, on any chain that stood.
#[derive(Default)]
struct Faults {
    breaches: BTreeMap<u32, String>,
    /// Late only by blocks in which no connected replica need have held the revocation.
    stalled: BTreeSet<u32>,
}

pub fn judge(evidence: &Evidence, findings: &mut Findings) -> Cheats {
    // A penalty that was late stays late when a reorg later wipes the slate.
    let mut faults = Faults::default();
    let mut blocks_max = 0;
    for chain in evidence.ledger.abandoned_chains() {
        blocks_max = judge_chain(evidence, &chain, &mut faults).blocks_max.max(blocks_max);
    }
    let mut cheats = judge_chain(evidence, &evidence.ledger.last_chain(), &mut faults);
    cheats.blocks_max = cheats.blocks_max.max(blocks_max);

    let Faults { breaches, stalled } = faults;
    let decided = cheats.punished.max(breaches.len() as u64);
    findings.examined(Promise::Punished, "cheats", if decided > 0 { cheats.confirmed } else { 0 });
    if !stalled.is_empty() {
        let how =
            "waited over three blocks, since a disk was lost and only absent replicas held the revocation";
        findings.stalled(Promise::Punished, format!("{} penalties {how}", stalled.len()));
    } else if breaches.is_empty() && cheats.punished < cheats.confirmed {
        let open = cheats.confirmed - cheats.punished;
        findings.note(format!("cheats whose three blocks had not passed when the run ended: {open}"));
    }
    for (ch, how) in breaches {
        findings.broken(Promise::Punished, format!("channel {ch}: {how}"));
    }
    cheats
}

/// A block that counts against penalties.
struct Chance<'a> {
    block: usize,
    conditions: &'a Conditions,
    /// What a transaction had to pay to get in, at any time since the block before.
    sat_vb: f64,
}

fn chances<'a>(evidence: &Evidence, timeline: &'a Timeline, chain: &Chain) -> Vec<Chance<'a>> {
    let chance = |block: usize| {
        let (since, t) = (chain.blocks[block.saturating_sub(1)].t, chain.blocks[block].t);
        let changes = evidence.run.feerates.iter().filter(|change| (since..=t).contains(&change.t));
        let going_rate = changes.map(|change| change.sat_vb).fold(market_rate(evidence, since), f64::max);
        Chance { block, conditions: timeline.at(t), sat_vb: going_rate + 1.0 }
    };
    let chances = (0..chain.blocks.len()).filter(|block| !chain.blocks[*block].is_filler).map(chance);
    chances.filter(|chance| chance.conditions.has_majority()).collect()
}

fn judge_chain(evidence: &Evidence, chain: &Chain, faults: &mut Faults) -> Cheats {
    let by_cell: Vec<_> =
        evidence.timelines.cells.iter().map(|timeline| chances(evidence, timeline, chain)).collect();
    let (mut cheats, mut penalties) = (Cheats::default(), BTreeSet::new());
    for (ch, block, tx) in chain.closings() {
        let Some(revoked_at) = evidence.requests.revoked_at.get(&tx.id) else { continue };
        let start = chain.first_after(*revoked_at).max(block + 1);
        let all_chances = &by_cell[evidence.cell_of(ch)];
        let chances = &all_chances[all_chances.partition_point(|chance| chance.block < start)..];
        let mut is_punished = true;
        for (outpoint, sat) in revocable_outputs(chain, tx) {
            let (last, _) = end_of_trail(chain, outpoint, sat);
            let (fate, sat) = follow(chain, outpoint, sat);
            let vbytes = if last == outpoint { HTLC_INPUT_VBYTES } else { LONE_PENALTY_VBYTES };
            let is_worth_it = |chance: &&Chance| sat as f64 > chance.sat_vb * vbytes;
            let missed = match fate {
                Fate::Taken(taken) => &chances[..chances.partition_point(|chance| chance.block < taken)],
                Fate::Unspent | Fate::Lost => chances,
            };
            let due = BLOCKS_ALLOWED as usize - 1;
            let is_late = missed.iter().skip(due).any(|chance| is_worth_it(&chance));
            let how = if let Fate::Taken(_) = fate {
                // One that was rightly left until fees fell says nothing of how prompt the penalty was.
                let blocks = if is_late || missed.len() <= due { missed.len() as u32 + 1 } else { 0 };
                cheats.blocks_max = cheats.blocks_max.max(blocks);
                format!("took {blocks} blocks to punish in full")
            } else {
                cheats.unclaimed_sat += sat;
                is_punished &= !is_late && missed.len() > due;
                let fate = if fate == Fate::Lost { "got away with" } else { "still had unclaimed" };
                format!("{fate} {sat} sat after {} blocks", missed.len())
            };
            let known = || missed.iter().filter(|chance| chance.conditions.majority_holds(*revoked_at));
            if is_late && known().skip(due).any(|chance| is_worth_it(&chance)) {
                faults
                    .breaches
                    .insert(ch, format!("the cheat at height {} {how}", chain.blocks[block].height));
            } else if is_late {
                faults.stalled.insert(ch);
            }

            let penalty = chain.spend_of(&last).map(|spend| spend.tx);
            if let Some(penalty) = penalty.filter(|penalty| penalty.is_ours && penalties.insert(penalty.id)) {
                let in_time = chain.blocks.iter().skip(start).take(BLOCKS_ALLOWED as usize);
                let rate = in_time.map(|block| market_rate(evidence, block.t)).reduce(f64::min);
                cheats.fees_sat += evidence.ledger.fee_of(penalty).unwrap_or_default();
                cheats.least_fees_sat +=
                    (penalty.weight.div_ceil(4) as f64 * rate.unwrap_or_default()) as u64;
            }
        }
        cheats.confirmed += 1;
        cheats.punished += u64::from(is_punished);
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
