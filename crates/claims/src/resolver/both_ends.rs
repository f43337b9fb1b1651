//! Channels whose far end is also the operator's, in this cluster or in a sibling. The ends must not outbid each other.

use std::sync::Arc;

use channel::{ChannelName, tx};
use quorum::Channel;

use crate::broadcaster::survey::Sighting;
use crate::engine::Engine;
use crate::resolver::claim::Claim;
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

    /// Either end's commitment closes the channel. The one that can pay more is sent, by the earlier deadline.
    pub(super) fn close_to_send(&self, record: &Channel) -> Option<Claim> {
        let mut ours = self.commitment_claim(record)?;
        let Some(other) = self.other_end(record.id).and_then(|other| self.commitment_claim(other)) else {
            return Some(ours);
        };
        let means =
            |close: &Claim| (close.stake.contested_value(), close.has_anchor, close.stake.value(), close.key);
        ours.deadline = ours.deadline.min(other.deadline);
        ours.stake.is_ordered |= other.stake.is_ordered;
        ours.is_rushed |= other.is_rushed;
        (means(&ours) > means(&other)).then_some(ours)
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
