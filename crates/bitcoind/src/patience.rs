//! How long to wait for a node that may be slow, or may never have got the request.
//!
//! A caller cannot tell the two apart, so a late request stays open and is also sent again on a new
//! connection. Whichever is answered first counts.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A healthy node answers in milliseconds, so after this the request has probably gone with its connection.
const FIRST_REPEAT: Duration = Duration::from_secs(2);
/// A slow request is remembered for this many of its own lengths, so that quick ones between do not hide it.
const REMEMBERED_FOR: u32 = 10;

/// The longest of some recent waits.
#[derive(Clone, Copy, Default)]
struct Peak(Option<(Duration, Instant)>);

impl Peak {
    fn get(self) -> Duration {
        let recent = self.0.filter(|(took, at)| at.elapsed() < *took * REMEMBERED_FOR);
        recent.map_or(Duration::ZERO, |(took, _)| took)
    }

    fn note(&mut self, took: Duration) {
        if took >= self.get() {
            self.0 = Some((took, Instant::now()));
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Waits {
    answered: Peak,
    given_up: Peak,
}

/// What each method has lately taken.
#[derive(Default)]
pub(crate) struct Patience(Mutex<HashMap<String, Waits>>);

impl Patience {
    /// When to send a request again, and how long to give that copy.
    pub fn repeat_after(&self, method: &str) -> Duration {
        FIRST_REPEAT.max(2 * self.of(method).answered.get())
    }

    /// A limit that the method is unlikely to miss twice.
    pub fn ample(&self, method: &str) -> Duration {
        let Waits { answered, given_up } = self.of(method);
        3 * answered.get().max(given_up.get())
    }

    pub fn answered(&self, method: &str, took: Duration) {
        self.0.lock().entry(method.to_owned()).or_default().answered.note(took);
    }

    pub fn gave_up(&self, method: &str, after: Duration) {
        self.0.lock().entry(method.to_owned()).or_default().given_up.note(after);
    }

    fn of(&self, method: &str) -> Waits {
        self.0.lock().get(method).copied().unwrap_or_default()
    }
}
