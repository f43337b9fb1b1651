//! Whether this replica would know of every channel that has closed on chain.

use std::collections::BTreeSet;

use channel::ChannelName;
use quorum::Time;

use crate::engine::Engine;

#[derive(Default)]
pub(super) struct Openness {
    /// The channels that may have closed in blocks that were never read, until their funding is looked up.
    pub unchecked: BTreeSet<ChannelName>,
    believed_since: Option<Time>,
}

impl Engine {
    pub(super) fn tend_openness(&mut self) {
        let since = self.channels.openness.believed_since.unwrap_or(self.now);
        self.channels.openness.believed_since = self.tracker.believed_height(self.now).map(|_| since);
    }

    /// A node passes its check as soon as it has caught up, so its blocks must have been polled after that.
    pub(crate) fn knows_open_channels(&self) -> bool {
        let Openness { unchecked, believed_since } = &self.channels.openness;
        unchecked.is_empty()
            && believed_since.is_some_and(|since| self.tracker.follower.has_answered_since(since))
    }
}
