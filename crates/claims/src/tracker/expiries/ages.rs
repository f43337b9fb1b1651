//! How long a received HTLC that nears its expiry has been pending, with or without its preimage.
//!
//! A payer can send one that has no time to spare, and the node fails it at once. So only an old one loses its grace.

use std::collections::BTreeMap;

use channel::{ChannelName, Direction, Htlc};
use quorum::{Channel, Time};

use super::{GRACE, GRACE_BLOCKS, Key, key};
use crate::plan::deadlines::LAST_CALL;
use crate::tracker::index::Arrival;

#[derive(Default)]
pub(super) struct Ages(BTreeMap<ChannelName, BTreeMap<Key, (Time, Arrival)>>);

impl Ages {
    /// Returns the next height at which the channel has to be noted again.
    pub fn note(&mut self, record: &Channel, arrival: Arrival, now: Time, height: u32) -> Option<u32> {
        let earlier = self.0.remove(&record.id).unwrap_or_default();
        let (mut ages, mut next) = (BTreeMap::new(), None);
        let htlcs = record.states().flat_map(|state| state.live_htlcs());
        for htlc in htlcs.filter(|htlc| htlc.direction == Direction::Received) {
            let from = htlc.cltv_expiry.saturating_sub(LAST_CALL);
            // While the height is not known, any of them may be near.
            if from <= height || !matches!(arrival, Arrival::AtHeight(_)) {
                ages.insert(key(htlc), earlier.get(&key(htlc)).copied().unwrap_or((now, arrival)));
            } else {
                next = Some(next.map_or(from, |next: u32| next.min(from)));
            }
        }
        self.0.extend((!ages.is_empty()).then_some((record.id, ages)));
        next
    }

    pub fn forget(&mut self, id: ChannelName) {
        self.0.remove(&id);
    }

    /// One that a start found stored may be of any age. It counts as old only if `nobody_knows_better`.
    pub fn is_old(
        &self,
        id: ChannelName,
        htlc: &Htlc,
        (now, height): (Time, u32),
        nobody_knows_better: bool,
    ) -> bool {
        self.0.get(&id).and_then(|ages| ages.get(&key(htlc))).is_some_and(|(at, arrival)| match arrival {
            Arrival::BeforeStart if nobody_knows_better => true,
            Arrival::AtHeight(then) if height.saturating_sub(*then) >= GRACE_BLOCKS => true,
            _ => now >= *at + GRACE,
        })
    }
}
