//! Spreading the work for a large commitment's HTLCs, which are independent of each other.

use std::sync::Arc;

use rayon::{ThreadPool, prelude::*};

/// Up to this many HTLCs take a thread about a millisecond, and stay on the caller's.
pub const MAX_HTLCS_ON_ONE_THREAD: usize = 30;

/// The threads that a large commitment may use. By default there is only the caller's.
#[derive(Clone, Default)]
pub struct Cores(Option<Arc<ThreadPool>>);

impl Cores {
    pub fn new(pool: ThreadPool) -> Self {
        Self(Some(pool.into()))
    }

    /// Keeps the order. No thread is woken for fewer than `least_per_thread` HTLCs.
    pub(crate) fn map<T: Sync, U: Send>(
        &self,
        htlcs: &[T],
        least_per_thread: usize,
        work: impl Fn(usize, &T) -> U + Sync,
    ) -> Vec<U> {
        let work = |(index, htlc)| work(index, htlc);
        match &self.0 {
            Some(pool) if htlcs.len() > MAX_HTLCS_ON_ONE_THREAD.max(2 * least_per_thread) => pool
                .install(|| htlcs.par_iter().enumerate().with_min_len(least_per_thread).map(work).collect()),
            _ => htlcs.iter().enumerate().map(work).collect(),
        }
    }
}
