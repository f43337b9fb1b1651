//! A channel's step that waits for a commit.

use std::sync::Arc;

use channel::{CounterpartyCommitment, Revocation};

use super::update_bytes;
use crate::guarded::Guarded;

/// What LDK will ask its signer for once an update is saved. The cluster starts on it then, without waiting for LDK.
pub(crate) struct Prepared {
    pub channel: Arc<Guarded>,
    pub has_revocation: bool,
    pub holder_number: Option<u64>,
    pub their_number: Option<u64>,
    /// That commitment, unless it has to wait for LDK to ask.
    pub theirs: Option<Arc<CounterpartyCommitment>>,
}

impl Prepared {
    pub fn send(&self) {
        self.channel.ledger.lock().monitor_saved(self.holder_number, self.their_number, self.theirs.clone());
        self.channel.changed.notify_one();
    }

    pub fn lone_revocation(&self, update: &[u8]) -> Option<(Arc<Guarded>, Revocation)> {
        let revocation = self.channel.ledger.lock().outbox.revocation?;
        update_bytes::is_only_revocation(update, &revocation.secret)
            .then(|| (self.channel.clone(), revocation))
    }
}
