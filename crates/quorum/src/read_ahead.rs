//! Bringing records into the processor's cache, before any of them is needed.
//!
//! A record is a chain of four pointers, and each is a cache miss. Handling one record after another waits for every
//! miss in turn. Here the misses of one level are all under way at once.

use std::{hint::black_box, sync::Arc};

use crate::Channel;

/// More than about a hundred would push each other out of the cache.
pub const RECORDS_READ_AHEAD: usize = 32;

/// It changes nothing.
pub fn read_ahead<'a>(records: impl Iterator<Item = &'a Arc<Channel>>) {
    let records: Vec<_> = records.collect();
    touch(
        records.iter().map(|it| {
            count(it) ^ it.id.folded() ^ it.past_htlcs ^ it.facts.len() as u64 ^ u64::from(it.pruned)
        }),
    );
    touch(records.iter().flat_map(|record| &record.tail).map(count));
    let mut states = Vec::with_capacity(2 * records.len());
    for record in records {
        states.extend(&record.saved);
        states.extend(record.tail.as_ref().map(|tail| &tail.state));
    }
    touch(states.iter().map(|it| {
        count(it) ^ it.seq ^ it.revocations.count() ^ u64::from(it.digest.0[0] ^ it.previous.0[31])
    }));
    touch(states.iter().map(|it| count(&it.params) ^ it.params.funding.value_sat));
    states.iter().for_each(|state| state.revocations.read_ahead());
    let mut commitments = Vec::with_capacity(3 * states.len());
    let mut counts = 0;
    for state in states {
        if let Some(ours) = &state.holder {
            counts ^= count(ours);
            commitments.push(&ours.commitment);
        }
        for theirs in &state.counterparty {
            counts ^= count(theirs) ^ u64::from(theirs.point.0[32]);
            commitments.push(&theirs.commitment);
        }
    }
    black_box(counts);
    touch(
        commitments
            .iter()
            .flat_map(|it| it.htlcs.iter().take(4))
            .map(|it| it.amount_msat ^ u64::from(it.payment_hash.0[0])),
    );
}

/// It lies on the allocation's first cache line.
fn count<T>(shared: &Arc<T>) -> u64 {
    Arc::strong_count(shared) as u64
}

/// Loads these words, none of which waits for another.
pub fn touch(words: impl Iterator<Item = u64>) {
    black_box(words.fold(0, u64::wrapping_add));
}
