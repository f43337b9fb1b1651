//! Channels whose far end is also the operator's, in this cluster or in a sibling. The ends must not outbid each other.

use std::sync::Arc;

use bitcoin::Amount;
use channel::{ChannelName, tx};
use quorum::Channel;
use signer::onchain::{Basis, Lock, Swept};

use crate::broadcaster::survey::Sighting;
use crate::engine::Engine;
use crate::plan::budget::Stake;
use crate::plan::claim::{Claim, Key, Keys, Recipe};
use crate::plan::deadlines::PROMPT;
use crate::tracker::index::params;

impl Engine {
    /// A peer that only names another channel's funding output lacks its keys.
    pub(crate) fn other_end(&self, id: ChannelName) -> Option<&Arc<Channel>> {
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

    /// With the stores lost neither end may publish a commitment, so each would wait for the other for ever.
    pub(super) fn funding_sweep(&self, record: &Channel) -> Option<Claim> {
        let (id, params) = (record.id, params(record).filter(|_| self.sweeps_own_channels)?);
        let other = self.other_end(id).filter(|other| id < other.id && !self.lacks_funding_output(id))?;
        let (outpoint, value) = (tx::funding_outpoint(params), Amount::from_sat(params.funding.value_sat));
        let (swept, mut stake) = (Swept { outpoint, value, lock: Lock::Funding }, Stake::NONE);
        stake.add_balance(value);
        let keys = Keys::BothEnds([id, other.id], params.clone());
        let recipe = Recipe::Sweep { keys, basis: Basis::Unknown, inputs: vec![swept], refill: None };
        let deadline = self.tracker.height() + PROMPT;
        Claim::sweep(Key::of_batch(id, swept), recipe, &self.sweep_script, stake, deadline)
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
