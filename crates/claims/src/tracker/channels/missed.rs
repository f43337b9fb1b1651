//! What a full replica has shown its watcher and could not store.

use std::collections::BTreeMap;
use std::sync::Arc;

use channel::{ChannelName, PastHtlc, tx};
use quorum::Channel;

use crate::Command;
use crate::engine::Engine;
use crate::tracker::index::params;

/// Each view is kept until the replica's own record holds all of it.
#[derive(Default)]
pub(crate) struct Missed(BTreeMap<ChannelName, Arc<Channel>>);

impl Missed {
    pub fn contains(&self, id: ChannelName) -> bool {
        self.0.contains_key(&id)
    }

    /// A full replica still stores facts, and such a record must not take the place of a later one.
    pub fn add_to(&mut self, stored: Arc<Channel>) -> Arc<Channel> {
        let Some(view) = self.0.get(&stored.id) else { return stored };
        let mut merged = Channel::clone(&stored);
        merged.merge(view);
        if stored.pruned || merged == *stored {
            self.0.remove(&stored.id);
            return stored;
        }
        Arc::new(merged)
    }
}

impl Engine {
    /// The replica does nothing unless it is full.
    pub(crate) fn read_missed_history(&mut self, id: ChannelName) {
        let held =
            self.channels.index.get(id).and_then(|record| params(record)).zip(self.channels.cases.get(&id));
        if let Some(number) =
            held.and_then(|(params, case)| tx::commitment_number(params, &case.spend.transaction))
        {
            self.command(Command::ReadMissedHistory(id, number));
        }
    }

    pub(crate) fn take_missed_htlcs(&mut self, id: ChannelName, htlcs: Vec<PastHtlc>) {
        if let Some(case) = self.channels.cases.get_mut(&id).filter(|case| case.is_incomplete()) {
            Arc::make_mut(&mut case.missed_htlcs).extend(htlcs);
            self.identify_again(id);
        }
    }

    pub(crate) fn take_missed(&mut self, mut view: Arc<Channel>) {
        let Missed(views) = &mut self.channels.missed;
        // Two looks may end in either order.
        if let Some(earlier) = views.get(&view.id) {
            Arc::make_mut(&mut view).merge(earlier);
        }
        views.insert(view.id, view.clone());
        if let Some(held) = self.channels.index.get(view.id) {
            let mut merged = Channel::clone(held);
            merged.merge(&view);
            view = Arc::new(merged);
        }
        self.take_record(view);
    }
}
