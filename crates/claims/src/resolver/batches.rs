//! Which of a closed channel's outputs share a transaction.
//!
//! [`batches`] is a pure function of the outputs, the going rate and the [`Spends`] that have been seen, so replicas
//! that have seen the same make the same transactions.
//!
//! - Outputs share a transaction only with others that are as well worth their fee, so that none pays for another.
//! - Those that one rival spends go together, so that their budgets can outbid it together.
//! - Those that we sent together stay together, since regrouping them would mean replacing our own transaction.
//! - Once such a batch has been attacked, it is divided. Otherwise the peer could void it again in every block, at
//!   the price of one output.
//! - A few revoked outputs that are too small for a penalty of their own go with our balance, which is in no danger.
//! - With a short fee wallet, the HTLCs that have a reservation go apart from the rest.
//! - So do the HTLCs in their last chance, if the plan finds too few coins for those that can wait to go with them.

mod riders;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, Txid, Weight};
use policy::HtlcBatch;
use signer::onchain::Swept;

use crate::plan::ledger::RatesByOutput;
use crate::plan::market::fee_at;
use crate::resolver::budget::{OVERHEAD_WEIGHT, WHOLE, less};
use crate::resolver::claim::Claim;
use crate::tracker::deadlines::PREIMAGE_MARGIN;

/// A quarter of the largest standard transaction, so that little has to be signed again when the counterparty takes
/// one of the inputs.
const SWEEP_SPAN: u32 = 240;
/// Our own HTLC transactions are paid for by fee coins, and this many take only a few.
const HTLC_TRANSACTION_SPAN: u32 = 60;
/// Half of the outputs of a full commitment, which is the most that keeps our answer to one rival standard.
const RIVAL_SPAN: u32 = 485;
/// Dividing twice leaves each output of the largest batch alone, in time for a penalty's third block.
const MAX_PARTS: u64 = 16;
const _: () = assert!(MAX_PARTS * MAX_PARTS >= SWEEP_SPAN as u64);

/// An unspent output that we can claim now.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claimable {
    pub swept: Swept,
    pub path: Path,
    /// The index of the commitment's output that it is, or comes from.
    pub position: u32,
    /// What it adds to our transactions, a later sweep included.
    pub weight: Weight,
    /// The height by which its claim should confirm.
    pub deadline: u32,
    /// If the counterparty can also take it: the height by which its claim must confirm.
    pub due: Option<u32>,
}

/// How an output is claimed. Only those with the same path can share a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Path {
    Balance,
    /// It goes alone, so that no race for an HTLC holds it up.
    CheatersBalance,
    RevokedHtlc,
    /// What the cheater cannot spend: our balance, and the HTLCs that it cannot time out yet.
    Locked,
    /// The delayed output of either side's HTLC transaction.
    SecondStage,
    /// An HTLC of their commitment.
    ByPreimage,
    ByTimeout,
    /// Ours are signed for their lock times, so only equal ones merge. That of an HTLC-success is zero.
    HtlcTransaction {
        lock_time: u32,
    },
}

