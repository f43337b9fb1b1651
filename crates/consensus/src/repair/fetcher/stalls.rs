//! Copies that stop at a gap in every peer's history.
//!
//! Such a gap may never close, and must not keep a replica from rejoining. So the replica takes the state, with a gap
//! of its own in place of the rows that have not come.

use std::time::Duration;

use channel::ChannelName;
use quorum::{Change, Gap, Place, RecordCopy, Time};
use rustc_hash::FxHashMap;

use crate::core::Core;

/// Leaves time for a peer with no gap to answer, and for the others to mend a small one.
const PATIENCE: Duration = Duration::from_secs(5);

/// How many updates' history each stalled channel had come to, and since when.
#[derive(Default)]
pub(super) struct Stalls(FxHashMap<ChannelName, (u64, Time)>);

impl Stalls {
    /// To be called with each copy just before it is taken.
    pub fn pass_lasting_gap(&mut self, core: &mut Core, copy: &mut RecordCopy) {
        let id = copy.record.id;
        // A full disk leaves a gap anyway, if it takes the state at all.
        let Some(stops_at) = copy.more_from.filter(|_| !core.disk.is_full) else {
            self.0.remove(&id);
            return;
        };
        let own = core.record(id);
        if !copy.history.is_empty() || own.pruned || own.saved_count() >= copy.record.saved_count() {
            return;
        }
        let reached = own.saved_count().max(core.copied_ahead.get(&id).copied().unwrap_or(0));
        let stall = self.0.entry(id).or_insert((reached, core.now));
        if stall.0 != reached {
            *stall = (reached, core.now);
        }
        // The replica that a successor would replace may have those rows.
        if core.now >= stall.1 + PATIENCE && !core.awaits_slot {
            self.0.remove(&id);
            take_state_with_gap(core, copy, stops_at);
        }
    }
}

/// Logs a gap for the rows from this place on that the copy's state would need, so that it can be taken without them.
pub(crate) fn take_state_with_gap(core: &mut Core, copy: &mut RecordCopy, from: Place) {
    let (id, own) = (copy.record.id, core.record(copy.record.id));
    if !own.pruned && own.saved_count() < copy.record.saved_count() {
        let first = from.max(own.history_end());
        core.commit(Change::Gap(Gap { first: (id, first), end: (id, copy.record.history_end()) }));
    }
    copy.more_from = None;
}
