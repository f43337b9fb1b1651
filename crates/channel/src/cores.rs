//! Spreading the work for a large commitment's HTLCs, which are independent of each other.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering},
};

use rayon::ThreadPool;

/// Up to this many HTLCs take a thread about a millisecond, and stay on the caller's.
pub const MAX_HTLCS_ON_ONE_THREAD: usize = 30;

/// The threads that may help with a large commitment. By default there are none.
#[derive(Clone, Default)]
pub struct Cores(Option<Arc<ThreadPool>>);

impl Cores {
    pub fn new(pool: ThreadPool) -> Self {
        Self(Some(pool.into()))
    }

    /// The result of `work` for each index below `htlcs`. A helper is woken for every `per_helper` of them.
    ///
    /// The caller works too, and waits for nobody: on a full machine a helper may lose its core for many milliseconds.
    pub(crate) fn map<T: Clone + Send + Sync + 'static>(
        &self,
        htlcs: usize,
        per_helper: usize,
        work: impl Fn(usize) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        self.map_beside(htlcs, per_helper, work, || ()).0
    }

    /// The same, for a caller that has work of its `own` to do while the helpers wake.
    pub(crate) fn map_beside<T: Clone + Send + Sync + 'static, Own>(
        &self,
        htlcs: usize,
        per_helper: usize,
        work: impl Fn(usize) -> T + Send + Sync + 'static,
        own: impl FnOnce() -> Own,
    ) -> (Vec<T>, Own) {
        let Some(pool) = self.0.as_ref().filter(|_| htlcs > MAX_HTLCS_ON_ONE_THREAD.max(per_helper)) else {
            return ((0..htlcs).map(work).collect(), own());
        };
        let results = (0..htlcs).map(|_| OnceLock::new()).collect();
        let shared = Arc::new(Shared { work, next: AtomicUsize::new(0), results });
        for _ in 0..pool.current_num_threads().min(htlcs / per_helper) {
            let shared = shared.clone();
            pool.spawn(move || shared.work_while_any_is_left());
        }
        let own = own();
        shared.work_while_any_is_left();
        let results = shared.results.iter().enumerate();
        let redone =
            results.map(|(index, result)| result.get().cloned().unwrap_or_else(|| (shared.work)(index)));
        (redone.collect(), own)
    }
}

struct Shared<T, F> {
    work: F,
    next: AtomicUsize,
    results: Vec<OnceLock<T>>,
}

impl<T, F: Fn(usize) -> T> Shared<T, F> {
    fn work_while_any_is_left(&self) {
        loop {
            let index = self.next.fetch_add(1, Ordering::Relaxed);
            let Some(result) = self.results.get(index) else { return };
            result.get_or_init(|| (self.work)(index));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, RwLock};

    use super::*;

    #[test]
    fn a_helper_that_stalls_holds_nobody_up() {
        let cores = Cores::new(rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap());
        let (gate, both_began) = (Arc::new(RwLock::new(())), Barrier::new(2));
        let (closed, helpers_gate) = (gate.write().unwrap(), gate.clone());
        let calls = AtomicUsize::new(0);
        let results = cores.map(100, 10, move |index| {
            if calls.fetch_add(1, Ordering::Relaxed) < 2 {
                both_began.wait();
            }
            if rayon::current_thread_index().is_some() {
                drop(helpers_gate.read());
            }
            index
        });
        assert_eq!(results, Vec::from_iter(0..100));
        drop(closed);
    }
}
