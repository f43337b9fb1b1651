//! Traces of traffic, chain events and faults, the record that playing one leaves, and its checker.
//!
//! The checker shares no code with the replicas: it decodes transactions and follows secrets itself.

mod check;
mod error;
mod event;
mod harm;
mod header;
mod html;
mod lines;
mod node;
mod reader;
pub mod record;
pub mod report;
mod scenario;
mod traffic;

use std::path::Path;

pub use check::{Duty, check, duties};
pub use error::Error;
pub use event::{Event, HostOp, MAX_HTLCS, MapAction, Op, Party, REPLICAS};
pub use harm::{Harm, Life};
pub use header::{Header, zone_of};
pub use lines::LineWriter;
pub use node::{NodeChange, NodeSettings};
pub use reader::{Reader, Summary, validate};
pub use report::Report;
pub use scenario::{Prepared, Scenario, Size};
pub use traffic::Load;

/// Judges the record in `dir`, and writes `report.json` and `report.html` there.
pub fn judge(dir: &Path) -> Result<Report, Error> {
    let report = check(dir)?;
    let write = |name, text: String| {
        let path = dir.join(name);
        std::fs::write(&path, text).map_err(|cause| Error::file(&path, cause))
    };
    write("report.json", serde_json::to_string_pretty(&report).map_err(|cause| Error::file(dir, cause))?)?;
    write("report.html", html::page(&report))?;
    Ok(report)
}
