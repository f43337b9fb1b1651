//! Whose pages are enough for a rejoin. This is the safety rule, and no timer has a say in it.
//!
//! The pages must all have been given under one vector.

use quorum::{Damage, Incarnation, MAJORITY, REPLICAS, RecordId, ReplicaSet, Vouching};

/// The most disks that may have lost a record at one time.
const BAD_DISKS: usize = REPLICAS - MAJORITY;

/// What one peer's page says of that peer.
#[derive(Clone)]
pub(crate) struct Voucher {
    pub is_trusted: bool,
    pub store: Store,
    pub excluded: ReplicaSet,
}

#[derive(Clone)]
pub(crate) struct Store {
    /// It was found empty, damaged or old.
    pub is_lost: bool,
    /// It is whole but for these records.
    pub damage: Option<Damage>,
    /// The operator has said that the disk which it stands in for is gone for good.
    pub is_replaced: bool,
    pub vouching: Vouching,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Quorum {
    /// Three trusted peers, or all four.
    Full,
    /// Two trusted peers that both exclude this replica. They meet every majority that lacks it, and hold all that
    /// any other majority saved.
    Without(u8),
}

/// Why the pages are not enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    Pages,
    /// The operator's word for a lost store.
    Replacement,
    /// Three are lost for one record, so a saved update may be on none.
    Stores,
    /// For some record, fewer than three are vouched for or pass their marks. The others may be images.
    Vouchers,
    /// Only the claims of those that pass.
    Claims,
}

/// Comparing all five takes three stores that are vouched for, since those meet every majority that saved an update.
/// One of them may yet be an image from just before its last mark. That is harmless only while it is not the last holder
/// of an update, so a lost store, which may just be unmounted, needs the operator's word.
///
/// A lost store always needs a full quorum, so that three peers can expose the disk that it replaces.
pub(crate) fn quorum(
    me: u8,
    mine: Store,
    pages: impl Iterator<Item = Voucher> + Clone,
) -> Result<Quorum, Lack> {
    // A peer that still excludes this replica is telling others that it has no vote.
    let pages = pages.filter(|page| !page.excluded.contains(me));
    let trusted = pages.clone().filter(|page| page.is_trusted);
    let doubted = pages.clone().filter(|page| !page.is_trusted).map(|page| page.store).chain([mine.clone()]);
    let lost = doubted.clone().filter(|store| store.is_lost);
    let lacks_three = |counts: fn(Vouching) -> bool| {
        let (counted, others): (Vec<_>, Vec<_>) = doubted.clone().partition(|store| counts(store.vouching));
        others.len() + most_lost_for_one_record(counted.into_iter().filter(|store| store.is_lost).collect())
            > BAD_DISKS
    };
    let lack = match () {
        () if trusted.clone().count() >= MAJORITY => return Ok(Quorum::Full),
        () if most_lost_for_one_record(lost.clone().collect()) > BAD_DISKS => Lack::Stores,
        () if pages.count() < REPLICAS - 1 => Lack::Pages,
        () if lacks_three(|vouching| vouching != Vouching::Nothing) => Lack::Vouchers,
        () if lost.clone().any(|store| !store.is_replaced) => Lack::Replacement,
        () if lacks_three(Vouching::is_vouched) => Lack::Claims,
        () => return Ok(Quorum::Full),
    };
    let excluders = |absent: u8| trusted.clone().filter(|page| page.excluded.contains(absent)).count();
    let absent = ReplicaSet::ALL.iter().filter(|absent| excluders(*absent) >= MAJORITY - 1).last();
    absent.filter(|_| !mine.is_lost).map(Quorum::Without).ok_or(lack)
}

/// Whether a lost store can do without `replace`. `life` is its slot's newest, which this process may have taken. Each
/// peer gives the one that its store knew when it was last trusted, and says whether it is trusted now.
///
/// A store that was trusted once an earlier one's votes were void holds all that it saved beside that, even as an image.
/// Any other majority has one of two trusted peers in it, or this very process.
pub(crate) fn needs_no_real_disk(
    life: Incarnation,
    is_own: bool,
    peers: impl Iterator<Item = (Incarnation, bool)> + Clone,
) -> bool {
    let is_past_earlier_stores = |known: Incarnation| match known.is_unlived() {
        true => known == life || (is_own && known.counter.checked_add(1) == Some(life.counter)),
        false => known == life && is_own,
    };
    let past = peers.filter(|(known, _)| is_past_earlier_stores(*known));
    past.clone().count() == REPLICAS - 1 && past.filter(|(_, is_trusted)| *is_trusted).count() >= MAJORITY - 1
}

/// Wherever most ranges overlap, one of them starts.
fn most_lost_for_one_record(lost: Vec<Store>) -> usize {
    let lost_for = |id| {
        lost.iter().filter(|store| store.damage.as_ref().is_none_or(|damage| damage.reaches(id))).count()
    };
    let starts = lost.iter().flat_map(|store| &store.damage).flat_map(Damage::starts);
    starts.map(lost_for).fold(lost_for(RecordId::default()), usize::max)
}
