//! What a role asks the fetcher for.

use channel::ChannelName;
use quorum::{RecordSummary, Summary};

/// A record to copy, unless this replica has caught up with it by then.
pub(crate) struct Want {
    pub summary: RecordSummary,
    /// The history before this row has been copied already.
    pub history_from: (u64, u64),
}

impl Want {
    pub fn reaching(id: ChannelName, saved_count: u64) -> Self {
        RecordSummary::Channel(Summary::reaching(id, saved_count)).into()
    }
}

impl From<RecordSummary> for Want {
    fn from(summary: RecordSummary) -> Self {
        Self { summary, history_from: (0, 0) }
    }
}
