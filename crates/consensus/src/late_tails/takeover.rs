//! Settling an earlier writer's tails.

use channel::NodeId;

use crate::{
    core::Core,
    rounds::{Phase, Purpose, Rounds},
};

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

/// To be called just before the promise rises: until then, its writer's requests could have come again.
pub(crate) fn accept_those_still_promised(core: &mut Core, node: NodeId) {
    let Core { late_tails, image, trusted, .. } = core;
    let promised = image.promises(node).promised;
    late_tails.channels.retain(|id| {
        let tail = image.channels.get(id).and_then(|record| record.tail.as_ref());
        id.node != node || !trusted.channel(*id) || tail.is_none_or(|tail| tail.stamp.epoch != promised)
    });
}
