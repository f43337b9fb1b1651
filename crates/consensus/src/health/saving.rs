//! Whether the cluster can save updates. While it cannot, the watcher does not hold the node's silence against it.

use quorum::{MAJORITY, ReplicaSet, replicas};

use crate::{Action, Notice, core::Core};

#[derive(Default)]
pub(crate) struct Saving {
    told: bool,
    /// A rejoin that has stalled serves the channels of its first pages, and no others.
    rejoining: ReplicaSet,
}

impl Saving {
    pub fn hear_pong(&mut self, replica: u8, doubts_channels: bool) {
        if doubts_channels { self.rejoining.insert(replica) } else { self.rejoining.remove(replica) }
    }

    pub fn takes_updates(&self, core: &Core, one: u8) -> bool {
        core.liveness.is_serving(one, core.now)
            && !core.full_replicas.contains(one)
            && !self.rejoining.contains(one)
    }

    pub fn tick(&mut self, core: &mut Core) {
        let is_saving = replicas().filter(|one| self.takes_updates(core, *one)).count() >= MAJORITY;
        if std::mem::replace(&mut self.told, is_saving) != is_saving {
            core.effects.now.push(Action::Notify(Notice::Saving(is_saving)));
        }
    }
}
