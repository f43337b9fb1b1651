//! Which birth the cluster is of, and what to do when the stores do not agree on one.

use quorum::{Birth, Status};

use crate::text::{count, named};

/// The birth that most stores hold, unless it has no channel and another has: then it is the mistake.
pub fn prevailing(answered: &[&Status]) -> Option<Birth> {
    let holders = |birth| answered.iter().filter(|status| status.birth == birth).count();
    let born = answered.iter().filter(|status| status.birth.is_some());
    born.max_by_key(|status| (channels(status) > 0, holders(status.birth), status.updates_saved))?.birth
}

/// The replicas that a stopped cluster waits for, and why, if births are the cause.
pub fn awaited(answered: &[&Status]) -> Option<(Vec<u8>, &'static [&'static str])> {
    let birth = prevailing(answered);
    let others = || answered.iter().filter(|status| birth.is_none() || status.birth != birth);
    let advice: &[&str] = match birth {
        None if answered.is_empty() => return None,
        None => &[
            "Every store that answers is empty. If the cluster has run before, its disks are not mounted.",
            "Then mount them and restart the replicas, and do not bootstrap.",
            "If it is new, start all five and run `quorumwatch bootstrap`.",
        ],
        Some(_) if others().any(|status| status.birth.is_some()) => &[
            "The stores are of different births, so the cluster was bootstrapped twice. Births never merge.",
            "Start each replica on its store of the birth that holds the channels, which the node's `birth` file names.",
        ],
        Some(_) if answered.iter().any(|status| !status.recovery.strangers.is_empty()) => {
            let advice = &[
                "The stores are of two clusters that release 0.1.0 formed, as it did under disks that were not mounted.",
                "They never merge. Mount each disk, and start its replica on the store that holds the channels.",
            ];
            let fullest = answered.iter().max_by_key(|status| (channels(status), status.updates_saved))?;
            return Some((fullest.recovery.strangers.clone(), advice));
        }
        Some(_) => return None,
    };
    Some((others().map(|status| status.replica).collect(), advice))
}

fn channels(status: &Status) -> u64 {
    status.open + status.sealed + status.frozen
}

/// The replicas cannot know that a bootstrap has hidden their real stores.
pub fn mistaken(running: Option<Birth>, known: Option<Birth>) -> Option<String> {
    let (_, known) = running.zip(known).filter(|(running, known)| running != known)?;
    Some(format!(
        "The cluster is not of the birth {known} that this bundle names, so a bootstrap may have hidden its stores."
    ))
}

/// A warning for each birth, if there are several. The fewer stores may be the real ones.
pub fn warnings(answered: &[&Status]) -> Vec<String> {
    let mut births: Vec<_> = answered.iter().filter_map(|status| status.birth).collect();
    births.sort_unstable();
    births.dedup();
    let describe = |birth: &Birth| {
        let stores = || answered.iter().filter(|status| status.birth == Some(*birth));
        let replicas: Vec<_> = stores().map(|status| status.replica).collect();
        let channels = stores().map(|status| channels(status)).max().unwrap_or(0);
        format!("Birth {birth} has {} on {}.", count(channels, "channel"), named("replica", &replicas))
    };
    births.iter().filter(|_| births.len() > 1).map(describe).collect()
}
