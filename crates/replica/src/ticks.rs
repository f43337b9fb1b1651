//! Ticking the replica at its deadlines.

use std::time::UNIX_EPOCH;

use consensus::{Replica, TICK};
use quorum::Time;
use tracing::{info, warn};

use crate::{Handle, handle::Load};

/// Runs until the replica stops.
pub(crate) async fn keep_ticking(replica: Handle) {
    loop {
        replica.clock().alarm().await;
        if replica.load() == Load::Stalled {
            warn!("the disk is far behind, so every request is refused");
            while replica.load() == Load::Stalled {
                tokio::time::sleep(TICK).await;
            }
            info!("the disk has caught up");
        }
        let began = replica.clock().now();
        if replica.drive(tick_if_due).is_none() {
            return;
        }
        // The next may be due already, and must not keep the sockets from being read.
        if replica.clock().now() >= began + TICK {
            tokio::task::yield_now().await;
        }
    }
}

pub(crate) fn tick_if_due(machine: &mut Replica, now: Time) {
    if machine.poll_timeout() <= now {
        machine.set_clock(UNIX_EPOCH.elapsed().unwrap_or_default());
        machine.tick(now);
    }
}
