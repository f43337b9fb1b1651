//! A channel as of one update.

use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::{
    ChannelName, ChannelParams, Commitment, CounterpartyCommitment, Digest, Direction, Fees, Few,
    HolderCommitment, Htlc, PaymentHash, Revocations, Step,
};

/// A function of the channel's updates alone, so replicas that hold the same digest hold the same state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChannelState {
    pub id: ChannelName,
    pub seq: u64,
    /// The digest of update `seq`.
    pub digest: Digest,
    /// The digest of the update before it.
    pub previous: Digest,
    pub params: Arc<ChannelParams>,
    /// Absent only while a new channel waits for the counterparty's first signature.
    pub holder: Option<Arc<HolderCommitment>>,
    /// Every version of every commitment of theirs that no update has revoked, oldest first.
    pub counterparty: Few<Arc<CounterpartyCommitment>, 2>,
    pub revocations: Revocations,
    pub fees: Fees,
}

/// What a penalty needs to know of an HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PastHtlc {
    pub direction: Direction,
    pub payment_hash: PaymentHash,
    pub cltv_expiry: u32,
}

/// The HTLCs that first appeared in the counterparty's commitment `number`, by update `seq`. Now and then a
/// row lists the older ones of that commitment too.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HistoryRow {
    pub number: u64,
    pub seq: u64,
    pub htlcs: Vec<PastHtlc>,
}

impl ChannelState {
    pub fn holder_number(&self) -> Option<u64> {
        self.holder.as_ref().map(|holder| holder.commitment.number)
    }

    pub fn counterparty_number(&self) -> Option<u64> {
        self.counterparty.last().map(|newest| newest.commitment.number)
    }

    /// Whether the step holds something, and nothing that this state lacks.
    pub fn includes(&self, step: &Step) -> bool {
        let Step { open, holder, counterparty, revocation, own_fees: _ } = step;
        (holder.is_some() || counterparty.is_some() || revocation.is_some())
            && open.as_ref().is_none_or(|params| *params == self.params)
            && holder.as_ref().is_none_or(|ours| {
                self.holder.as_ref().is_some_and(|held| {
                    held.counterparty_signatures == ours.counterparty_signatures
                        && held.commitment.is_same_as(&ours.commitment)
                })
            })
            && counterparty.as_ref().is_none_or(|theirs| {
                self.counterparty
                    .iter()
                    .any(|held| held.point == theirs.point && held.commitment.is_same_as(&theirs.commitment))
            })
            && revocation.is_none_or(|theirs| self.revocations.get(theirs.number) == Some(theirs.secret))
    }

    /// The HTLCs of every commitment that may still be published. One that is in several comes repeatedly.
    pub fn live_htlcs(&self) -> impl Iterator<Item = &Htlc> {
        self.live_commitments().flat_map(|commitment| commitment.htlcs.iter())
    }

    pub fn live_htlc_count(&self) -> usize {
        self.live_commitments().map(|commitment| commitment.htlcs.len()).sum()
    }

    pub fn live_commitments(&self) -> impl Iterator<Item = &Commitment> {
        let ours = self.holder.iter().map(|holder| &holder.commitment);
        ours.chain(self.counterparty.iter().map(|version| &version.commitment))
    }

    /// What the update from `previous` to this state adds to the history, if anything.
    pub fn history_row(&self, previous: Option<&ChannelState>) -> Option<HistoryRow> {
        let newest = &self.counterparty.last()?.commitment;
        let before = previous.and_then(|state| state.counterparty.last());
        let before = before.map_or(&[][..], |version| &version.commitment.htlcs);
        if newest.htlcs.is_empty() || *newest.htlcs == *before {
            return None;
        }
        let mut seen = FxHashSet::with_capacity_and_hasher(before.len() + newest.htlcs.len(), FxBuildHasher);
        seen.extend(before.iter().map(Htlc::past));
        let htlcs: Vec<_> = newest.htlcs.iter().map(Htlc::past).filter(|htlc| seen.insert(*htlc)).collect();
        (!htlcs.is_empty()).then_some(HistoryRow { number: newest.number, seq: self.seq, htlcs })
    }
}
