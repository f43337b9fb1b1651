//! The tails that this replica holds without having accepted them from their writer.
//!
//! Any other tail is an acceptance whatever has been promised since, because every later writer's read was shown it.
//! An acceptance counts only within one life, so no disk keeps it. Tails are settled while it is still known.

use std::collections::BTreeSet;

use channel::{ChannelName, NodeId};
use quorum::{Change, Channel, Epoch, Image};
use rustc_hash::FxHashSet;

use crate::{
    close::rounds::{Phase, Purpose, Rounds},
    core::Core,
};

pub(crate) struct LateTails {
    channels: FxHashSet<ChannelName>,
    /// The nodes whose promise has risen since their earlier writers' tails were last looked at.
    taken_over: BTreeSet<NodeId>,
}

impl LateTails {
    pub fn all_in(image: &Image) -> Self {
        let with_tail = image.channels.unordered().filter(|record| record.tail.is_some());
        Self { channels: with_tail.map(|record| record.id).collect(), taken_over: BTreeSet::new() }
    }

    /// To be called before the change is applied.
    pub fn note_promise(&mut self, change: &Change, image: &Image) {
        let (node, promised) = match change {
            Change::Meta(meta) => (NodeId::FIRST, meta.promised),
            Change::Promises(node, promises) => (*node, promises.promised),
            _ => return,
        };
        self.taken_over.extend((promised != image.promises(node).promised).then_some(node));
    }

    /// `promised` is `None` while this replica takes no update for the channel. A copy that comes under its own
    /// writer's promise is as good as that writer's request.
    pub fn note(
        &mut self,
        change: &Change,
        before: &Channel,
        after: &Channel,
        promised: impl Fn() -> Option<Epoch>,
    ) {
        let stamp = |record: &Channel| record.tail.as_ref().map(|tail| tail.stamp);
        match stamp(after) {
            new if new == stamp(before) => {}
            Some(new) if matches!(change, Change::Merge { .. }) && Some(new.epoch) != promised() => {
                self.channels.insert(after.id);
            }
            _ => _ = self.channels.remove(&after.id),
        }
    }

    pub fn contains(&self, id: ChannelName) -> bool {
        self.channels.contains(&id)
    }
}

/// To be called just before the promise rises: until then, its writer's requests could have come again.
pub(crate) fn accept_those_still_promised(core: &mut Core, node: NodeId) {
    let Core { late_tails, image, trusted, .. } = core;
    let promised = image.promises(node).promised;
    late_tails.channels.retain(|id| {
        let tail = image.channels.get(id).and_then(|record| record.tail.as_ref());
        id.node != node || !trusted.channel(*id) || tail.is_none_or(|tail| tail.stamp.epoch != promised)
    });
}

/// A new writer would settle the tails that hold up a deadline, but it may die first.
pub(crate) fn look_after_takeover(core: &mut Core, rounds: &mut Rounds) {
    if core.late_tails.taken_over.is_empty()
        || !core.trusted.every_channel()
        || !core.liveness.majority_serving(core.now)
    {
        return;
    }
    for node in std::mem::take(&mut core.late_tails.taken_over) {
        let promised = core.promises(node).promised;
        for id in core.unsettled.of(node).filter(|id| !core.late_tails.contains(*id)) {
            if core.record(id).tail.as_ref().is_some_and(|tail| tail.stamp.epoch < promised) {
                rounds.queue(id, Purpose::Settling, Phase::Look { trusted_only: true });
            }
        }
    }
}
