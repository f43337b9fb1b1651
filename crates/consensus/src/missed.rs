//! A full replica stores no update, so it shows its watcher what it has missed, in memory only. It does not leave that
//! to its peers, since nothing tells it whether their transactions reach miners.

pub(super) mod history;
pub(super) mod state;

use channel::ChannelName;
use quorum::Channel;

use self::state::Missed;
use super::{
    core::Core,
    rounds::{Phase, Purpose, Rounds},
};
use crate::{Action, Notice};

/// In each tick, and at a time. Few enough that neither penalties nor the peers' updates queue behind them.
const MAX_LOOKS: usize = 8;

/// A full replica cannot rejoin. It catches up on one channel at a time instead, from three trusted peers.
pub(super) fn relies_on_peers(core: &Core) -> bool {
    core.disk.is_full && !core.trusted.every_channel() && !core.is_lost()
}

pub(super) fn start_looks(core: &mut Core, rounds: &mut Rounds) {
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
pub(super) fn looked(core: &mut Core, id: ChannelName, view: Option<Channel>) {
    core.missed.looking -= 1;
    match view {
        None => core.missed.note(id),
        // Only a stored tombstone ends the watch, and the watcher's own looks bring that.
        Some(view) if view.pruned || core.record(id).pruned => {}
        Some(view) => core.effects.now.push(Action::Notify(Notice::Missed(view.into()))),
    }
}
