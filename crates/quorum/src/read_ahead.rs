//! Bringing records into the processor's cache, before any of them is needed.
//!
//! A record is a chain of five pointers, and each is a cache miss. Handling one record after another waits for every
//! miss in turn. Here the misses of one level are all under way at once.

use std::{hint::black_box, sync::Arc};

use channel::{ChannelState, Commitment};

use crate::Channel;

/// It changes nothing. More than about a hundred records would push each other out of the cache.
pub fn read_ahead<'a>(records: impl Iterator<Item = &'a Channel>) {
    let records: Vec<_> = records.collect();
    if records.len() < 2 {
        return;
    }
    touch(records.iter().map(|record| record.id.folded() ^ record.past_htlcs ^ record.facts.len() as u64));
    touch(records.iter().flat_map(|record| &record.tail).map(|tail| tail.stamp.attempt));
    touch(
        records.iter().flat_map(|record| record.facts.first()).map(|fact| fact.preimage().is_some().into()),
    );
    let mut states: Vec<&ChannelState> = Vec::with_capacity(2 * records.len());
    records.iter().for_each(|record| record.states().for_each(|state| states.push(state)));
    touch(states.iter().map(|state| state.seq ^ state.revocations.count() ^ u64::from(state.digest.0[0])));
    touch(
        states.iter().map(|state| state.params.funding.value_sat ^ Arc::strong_count(&state.params) as u64),
    );
    touch(states.iter().flat_map(|state| state.revocations.kept_secrets()).map(|secret| secret.0[0].into()));
    let mut commitments = Vec::with_capacity(3 * states.len());
    states
        .iter()
        .for_each(|state| state.live_commitments().for_each(|commitment| commitments.push(commitment)));
    self::commitments(&commitments);
}

pub(crate) fn commitments(commitments: &[&Commitment]) {
    touch(commitments.iter().map(|commitment| commitment.number));
    let htlcs = commitments.iter().flat_map(|commitment| commitment.htlcs.iter().take(4));
    touch(htlcs.map(|htlc| htlc.amount_msat));
}

/// Reads all of a value that takes several lines of the cache.
pub(crate) fn whole<T: Clone>(value: &T) {
    black_box(value.clone());
}

pub(crate) fn touch(words: impl Iterator<Item = u64>) {
    black_box(words.fold(0, u64::wrapping_add));
}
