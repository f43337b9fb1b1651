//! Calls to a device that may hang, by a caller that must go on without it.

use std::{
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

const WAIT: Duration = Duration::from_millis(100);
/// Five seconds. Waits are counted, not timed, so that a pause of the whole process is no hang.
const MOST_WAITS: usize = 50;

/// Each call that has yet to return holds a count of it.
#[derive(Default)]
pub(super) struct Impatience(Arc<()>);

impl Impatience {
    /// `None` if the call hangs, or an earlier one still does. It may take effect later.
    pub fn call<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        if Arc::strong_count(&self.0) > 1 {
            return None;
        }
        let ((sender, outcome), under_way) = (mpsc::channel(), self.0.clone());
        thread::spawn(move || {
            let returned = call();
            drop(under_way);
            _ = sender.send(returned);
        });
        let mut waits = (0..MOST_WAITS).map(|_| outcome.recv_timeout(WAIT));
        waits.find(|waited| !matches!(waited, Err(RecvTimeoutError::Timeout)))?.ok()
    }
}
