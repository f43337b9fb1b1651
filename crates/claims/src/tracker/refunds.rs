//! Telling the node which of its HTLCs have failed on the chain, so that it can refund them upstream.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use channel::{ChannelName, Commitment, Direction, PaymentHash};
use quorum::{Channel, FailedHtlc, UnclaimedHtlc, Unpaid};

use crate::Command;
use crate::engine::Engine;
use crate::resolver::case::{Case, Fate};
use crate::tracker::deadlines::PROMPT;
use crate::tracker::identify::{Closure, Kind, Output, Role};

/// A refund cannot be taken back, while a reorg could still hand the HTLC to the counterparty. This is the
/// depth that LDK waits for too, and it leaves most of any usual `cltv_expiry_delta` to the claim itself.
const FINAL_DEPTH: u32 = 6;
/// Keeps a tick short when a block makes thousands of closes final.
const CHANNELS_PER_TICK: usize = 256;

#[derive(Default)]
pub(super) struct Refunds {
    /// The channels whose record or outputs have changed.
    changed: BTreeSet<ChannelName>,
    /// The heights at which a spend becomes final.
    waiting: BTreeSet<(u32, ChannelName)>,
}

impl Refunds {
    pub fn reconsider(&mut self, id: ChannelName) {
        self.changed.insert(id);
    }
}

impl Engine {
    /// Depth counts only on a chain that a majority is on.
    pub(super) fn report_refunds(&mut self) {
        let Some(height) = self.tracker.believed_height(self.now) else { return };
        let Refunds { changed, waiting } = &mut self.tracker.refunds;
        changed.extend(waiting.extract_if(..=(height, ChannelName::MAX), |_| true).map(|(_, id)| id));
        let due: Vec<_> = std::iter::from_fn(|| changed.pop_first()).take(CHANNELS_PER_TICK).collect();
        for id in due {
            if let Some(other) = self.other_end(id).map(|other| other.id) {
                [id, other].into_iter().for_each(|end| self.take_other_ends_preimages(end));
            }
            self.report_refunds_of(id, height);
            if self.channels.index.get(id).is_some() {
                self.command(Command::SetRead(id, self.is_read(id)));
                self.report_close(id, height);
            }
        }
    }

    /// Whether the chain can hold no final close or failure of this channel that has not been reported.
    pub(super) fn is_read(&self, id: ChannelName) -> bool {
        let Some(case) = self.channels.cases.get(&id) else {
            return self.channels.index.may_be_funded(id) || self.lacks_funding_output(id);
        };
        self.channels.index.get(id).is_some_and(|record| record.frozen().is_some())
            && case.closure.as_ref().is_some_and(Closure::is_complete)
            && !case.is_unread
            && !case.is_partial
            && !self.channels.stale.contains(&id)
    }

    pub(super) fn report_refunds_of(&mut self, id: ChannelName, height: u32) {
        let Some(record) = self.channels.index.get(id) else { return };
        // Its spends have yet to be searched for preimages. It is reconsidered once they have been.
        if self.channels.stale.contains(&id) {
            return;
        }
        // An output that is not understood may be any HTLC's.
        let case = self.channels.cases.get(&id);
        let close =
            case.zip(case.and_then(|case| case.closure.as_ref()).filter(|closure| closure.is_complete()));
        if let Some((_, Closure { kind: Kind::Foreign, .. })) = close {
            return self.command(Command::FlagMisfunded(id));
        }
        if record.frozen().is_none() {
            return;
        }
        let is_read = self.is_read(id);
        let mut is_final = |confirmed: u32| {
            let final_at = confirmed + FINAL_DEPTH - 1;
            self.tracker.refunds.waiting.extend((height < final_at).then_some((final_at, id)));
            height >= final_at
        };
        if let Some((case, closure)) = close.filter(|(case, _)| is_final(case.spend.height)) {
            let unpaid = unpaid(record, case, closure, is_final);
            return self.command(Command::ReportFinalClose(id, unpaid));
        }
        let mut overdue = overdue(record, is_final);
        overdue.retain(|htlc| case.is_none_or(|case| !case.claimed.contains(&htlc.payment_hash)));
        if is_read && !overdue.is_empty() {
            self.command(Command::ReportOverdue(id, overdue));
        }
    }

    /// An HTLC is left to the operator's other end if that has its preimage. It is then paid, however late it is claimed.
    fn take_other_ends_preimages(&mut self, id: ChannelName) {
        let Some((case, other)) = self.channels.cases.get(&id).zip(self.other_end(id)) else { return };
        let outputs = case.closure.iter().flat_map(|closure| &closure.outputs);
        let unspent =
            BTreeSet::from_iter(outputs.filter_map(|output| match (output.role, fate(case, output)) {
                (Role::Htlc(htlc), Some(Fate::Unspent)) => Some(htlc.payment_hash),
                _ => None,
            }));
        let known = Vec::from_iter(other.preimages().filter(|preimage| unspent.contains(&preimage.hash())));
        self.take_preimages(id, &known);
    }
}

