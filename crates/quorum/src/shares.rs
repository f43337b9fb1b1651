//! Which replicas gave their shares for an update that is not known to be saved.
//!
//! Three shares of one attempt release a secret. Within the faults covered, such an update never gives way. Beside whole
//! images it can, on one real disk after another, and the shares that each leaves behind then prove it.
//!
//! A share is *orphaned* if an image of its store has served in that store's place. The other two may be on disks that
//! never return, so one that the image knew nothing of is enough for a doubt.

use std::{collections::BTreeMap, num::NonZeroU64};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelState, Digest};

use crate::{Channel, MAJORITY, Proven, ReplicaSet, Stamp, Vector};

/// Bounds a record whose writers keep failing. An update that is saved makes room again.
const MOST_ATTEMPTS: usize = 64;

/// A hash of a stamp and a vector. It is stored, and a log's replay must arrive at the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct AttemptId(NonZeroU64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Shares {
    /// The last that this store gave for its tail. A copy of a tail is no share, so no merge passes this on.
    last: Option<AttemptId>,
    /// An ordinary update allocates nothing.
    rare: Option<Box<Rare>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Rare {
    /// Before `last`, for the same update.
    earlier: Vec<AttemptId>,
    kept: Kept,
}

/// What a store tells a look of its own shares. They count like shares that were slow to arrive, whatever has been
/// promised or restarted since.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GivenShares {
    pub update: Digest,
    pub attempts: Vec<AttemptId>,
}

impl GivenShares {
    pub fn for_tail_of(record: &Channel) -> Option<Box<Self>> {
        let update = record.tail_digest().filter(|_| record.shares.has_own())?;
        Some(Box::new(Self { update, attempts: record.shares.own().copied().collect() }))
    }

    /// `all` has a place for each replica.
    pub fn saved(all: &[Option<Box<Self>>], update: Digest) -> bool {
        let given = || all.iter().flatten().filter(|given| given.update == update);
        let givers = |attempt| given().filter(|given| given.attempts.contains(attempt)).count();
        given().flat_map(|given| &given.attempts).any(|attempt| givers(attempt) >= MAJORITY)
    }
}

/// Any replica's, for valid tails that have given way. They merge by union.
type Kept = BTreeMap<(Proven, AttemptId), ReplicaSet>;

fn twins(kept: &Kept, reached: Proven, attempt: AttemptId) -> ReplicaSet {
    kept.get(&(reached, attempt.twin())).copied().unwrap_or_default()
}

impl AttemptId {
    pub fn of(stamp: Stamp, vector: &Vector) -> Self {
        let lives = vector.0.iter().flat_map(|life| [life.counter.into(), life.random]);
        let words = [stamp.epoch.counter.into(), stamp.epoch.random, stamp.attempt].into_iter().chain(lives);
        let mix = |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        Self(NonZeroU64::MIN | words.fold(1, mix))
    }

    /// An attempt's orphaned shares are kept under the same number without its lowest bit.
    fn twin(self) -> Self {
        Self(NonZeroU64::new(self.0.get() ^ 1).unwrap_or(self.0))
    }

    fn is_orphaned(self) -> bool {
        self.0.get() & 1 == 0
    }
}

impl Shares {
    pub fn is_last(&self, attempt: AttemptId) -> bool {
        self.last == Some(attempt)
    }

    pub fn has_own(&self) -> bool {
        self.last.is_some()
    }

    fn own(&self) -> impl Iterator<Item = &AttemptId> {
        self.last.iter().chain(self.rare.iter().flat_map(|rare| &rare.earlier))
    }

    pub fn give(&mut self, attempt: AttemptId) {
        if let Some(last) = self.last.replace(attempt) {
            let earlier = &mut self.rare.get_or_insert_default().earlier;
            earlier.insert(0, last);
            earlier.truncate(MOST_ATTEMPTS - 1);
        }
    }

    pub(crate) fn forget_own(&mut self) {
        self.last = None;
        self.shrink(|rare| rare.earlier.clear());
    }

    /// This store's own, in the form that outlasts the tail.
    pub fn to_keep(&self, replica: u8, tail: &ChannelState) -> Self {
        let is_orphaned = |attempt: &AttemptId| {
            self.kept().is_some_and(|kept| twins(kept, Proven::by(tail), *attempt).contains(replica))
        };
        Self::given_by(replica, tail, self.own().copied().filter(|attempt| !is_orphaned(attempt)))
    }

    pub fn to_orphan(&self, replica: u8, tail: &ChannelState) -> Self {
        Self::given_by(replica, tail, self.own().map(|attempt| attempt.twin()))
    }

    fn given_by(replica: u8, tail: &ChannelState, attempts: impl Iterator<Item = AttemptId>) -> Self {
        let kept = attempts.map(|attempt| ((Proven::by(tail), attempt), ReplicaSet::of(replica))).collect();
        Self { last: None, rare: Some(Box::new(Rare { earlier: Vec::new(), kept })) }
    }

    /// Our commitments below this number may be revoked. A share that its replica has also kept in the usual way was
    /// never forgotten, and its orphan comes from a mere backup.
    pub fn doubted_count(&self) -> u64 {
        let Some(kept) = self.kept() else { return 0 };
        let forgotten = kept.iter().filter(|((reached, attempt), givers)| {
            attempt.is_orphaned()
                && givers.iter().any(|giver| !twins(kept, *reached, *attempt).contains(giver))
        });
        forgotten.map(|((reached, _), _)| reached.revoked_count).max().unwrap_or(0)
    }

    pub fn kept(&self) -> Option<&Kept> {
        self.rare.as_ref().map(|rare| &rare.kept).filter(|kept| !kept.is_empty())
    }

    /// Returns what three shares now prove.
    pub fn merge(&mut self, other: &Self) -> Proven {
        let Some(theirs) = other.kept() else { return Proven::default() };
        let kept = &mut self.rare.get_or_insert_default().kept;
        for (attempt, givers) in theirs {
            let known = kept.entry(*attempt).or_default();
            *known = givers.iter().chain(known.iter()).collect();
        }
        let saved = kept.iter().filter(|((reached, attempt), givers)| {
            ReplicaSet::from_iter(givers.iter().chain(twins(kept, *reached, *attempt).iter())).len()
                >= MAJORITY
        });
        let proven = saved.map(|((reached, _), _)| *reached).fold(Proven::default(), Proven::merged);
        while kept.len() > MOST_ATTEMPTS {
            kept.pop_first();
        }
        proven
    }

    pub(crate) fn drop_reached(&mut self, saved: Option<&ChannelState>) {
        self.shrink(|rare| rare.kept.retain(|(reached, _), _| !reached.is_reached_by(saved)));
    }

    fn shrink(&mut self, change: impl FnOnce(&mut Rare)) {
        self.rare.take_if(|rare| {
            change(rare);
            **rare == Rare::default()
        });
    }
}
