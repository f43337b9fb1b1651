//! A channel as of one update.

use std::sync::Arc;

use rustc_hash::FxHashSet;

use crate::{
    ChannelName, ChannelParams, Commitment, CounterpartyCommitment, Digest, HolderCommitment, Htlc, PastHtlc,
    Revocations, Signature, Step, added,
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
    pub counterparty: Vec<Arc<CounterpartyCommitment>>,
    pub revocations: Revocations,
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
        let Step { open, holder, counterparty, revocation } = step;
        (holder.is_some() || counterparty.is_some() || revocation.is_some())
            && open.as_ref().is_none_or(|params| *params == self.params)
            && (holder.is_none() || *holder == self.holder)
            && counterparty.as_ref().is_none_or(|theirs| self.counterparty.contains(theirs))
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

    /// Of its encoding.
    pub fn estimated_bytes(&self) -> u64 {
        const BARE_BYTES: usize = 1000;
        const HTLC_BYTES: usize = 45;
        let signatures = self.holder.as_ref().map_or(0, |holder| holder.commitment.htlcs.len());
        (BARE_BYTES + self.live_htlc_count() * HTLC_BYTES + signatures * size_of::<Signature>()) as u64
    }

    /// What the update from `previous` to this state adds to the history, if anything.
    pub fn history_row(&self, previous: Option<&ChannelState>) -> Option<HistoryRow> {
        let newest = &self.counterparty.last()?.commitment;
        let before = previous.and_then(|state| state.counterparty.last());
        let before = before.map_or(&[][..], |version| &version.commitment.htlcs);
        let mut htlcs: Vec<_> = added(before, &newest.htlcs).iter().map(Htlc::past).collect();
        // Another amount makes no new script.
        if let [only] = htlcs[..] {
            htlcs.retain(|_| before.iter().all(|old| old.past() != only));
        } else if !htlcs.is_empty() {
            let mut seen: FxHashSet<_> = before.iter().map(Htlc::past).collect();
            htlcs.retain(|htlc| seen.insert(*htlc));
        }
        (!htlcs.is_empty()).then_some(HistoryRow { number: newest.number, seq: self.seq, htlcs })
    }
}

/// At rest both sides have the same HTLCs, which are then held once.
pub(crate) fn share_htlcs(ours: Option<&HolderCommitment>, theirs: Option<&mut Arc<CounterpartyCommitment>>) {
    if let (Some(ours), Some(theirs)) = (ours, theirs)
        && !Arc::ptr_eq(&ours.commitment.htlcs, &theirs.commitment.htlcs)
        && ours.commitment.htlcs == theirs.commitment.htlcs
    {
        Arc::make_mut(theirs).commitment.htlcs = ours.commitment.htlcs.clone();
    }
}
