//! Tells the cluster each guarded channel's peer and short id, so that the operator has them while the node is down.

use std::{num::NonZeroU64, sync::Arc};

use channel::Point;
use client::{Label, ShortChannelId};

use super::{channel::Channel, node::Node};

impl Node {
    /// Returns at once. It is called at each start and connection, which mends a label that a crash has lost.
    pub fn label(&'static self, channel: &Arc<Channel>, peer: Point, short_id: Option<u64>) {
        let short_id = short_id.and_then(NonZeroU64::new).map(ShortChannelId);
        let mut told = channel.label.lock();
        if told.is_some_and(|told| told.peer == peer && told.short_id == short_id) {
            return;
        }
        let revision = told.map_or(0, |told| told.revision.saturating_add(1));
        let (id, label) = (channel.id, *told.insert(Label { revision, short_id, peer }));
        tokio::spawn(async move {
            self.level.wait().await;
            _ = self.insist(|writer| writer.save_facts(id, vec![label.into()])).await;
        });
    }
}
