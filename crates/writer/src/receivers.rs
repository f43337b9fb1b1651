//! Which replicas have kept a preimage on every channel of the node that has its hash.
//!
//! Three that name the same channels have, since one of them holds every saved HTLC.

use quorum::{REPLICAS, Receivers, ReplicaSet};

/// Each replica's last word.
#[derive(Default)]
pub(super) struct Named([Option<Receivers>; REPLICAS]);

impl Named {
    pub fn hear(&mut self, from: u8, receivers: Receivers) {
        self.0[usize::from(from)] = Some(receivers);
    }

    /// A replica that names none agrees with any.
    pub fn most_that_agree(&self, among: ReplicaSet) -> ReplicaSet {
        let named = |replica: u8| self.0[usize::from(replica)];
        let agreeing = |one: Receivers| -> ReplicaSet {
            among.iter().filter(|other| named(*other).is_none_or(|other| other == one)).collect()
        };
        among.iter().filter_map(named).map(agreeing).max_by_key(|set| set.len()).unwrap_or(among)
    }
}
