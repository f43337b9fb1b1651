//! The requests that may hold steps, from their first byte until each step has its place in line. Tasks run in any
//! order, and only a decoded request names its channels, so a read waits for all of these.

use std::{collections::BTreeSet, sync::Arc};

use tokio::sync::watch;

#[derive(Clone, Default)]
pub(crate) struct Arrivals(Arc<watch::Sender<Numbers>>);

#[derive(Default)]
struct Numbers {
    next: u64,
    open: BTreeSet<u64>,
}

/// Holds up later reads until it is dropped.
pub(crate) struct Arrival(Arrivals, u64);

/// A request's arrivals, among its extensions. Each of its steps has a copy until it is in line.
#[derive(Clone)]
pub(crate) struct Arriving {
    _arrivals: Arc<[Arrival; 2]>,
}

impl Arrivals {
    pub fn enter(&self) -> Arrival {
        let mut number = 0;
        self.0.send_if_modified(|Numbers { next, open }| {
            (number, *next) = (*next, *next + 1);
            open.insert(number);
            false
        });
        Arrival(self.clone(), number)
    }

    /// Later ones hold it up no further.
    pub async fn wait_for_earlier(&self) {
        let mut numbers = self.0.subscribe();
        let own = numbers.borrow().next;
        drop(numbers.wait_for(|numbers| numbers.open.first().is_none_or(|first| *first >= own)).await);
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        let Self(Arrivals(numbers), number) = self;
        numbers.send_if_modified(|Numbers { open, .. }| {
            let was_first = open.first() == Some(number);
            open.remove(number);
            was_first
        });
    }
}

impl Arriving {
    pub fn new(arrivals: [Arrival; 2]) -> Self {
        Self { _arrivals: arrivals.into() }
    }

    pub fn of<T>(request: &tonic::Request<T>) -> Self {
        request.extensions().get().cloned().expect("every request with steps passes through `take_in`")
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::poll;

    use super::*;

    #[tokio::test]
    async fn a_read_waits_for_every_earlier_request_and_for_no_later_one() {
        let arrivals = Arrivals::default();
        let (first, second) = (arrivals.enter(), arrivals.enter());
        let mut read = pin!(arrivals.wait_for_earlier());
        assert!(poll!(&mut read).is_pending());
        let _later = arrivals.enter();
        drop(second);
        assert!(poll!(&mut read).is_pending());
        drop(first);
        assert!(poll!(&mut read).is_ready());
    }
}
