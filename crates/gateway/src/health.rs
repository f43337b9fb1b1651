//! The standard gRPC health service says SERVING while an update could be saved.

use std::time::Duration;

use client::{Status, Writer};
use quorum::{MAJORITY, Trust};
use tonic_health::{ServingStatus, server::HealthReporter};

use crate::pb::gateway_server::SERVICE_NAME;

const CHECK_EVERY: Duration = Duration::from_millis(500);

pub(crate) async fn report(reporter: &HealthReporter, serving: bool) {
    let status = if serving { ServingStatus::Serving } else { ServingStatus::NotServing };
    // The empty name stands for the whole server.
    for service in ["", SERVICE_NAME] {
        reporter.set_service_status(service, status).await;
    }
}

/// Keeps the report current, and returns once the writer is fenced.
pub(crate) async fn follow(reporter: &HealthReporter, writer: &Writer) {
    let watch = async {
        let mut reported = false;
        loop {
            let statuses = writer.status().await;
            let serving =
                statuses.iter().flatten().filter(|status| takes_updates(status)).count() >= MAJORITY;
            if serving != reported {
                report(reporter, serving).await;
                reported = serving;
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    };
    tokio::select! { _ = writer.finished() => {}, () = watch => {} }
    report(reporter, false).await;
}

pub(crate) fn takes_updates(status: &Status) -> bool {
    status.trust == Trust::Trusted && status.disk.takes_updates()
}
