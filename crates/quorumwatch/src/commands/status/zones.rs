//! Noticing that the zones by which `status` judges the loss of one are out of date.

use std::collections::BTreeMap;

use quorum::Status;
use wire::ClusterFile;

use crate::text::named;

pub fn warnings(cluster: &ClusterFile, answered: &[&Status]) -> Vec<String> {
    let mut others = BTreeMap::<_, Vec<_>>::new();
    for status in answered {
        for (replica, (entry, zone)) in cluster.replicas.iter().zip(&status.settings.zones).enumerate() {
            if zone.to_lowercase() != entry.zone.to_lowercase() {
                others.entry((replica, &entry.zone, zone)).or_default().push(status.replica);
            }
        }
    }
    let warnings = others.into_iter().map(|((replica, ours, theirs), sources)| {
        format!(
            "Replica {replica} is in zone {ours:?} by this bundle, but in {theirs:?} by {}. Mend cluster.toml \
             where it is wrong, and restart any replica that reads it.",
            named("replica", &sources)
        )
    });
    warnings.collect()
}
