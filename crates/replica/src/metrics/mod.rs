//! What a replica tells its monitoring: `/metrics`, `/healthz`, `/readyz` and `/slot`, over plain HTTP.

mod exposition;
mod nodes;
mod readiness;
mod timings;

use std::{path::PathBuf, time::Duration};

use quorum::{ServerProcess, SlotReport};
use wire::monitoring::Page;

use crate::Handle;
pub use readiness::{Unready, unready};
pub(crate) use timings::Timings;

/// Where the answers come from.
pub(crate) struct Sources {
    pub replica: Handle,
    /// Holds the certificate, which may be replaced at any time.
    pub bundle: PathBuf,
    pub mark_every: Duration,
}

impl Sources {
    /// Even `/healthz` asks the protocol machine, so a replica that is stuck fails it by not answering.
    pub(crate) fn page_at(&self, path: &str) -> Page {
        match (path, self.replica.status()) {
            (_, None) => Page::Unavailable("stopping\n".to_owned()),
            ("/healthz", _) => Page::Text("alive\n".to_owned()),
            ("/readyz", Some(status)) => match unready(&status).as_slice() {
                [] => Page::Text("ready\n".to_owned()),
                reasons => Page::Unavailable(
                    reasons.iter().map(|reason| format!("this replica {reason}\n")).collect(),
                ),
            },
            ("/slot", _) => match self.replica.drive(|machine, now| machine.slot_report(now)) {
                Some(report) => {
                    let process =
                        Some(ServerProcess { pid: std::process::id(), wire_version: wire::WIRE_VERSION });
                    Page::Json(
                        serde_json::to_string(&SlotReport { process, ..report }).expect("it has no map"),
                    )
                }
                None => Page::Unavailable("stopping\n".to_owned()),
            },
            ("/metrics", Some(status)) => {
                let expires = wire::Identity::load(&self.bundle).ok().map(|identity| identity.expires);
                let nodes = self.replica.drive(|machine, now| machine.nodes(now)).unwrap_or_default();
                Page::Metrics(exposition::render(
                    &status,
                    &nodes,
                    self.replica.timings(),
                    expires,
                    self.mark_every,
                ))
            }
            _ => Page::NotFound("try /metrics, /healthz, /readyz or /slot\n".to_owned()),
        }
    }
}
