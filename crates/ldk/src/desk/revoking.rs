//! A peer's revocation on its way to the cluster.
//!
//! The cluster is what punishes a cheat, so once it has the revocation, LDK may act on that with no commit of the store.
//! A standby whose store lacks it gets it from the peer again.

use std::{sync::Arc, time::Duration};

use channel::Revocation;
use client::Fact;

use super::Desk;
use crate::{guarded::Guarded, revoking::Revoking};

/// The longest that a revocation waits for a step to carry it.
const STEP_PATIENCE: Duration = Duration::from_millis(50);

impl Desk {
    pub fn take_revocation(self: &Arc<Self>, channel: &Arc<Guarded>, revocation: Revocation) {
        let expects_step = {
            let mut ledger = channel.ledger.lock();
            ledger.revoking = Revoking::Deferred(revocation);
            ledger.signed_only_our_changes
        };
        if !expects_step || self.commits.is_none() {
            return self.send_deferred_revocation(channel);
        }
        let (desk, channel) = (self.clone(), channel.clone());
        self.cluster.runtime.spawn(async move {
            tokio::time::sleep(STEP_PATIENCE).await;
            if channel.ledger.lock().revoking == Revoking::Deferred(revocation) {
                desk.send_deferred_revocation(&channel);
            }
        });
    }

    /// When this returns, the channel's newest revocation is saved, or every later step waits for it.
    pub fn send_deferred_revocation(self: &Arc<Self>, channel: &Arc<Guarded>) {
        let mut ledger = channel.ledger.lock();
        let Revoking::Deferred(revocation) = ledger.revoking else { return };
        ledger.revoking = Revoking::Sent;
        let (commits, channel) = (self.commits.clone(), channel.clone());
        self.send_facts_then(channel.id, vec![Fact::Revocation(revocation)], move || {
            let mut ledger = channel.ledger.lock();
            if ledger.revoking == Revoking::Sent {
                ledger.revoking = Revoking::Saved(revocation);
            }
            drop(ledger);
            commits.iter().for_each(|commits| commits.complete_revocation(channel.id, revocation));
        });
    }
}
