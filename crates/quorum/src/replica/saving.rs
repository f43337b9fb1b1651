//! Whether the cluster can save updates. While it cannot, the watcher does not hold the node's silence against it.

use super::core::Core;
use crate::{Action, MAJORITY, Notice, replicas};

#[derive(Default)]
pub(super) struct Saving {
    told: bool,
}

impl Saving {
    pub fn tick(&mut self, core: &mut Core) {
        let takes_updates =
            |one: &u8| core.liveness.is_serving(*one, core.now) && !core.full_replicas.contains(*one);
        let is_saving = replicas().filter(takes_updates).count() >= MAJORITY;
        if std::mem::replace(&mut self.told, is_saving) != is_saving {
            core.effects.now.push(Action::Notify(Notice::Saving(is_saving)));
        }
    }
}
