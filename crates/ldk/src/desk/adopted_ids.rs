//! Which of the node's channels are adopted.

use std::collections::HashMap;

use crate::convert::{KeysId, LdkChannelId};

/// The channels whose keys are in the node.
#[derive(Default)]
pub(crate) struct Adopted {
    /// With the id of each one's keys.
    ids: HashMap<LdkChannelId, KeysId>,
    /// The name of each one's monitor.
    pub monitors: HashMap<KeysId, String>,
}

impl Adopted {
    pub fn insert(&mut self, id: LdkChannelId, keys_id: KeysId, monitor: String) {
        self.ids.insert(id, keys_id);
        self.monitors.insert(keys_id, monitor);
    }

    pub fn contains(&self, id: LdkChannelId) -> bool {
        self.ids.contains_key(&id)
    }

    pub fn keys_of(&self, id: LdkChannelId) -> Option<KeysId> {
        self.ids.get(&id).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }
}
