//! Updates that were saved just before their stores were put aside for backups, and so are still tails there.
//!
//! Such a tail must not give way unnoticed to what the backups did. But one store that returns with it looks like any
//! old copy with a tail that was rightly outranked. So it counts as saved only once three have brought it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use channel::{ChannelId, ChannelState};

use super::{core::Core, forks};
use crate::{Change, Channel, Lives, MAJORITY, Meta, ReplicaSet, Request, Stamp, Time};

const TELL_EVERY: Duration = Duration::from_millis(100);
/// After a peer has rejoined. Most tails are forgotten sooner, when their channel is found to have gone on.
const TELL_FOR: Duration = Duration::from_secs(10);

pub(super) struct BroughtTails {
    /// As the store knew them.
    lives: Lives,
    /// The records that it started with, if their tails revoke a commitment of ours, and who else has brought each.
    records: BTreeMap<ChannelId, (Arc<Channel>, ReplicaSet)>,
    /// Another store has stood in for this one, and all five replicas have rejoined since it last ran.
    may_have_returned: bool,
    is_rejoining: bool,
    /// The lives at the last tick, and since when they have held.
    seen: (Lives, Time),
    tell_at: Time,
}

impl BroughtTails {
    pub fn new(core: &Core, is_unproven: bool) -> Self {
        // A certificate shows that the tail beside it was never saved.
        let may_be_saved = |record: &Channel| record.frozen().is_none() && outgrows(record, record);
        let records = core.image.channels.unordered().filter(|record| is_unproven && may_be_saved(record));
        let records =
            records.map(|record| (record.id, (record.clone(), ReplicaSet::of(core.index)))).collect();
        let lives = (&core.vector()).into();
        Self {
            lives,
            records,
            may_have_returned: false,
            is_rejoining: is_unproven,
            seen: (lives, core.now),
            tell_at: core.now,
        }
    }

    /// To be called after every event, since a rejoin ends the store's being lost.
    pub fn follow(&mut self, core: &mut Core) {
        if !self.is_rejoining && self.records.is_empty() {
            return;
        }
        let lives = (&core.vector()).into();
        self.may_have_returned |= core.image.meta.blank && self.lives.shared_with(lives) == 0;
        if self.seen.0 != lives {
            self.seen = (lives, core.now);
        }
        if self.is_rejoining && core.trusted.everything() {
            self.is_rejoining = false;
            if self.may_have_returned {
                // The writer may know its channels only as the backups showed them. A new epoch has it read them again.
                core.commit(Change::Meta(Meta {
                    promised: core.image.meta.promised.short_leap(),
                    ..core.image.meta
                }));
            } else {
                self.records.clear();
            }
        }
        if self.may_have_returned && (self.tell_at..self.seen.1 + TELL_FOR).contains(&core.now) {
            self.tell_at = core.now + TELL_EVERY;
            self.tell(core);
        }
    }

    fn tell(&mut self, core: &mut Core) {
        self.records.retain(|id, (brought, _)| outgrows(brought, &core.record(*id)));
        let stamp =
            |(id, (brought, _)): (&ChannelId, &(Arc<Channel>, _))| Some((*id, brought.tail.as_ref()?.stamp));
        let tails: Vec<_> = self.records.iter().filter_map(stamp).collect();
        core.peers().for_each(|peer| core.ask(peer, 0, Request::Brought(tails.clone())));
    }

    pub fn hear(&mut self, core: &mut Core, peer: u8, tails: &[(ChannelId, Stamp)]) {
        for (id, stamp) in tails.iter().filter(|_| self.may_have_returned) {
            let Some((brought, by)) = self.records.get_mut(id) else { continue };
            if brought.tail.as_ref().is_some_and(|tail| tail.stamp == *stamp) && by.len() < MAJORITY {
                by.insert(peer);
                if by.len() == MAJORITY {
                    note_saved(core, brought);
                }
            }
        }
    }
}

/// Whether the tail revokes the newest commitment of ours that `record` has saved.
fn outgrows(brought: &Channel, record: &Channel) -> bool {
    let saved = record.saved.as_deref().and_then(ChannelState::holder_number).unwrap_or(0);
    !record.pruned && brought.tail.as_ref().is_some_and(|tail| tail.state.holder_number() > Some(saved))
}

/// Notes how far the tail came, and puts it back if only a veto has taken its place.
fn note_saved(core: &mut Core, brought: &Channel) {
    let (id, saved, tail) = (brought.id, brought.saved.clone(), brought.tail.clone());
    let mut noted = Channel { saved, tail, ..Channel::empty(id) };
    if let Some(tail) = noted.unchecked_tail() {
        noted.judge_tail(core.signer.check(noted.saved.as_deref(), &tail.update, &tail.state).is_ok());
    }
    noted.proven = forks::progress_of(&noted);
    if core.record(id).saved == noted.saved {
        core.commit(Change::Merge { record: noted.into(), history: Vec::new() });
    } else {
        forks::keep_proven(core, id, noted.proven);
    }
}