/// The unconfirmed transactions that have been seen to spend a channel's outputs.
#[derive(Default)]
pub(crate) struct Spends {
    /// The last transaction of ours on each.
    ours: BTreeMap<OutPoint, Arc<SentBatch>>,
    /// What this replica's node held when it was last asked.
    rivals: BTreeMap<OutPoint, Txid>,
    /// The height at which the HTLCs in their last chance go alone, unless they have been sent with others.
    pub last_go_alone_at: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct SentBatch {
    /// In order.
    outpoints: Vec<OutPoint>,
    fee: Amount,
    /// Miners may hold this one, whatever our node has shown since.
    highest_fee: Amount,
    setback: Option<Setback>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Setback {
    Evicted,
    /// A block took less than it paid, so miners may hold a rival that our nodes do not.
    PassedOver,
}

impl Spends {
    /// Returns whether that is a new batch.
    pub fn record_ours(&mut self, mut outpoints: Vec<OutPoint>, fee: Amount) -> bool {
        outpoints.sort_unstable();
        let known = outpoints.first().and_then(|first| self.ours.get(first));
        let known = known.filter(|known| known.outpoints == outpoints);
        let (is_new, setback) = (known.is_none(), known.and_then(|known| known.setback));
        let highest_fee = known.map_or(fee, |known| known.highest_fee.max(fee));
        let batch = Arc::new(SentBatch { outpoints, fee, highest_fee, setback });
        let mut had_rival = false;
        for outpoint in &batch.outpoints {
            had_rival |= self.rivals.remove(outpoint).is_some();
            self.ours.insert(*outpoint, batch.clone());
        }
        is_new || had_rival
    }

    /// What our transactions offer for each of `claims`, however their outputs have been regrouped. A batch counts
    /// once, for the richest of its parts, until one of its outputs is sent anew or is no longer claimed.
    pub fn offered_for(&self, claims: &[&Claim]) -> Vec<Amount> {
        let mut batches = BTreeMap::new();
        for (place, claim) in claims.iter().enumerate() {
            for batch in claim.outpoints.iter().filter_map(|outpoint| self.ours.get(outpoint)) {
                let part = (claim.stake.value(), place);
                let (_, outputs, richest) = batches.entry(Arc::as_ptr(batch)).or_insert((batch, 0, part));
                (*outputs, *richest) = (*outputs + 1, part.max(*richest));
            }
        }
        let mut offered = vec![Amount::ZERO; claims.len()];
        for (batch, outputs, (_, place)) in batches.into_values() {
            if outputs == batch.outpoints.len() {
                offered[place] += batch.highest_fee;
            }
        }
        offered
    }

    pub fn has_ours_on(&self, outpoint: &OutPoint) -> bool {
        self.ours.contains_key(outpoint)
    }

    /// Whether we have since sent only some of these outputs, so that a transaction on all of them is on its way out.
    pub fn is_superseded(&self, outpoints: &BTreeSet<OutPoint>) -> bool {
        let mut batches = outpoints.iter().filter_map(|outpoint| self.ours.get(outpoint));
        batches.any(|batch| {
            batch.outpoints.len() < outpoints.len()
                && batch.outpoints.iter().all(|sent| outpoints.contains(sent))
        })
    }

    /// Whether setting [`Self::last_go_alone_at`] would regroup these outputs.
    pub fn may_divide(&self, outpoints: &[OutPoint], height: u32) -> bool {
        self.last_go_alone_at != Some(height)
            && outpoints.iter().all(|at| !self.ours.contains_key(at) && !self.rivals.contains_key(at))
    }

    /// Returns whether that is news.
    pub fn record_rival(&mut self, outpoint: OutPoint, rival: Option<Txid>) -> bool {
        let Some(rival) = rival else { return self.rivals.remove(&outpoint).is_some() };
        self.record_setback(outpoint, Setback::Evicted) | (self.rivals.insert(outpoint, rival) != Some(rival))
    }

    /// For the batch that has this output. Returns whether that is news.
    pub fn record_passed_over(&mut self, outpoint: OutPoint) -> bool {
        self.record_setback(outpoint, Setback::PassedOver)
    }

    fn record_setback(&mut self, outpoint: OutPoint, setback: Setback) -> bool {
        let batch = self.ours.get(&outpoint).filter(|batch| batch.setback != Some(setback)).cloned();
        let Some(batch) = batch else { return false };
        let marked = Arc::new(SentBatch { setback: Some(setback), ..SentBatch::clone(&batch) });
        for held in self.ours.values_mut().filter(|held| Arc::ptr_eq(held, &batch)) {
            *held = marked.clone();
        }
        true
    }
}

/// What an output brings, against what its input costs at the going rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Ample,
    /// It pays the going rate, but not a penalty's premium.
    Thin,
    /// It waits for lower fees.
    TooLittle,
}

impl Path {
    /// Locked outputs save a transaction by going with the revoked HTLCs, but only if they could pay to leave again.
    fn shared_at(self, worth: Worth) -> Self {
        if self == Self::Locked && worth == Worth::Ample { Self::RevokedHtlc } else { self }
    }
}

/// What keeps some outputs together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Bond {
    /// They are of a size, and lie near each other in the commitment.
    Alike {
        size_class: u32,
        span: u32,
    },
    /// A batch is known by its first output and its length.
    Sent(OutPoint, usize),
    Rival {
        txid: Txid,
        span: u32,
    },
}

type Group = (Path, Worth, Bond);

pub(crate) fn size_class(value: Amount) -> u32 {
    HtlcBatch::size_class(value.to_sat())
}

struct Grouping<'a> {
    spends: &'a Spends,
    rate: FeeRate,
    height: u32,
    is_penalty: bool,
}

