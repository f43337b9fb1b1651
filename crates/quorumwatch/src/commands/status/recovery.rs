//! What to tell the operator of lost stores, twins and a cluster that is behind.

use std::collections::BTreeSet;

use quorum::{MAJORITY, Status};

use crate::{
    commands::decisions::{BEFORE_ATTESTING, BEFORE_REPLACING},
    text::named,
};

pub fn awaiting_replace(answered: &[&Status]) -> Vec<u8> {
    answered.iter().filter(|status| status.recovery.awaits_replace).map(|status| status.replica).collect()
}

pub fn drain_warning(answered: &[&Status]) -> Option<String> {
    let draining = answered.iter().filter(|status| status.recovery.is_draining);
    let draining = Vec::from_iter(draining.map(|status| status.replica));
    let warning = || {
        format!("A move of {} has yet to happen, so keep the old host running.", named("replica", &draining))
    };
    (!draining.is_empty()).then(warning)
}

pub fn unwitnessed(answered: &[&Status]) -> Vec<u8> {
    answered.iter().filter(|status| status.recovery.is_unwitnessed).map(|status| status.replica).collect()
}

pub fn advice_on_attesting(replicas: &[u8]) -> Vec<String> {
    let why = format!(
        "A store with no durable witness may be a backup, so it counts as lost: {}.",
        named("replica", replicas)
    );
    let then = "Only for an original disk, run `quorumwatch attest N --yes`.".to_owned();
    let advice = [why].into_iter().chain(BEFORE_ATTESTING.map(str::to_owned)).chain([then]);
    advice.filter(|_| !replicas.is_empty()).collect()
}

pub fn advice_on_replacing(replicas: &[u8]) -> Vec<String> {
    let why = "A store is empty, damaged or old, and too few replicas are trusted to show that nothing was lost with it.";
    let commands: Vec<_> =
        replicas.iter().map(|replica| format!("`quorumwatch replace {replica} --yes`")).collect();
    let then = format!("Only for a disk that is gone for good, run {}.", commands.join(" or "));
    [why].into_iter().chain(BEFORE_REPLACING).map(str::to_owned).chain([then]).collect()
}

/// Empty unless the cluster is proven to be behind.
pub fn advice_when_behind(answered: &[&Status]) -> Vec<String> {
    // With fewer, the advice for any lost store applies.
    if answered.iter().filter(|status| status.recovery.behind.is_some()).count() < MAJORITY {
        return Vec::new();
    }
    vec![
        "The stores are older than what the node or a peer has proven, so updates and closes have stopped for good. Penalties and sweeps go on."
            .to_owned(),
        "Keep the replicas running, and keep every disk that they have run on. Then see `quorumwatch recover`.".to_owned(),
    ]
}

pub fn proof_wait_warning(answered: &[&Status]) -> Option<String> {
    let waits: Option<Vec<_>> = answered.iter().map(|status| status.recovery.proof_wait_ms).collect();
    let seconds = waits?.into_iter().min()?.div_ceil(1000);
    let has_channels = answered.iter().any(|status| status.open + status.sealed + status.frozen > 0);
    // With fewer the wait does not run, and the first peer that has kept its proof would end it.
    let serves =
        answered.iter().filter(|status| status.trust == quorum::Trust::Trusted).count() >= quorum::MAJORITY;
    (has_channels && serves).then(|| {
        format!(
            "All five machines were down at once. Closes that nobody ordered wait {seconds} s more, so that the node \
             and its peers can show whether the stores are old."
        )
    })
}

pub fn twins(answered: &[&Status]) -> BTreeSet<u8> {
    answered.iter().flat_map(|status| status.recovery.twins.iter().copied()).collect()
}

/// Phrases that follow a replica's name.
pub fn problems(replica: u8, status: Option<&Status>, answered: &[&Status]) -> impl Iterator<Item = String> {
    let twin = twins(answered).contains(&replica).then(|| {
        "has a twin: a second process uses its certificate, such as a booted disk image, so switch that off".to_owned()
    });
    let strangers = status.map(|status| &status.recovery.strangers).filter(|strangers| !strangers.is_empty());
    let apart = strangers.map(|strangers| {
        format!(
            "has a store of another cluster than {}. Release 0.1.0 formed one under unmounted disks, so check the mounts",
            named("replica", strangers)
        )
    });
    let tripped = |status: &&&Status| status.recovery.behind.is_some();
    let is_left_over =
        status.iter().any(|own| tripped(&own)) && answered.iter().filter(tripped).count() < MAJORITY;
    let left_over = is_left_over.then(|| {
        "has a store that was proven to be behind, which never rejoins: keep it for `recover`, and start on an empty one"
            .to_owned()
    });
    twin.into_iter().chain(apart).chain(left_over)
}
