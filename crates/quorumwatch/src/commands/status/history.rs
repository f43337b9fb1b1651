//! What to say of history that is using up the disks, or a channel's limit.

use channel::{ChannelId, NodeId};
use quorum::{HistoryReport, MAJORITY, Status};

use crate::text::{count, grouped};

/// The report of the replica with the middle limit, which is the one that the writer goes by.
pub fn in_force<'a>(answered: impl Iterator<Item = &'a Status>) -> Option<&'a HistoryReport> {
    let mut reports: Vec<_> =
        answered.map(|status| &status.history).filter(|one| one.max_past_htlcs > 0).collect();
    reports.sort_by_key(|report| report.max_past_htlcs);
    reports.get(reports.len().checked_sub(1)? / 2).copied()
}

pub fn rationing(answered: &[&Status]) -> Option<String> {
    let text = "History and values take over half of the disks, so channels with many failed payments are slowed. \
                Add disk, or close old channels.";
    (answered.iter().filter(|status| status.rations_failed_payments()).count() >= MAJORITY)
        .then(|| text.to_owned())
}

pub fn warning(answered: &[&Status]) -> Option<String> {
    let report = in_force(answered.iter().copied())?;
    let (id, past_htlcs) = report.fullest?;
    Some(format!(
        "Half of limits.max_past_htlcs is used up in {}: {} has had {} of {} HTLCs. \
         Add disk or raise the limit, or close such channels cooperatively.",
        count(report.channels_near_limit, "channel"),
        NodeId(report.node_of_fullest).channel(ChannelId(id)),
        grouped(past_htlcs),
        grouped(report.max_past_htlcs),
    ))
}
