//! What became of the HTLCs that we offered on a closed channel, and what its tombstone keeps.
//!
//! The chain decides an HTLC that has an output: it is paid if the channel's own close shows the preimage, and else it
//! fails once we have taken it back. One that the close lacks yields to any preimage of the node's, since the peer may
//! have been paid in the commitment itself.

use std::collections::BTreeSet;

use channel::{Direction, PaymentHash, Point, Preimage};
use rustc_hash::FxHashSet;

use crate::{Channel, Fact, FailedHtlc};

impl Channel {
    /// The stored failures that stand, in order.
    pub fn failed_htlcs(&self) -> Vec<FailedHtlc> {
        let stored = |fact: &Fact| if let Fact::Failed(htlc) = fact { Some(*htlc) } else { None };
        let mut failed = Vec::from_iter(self.facts.iter().filter_map(stored));
        if !failed.is_empty() {
            let known = FxHashSet::from_iter(self.preimages().map(|preimage| preimage.hash()));
            failed.retain(|htlc| match htlc.is_absent {
                true => !known.contains(&htlc.payment_hash),
                false => self.facts.binary_search(&Fact::Claimed(htlc.payment_hash)).is_err(),
            });
        }
        failed
    }

    /// Whether the channel's own close has shown the preimage, for an HTLC that we offered.
    pub fn is_claimed(&self, hash: PaymentHash) -> bool {
        [Fact::Claimed(hash), Fact::PartlyPaid(hash)]
            .iter()
            .any(|fact| self.facts.binary_search(fact).is_ok())
    }

    /// The facts that say so. They name no expiry, so the claim of one part must not void another's failure.
    pub fn claims_of(&self, hashes: impl Iterator<Item = PaymentHash>) -> Vec<Fact> {
        let parts =
            BTreeSet::from_iter(self.pending_offers().map(|htlc| (htlc.payment_hash, htlc.cltv_expiry)));
        let taken_back = self.taken_back();
        let claim = |hash| {
            let has_other_parts = parts.range((hash, 0)..=(hash, u32::MAX)).nth(1).is_some();
            if has_other_parts && !taken_back.contains(&hash) {
                Fact::PartlyPaid(hash)
            } else {
                Fact::Claimed(hash)
            }
        };
        hashes.map(claim).collect()
    }

    /// The hashes of which we have taken back every HTLC that we offered here.
    pub fn taken_back(&self) -> BTreeSet<PaymentHash> {
        let failed = self.failed_htlcs().into_iter().filter(|htlc| !htlc.is_absent);
        let failed = BTreeSet::from_iter(failed.map(|htlc| (htlc.payment_hash, htlc.cltv_expiry)));
        let mut hashes = BTreeSet::from_iter(failed.iter().map(|(hash, _)| *hash));
        // One that only a revoked commitment lists has ended off chain, and the node knows how.
        let state = self.furthest().filter(|_| !failed.is_empty());
        let commitments = state.into_iter().flat_map(|state| self.unrevoked_commitments(state));
        for htlc in commitments.flat_map(|commitment| commitment.htlcs.iter()) {
            if htlc.direction == Direction::Offered
                && !failed.contains(&(htlc.payment_hash, htlc.cltv_expiry))
            {
                hashes.remove(&htlc.payment_hash);
            }
        }
        hashes.retain(|hash| self.facts.binary_search(&Fact::PartlyPaid(*hash)).is_err());
        hashes
    }

    /// The preimages that the node is shown on this channel. One that a received HTLC needs is never hidden.
    pub fn shown_preimages(&self) -> impl Iterator<Item = Preimage> {
        let mut hidden = self.taken_back();
        let state = self.furthest().filter(|_| !hidden.is_empty());
        let commitments = state.into_iter().flat_map(|state| self.unrevoked_commitments(state));
        for htlc in commitments.flat_map(|commitment| commitment.htlcs.iter()) {
            if htlc.direction == Direction::Received {
                hidden.remove(&htlc.payment_hash);
            }
        }
        self.preimages().filter(move |preimage| hidden.is_empty() || !hidden.contains(&preimage.hash()))
    }

    /// For a copy that goes to a client.
    pub fn keep_only_shown_preimages(&mut self) {
        let shown = Vec::from_iter(self.shown_preimages());
        self.facts
            .retain(|fact| fact.preimage().is_none_or(|preimage| shown.binary_search(&preimage).is_ok()));
    }

    /// The number of our commitment in the frozen state, also once that is pruned.
    pub fn frozen_number(&self) -> Option<u64> {
        let kept = || self.kept_ending()?.0.checked_sub(1);
        self.frozen().map_or_else(kept, |(state, _)| state.holder_number())
    }

    pub fn payment_basepoint(&self) -> Option<Point> {
        let named = self.states().next().map(|state| state.params.holder.keys.payment);
        named.or_else(|| Some(self.kept_ending()?.1))
    }

    fn kept_ending(&self) -> Option<(u64, Point)> {
        self.facts.iter().rev().find_map(|fact| match *fact {
            Fact::Ending { holder_count, payment } => Some((holder_count, payment)),
            _ => None,
        })
    }

    /// What the tombstone of two records keeps. Either may lack a failure that outranks its preimage.
    pub(crate) fn lasting_facts_with(&self, other: &Self) -> Vec<Fact> {
        let mut lasting = [self.ending(), other.ending()].concat();
        for mut record in [self.clone(), other.clone()] {
            record.add_facts(&lasting);
            let failed = BTreeSet::from_iter(record.failed_htlcs().iter().map(|htlc| htlc.payment_hash));
            for preimage in record.paid_preimages() {
                lasting.push(Fact::Preimage(preimage));
                lasting.extend(failed.get(&preimage.hash()).copied().map(Fact::PartlyPaid));
            }
        }
        lasting
    }

    fn ending(&self) -> Vec<Fact> {
        let lasts = |fact: &Fact| {
            matches!(fact, Fact::Failed(_) | Fact::Claimed(_) | Fact::PartlyPaid(_) | Fact::Ending { .. })
        };
        let ending = self.frozen().map(|(state, _)| Fact::Ending {
            holder_count: state.holder_number().map_or(0, |number| number.saturating_add(1)),
            payment: state.params.holder.keys.payment,
        });
        self.facts.iter().copied().filter(lasts).chain(ending).collect()
    }

    /// The preimages of the HTLCs that we offered, without which they would read as failed.
    /// Until it is frozen, one whose HTLC this record has missed may be among them.
    fn paid_preimages(&self) -> Vec<Preimage> {
        let htlcs = self.states().flat_map(|state| state.live_htlcs());
        let offered = htlcs.filter(|htlc| htlc.direction == Direction::Offered);
        let (offered, live) =
            (FxHashSet::from_iter(offered.map(|htlc| htlc.payment_hash)), self.live_hashes());
        let may_have_missed = self.frozen().is_none() || self.is_outdated();
        let taken_back = self.taken_back();
        let is_paid = |hash| {
            !taken_back.contains(&hash)
                && (offered.contains(&hash) || (may_have_missed && !live.contains(&hash)))
        };
        self.preimages().filter(|preimage| is_paid(preimage.hash())).collect()
    }
}
