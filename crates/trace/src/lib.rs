//! Traces of traffic, chain events and faults, the record that playing one leaves, and its checker.
//!
//! The checker shares no code with the replicas: it decodes transactions and follows secrets itself.

mod error;
mod event;
mod lines;
mod reader;
pub mod record;
pub mod report;

pub use error::Error;
pub use event::{Event, Header, MAX_HTLCS, Op, Party, REPLICAS};
pub use lines::LineWriter;
pub use reader::{Reader, Summary, validate};
pub use report::Report;

/// Judges the record in `dir`, and writes `report.json` and `report.html` there.
pub fn judge(dir: &std::path::Path) -> Result<Report, Error> {
    Err(Error::File { path: dir.into(), cause: "the checker is not written yet".into() })
}
