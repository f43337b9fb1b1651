//! The tails that this replica holds without having accepted them from their writer.
//!
//! Any other tail is an acceptance whatever has been promised since, because every later writer's read was shown it.

use channel::ChannelId;
use rustc_hash::FxHashSet;

use crate::{Change, Channel, Epoch, Image};

pub(super) struct LateTails(FxHashSet<ChannelId>);

impl LateTails {
    /// No disk says how its tails came, and an acceptance counts only within one life.
    pub fn all_in(image: &Image) -> Self {
        Self(
            image
                .channels
                .unordered()
                .filter(|record| record.tail.is_some())
                .map(|record| record.id)
                .collect(),
        )
    }

    /// `promised` is `None` while this replica takes no update for the channel. A copy that comes under its own
    /// writer's promise is as good as that writer's request.
    pub fn note(&mut self, change: &Change, before: &Channel, after: &Channel, promised: Option<Epoch>) {
        let stamp = |record: &Channel| record.tail.as_ref().map(|tail| tail.stamp);
        match stamp(after) {
            new if new == stamp(before) => {}
            Some(new) if matches!(change, Change::Merge { .. }) && Some(new.epoch) != promised => {
                self.0.insert(after.id);
            }
            _ => _ = self.0.remove(&after.id),
        }
    }

    pub fn contains(&self, id: ChannelId) -> bool {
        self.0.contains(&id)
    }
}
