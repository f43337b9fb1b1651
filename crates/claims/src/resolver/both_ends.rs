//! Channels whose far end is also the operator's, in this cluster or in a sibling. The ends must not outbid each other.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::Amount;
use channel::{ChannelName, Direction, Preimage, tx};
use quorum::Channel;
use signer::onchain::{Basis, Lock, Swept};

use crate::broadcaster::survey::Sighting;
use crate::engine::Engine;
use crate::resolver::budget::Stake;
use crate::resolver::claim::{Claim, Key, Keys, Recipe};
use crate::tracker::deadlines::PROMPT;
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

    /// Those that one end holds for an HTLC that the other has offered. A close would show them, if we could make one.
    pub(crate) fn preimages_of_other_ends(&self) -> impl Iterator<Item = Preimage> {
        let records = self.channels.index.records_from(ChannelName::MIN);
        let holders = records.filter(|record| record.preimages().next().is_some());
        holders.filter_map(|holder| Some((holder, self.other_end(holder.id)?))).flat_map(|(holder, payer)| {
            let htlcs = payer.states().flat_map(|state| state.live_htlcs());
            let offers = htlcs.filter(|htlc| htlc.direction == Direction::Offered);
            let offered = BTreeSet::from_iter(offers.map(|htlc| htlc.payment_hash));
            holder.preimages().filter(move |preimage| offered.contains(&preimage.hash()))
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
        let recipe = Recipe::Sweep { keys, basis: Basis::Unknown, inputs: vec![swept] };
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