/// The outputs of each transaction. `mined` are the channel's outputs that blocks have spent.
pub(crate) fn batches(
    outputs: &[Claimable],
    spends: &Spends,
    mined: &BTreeSet<OutPoint>,
    (rate, height): (FeeRate, u32),
    is_penalty: bool,
    reserved: Option<&RatesByOutput>,
) -> Vec<Vec<Claimable>> {
    let grouping = Grouping { spends, rate, height, is_penalty };
    let mut groups: BTreeMap<Group, Vec<Claimable>> = BTreeMap::new();
    for output in outputs {
        let worth = grouping.worth(output);
        groups
            .entry((output.path.shared_at(worth), worth, grouping.bond(output, worth)))
            .or_default()
            .push(*output);
    }
    let attacked = groups.extract_if(.., |(.., bond), members| {
        matches!(bond, Bond::Sent(..)) && grouping.was_attacked(members, mined)
    });
    let mut batches: Vec<_> = attacked.flat_map(|(_, members)| grouping.divide(members)).collect();
    grouping.add_riders(&mut groups);
    grouping.add_newcomers(&mut groups);
    for ((.., bond), mut members) in groups {
        if spends.last_go_alone_at == Some(height) && matches!(bond, Bond::Alike { .. }) {
            batches.push(members.extract_if(.., |output| grouping.is_last_chance(output)).collect());
        }
        batches.push(members);
    }
    batches.retain(|batch| !batch.is_empty());
    if let Some(rates) = reserved {
        batches = batches.into_iter().flat_map(|batch| by_reservation(batch, rates)).collect();
    }
    grouping.carry_with_our_balance(&mut batches, mined);
    batches.iter_mut().for_each(|batch| batch.sort_by_key(|output| output.position));
    batches
}

/// Sent whole, a batch that the wallet can pay only a part of would take every coin and never confirm.
fn by_reservation(batch: Vec<Claimable>, rates: &RatesByOutput) -> impl Iterator<Item = Vec<Claimable>> {
    let (reserved, rest): (Vec<_>, _) =
        batch.into_iter().partition(|output| rates.contains_key(&output.position));
    [reserved, rest].into_iter().filter(|part| !part.is_empty())
}

fn value(outputs: &[Claimable]) -> Amount {
    outputs.iter().map(|output| output.swept.value).sum()
}

fn weight(outputs: &[Claimable]) -> Weight {
    OVERHEAD_WEIGHT + outputs.iter().map(|output| output.weight).sum()
}

