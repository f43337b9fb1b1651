//! What the replicas' accounts show of the node's links, of the closes and of the clocks.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use quorum::{MAJORITY, NodeContact, REPLICAS, Status, Trust};
use replica::metrics::{Unready, unready};
use wire::Identity;

use crate::text::count;

/// No time service leaves a clock this far out, and it is far less than makes a Bitcoin node seem stuck.
const MAX_SKEW: Duration = Duration::from_secs(600);

pub const ADVICE_ON_THE_NODE: &str = "The node is running, and reaches too few replicas. Check the addresses in its cluster file, and its firewall.";

/// Whether the node is running, and does not reach this replica.
pub fn is_missed_by_node(status: &Status, answered: &[&Status]) -> bool {
    status.vitals.node == NodeContact::Absent
        && answered.iter().any(|other| other.vitals.node == NodeContact::Steady)
}

/// Whether it would see a cheat or an expiring HTLC, and could send a claim.
pub fn watches_chain(status: &Status) -> bool {
    !unready(status)
        .iter()
        .any(|why| matches!(why, Unready::NoChain | Unready::WatcherStuck | Unready::CutOff))
}

/// Whether it hears of what a majority decides.
pub fn is_in_touch(status: &Status) -> bool {
    !unready(status).iter().any(|why| matches!(why, Unready::Doubted | Unready::CutOff | Unready::Behind))
}

/// Whether three trusted replicas would still meet at one of them, without those that are `lost`.
pub fn can_freeze(answered: &[&Status], lost: impl Fn(u8) -> bool) -> bool {
    let voters = || answered.iter().filter(|status| status.trust == Trust::Trusted && !lost(status.replica));
    voters().any(|status| {
        1 + voters().filter(|other| status.live_peers.contains(&other.replica)).count() >= MAJORITY
    })
}

/// How many replicas may fail, whichever they are, before the links that are left can freeze no channel.
pub fn failures_that_links_bear(answered: &[&Status]) -> usize {
    let fatal = (0u8..1 << REPLICAS).filter(|set| !can_freeze(answered, |replica| set >> replica & 1 == 1));
    fatal.map(u8::count_ones).min().unwrap_or(0).saturating_sub(1) as usize
}

/// Why closes do not get through, though three replicas may be able to vote.
pub fn closes_held(answered: &[&Status]) -> Option<&'static str> {
    // Any replica would finish the freezes of one that has a fault of its own.
    let is_stuck = |status: &&Status| {
        let reasons = unready(status);
        status.trust == Trust::Trusted
            && reasons.contains(&Unready::FreezerStuck)
            && !reasons.iter().any(|why| matches!(why, Unready::CutOff | Unready::DiskHung))
    };
    let trusted = answered.iter().filter(|status| status.trust == Trust::Trusted).count();
    if !answered.iter().any(|status| watches_chain(status)) {
        Some("Closes and penalties may be on hold, because no replica has a sound view of the chain.")
    } else if trusted >= MAJORITY && !can_freeze(answered, |_| false) {
        Some("Closes are on hold, because no three trusted replicas reach each other.")
    } else {
        answered.iter().any(is_stuck).then_some("Closes are on hold, because freezes are not finishing.")
    }
}

pub fn cheat_warning<'a>(answered: impl Iterator<Item = &'a Status>) -> Option<String> {
    let cheats = answered.map(|status| status.chain.cheats).max().filter(|cheats| *cheats > 0)?;
    Some(format!(
        "Peers have lately cheated on {}. `quorumwatch channel list` shows which, and what was won.",
        count(cheats, "channel")
    ))
}

/// `now` is this machine's clock, and `own` its certificate.
pub fn clock_warnings(answered: &[&Status], now: SystemTime, own: &Identity) -> Vec<String> {
    let of_replicas = answered.iter().filter_map(|status| {
        let skew = skew(UNIX_EPOCH.checked_add(Duration::from_secs(status.vitals.clock?))?, now)?;
        Some(format!("Replica {}'s clock is {skew} this machine's. Set whichever is wrong.", status.replica))
    });
    let of_own = if now >= own.expires {
        Some(
            "By this machine's clock, this bundle's certificate has expired. Set the clock, or renew it."
                .to_owned(),
        )
    } else {
        let early = skew(now, own.issued()).filter(|_| now < own.issued());
        early.map(|skew| format!("This machine's clock is {skew} the issue of this bundle's certificate."))
    };
    of_replicas.chain(of_own).collect()
}

fn skew(clock: SystemTime, reference: SystemTime) -> Option<String> {
    let (gap, way) = match clock.duration_since(reference) {
        Ok(ahead) => (ahead, "ahead of"),
        Err(behind) => (behind.duration(), "behind"),
    };
    let units = [(365 * 86_400, "year"), (86_400, "day"), (3600, "hour"), (60, "minute")];
    let (seconds, unit) = units.into_iter().find(|(seconds, _)| gap.as_secs() >= 2 * seconds)?;
    (gap > MAX_SKEW).then(|| format!("{} {way}", count(gap.as_secs() / seconds, unit)))
}
