//! Revoked outputs that are worth their inputs, and go with richer ones because they are not worth a transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::OutPoint;
use signer::onchain::{FeeCoin, HtlcClaim, Lock};

use super::{Claimable, Group, Grouping, Path, Setback, Worth, value, weight};
use crate::plan::budget::{OVERHEAD_WEIGHT, WHOLE, just_above};

/// So few outputs that cannot pay for a transaction of their own ride with better ones. More would cost those too much.
const MAX_RIDERS: usize = 8;

impl Grouping<'_> {
    /// Alone, a small output has no room for a rise in fees, and may be unable to outbid a backlog of our own closes.
    pub(super) fn carry_with_our_balance(
        &self,
        batches: &mut Vec<Vec<Claimable>>,
        mined: &BTreeSet<OutPoint>,
    ) {
        let is_balance = |output: &Claimable| self.is_penalty && matches!(output.swept.lock, Lock::ToRemote);
        let Some(balance) = batches.iter().flatten().copied().find(is_balance) else { return };
        let (mut riders, mut kept) = (vec![balance], Vec::new());
        let is_small = |batch: &[Claimable]| value(batch) * WHOLE / 100 < self.opening_fee(weight(batch));
        let may_ride = |output| !is_balance(output) && self.may_ride(output, &balance, mined);
        for batch in batches.iter() {
            if is_small(batch) && riders.len() - 1 + batch.len() <= MAX_RIDERS && batch.iter().all(may_ride) {
                riders.extend(batch);
            } else {
                kept.push(batch.clone());
            }
        }
        if riders.len() == 1 || is_small(&riders) {
            return;
        }
        let host = kept.iter().position(|batch| batch.iter().any(is_balance)).expect("it does not ride");
        let was_sent = self.spends.ours.contains_key(&balance.swept.outpoint);
        // The other outputs of a divided batch are not put at the mercy of the riders again.
        if kept[host].len() > 1 && was_sent && self.was_attacked(&[balance], mined) {
            kept[host].retain(|output| !is_balance(output));
            kept.push(riders);
        } else {
            kept[host].extend(&riders[1..]);
        }
        *batches = kept;
    }

    fn may_ride(&self, output: &Claimable, balance: &Claimable, mined: &BTreeSet<OutPoint>) -> bool {
        let outpoint = &output.swept.outpoint;
        if self.worth(output) == Worth::TooLittle || self.spends.rivals.contains_key(outpoint) {
            return false;
        }
        let carrier = self.spends.ours.get(&balance.swept.outpoint);
        // A newcomer has to match the rate that is being paid. No input is heavier than an HTLC transaction.
        let is_cheap = carrier.is_none_or(|its| {
            its.fee <= self.opening_fee(OVERHEAD_WEIGHT + HtlcClaim::MAX_WEIGHT * its.outpoints.len() as u64)
        });
        let Some(sent) = self.spends.ours.get(outpoint) else { return is_cheap };
        let went_with_it = carrier.is_some_and(|its| Arc::ptr_eq(its, sent));
        // The cheater can spend an HTLC, and so void the others' ride. One that can pay its way risks that only while
        // it has a block to spare, and none stays with a transaction that miners may hold a rival of.
        let alone = std::slice::from_ref(output);
        let needs_ride = output.deadline > self.height + 1
            || output.swept.value * WHOLE / 100
                < just_above(self.rate, weight(alone) - FeeCoin::INPUT_WEIGHT);
        went_with_it
            && (output.path != Path::RevokedHtlc
                || !self.was_attacked(alone, mined)
                || needs_ride && sent.setback != Some(Setback::PassedOver))
    }

    /// An output may be worth its input and yet not a transaction. It joins only outputs that it would have gone with
    /// at a lower rate, so that it never undoes a division.
    pub(super) fn add_riders(&self, groups: &mut BTreeMap<Group, Vec<Claimable>>) {
        let thin = groups.iter().filter(|((_, worth, _), members)| {
            let is_short = value(members) * WHOLE / 100 < just_above(self.rate, weight(members));
            *worth == Worth::Thin && members.len() <= MAX_RIDERS && is_short
        });
        for group @ (path, _, bond) in Vec::from_iter(thin.map(|(group, _)| *group)) {
            let host = (path.shared_at(Worth::Ample), Worth::Ample, bond);
            if groups.contains_key(&host) {
                let riders = groups.remove(&group).unwrap_or_default();
                groups.entry(host).or_default().extend(riders);
            }
        }
    }
}
