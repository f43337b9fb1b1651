//! Whose pages are enough for a rejoin. This is the safety rule, and no timer has a say in it.
//!
//! The pages must all have been given under one vector.

use crate::{MAJORITY, REPLICAS, ReplicaSet};

/// What one peer's page says of that peer.
#[derive(Clone, Copy)]
pub(super) struct Voucher {
    pub is_trusted: bool,
    pub excluded: ReplicaSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Quorum {
    /// Three trusted peers, or all four.
    Full,
    /// Two trusted peers that both exclude this replica. They meet every majority that lacks it, and hold all that
    /// any other majority saved.
    Without(u8),
}

/// A lost store always needs a full quorum, so that three peers can expose the disk that it replaces.
pub(super) fn quorum(me: u8, is_lost: bool, pages: impl Iterator<Item = Voucher> + Clone) -> Option<Quorum> {
    // A peer that still excludes this replica is telling others that it has no vote.
    let pages = pages.filter(|page| !page.excluded.contains(me));
    let trusted = pages.clone().filter(|page| page.is_trusted);
    if trusted.clone().count() >= MAJORITY || pages.count() == REPLICAS - 1 {
        return Some(Quorum::Full);
    }
    let excluders = |absent: u8| trusted.clone().filter(|page| page.excluded.contains(absent)).count();
    let absent = ReplicaSet::ALL.iter().filter(|absent| excluders(*absent) >= MAJORITY - 1).last();
    absent.filter(|_| !is_lost).map(Quorum::Without)
}
