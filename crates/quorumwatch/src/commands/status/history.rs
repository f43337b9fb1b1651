//! What to say of channels that are using up their limit of past HTLCs.

use quorum::{HistoryReport, Status};

use crate::text::{count, grouped};

/// The report of the replica with the middle limit, which is the one that the writer goes by.
pub fn in_force<'a>(answered: impl Iterator<Item = &'a Status>) -> Option<&'a HistoryReport> {
    let mut reports: Vec<_> =
        answered.map(|status| &status.history).filter(|one| one.max_past_htlcs > 0).collect();
    reports.sort_by_key(|report| report.max_past_htlcs);
    reports.get(reports.len().checked_sub(1)? / 2).copied()
}

pub fn warning(answered: &[&Status]) -> Option<String> {
    let report = in_force(answered.iter().copied())?;
    let (id, past_htlcs) = report.fullest.clone()?;
    Some(format!(
        "Half of limits.max_past_htlcs is used up in {}: {} has had {} of {} HTLCs. \
         Add disk or raise the limit, or close such channels cooperatively.",
        count(report.channels_near_limit, "channel"),
        id,
        grouped(past_htlcs),
        grouped(report.max_past_htlcs),
    ))
}

pub fn rationing(answered: &[&Status]) -> Option<String> {
    let half_full = answered.iter().filter(|status| status.disk.unpaid_htlcs_an_hour().is_some()).count();
    (half_full >= quorum::MAJORITY).then(|| {
        "History takes more of the disks than is free, so channels whose payments fail are slowed. Add disk.".to_owned()
    })
}
