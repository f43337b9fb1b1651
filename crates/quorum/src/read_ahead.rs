//! Bringing records into the processor's cache, before any of them is needed.
//!
//! A record is a chain of five pointers, and each is a cache miss. Handling one record after another waits for every
//! miss in turn. Here the misses of one level are all under way at once.

use std::hint::black_box;

use channel::ChannelState;

use crate::Channel;

/// It changes nothing. More than about a hundred records would push each other out of the cache.
pub fn read_ahead<'a>(records: impl Iterator<Item = &'a Channel>) {
    let records: Vec<_> = records.collect();
    touch(records.iter().map(|record| record.id.folded() ^ record.past_htlcs));
    touch(records.iter().flat_map(|record| &record.tail).map(|tail| tail.stamp.attempt));
    let states: Vec<&ChannelState> =
        records.iter().flat_map(|record| record.states()).map(|state| &**state).collect();
    touch(states.iter().map(|state| state.seq ^ state.revocations.count() ^ u64::from(state.digest.0[0])));
    touch(states.iter().map(|state| state.params.funding.value_sat ^ state.holder_number().unwrap_or(0)));
    let commitments = || states.iter().flat_map(|state| state.live_commitments());
    touch(commitments().map(|commitment| commitment.number));
    touch(commitments().flat_map(|commitment| commitment.htlcs.iter().take(4)).map(|htlc| htlc.amount_msat));
}

fn touch(words: impl Iterator<Item = u64>) {
    black_box(words.fold(0, u64::wrapping_add));
}
