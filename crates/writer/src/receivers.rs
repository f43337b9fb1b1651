//! Which replicas have kept a preimage on every channel that had received its hash.
//!
//! Three that name the same channels have, since one of them holds every saved HTLC. A neighbour can keep them from
//! ever naming the same of its own. So three that have each caught up since the preimage first reached them do too.

use quorum::{REPLICAS, Receivers, ReplicaSet};

/// Each replica's last word, with the time at which that run of it first took the preimage.
#[derive(Default)]
pub(super) struct Named([Option<Receivers>; REPLICAS]);

impl Named {
    pub fn hear(&mut self, from: u8, new: Receivers) {
        let last = &mut self.0[usize::from(from)];
        let first = last.filter(|last| last.run == new.run).unwrap_or(new);
        *last = Some(Receivers { taken_at: first.taken_at, ..new });
    }

    /// A replica that names none agrees with any.
    pub fn most_that_agree(&self, among: ReplicaSet) -> ReplicaSet {
        let named = |replica: u8| self.0[usize::from(replica)];
        let all_that = |fits: &dyn Fn(Receivers) -> bool| -> ReplicaSet {
            among.iter().filter(|other| named(*other).is_none_or(fits)).collect()
        };
        let sets = among.iter().filter_map(named).flat_map(|one| {
            [
                all_that(&|other| other.own == one.own && other.neighbours == one.neighbours),
                all_that(&|other| other.own == one.own && other.current_as_of >= Some(other.taken_at)),
            ]
        });
        sets.max_by_key(|set| set.len()).unwrap_or(among)
    }
}
