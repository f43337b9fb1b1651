//! Whether the cluster can save updates. While it cannot, the watcher does not hold the node's silence against it.

use super::core::Core;
use crate::{Action, MAJORITY, Notice, ReplicaSet, replicas};

#[derive(Default)]
pub(super) struct Saving {
    full: ReplicaSet,
    told: bool,
}

impl Saving {
    pub fn hear_pong(&mut self, replica: u8, has_room: bool) {
        if has_room {
            self.full.remove(replica)
        } else {
            self.full.insert(replica)
        };
    }

    pub fn tick(&mut self, core: &mut Core) {
        let takes_updates = |one: &u8| core.liveness.is_serving(*one, core.now) && !self.full.contains(*one);
        let is_saving = replicas().filter(takes_updates).count() >= MAJORITY;
        if std::mem::replace(&mut self.told, is_saving) != is_saving {
            core.effects.now.push(Action::Notify(Notice::Saving(is_saving)));
        }
    }
}
