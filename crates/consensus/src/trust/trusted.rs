//! Whether this replica may vote and sign, and on which records.

use std::{collections::BTreeSet, mem};

use channel::ChannelName;
use quorum::{Condition, Meta, RecordId, Vector, Vouching};

use crate::trust::rejoin_quorum::Lack;

/// As many as one page lists.
const MAX_WANTED: usize = crate::repair::source::PAGE_CHANNELS;

pub(crate) enum Trusted {
    /// The store belongs to no cluster.
    Unborn(Doubt),
    /// It votes on nothing, and has yet to take an incarnation. The one in its vector may be another store's.
    Waiting(Doubt),
    /// It votes on the records that its pages have covered.
    Rejoining(Doubt, Records),
    Everything {
        has_caught_up: bool,
    },
}

/// What is known of a doubted store. None of it is stored, so no copy of the disk can bring it back.
#[derive(Clone, Copy)]
pub(crate) struct Doubt {
    pub evidence: Evidence,
    /// A lost store awaits no real disk, as after the operator's word. That vouches for nothing.
    pub is_replaced: bool,
    /// What the rejoin waits for, if that is more than answers.
    pub lack: Option<Lack>,
    /// The store's vector, if it was trusted when its last process ended.
    pub trusted_under: Vector,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// No witness speaks for the store or against it, so it counts as lost.
    Unwitnessed,
    /// It needs no rejoin if it can claim its mark.
    Exact,
    Unvouched,
    /// It has not been swapped since its replica last voted. It may be lost all the same.
    Vouched(Vouching),
}

#[derive(Default)]
pub(crate) struct Records {
    has_caught_up: bool,
    below: RecordId,
    others: BTreeSet<ChannelName>,
    /// Doubted channels that somebody has asked for.
    wanted: BTreeSet<ChannelName>,
}

impl Doubt {
    fn with(evidence: Evidence) -> Self {
        Self { evidence, is_replaced: false, lack: None, trusted_under: Vector::default() }
    }
}

impl Trusted {
    pub const ALL: Self = Self::Everything { has_caught_up: false };

    /// For a store that has not proved itself at its start.
    pub fn waiting(condition: Condition, meta: &Meta) -> Self {
        let doubt = Doubt::with(match condition {
            Condition::Witnessed => Evidence::Vouched(Vouching::Memory),
            Condition::Exact => Evidence::Exact,
            Condition::Unwitnessed => Evidence::Unwitnessed,
            Condition::Unproven | Condition::Blank => Evidence::Unvouched,
        });
        Self::Waiting(if meta.trusted { Doubt { trusted_under: meta.vector, ..doubt } } else { doubt })
    }

    pub fn doubt(&self) -> Option<Doubt> {
        match self {
            Self::Unborn(doubt) | Self::Waiting(doubt) | Self::Rejoining(doubt, _) => Some(*doubt),
            Self::Everything { .. } => None,
        }
    }

    /// Does nothing to a trusted store.
    pub fn change_doubt(&mut self, change: impl FnOnce(&mut Doubt)) {
        if let Self::Unborn(doubt) | Self::Waiting(doubt) | Self::Rejoining(doubt, _) = self {
            change(doubt);
        }
    }

    /// Moves to a doubted state. A store that was trusted in this run has the process's memory to vouch for it.
    pub fn enter(&mut self, state: impl FnOnce(Doubt) -> Self) {
        *self = state(self.doubt().unwrap_or(Doubt::with(Evidence::Vouched(Vouching::Memory))));
    }

    pub fn has(&self, evidence: Evidence) -> bool {
        self.doubt().is_some_and(|doubt| doubt.evidence == evidence)
    }

    pub fn set_evidence(&mut self, evidence: Evidence) {
        self.change_doubt(|doubt| doubt.evidence = evidence);
    }

    pub fn is_replaced(&self) -> bool {
        self.doubt().is_some_and(|doubt| doubt.is_replaced)
    }

    pub fn lack(&self) -> Option<Lack> {
        self.doubt()?.lack
    }

    pub fn set_lack(&mut self, lack: Option<Lack>) {
        self.change_doubt(|doubt| doubt.lack = lack);
    }

    pub fn has_life(&self) -> bool {
        !matches!(self, Self::Waiting(_))
    }

    pub fn everything(&self) -> bool {
        matches!(self, Self::Everything { .. })
    }

    fn covers(&self, test: impl FnOnce(&Records) -> bool) -> bool {
        match self {
            Self::Unborn(_) | Self::Waiting(_) => false,
            Self::Rejoining(_, records) => test(records),
            Self::Everything { .. } => true,
        }
    }

    /// Any finished page has merged the epochs, so this also says whether the promise is trusted.
    pub fn anything(&self) -> bool {
        self.has_a_page() || self.covers(|records| !records.others.is_empty())
    }

    /// Whether the first page in the order of ids is finished.
    pub fn has_a_page(&self) -> bool {
        self.covers(|records| records.below > RecordId::default())
    }

    pub fn channel(&self, id: ChannelName) -> bool {
        self.covers(|records| RecordId::Channel(id) < records.below || records.others.contains(&id))
    }

    pub fn every_channel(&self) -> bool {
        self.covers(|records| records.below.is_value())
    }

    /// Whether every record before `end` is trusted. `None` is past the last.
    pub fn all_before(&self, end: Option<RecordId>) -> bool {
        self.covers(|records| end.is_some_and(|end| end <= records.below))
    }

    /// It is trusted for every channel, and holds all that was saved before it started.
    pub fn has_caught_up(&self) -> bool {
        matches!(
            self,
            Self::Everything { has_caught_up: true }
                | Self::Rejoining(_, Records { has_caught_up: true, .. })
        )
    }

    pub fn note_caught_up(&mut self) {
        if let Self::Everything { has_caught_up } | Self::Rejoining(_, Records { has_caught_up, .. }) = self {
            *has_caught_up = true;
        }
    }

    /// The first record that the rejoin's pages have not reached.
    pub fn frontier(&self) -> RecordId {
        if let Self::Rejoining(_, records) = self { records.below } else { RecordId::default() }
    }

    pub fn extend_to(&mut self, end: RecordId) {
        if let Self::Rejoining(_, records) = self {
            records.below = end;
        }
    }

    pub fn add(&mut self, ids: &[ChannelName]) {
        if let Self::Rejoining(_, records) = self {
            records.others.extend(ids);
        }
    }

    pub fn want_soon(&mut self, id: ChannelName) {
        if let Self::Rejoining(_, Records { wanted, .. }) = self
            && wanted.len() < MAX_WANTED
        {
            wanted.insert(id);
        }
    }

    pub fn take_wanted(&mut self) -> Vec<ChannelName> {
        let Self::Rejoining(_, records) = self else { return Vec::new() };
        mem::take(&mut records.wanted).into_iter().filter(|id| !self.channel(*id)).collect()
    }
}
