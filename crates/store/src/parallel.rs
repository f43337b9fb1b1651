//! Spreading the work of a start or a shipment over the cores. With one thread it starts none, as the simulator needs.

use std::thread;

use itertools::Itertools;

use crate::Result;

/// The results are in the order of the items.
pub(crate) fn map<T: Sync, R: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    if threads == 1 || items.len() < 2 {
        return items.iter().map(work).collect();
    }
    let do_share = |share: &[T]| share.iter().map(&work).collect::<Result<Vec<_>>>();
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(threads));
        let running: Vec<_> = shares.map(|share| scope.spawn(|| do_share(share))).collect();
        let done = running.into_iter().map(|share| share.join().expect("a loading thread panicked"));
        done.flatten_ok().collect()
    })
}

pub(crate) fn join<A: Send, B>(
    threads: usize,
    first: impl FnOnce() -> Result<A> + Send,
    second: impl FnOnce() -> Result<B>,
) -> Result<(A, B)> {
    if threads == 1 {
        return Ok((first()?, second()?));
    }
    thread::scope(|scope| {
        let (first, second) = (scope.spawn(first), second());
        Ok((first.join().expect("a loading thread panicked")?, second?))
    })
}
