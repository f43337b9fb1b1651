//! Tells the replicas what only the node's end can know, so that one Prometheus job and `status` show it for any kind
//! of node.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use futures_channel::oneshot;
use quorum::{ReplicaSet, Trouble};
use writer::Operation;

use crate::{driver::Driver, inbox::Command};

/// Set by the backup's keeper.
#[derive(Clone, Default)]
pub(crate) struct BackupLamp(Arc<AtomicBool>);

impl BackupLamp {
    pub fn set(&self, is_failing: bool) {
        self.0.store(is_failing, Ordering::Relaxed);
    }
}

pub(crate) async fn keep_reporting(driver: Arc<Driver>, backup: BackupLamp) {
    let report = |to, trouble| {
        _ = driver.inbox.push(Command::Submit(Operation::Report(to, trouble), oneshot::channel().0))
    };
    loop {
        tokio::time::sleep(Trouble::REPEAT_EVERY).await;
        for (replica, took) in quorum::replicas().zip(driver.round_trips()) {
            if let Some(slow) = took.filter(|took| *took >= Trouble::SLOW_ROUND_TRIP) {
                report(ReplicaSet::of(replica), Trouble::SlowLink { round_trip_ms: slow.as_millis() as u32 });
            }
        }
        if backup.0.load(Ordering::Relaxed) {
            report(ReplicaSet::ALL, Trouble::BackupFailing);
        }
    }
}
