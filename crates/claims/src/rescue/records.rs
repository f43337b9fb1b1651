//! What the stores and backups that are left hold of each channel.
//!
//! Whole images start a second history, which a merge would drop and which need not show. So each store's record is
//! kept, and the close itself picks the one that it is read against.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use channel::{ChannelName, ChannelParams, ChannelState, Commitment, Digest, Revocation, tx};
use quorum::{Channel, Fact};
use signer::Signer;

use super::Histories;
use crate::resolver::case::Vetting;
use crate::tracker::follow::Spend;
use crate::tracker::identify::{Kind, Unidentified, identify};
use crate::tracker::index::params;

/// For each channel, the merge of its records, and then each of those.
#[derive(Default)]
pub struct Records(BTreeMap<ChannelName, Vec<Arc<Channel>>>);

impl Records {
    pub fn add_stored(&mut self, signer: &Signer, record: &Channel) {
        let mut record = record.clone();
        // The newest update may be a tail in every store, and a tail may be junk.
        record.tail.take_if(|tail| signer.check(record.saved.as_deref(), &tail.update, &tail.state).is_err());
        record.judge_tail(true);
        let versions = self.0.entry(record.id).or_default();
        if let Some(merged) = versions.first_mut() {
            Arc::make_mut(merged).merge(&record);
        }
        let record = Arc::new(record);
        match versions.split_first() {
            None => *versions = vec![record; 2],
            Some((_, kept)) if kept.contains(&record) => {}
            Some(_) => versions.push(record),
        }
    }

    /// A static backup's entry, which must come after every store's.
    pub fn add_listed(&mut self, id: ChannelName, params: Arc<ChannelParams>) {
        let merged = &mut self.0.entry(id).or_insert_with(|| vec![Arc::new(Channel::empty(id))])[0];
        if !merged.pruned && merged.states().next().is_none() {
            let (seq, fees, holder, counterparty, revocations) = Default::default();
            let (digest, previous) = (Digest::NONE, Digest::NONE);
            let state =
                ChannelState { id, seq, digest, previous, params, fees, holder, counterparty, revocations };
            Arc::make_mut(merged).saved = Some(Arc::new(state));
        }
    }

    pub fn merged(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.0.values().map(|versions| &versions[0])
    }

    /// Of the HTLCs that any store lists on that channel.
    pub fn first_expiry(&self, id: ChannelName) -> Option<u32> {
        let merged = self.0.get(&id)?.first()?;
        let rivals = self.rivals_of(merged);
        let states = rivals.iter().chain([merged]).filter_map(|record| record.current());
        states.flat_map(|state| state.live_htlcs()).map(|htlc| htlc.cltv_expiry).min()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.0.values().flatten()
    }

    /// The stores' other records that list an HTLC on a commitment which the peer may still publish unpunished.
    pub(super) fn rivals_of(&self, held: &Channel) -> Vec<Arc<Channel>> {
        let versions = self.0.get(&held.id).into_iter().flatten();
        let is_live = |theirs: &Commitment| {
            !theirs.htlcs.is_empty() && versions.clone().all(|any| any.revocation(theirs.number).is_none())
        };
        let rivals = versions.clone().filter(|version| {
            let state = version
                .current()
                .filter(|state| Some(*state) != held.current() && params(version) == params(held));
            state.is_some_and(|state| state.counterparty.iter().any(|theirs| is_live(&theirs.commitment)))
        });
        rivals.map(|version| Arc::new(with_preimages_of(held, version))).collect()
    }

    /// The record that makes the most of a close, with any store's revocation of it. `None` if there is no choice.
    pub(super) fn best_for(&self, signer: &Signer, held: &Channel, close: &Spend) -> Option<Arc<Channel>> {
        let versions = self.0.get(&held.id).filter(|versions| versions.len() > 2)?;
        let ours = params(held)?;
        let number = tx::commitment_number(ours, &close.transaction)?;
        let versions = versions.iter().filter(|version| params(version) == Some(ours));
        // A peer may have given each history another point.
        let secrets = BTreeSet::from_iter(versions.clone().map(|version| version.revocation(number)));
        let candidates = versions.flat_map(|version| {
            secrets.iter().map(move |secret| {
                let mut record = with_preimages_of(held, version);
                if let Some(secret) = secret.filter(|_| version.revocation(number).is_none()) {
                    record.add_facts(&[Fact::Revocation(Revocation { number, secret })]);
                }
                Arc::new(record)
            })
        });
        candidates.min_by_key(|record| {
            let close = Unidentified {
                record: record.clone(),
                params: ours.clone(),
                spend: close.clone(),
                missed_htlcs: Arc::default(),
                evidence: Vetting::Own,
            };
            // The stores' rows serve whichever record is picked.
            let closure = identify(signer, &Histories(Vec::new()), &close);
            let is_unknown = matches!(closure.kind, Kind::Forgotten { .. } | Kind::Unknown);
            (is_unknown, closure.unexplained.len(), Reverse(record.revocation(number).is_some()))
        })
    }
}

fn with_preimages_of(held: &Channel, version: &Channel) -> Channel {
    let mut record = version.clone();
    record.add_facts(&Vec::from_iter(held.preimages().map(Fact::Preimage)));
    record
}
