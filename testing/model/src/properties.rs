//! What must hold in every state.

use crate::record::{Record, Update};
use crate::state::{REPLICAS, State};
use crate::{Bounds, Rules};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Property {
    /// A writer that is fenced or removed saves and closes nothing.
    OneWriter,
    /// One node's takeover fences no other's writer.
    NodesApart,
    /// No certificate names a state whose secret is out, or ever comes out.
    NeverRevoked,
    /// Every freeze ends alike: at one state, or at none.
    OneFrozenState,
    /// No secret comes out for a state whose successor no signer passed.
    NoUncheckedSecret,
    NoInvalidFreeze,
    /// Three seals that show a choice only by name also show its state.
    NamedStateIsFound,
    /// Writers, replicas and certificates all agree on the update saved at each `seq`.
    OneUpdatePerSeq,
    /// Some disk holds the newest saved update, and any three trusted replicas would show it.
    SavedNeverLost,
    /// No earlier writer's update that a read did not show is saved or frozen.
    ReadStaysTrue,
    /// No proof trips a cluster that has lost nothing.
    SoundNeverTrips,
    /// No channel is left to its peer unless an image has served, and three replicas may have forgotten.
    SoundChannelCloses,
    /// A close that waits for a proof is not forgotten.
    HeldCloseIsKept,
    /// No offer is first signed after the HTLC that was to pay for it has been taken back.
    ForwardIsBacked,
    /// No HTLC that the peer was paid for is told as failed.
    PaidNeverFails,
    /// No HTLC is told both as paid and as failed.
    OneOutcome,
    /// Whatever has run in their place, the cluster can go on once the real disks are back.
    RealDisksResume,
    /// A replica that answers and does not drain keeps its slot, and no earlier process wins that back.
    HolderKeepsSlot,
    /// Whatever the map says, three trusted replicas are left once the silent ones wake.
    ThreeTrustedReturn,
    /// With no fault, moves take one replica out of service at a time.
    DrainCostsOne,
    /// No map can use up a slot's generations.
    CanMoveAgain,
}

impl State {
    /// A writer has opened the secret, the signatures and the receipt, or a look has settled the tail.
    pub fn note_saved(&mut self, update: Update) {
        let seq = usize::from(update.seq());
        if !update.is_valid() {
            self.broken = Some(Property::NoUncheckedSecret);
        } else if update.seq() <= self.newest_saved && self.saved[seq] != update {
            self.broken = Some(Property::OneUpdatePerSeq);
        }
        self.saved[seq] = update;
        self.newest_saved = self.newest_saved.max(update.seq());
    }

    /// Three votes exist, whether or not anyone puts them together.
    pub fn note_certified(&mut self, update: Update) {
        if self.frozen.replace(update).is_some_and(|other| other != update) {
            self.broken = Some(Property::OneFrozenState);
        }
    }

    pub fn broken_property(&self) -> Option<Property> {
        let newest = self.saved[usize::from(self.newest_saved)];
        let is_rival =
            |update: Update| update.seq() <= newest.seq() && update != self.saved[usize::from(update.seq())];
        let held = self.replicas.iter().map(|replica| replica.acceptor.record.saved);
        if self.broken.is_some() {
            self.broken
        } else if self.frozen.is_some_and(|frozen| frozen.seq() < newest.seq()) {
            Some(Property::NeverRevoked)
        } else if self.frozen.is_some_and(|frozen| !frozen.is_valid()) {
            Some(Property::NoInvalidFreeze)
        } else if held.chain(self.frozen).any(is_rival) {
            Some(Property::OneUpdatePerSeq)
        } else if self.saved.into_iter().chain(self.frozen).any(|update| self.was_denied(update)) {
            Some(Property::ReadStaysTrue)
        } else {
            self.is_lost(newest).then_some(Property::SavedNeverLost)
        }
    }

    fn was_denied(&self, update: Update) -> bool {
        self.shown.is_some_and(|(epoch, shown)| update.seq() > shown.seq() && update.origin() < epoch)
    }

    fn is_lost(&self, saved: Update) -> bool {
        let records = self.replicas.map(|replica| replica.acceptor.record.shown(Rules::default()));
        let shows = |view: &Record| view.saved == saved || view.newest() == saved;
        let trusted = |from| (from..REPLICAS).filter(|replica| self.replicas[*replica].rejoining.is_none());
        let hides = |a: usize, b: usize, c: usize| {
            let mut view = records[a];
            view.merge(&records[b]);
            view.merge(&records[c]);
            !shows(&view)
        };
        !records.iter().any(shows)
            || trusted(0).any(|a| trusted(a + 1).any(|b| trusted(b + 1).any(|c| hides(a, b, c))))
    }

    /// Whether this run got everything done. A search that never gets here has proved little.
    pub fn is_complete(&self, bounds: &Bounds) -> bool {
        self.newest_saved == bounds.updates
            && self.frozen.is_some() == (bounds.ballots > 0)
            && self.used.restarts == bounds.restarts
            && self.used.looks == bounds.looks
            && self.shown.is_some() == bounds.has_read
            && self.replicas.iter().all(|replica| replica.rejoining.is_none())
    }
}
