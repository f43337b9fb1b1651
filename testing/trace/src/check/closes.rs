//! Whether closes confirmed by their deadlines, or in order of deadline where they could not all fit.

use std::collections::BTreeMap;

use super::broadcasts::OFFERED_GRACE;
use super::faults::{IN_FLIGHT_MS, Timeline};
use super::findings::Findings;
use super::ledger::{BLOCK_WEIGHT, Chain, Tx};
use super::requests::CloseRequest;
use super::{Evidence, fees};
use crate::report::{Closes, Promise};

/// A commitment with anchors, and what each HTLC adds.
const COMMITMENT_WEIGHT: u64 = 1124;
const HTLC_WEIGHT: u64 = 172;
/// What no miner can be expected to fill of a block, given transactions of up to 167,000 units.
const PACKING_LOSS: u64 = BLOCK_WEIGHT / 20;

/// A close that was asked for. Blocks are given as indices into the chain.
pub struct Close<'a> {
    ch: u32,
    /// The first block after the request.
    pub first: usize,
    /// The last block that would be in time. It may lie past the tip.
    pub deadline: usize,
    pub confirmed: Option<(usize, &'a Tx)>,
    /// How many blocks it waited while any three replicas were connected.
    waited: u32,
    /// It missed its deadline if those blocks count, as they would with no rejoin to wait for.
    is_stalled: bool,
    /// Of the commitment, and of a child if the fee rate called for one.
    weight: u64,
}

impl Close<'_> {
    fn is_late(&self, chain: &Chain) -> bool {
        self.confirmed.map_or(chain.blocks.len(), |(block, _)| block) > self.deadline
    }
}

pub fn judge(evidence: &Evidence, findings: &mut Findings) -> Closes {
    let chain = evidence.ledger.last_chain();
    let counts_in = |timeline| chain.blocks.iter().map(|block| Counts::of(timeline, block)).collect();
    let by_cell: Vec<Vec<Counts>> = evidence.timelines.cells.iter().map(counts_in).collect();
    let mut report = Closes::default();
    let mut closes = Vec::new();
    for (ch, requests) in &evidence.requests.closes {
        let tightest = requests
            .iter()
            .map(|request| measure(evidence, &chain, &by_cell[evidence.cell_of(*ch)], *ch, request));
        let close = tightest.min_by_key(|close| close.deadline).expect("a channel is listed by its request");
        let freezes = || requests.iter().filter_map(|request| Some(request.frozen_at? - request.t));
        report.asked += 1;
        report.frozen += u64::from(freezes().next().is_some());
        report.freeze_ms_max = freezes().fold(report.freeze_ms_max, f64::max);
        if close.confirmed.is_some() {
            report.confirmed += 1;
            report.blocks_max = report.blocks_max.max(close.waited);
        }
        closes.push(close);
    }

    let space = Space::new(evidence, &chain, &by_cell, &closes);
    let mut overfull = BTreeMap::new();
    for close in closes.iter().filter(|close| close.is_late(&chain)) {
        let Close { ch, first, deadline, waited, .. } = *close;
        let fate = if close.confirmed.is_some() { "confirmed" } else { "was still unconfirmed" };
        let late = format!("channel {ch}: the close {fate} after {waited} blocks, past its deadline");
        if !*overfull.entry((first, deadline)).or_insert_with(|| space.is_overfull(first, deadline)) {
            findings.broken(Promise::ClosesInTime, late);
        } else if let Some(height) = space.overtaken_at(close).map(|block| chain.blocks[block].height) {
            findings
                .broken(Promise::ClosesInTime, format!("{late}, and block {height} held less urgent ones"));
        } else {
            report.did_not_fit += 1;
        }
    }
    let stalled = closes.iter().filter(|close| close.is_stalled && !close.is_late(&chain)).count();
    if stalled > 0 {
        let how = "missed their deadlines while a connected majority waited for a rejoin";
        findings.stalled(Promise::ClosesInTime, format!("{stalled} closes {how}"));
    }
    if report.did_not_fit > 0 {
        let how = "could not fit in the blocks before their deadlines, and waited in order of deadline";
        findings.note(format!("{} closes {how}", report.did_not_fit));
    }
    findings.examined(Promise::ClosesInTime, "closes confirmed", report.confirmed);
    judge_expired_htlcs(evidence, &chain, &by_cell, findings);
    (report.fees_sat, report.least_fees_sat) = fees::paid_and_least(evidence, &chain, &closes);
    report
}

/// Whether a block counts against a close that the cluster has taken, or has only been asked for.
#[derive(Clone, Copy)]
struct Counts {
    once_taken: bool,
    before_taken: bool,
    /// The same two, whether or not the majority had to rejoin.
    has_majority: bool,
    client_has_majority: bool,
}

impl Counts {
    fn of(timeline: &Timeline, block: &super::ledger::Block) -> Self {
        let conditions = timeline.at(block.t);
        Self {
            once_taken: !block.is_filler && conditions.must_close(),
            before_taken: !block.is_filler && conditions.must_take_requests(),
            has_majority: !block.is_filler && conditions.has_majority(),
            client_has_majority: conditions.client_has_majority(),
        }
    }
}