fn fate<'a>(case: &'a Case, output: &Output) -> Option<&'a Fate> {
    case.fates.get(&OutPoint::new(case.spend.txid, output.vout))
}

/// The offered HTLCs that should have failed by now, though no close is final. Any unrevoked commitment may yet confirm.
fn overdue(record: &Channel, mut is_final: impl FnMut(u32) -> bool) -> Vec<UnclaimedHtlc> {
    let mut most = BTreeMap::<_, u64>::new();
    for commitment in record.furthest().into_iter().flat_map(|state| record.unrevoked_commitments(state)) {
        let mut twins = BTreeMap::<_, u64>::new();
        for htlc in commitment.htlcs.iter().filter(|htlc| htlc.direction == Direction::Offered) {
            let name = (htlc.payment_hash, htlc.cltv_expiry);
            let (sat, most) = (twins.entry(name).or_default(), most.entry(name).or_default());
            *sat += htlc.amount_sat();
            *most = (*sat).max(*most);
        }
    }
    let due = most.into_iter().filter(|((_, cltv_expiry), _)| is_final(cltv_expiry + PROMPT));
    due.map(|((payment_hash, cltv_expiry), claimable_sat)| UnclaimedHtlc {
        payment_hash,
        cltv_expiry,
        claimable_sat,
    })
    .collect()
}

/// How many of each hash and expiry we offered, in the commitment that has the most.
fn count_twins<'a>(commitments: impl Iterator<Item = &'a Commitment>) -> BTreeMap<(PaymentHash, u32), usize> {
    let mut most = BTreeMap::new();
    for commitment in commitments {
        let mut twins = BTreeMap::new();
        for htlc in commitment.htlcs.iter().filter(|htlc| htlc.direction == Direction::Offered) {
            let name = (htlc.payment_hash, htlc.cltv_expiry);
            let (count, most) = (twins.entry(name).or_insert(0), most.entry(name).or_insert(0));
            *count += 1;
            *most = (*count).max(*most);
        }
    }
    most
}

/// The frozen state's offered HTLCs that the counterparty can no longer claim, or that should be ours by now. One
/// whose preimage the close has shown is left out, since it is to be settled upstream.
fn unpaid(record: &Channel, case: &Case, closure: &Closure, mut is_final: impl FnMut(u32) -> bool) -> Unpaid {
    let states = || record.furthest().into_iter();
    let pending = count_twins(states().flat_map(|state| record.unrevoked_commitments(state)));
    let mut listed = count_twins(states().flat_map(|state| state.live_commitments()));
    listed.retain(|(hash, _), _| !case.claimed.contains(hash) && !record.is_claimed(*hash));
    // Twins are told apart by nothing that the chain shows, so they are told together.
    let mut offered: BTreeMap<_, Vec<&Output>> = listed.keys().map(|name| (*name, Vec::new())).collect();
    for output in &closure.outputs {
        if let Role::Htlc(htlc) = output.role
            && htlc.direction == Direction::Offered
        {
            offered.entry((htlc.payment_hash, htlc.cltv_expiry)).and_modify(|twins| twins.push(output));
        }
    }
    let mut unpaid = Unpaid::default();
    for ((payment_hash, cltv_expiry), mut outputs) in offered {
        // The commitment may have paid the peer for any twin that it lacks.
        let is_absent = outputs.len() < listed[&(payment_hash, cltv_expiry)];
        unpaid.absent.extend(
            (is_absent && pending.contains_key(&(payment_hash, cltv_expiry))).then_some(payment_hash),
        );
        // Only we can spend an HTLC that we offered without showing its preimage, which `Case::claimed` would hold.
        outputs.retain(
            |output| !matches!(fate(case, output), Some(Fate::Spent(spend)) if is_final(spend.height)),
        );
        let is_known = |output: &&Output| matches!(fate(case, output), Some(Fate::Unspent | Fate::Spent(_)));
        if outputs.is_empty() {
            unpaid.failed.push(FailedHtlc { payment_hash, cltv_expiry, is_absent });
        } else if outputs.iter().all(is_known)
            && outputs.iter().any(|output| matches!(fate(case, output), Some(Fate::Unspent)))
            && is_final(cltv_expiry + PROMPT)
        {
            let claimable_sat = outputs.iter().map(|output| output.value.to_sat()).sum();
            unpaid.unclaimed.push(UnclaimedHtlc { payment_hash, cltv_expiry, claimable_sat });
        }
    }
    unpaid
}
