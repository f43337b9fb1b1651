//! Whether this replica gets claims through its node. Work that is owed and does not succeed has failed, whatever the
//! error, and the others then take this replica's turns and its fee coins. It goes on trying meanwhile.

use std::time::Duration;

use quorum::Time;

use crate::resolver::claim::Key;

/// How long work may go without succeeding, when nothing says that it has failed.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);
/// Longer than any pause between attempts. Once they have ended, nothing would show that the node is mended.
const FAILURE_KEEPS: Duration = Duration::from_secs(15);

struct Failure {
    first: Time,
    last: Time,
    claim: Key,
    cause: String,
}

/// One step of the attempts: their surveys, or their broadcasts.
#[derive(Default)]
pub(super) struct Health {
    /// Since when a task has been out, and none has ended.
    unanswered_since: Option<Time>,
    failure: Option<Failure>,
}

impl Health {
    pub fn note_tasks(&mut self, now: Time, are_out: bool) {
        self.unanswered_since = are_out.then(|| self.unanswered_since.unwrap_or(now));
        self.failure.take_if(|failure| !are_out && now >= failure.last + FAILURE_KEEPS);
    }

    pub fn answered(&mut self) {
        self.unanswered_since = None;
    }

    pub fn failed(&mut self, now: Time, claim: Key, cause: String) {
        let first = self.failure.as_ref().map_or(now, |failure| failure.first);
        self.failure = Some(Failure { first, last: now, claim, cause });
    }

    pub fn failed_claim(&self) -> Option<Key> {
        self.failure.as_ref().map(|failure| failure.claim)
    }

    pub fn forget_failure(&mut self) {
        self.failure = None;
    }

    /// `usual` is how long the step takes at the node's own pace.
    pub fn is_sound(&self, now: Time, usual: Duration) -> bool {
        self.failure.is_none() && self.unanswered_since.is_none_or(|since| now < since + usual + PATIENCE)
    }

    pub fn lasting_failure(&self) -> Option<&String> {
        let lasting = self.failure.as_ref().filter(|failure| failure.last >= failure.first + PATIENCE);
        lasting.map(|failure| &failure.cause)
    }
}
