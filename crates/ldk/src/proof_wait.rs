//! After all five replicas were down they may be on old stores, and wait a while for a peer to prove that.
//!
//! They spare a close that is ordered. But a node whose store is in the cluster is as old as they are, and LDK orders
//! a close as soon as it finds an HTLC overdue. So such a node sits the wait out too.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};

use crate::desk::Desk;

const ASK_EVERY: Duration = Duration::from_millis(250);

impl Desk {
    pub async fn sit_out_proof_wait(self: Arc<Self>) {
        while *self.awaits_proof.borrow() {
            let mut statuses: FuturesUnordered<_> =
                (0..).take(wire::REPLICAS).map(|replica| self.cluster.writer.status_of(replica)).collect();
            while let Some(status) = statuses.next().await {
                if status.is_ok_and(|status| status.recovery.proof_wait_ms.is_none()) {
                    self.awaits_proof.send_replace(false);
                    return;
                }
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }
}