impl Grouping<'_> {
    /// A penalty opens at twice the going rate, and no other claim opens higher.
    fn opening_fee(&self, weight: Weight) -> Amount {
        fee_at(self.rate, weight) * 2
    }

    fn is_last_chance(&self, output: &Claimable) -> bool {
        output.path == Path::HtlcTransaction { lock_time: 0 }
            && output.due.is_some_and(|due| due + PREIMAGE_MARGIN <= self.height + 1)
    }

    fn worth(&self, output: &Claimable) -> Worth {
        if output.swept.value <= fee_at(self.rate, output.weight) {
            Worth::TooLittle
        } else if self.is_penalty && output.swept.value * WHOLE / 100 < self.opening_fee(output.weight) {
            Worth::Thin
        } else {
            Worth::Ample
        }
    }

    fn bond(&self, output: &Claimable, worth: Worth) -> Bond {
        let outpoint = &output.swept.outpoint;
        match (self.spends.rivals.get(outpoint), self.spends.ours.get(outpoint)) {
            (Some(&txid), _) => Bond::Rival { txid, span: output.position / RIVAL_SPAN },
            (None, Some(batch)) => Bond::Sent(batch.outpoints[0], batch.outpoints.len()),
            (None, None) => self.likeness(output, worth),
        }
    }

    fn likeness(&self, output: &Claimable, worth: Worth) -> Bond {
        // A penalty pays little more than the going rate, so the sizes matter only among those that wait. So does a
        // claim by preimage on our commitment, until the peer can pin it.
        let is_by_preimage = output.path == Path::HtlcTransaction { lock_time: 0 }
            && output.due.is_some_and(|due| due + PREIMAGE_MARGIN > self.height);
        let size_class = if (self.is_penalty || is_by_preimage) && worth != Worth::TooLittle {
            0
        } else {
            size_class(output.swept.value)
        };
        let span = if matches!(output.path, Path::HtlcTransaction { .. }) {
            HTLC_TRANSACTION_SPAN
        } else {
            SWEEP_SPAN
        };
        Bond::Alike { size_class, span: output.position / span }
    }

    /// For outputs whose bond is [`Bond::Sent`].
    fn sent(&self, members: &[Claimable]) -> &Arc<SentBatch> {
        &self.spends.ours[&members[0].swept.outpoint]
    }

    /// A rival that goes straight to a miner shows only as an output that has gone while the others are left.
    fn was_attacked(&self, members: &[Claimable], mined: &BTreeSet<OutPoint>) -> bool {
        let batch = self.sent(members);
        let was_taken =
            |outpoint| mined.contains(outpoint) && Arc::ptr_eq(&self.spends.ours[outpoint], batch);
        batch.setback.is_some() || batch.outpoints.iter().any(was_taken)
    }

    /// An output's part follows from its place in the batch, so the parts stay the same while they go out one by one.
    fn divide(&self, members: Vec<Claimable>) -> Vec<Vec<Claimable>> {
        let batch = self.sent(&members);
        let for_whole = |amount: Amount| amount * batch.outpoints.len() as u64 / members.len() as u64;
        let budget = for_whole(value(&members)) * WHOLE / 100;
        // The further transactions may cost a quarter of what the bid leaves, so that the rest can still raise it.
        let spare = less(budget, for_whole(self.opening_fee(weight(&members) - OVERHEAD_WEIGHT))) / 4;
        let affordable = spare.to_sat() / self.opening_fee(OVERHEAD_WEIGHT).to_sat().max(1);
        // While the batch is in our mempool, one part has to replace it, out of what it need not lend or hold back.
        let to_replace =
            if batch.setback == Some(Setback::PassedOver) { batch.fee * 9 / 8 } else { Amount::ZERO };
        let sure = if self.is_penalty { budget * 2 / 3 } else { budget / 2 };
        let able_to_replace = sure.to_sat().checked_div(to_replace.to_sat()).unwrap_or(MAX_PARTS);
        let count = affordable.min(able_to_replace).clamp(1, MAX_PARTS) as usize;

        // Where no even share could replace it, its richest output may.
        let can_replace = |output: &&Claimable| output.swept.value * WHOLE / 100 >= to_replace;
        let richest = members.iter().max_by_key(|output| output.swept.value).filter(can_replace);
        let alone =
            richest.filter(|_| count == 1 && to_replace > Amount::ZERO).map(|output| output.swept.outpoint);
        // No attack reaches the locked outputs once they are by themselves.
        let is_locked = |output: &Claimable| output.path == Path::Locked;
        let locked: Amount =
            members.iter().filter(|output| is_locked(output)).map(|output| output.swept.value).sum();
        let sets_locked_apart = locked * WHOLE / 100 * 2 / 3 >= to_replace;
        let mut parts: BTreeMap<Option<usize>, Vec<Claimable>> = BTreeMap::new();
        for output in members {
            let place = batch.outpoints.partition_point(|sent| *sent < output.swept.outpoint);
            let share =
                if alone == Some(output.swept.outpoint) { 1 } else { place * count / batch.outpoints.len() };
            let part = (!(sets_locked_apart && is_locked(&output))).then_some(share);
            parts.entry(part).or_default().push(output);
        }
        parts.into_values().collect()
    }

    /// Preimages come one at a time, and each would otherwise take a transaction and a fee coin. A batch that has
    /// climbed or outbid a rival takes none, since they would have to match its rate. One in its last chance
    /// takes none that can wait, since another replica may have sent it without them.
    fn add_newcomers(&self, groups: &mut BTreeMap<Group, Vec<Claimable>>) {
        let sent: Vec<_> =
            groups.keys().copied().filter(|(.., bond)| matches!(bond, Bond::Sent(..))).collect();
        for group @ (path, worth, _) in sent {
            let members = &groups[&group];
            let likeness = self.likeness(&members[0], worth);
            let is_cheap =
                self.sent(members).fee <= self.opening_fee(weight(members)).min(value(members) / 2);
            let is_last = |batch: &Vec<Claimable>| batch.iter().any(|output| self.is_last_chance(output));
            if is_cheap
                && members.iter().all(|output| self.likeness(output, worth) == likeness)
                && (!is_last(members) || groups.get(&(path, worth, likeness)).is_some_and(is_last))
                && let Some(newcomers) = groups.remove(&(path, worth, likeness))
            {
                groups.entry(group).or_default().extend(newcomers);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use signer::onchain::Lock;

    use super::*;

    fn outpoint(vout: u32) -> OutPoint {
        OutPoint { txid: Txid::all_zeros(), vout }
    }

    fn revoked(sats: &[u64]) -> Vec<Claimable> {
        let output = |(position, sat): (u32, &u64)| Claimable {
            swept: Swept { outpoint: outpoint(position), value: Amount::from_sat(*sat), lock: Lock::ToLocal },
            path: Path::RevokedHtlc,
            position,
            weight: Weight::from_wu(400),
            deadline: 0,
            due: None,
        };
        (0..).zip(sats).map(output).collect()
    }

    fn grouped(outputs: &[Claimable], spends: &Spends, sat_vb: u32) -> Vec<Vec<u32>> {
        let has_gone = |sent: &&OutPoint| outputs.iter().all(|output| output.swept.outpoint != **sent);
        let mined = spends.ours.keys().filter(has_gone).copied().collect();
        let batches = batches(outputs, spends, &mined, (FeeRate::from_sat_per_vb_u32(sat_vb), 0), true, None);
        let mut places: Vec<Vec<_>> =
            batches.iter().map(|batch| batch.iter().map(|output| output.position).collect()).collect();
        places.sort();
        places
    }

    fn send(spends: &mut Spends, vouts: impl IntoIterator<Item = u32>, fee_sat: u64) {
        spends.record_ours(vouts.into_iter().map(outpoint).collect(), Amount::from_sat(fee_sat));
    }

    #[test]
    fn outputs_go_with_those_that_are_as_well_worth_their_fee() {
        let outputs = revoked(&[400, 9_000, 20_000, 20_000, 900_000, 5_000_000]);
        assert_eq!(grouped(&outputs, &Spends::default(), 1), [[0, 1, 2, 3, 4, 5]]);
        assert_eq!(grouped(&outputs, &Spends::default(), 100), [&[0][..], &[1], &[2, 3], &[4, 5]]);
    }

    #[test]
    fn an_output_that_is_worth_only_its_input_rides_with_a_better_one() {
        assert_eq!(grouped(&revoked(&[11_000, 900_000]), &Spends::default(), 100), [[0, 1]]);
    }

    #[test]
    fn a_rivals_outputs_go_together_and_the_rest_of_the_batch_is_divided() {
        let (outputs, mut spends) = (revoked(&[100_000; 5]), Spends::default());
        send(&mut spends, 0..5, 2_000);
        assert_eq!(grouped(&outputs, &spends, 2), [[0, 1, 2, 3, 4]]);
        [1, 3]
            .into_iter()
            .for_each(|vout| _ = spends.record_rival(outpoint(vout), Some(Txid::hash(b"rival"))));
        assert_eq!(grouped(&outputs, &spends, 2), [&[0][..], &[1, 3], &[2], &[4]]);
    }

    #[test]
    fn the_parts_stay_the_same_while_they_are_sent() {
        let (outputs, mut spends) = (revoked(&[100_000; 100]), Spends::default());
        send(&mut spends, 0..100, 40_000);
        let parts = grouped(&outputs[1..], &spends, 2);
        assert_eq!(parts.len(), 16);
        for part in &parts {
            send(&mut spends, part.clone(), 3_000);
            assert_eq!(grouped(&outputs[1..], &spends, 2), parts);
        }
    }

    #[test]
    fn a_batch_is_divided_no_further_than_one_part_can_replace_it() {
        let (outputs, mut spends) = (revoked(&[100_000; 16]), Spends::default());
        send(&mut spends, 0..16, 300_000);
        spends.record_passed_over(outpoint(0));
        assert_eq!(grouped(&outputs, &spends, 2).len(), 2);
    }

    #[test]
    fn the_richest_output_leaves_a_batch_that_no_half_could_replace() {
        for (sats, fee_sat, parts) in
            [([60_000, 300_000], 150_000, 2), ([20_000, 20_001], 13_400, 2), ([20_000, 20_001], 30_000, 1)]
        {
            let mut spends = Spends::default();
            send(&mut spends, 0..2, fee_sat);
            spends.record_passed_over(outpoint(0));
            assert_eq!(grouped(&revoked(&sats), &spends, 2).len(), parts, "{sats:?}");
        }
    }

    #[test]
    fn a_new_output_joins_a_batch_unless_that_pays_far_over_the_going_rate() {
        for (fee_sat, count) in [(1_000, 1), (50_000, 2)] {
            let mut spends = Spends::default();
            send(&mut spends, 0..2, fee_sat);
            assert_eq!(grouped(&revoked(&[100_000; 3]), &spends, 2).len(), count);
        }
    }
}
