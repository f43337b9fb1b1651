//! Channels whose far end is also the operator's, in this cluster or in a sibling. The ends must not outbid each other.

use std::sync::Arc;

use channel::{ChannelName, tx};
use quorum::Channel;

use crate::broadcaster::survey::Sighting;
use crate::engine::Engine;
use crate::tracker::deadlines::PROMPT;
use crate::tracker::index::params;

impl Engine {
    /// A peer that only names another channel's funding output lacks its keys.
    pub(super) fn other_end(&self, id: ChannelName) -> Option<&Arc<Channel>> {
        let index = &self.channels.index;
        let ours = params(index.get(id)?)?;
        let others = index.funded_by(tx::funding_outpoint(ours)).filter(|other| *other != id);
        others.filter_map(|other| index.get(other)).find(|other| {
            params(other).is_some_and(|its| {
                (its.funding, &its.holder, &its.counterparty)
                    == (ours.funding, &ours.counterparty, &ours.holder)
            })
        })
    }

    /// Leaves the HTLCs that a sibling is claiming by preimage to it, for a few blocks.
    pub(crate) fn cede_htlcs(&mut self, id: ChannelName, sighting: &Sighting) {
        let until = self.tracker.height() + PROMPT;
        let Some(case) = self.channels.cases.get_mut(&id) else { return };
        let mut is_news = false;
        for outpoint in &sighting.taken_by_sibling {
            is_news |= case.ceded.insert(*outpoint, until) != Some(until);
        }
        if is_news {
            self.refresh(id);
        }
    }
}