fn measure<'a>(
    evidence: &Evidence,
    chain: &Chain<'a>,
    counts: &[Counts],
    ch: u32,
    request: &CloseRequest,
) -> Close<'a> {
    let first = chain.first_after(request.t);
    let taken = request.frozen_at.map_or(usize::MAX, |t| chain.first_after(t));
    let counted = || {
        (first..).filter(|block| {
            counts
                .get(*block)
                .is_none_or(|counts| if *block < taken { counts.before_taken } else { counts.once_taken })
        })
    };
    let confirmed =
        chain.spend_of(&evidence.ledger.channels[&ch].funding).map(|spend| (spend.block, spend.tx));
    let end = confirmed.map_or(chain.blocks.len(), |(block, _)| block + 1);
    let deadline = counted().take(request.within as usize).last().unwrap_or(first);

    let htlcs = evidence.requests.histories[&ch].current.map_or(0, |stake| u64::from(stake.htlcs));
    let sent = evidence.ledger.closings_of(ch).next();
    let weight = sent.map_or(COMMITMENT_WEIGHT + HTLC_WEIGHT * htlcs, |tx| tx.weight);
    let market = chain.blocks.get(deadline).map_or(0.0, |block| fees::market_rate(evidence, block.t));
    let weight = weight + if market >= fees::COMMITMENT_SAT_VB { fees::CHILD_WEIGHT } else { 0 };
    let had_majority = |block: &usize| {
        counts[*block].has_majority && (*block >= taken || counts[*block].client_has_majority)
    };
    let waited = (first..end).filter(had_majority).count() as u32;
    let is_stalled = waited + u32::from(confirmed.is_none()) > request.within;
    Close { ch, first, deadline, confirmed, waited, is_stalled, weight }
}

/// The demand for block space, and how it was met.
struct Space {
    /// For each block, what was left after penalties and the counterparty's transactions.
    room: Vec<u64>,
    /// The weight of the closes with each first block and deadline.
    demand: BTreeMap<(usize, usize), u64>,
    /// The weight of the closes confirmed in each block with each deadline.
    served: BTreeMap<(usize, usize), u64>,
}

impl Space {
    fn new(evidence: &Evidence, chain: &Chain, by_cell: &[Vec<Counts>], closes: &[Close]) -> Self {
        let counts = |block: usize| by_cell.iter().any(|counts| counts[block].once_taken);
        let room =
            (0..chain.blocks.len()).map(|block| if counts(block) { BLOCK_WEIGHT - PACKING_LOSS } else { 0 });
        let mut space = Self { room: room.collect(), demand: BTreeMap::new(), served: BTreeMap::new() };
        for (block, tx) in &chain.confirmed {
            let is_penalty =
                tx.inputs.iter().any(|input| evidence.requests.revoked_at.contains_key(&input.spends.txid));
            if is_penalty || !tx.is_ours {
                space.room[*block] = space.room[*block].saturating_sub(tx.weight);
            }
        }
        for close in closes.iter().filter(|close| close.confirmed.is_none_or(|(_, tx)| tx.is_ours)) {
            *space.demand.entry((close.first, close.deadline)).or_default() += close.weight;
            if let Some((block, _)) = close.confirmed {
                *space.served.entry((block, close.deadline)).or_default() += close.weight;
            }
        }
        space
    }

    /// Whether some run of blocks that ends at `deadline` and includes `first` had more due than it holds.
    fn is_overfull(&self, first: usize, deadline: usize) -> bool {
        self.demand.keys().map(|(start, _)| *start).filter(|start| *start <= first).any(|start| {
            let due = self.demand.range((start, 0)..).filter(|((_, due), _)| *due <= deadline);
            due.map(|(_, weight)| weight).sum::<u64>() > self.room[start..=deadline].iter().sum()
        })
    }

    /// A block that `close` waited through, in which later deadlines took more than the leftover space.
    fn overtaken_at(&self, close: &Close) -> Option<usize> {
        (close.first..close.confirmed.map_or(self.room.len(), |(block, _)| block)).find(|block| {
            let later = self.served.range((*block, close.deadline + 1)..(*block + 1, 0));
            later.map(|(_, weight)| weight).sum::<u64>() > PACKING_LOSS
        })
    }
}

/// An HTLC that we offered and that has expired must make us close with no request.
fn judge_expired_htlcs(evidence: &Evidence, chain: &Chain, by_cell: &[Vec<Counts>], findings: &mut Findings) {
    let lasts: Vec<_> =
        by_cell.iter().map(|counts| counts.iter().rposition(|counts| counts.once_taken)).collect();
    let mut expired = 0;
    for (ch, history) in &evidence.requests.histories {
        let Some(expiry) = history.current.and_then(|stake| stake.offered_expiry) else { continue };
        let due = chain.blocks.partition_point(|block| block.height < expiry.saturating_add(OFFERED_GRACE));
        let Some(due) = chain.blocks.get(due) else { continue };
        let Some(last) = lasts[evidence.cell_of(*ch)].map(|last| chain.blocks[last]) else { continue };
        let timeline = evidence.timeline_of(*ch);
        let able_since = timeline.at(last.t).since;
        if evidence.ledger.closings.contains_key(ch) {
            let we_closed = evidence.ledger.closings_of(*ch).next().is_some_and(Tx::is_our_commitment);
            expired += u64::from(we_closed && !evidence.requests.asked_at.contains_key(ch));
        } else if last.t - due.t.max(history.saved_at).max(able_since) > IN_FLIGHT_MS
            && !timeline.awaits_proof(last.t - IN_FLIGHT_MS)
        {
            let how = format!(
                "channel {ch}: an HTLC that we offered expired at height {expiry}, and we never closed"
            );
            findings.broken(Promise::ClosesInTime, how);
        }
    }
    findings.examined(Promise::ClosesInTime, "closed for an expired HTLC", expired);
}
