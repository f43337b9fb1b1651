//! A full replica stores no update, so it shows its watcher what it has missed, in memory only. It does not leave that
//! to its peers, since nothing tells it whether their transactions reach miners.

pub(crate) mod history;

use std::collections::{BTreeMap, BTreeSet};

use channel::ChannelName;
use quorum::Channel;

use crate::{
    Action, Notice,
    close::rounds::{Phase, Purpose, Rounds},
    core::Core,
};

/// In each tick, and at a time. Few enough that neither penalties nor the peers' updates queue behind them.
const MAX_LOOKS: usize = 8;

#[derive(Default)]
pub(crate) struct Missed {
    /// A peer has listed more of each than this replica held, and no look has begun since.
    unseen: BTreeSet<ChannelName>,
    /// The channels take turns, so that busy ones hold up no other.
    last: ChannelName,
    looking: usize,
    /// The most updates that a peer has listed for each channel that this replica lacked.
    pub listed: BTreeMap<ChannelName, u64>,
    readings: history::Readings,
}

impl Missed {
    pub fn note(&mut self, id: ChannelName) {
        self.unseen.insert(id);
    }
}

/// A full replica cannot rejoin. It catches up on one channel at a time instead, from three trusted peers.
pub(crate) fn relies_on_peers(core: &Core) -> bool {
    core.disk.is_full && !core.trusted.every_channel() && !core.is_lost()
}

pub(crate) fn start_looks(core: &mut Core, rounds: &mut Rounds) {
    let may_look = core.trusted.every_channel() || relies_on_peers(core);
    let can_watch = core.height.own > 0 && core.liveness.majority_serving(core.now);
    if !core.disk.is_full || !may_look || !can_watch {
        return;
    }
    let Missed { unseen, last, looking, .. } = &mut core.missed;
    while *looking < MAX_LOOKS
        && let Some(&id) = unseen.range(*last..).nth(unseen.contains(last).into()).or(unseen.first())
    {
        unseen.remove(&id);
        (*last, *looking) = (id, *looking + 1);
        rounds.queue(id, Purpose::Missed, Phase::Look { trusted_only: true });
    }
}

/// `view` is that of three trusted replicas, or `None` if they did not answer.
pub(crate) fn looked(core: &mut Core, id: ChannelName, view: Option<Channel>) {
    core.missed.looking -= 1;
    match view {
        None => core.missed.note(id),
        // Only a stored tombstone ends the watch, and the watcher's own looks bring that.
        Some(view) if view.pruned || core.record(id).pruned => {}
        Some(view) => core.effects.now.push(Action::Notify(Notice::Missed(view.into()))),
    }
}
