//! The tails that this replica holds without having accepted them from their writer.
//!
//! Any other tail is an acceptance whatever has been promised since, because every later writer's read was shown it.
//! An acceptance counts only within one life, so no disk keeps it. Tails are settled while it is still known.

use channel::ChannelName;
use quorum::{Change, Channel, Epoch, Image};
use rustc_hash::FxHashSet;

use super::{
    core::Core,
    rounds::{Phase, Purpose, Rounds},
};

pub(super) struct LateTails {
    channels: FxHashSet<ChannelName>,
    /// The promise under which earlier writers' tails were last looked at.
    looked_under: Epoch,
}

impl LateTails {
    pub fn all_in(image: &Image) -> Self {
        let with_tail = image.channels.unordered().filter(|record| record.tail.is_some());
        Self { channels: with_tail.map(|record| record.id).collect(), looked_under: image.meta.promised }
    }

    /// `promised` is `None` while this replica takes no update for the channel. A copy that comes under its own
    /// writer's promise is as good as that writer's request.
    pub fn note(&mut self, change: &Change, before: &Channel, after: &Channel, promised: Option<Epoch>) {
        let stamp = |record: &Channel| record.tail.as_ref().map(|tail| tail.stamp);
        match stamp(after) {
            new if new == stamp(before) => {}
            Some(new) if matches!(change, Change::Merge { .. }) && Some(new.epoch) != promised => {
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
pub(super) fn accept_those_still_promised(core: &mut Core) {
    let Core { late_tails, image, trusted, .. } = core;
    late_tails.channels.retain(|id| {
        let tail = image.channels.get(id).and_then(|record| record.tail.as_ref());
        !trusted.channel(*id) || tail.is_none_or(|tail| tail.stamp.epoch != image.meta.promised)
    });
}

/// A new writer would settle the tails that hold up a deadline, but it may die first.
pub(super) fn look_after_takeover(core: &mut Core, rounds: &mut Rounds) {
    let promised = core.image.meta.promised;
    if core.late_tails.looked_under == promised
        || !core.trusted.every_channel()
        || !core.liveness.majority_serving(core.now)
    {
        return;
    }
    core.late_tails.looked_under = promised;
    for id in core.unsettled.all().filter(|id| !core.late_tails.contains(*id)) {
        if core.record(id).tail.as_ref().is_some_and(|tail| tail.stamp.epoch < promised) {
            rounds.queue(id, Purpose::Settling, Phase::Look { trusted_only: true });
        }
    }
}
