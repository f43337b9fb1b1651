//! Copying again the values whose bytes are damaged on this replica's disk.
//!
//! No two puts share a stamp, so any peer's copy will do. The replica goes on listing the stamp meanwhile.

use std::{collections::BTreeMap, time::Duration};

use quorum::{Change, REPLICAS, ReplicaSet, Request, Time, Value, ValueName, ValueSummary};

use super::{Replica, core::Core, values};

/// A peer that cannot read the first value either covers none, so the next is asked after this long.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ValueMender {
    /// Each with the peers that have shown that they lack it.
    damaged: BTreeMap<ValueName, (ValueSummary, ReplicaSet)>,
    /// The last request to each peer, and what it asked for.
    asked: [Option<(u64, Vec<ValueSummary>)>; REPLICAS],
    /// Which of the peers is asked next.
    turn: usize,
    waits_until: Time,
}

impl Replica {
    pub(super) fn mend_values(&mut self, peer: u8, copies: Vec<Value>, covered: u32) {
        let nowhere = self.value_mender.hear(&mut self.core, peer, copies, covered);
        // The stamp of such a put would stop every read. But this replica has voted for it.
        if !nowhere.is_empty() {
            self.doubt(true);
            nowhere.into_iter().for_each(|value| self.core.commit(Change::ForgetValue(value)));
        }
    }
}

impl ValueMender {
    pub fn take_up(&mut self, damaged: &[ValueSummary]) {
        let before = std::mem::take(&mut self.damaged);
        for value in damaged {
            let known = before.get(&value.id).filter(|(known, _)| known == value);
            self.damaged.insert(value.id, known.copied().unwrap_or((*value, ReplicaSet::default())));
        }
    }

    pub fn tick(&mut self, core: &mut Core) {
        if self.damaged.is_empty() || core.now < self.waits_until {
            return;
        }
        self.damaged.retain(|id, (value, _)| core.image.values.get(*id) == Some(value));
        if self.damaged.is_empty() || !core.disk.takes_updates() || core.disk.is_behind {
            return;
        }
        // From another value at each round, so that one which nobody can read does not hide the rest.
        let mut wanted = Vec::from_iter(self.damaged.values().map(|(value, _)| *value));
        wanted.rotate_left(self.turn / (REPLICAS - 1) % self.damaged.len());
        let (peer, id) = (core.peers().nth(self.turn % (REPLICAS - 1)).expect("four peers"), core.next_id());
        core.ask_after_flush(peer, id, Request::FetchValues(wanted.iter().map(|value| value.id).collect()));
        self.asked[usize::from(peer)] = Some((id, wanted));
        (self.turn, self.waits_until) = (self.turn + 1, core.now + PATIENCE);
    }

    pub fn awaits(&self, peer: u8, id: u64) -> bool {
        self.asked[usize::from(peer)].as_ref().is_some_and(|(asked, _)| *asked == id)
    }

    /// How many of the first puts in that request the peer lacks, since its own damaged ones are older.
    pub fn shown_lacking(&self, peer: u8, id: u64, theirs: &[ValueSummary]) -> u32 {
        let request = self.asked[usize::from(peer)].iter().filter(|(asked, _)| *asked == id);
        let pairs = request.flat_map(|(_, wanted)| wanted).zip(theirs);
        pairs.take_while(|(own, theirs)| theirs.stamp < own.stamp).count() as u32
    }

    /// Returns the values that all four peers have now shown that they lack.
    fn hear(&mut self, core: &mut Core, peer: u8, copies: Vec<Value>, covered: u32) -> Vec<ValueSummary> {
        let unmended = self.damaged.len();
        for copy in copies {
            let Some((damaged, _)) = self.damaged.get(&copy.id).filter(|(own, _)| own.stamp <= copy.stamp)
            else {
                continue;
            };
            let is_same_put = *damaged == copy.summary() && core.image.values.get(copy.id) == Some(damaged);
            self.damaged.remove(&copy.id);
            if is_same_put { core.commit(Change::CopyValue(copy)) } else { values::take_copy(core, copy) }
        }
        let (_, asked) = self.asked[usize::from(peer)].take().unwrap_or_default();
        for value in asked.iter().take(covered as usize) {
            if let Some((_, lacking)) = self.damaged.get_mut(&value.id).filter(|(own, _)| own == value) {
                lacking.insert(peer);
            }
        }
        // A peer that has answered well is asked again at once.
        if self.damaged.len() < unmended {
            let place = core.peers().position(|other| other == peer).unwrap_or_default();
            (self.turn, self.waits_until) = (self.turn - self.turn % (REPLICAS - 1) + place, core.now);
            self.tick(core);
        }
        let nowhere = self.damaged.extract_if(.., |_, (_, lacking)| lacking.len() == REPLICAS - 1);
        nowhere
            .map(|(_, (value, _))| value)
            .filter(|value| core.image.values.get(value.id) == Some(value))
            .collect()
    }

    pub fn is_idle(&self) -> bool {
        self.damaged.is_empty()
    }
}
