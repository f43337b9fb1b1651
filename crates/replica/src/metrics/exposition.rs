//! A replica's status as Prometheus metrics. deploy/alerts.yml depends on these names.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bitcoin::FeeRate;
use prometheus_client::{encoding::text::encode, metrics::gauge::ConstGauge, registry::Registry};
use quorum::{NodeReport, Status, Trust};

use super::{Timings, unready};

pub(super) fn render(
    status: &Status,
    nodes: &[NodeReport],
    timings: &Timings,
    certificate_expires: Option<SystemTime>,
    mark_every: Duration,
) -> String {
    let mut registry = Registry::with_prefix("quorumwatch");
    let build = [("version", env!("CARGO_PKG_VERSION").to_owned()), ("replica", status.replica.to_string())];
    // A gauge, because older scrapers do not know the info type.
    let labelled =
        registry.sub_registry_with_labels(build.into_iter().map(|(name, value)| (name.into(), value.into())));
    labelled.register("build_info", "The running version", ConstGauge::new(1));
    timings.register(&mut registry);
    super::nodes::register(&mut registry, nodes);

    let (chain, disk, recovery) = (&status.chain, &status.disk, &status.recovery);
    let marks = &recovery.marks;
    let flag = |holds| f64::from(u8::from(holds));
    let lost = matches!(status.trust, Trust::Doubted { too_many_lost: true, .. });
    let rate = FeeRate::from_sat_per_vb(chain.feerate_sat_vb).unwrap_or(FeeRate::MAX);
    let covered = claims::mass_close_covered_by(status).feerate_sat_vb;
    let payable = claims::closes_payable_by(chain, rate);
    let known = [
        ("trusted", "1 if the replica may vote on every channel", flag(status.trust == Trust::Trusted)),
        ("ready", "1 if /readyz succeeds", flag(unready(status).is_empty())),
        ("too_many_stores_lost", "1 if three stores are empty or damaged, so no rejoin is safe", flag(lost)),
        (
            "awaits_replace",
            "1 if its lost store waits for `quorumwatch replace`",
            flag(recovery.awaits_replace),
        ),
        (
            "awaits_attest",
            "1 if nothing vouches for its store after a blackout",
            flag(recovery.awaits_attest),
        ),
        (
            "store_exposed",
            "1 if its mark shows its store to be old",
            flag(marks.is_exposed && status.trust != Trust::Trusted),
        ),
        ("marks_kept", "1 if it has a bucket or a folder for its marks", flag(marks.is_kept)),
        ("marks_failing", "1 if its last request to the bucket failed", flag(marks.failure.is_some())),
        (
            "marks_lapsed",
            "1 if its marks would not vouch for it after a blackout",
            flag(marks.is_kept && marks.is_unproven),
        ),
        (
            "mark_surprises",
            "Times that its mark was changed by another since the start",
            marks.surprises as f64,
        ),
        (
            "mark_left_behind",
            "1 until its mark in an earlier bucket is void",
            flag(status.vitals.mark_left_behind.is_some()),
        ),
        ("mark_period_seconds", "How often it writes a mark", mark_every.as_secs_f64()),
        (
            "cluster_behind",
            "1 while a proof of lost updates stops all closes",
            flag(recovery.behind.is_some()),
        ),
        (
            "channels_outdated",
            "Channels that are proven to have lost updates",
            recovery.outdated_channels as f64,
        ),
        ("twins", "Replicas of which two processes run", recovery.twins.len() as f64),
        ("live_peers", "Other replicas that have answered lately", status.live_peers.len() as f64),
        (
            "node_connected",
            "1 if any node has reached it in the last second",
            flag(status.vitals.node != quorum::NodeContact::Absent),
        ),
        ("incarnation", "Goes up with each rejoin", status.incarnation.into()),
        ("writer_epoch", "Goes up each time a writer takes over", status.epoch.into()),
        ("channels_open", "Channels that take updates", status.open as f64),
        ("channels_sealed", "Channels whose freeze has begun and not finished", status.sealed as f64),
        ("channels_frozen", "Channels that are frozen and not yet buried", status.frozen as f64),
        ("channels_pruned", "Channels that are closed and buried", status.pruned as f64),
        (
            "channels_near_max_past_htlcs",
            "Open channels that have had half of the HTLCs that they may",
            status.history.channels_near_limit as f64,
        ),
        ("updates_saved", "Saved updates of all unpruned channels", status.updates_saved as f64),
        ("values", "The node's values that are not empty", status.values as f64),
        ("value_bytes", "What the nodes' values add up to", status.value_bytes as f64),
        (
            "value_quota_percent",
            "The most that any node has used of its quota",
            status.value_quota_percent as f64,
        ),
        ("disk_hung", "1 if the log is not being flushed", flag(disk.is_hung)),
        (
            "disk_flush_seconds",
            "What a flush has taken over the last few seconds",
            f64::from(disk.flush_ms) / 1e3,
        ),
        ("disk_full", "1 if the replica takes no new updates for want of room", flag(disk.is_full)),
        ("disk_available_bytes", "Free space where the data folder is", disk.available_bytes as f64),
        ("disk_size_bytes", "Size of the data folder's file system", disk.total_bytes as f64),
        ("store_damaged", "1 while damage is not yet mended", flag(!disk.damaged.is_empty())),
        ("store_damage_found", "Times that damage was found since the start", disk.damage_found as f64),
        ("store_scrubs", "Times that every file was verified since the start", disk.scrubs as f64),
        ("witness_missing", "1 if the witness is gone and cannot be written", flag(disk.lacks_witness)),
        (
            "witness_misplaced",
            "1 if the durable witness may lie on the store's disk",
            flag(disk.witness_doubt.is_some()),
        ),
        ("chain_reachable", "1 if Bitcoin Core answers", flag(chain.reachable)),
        ("feerate_sat_per_vbyte", "The fee rate that a close would pay now", chain.feerate_sat_vb as f64),
        ("fee_coins", "Coins in the fee wallet", chain.fee_coins as f64),
        ("fee_reserve_sat", "Value of the fee wallet", chain.fee_reserve_sat as f64),
        ("fee_reserve_usable_sat", "What it can pay at that rate", claims::Reserve::usable_sat(chain) as f64),
        ("fee_reserve_needed_sat", "Cost of pending HTLCs and claims", chain.fee_reserve_needed_sat as f64),
        ("fee_reserve_covers_sat_per_vbyte", "Rate at which it covers the promised closes", covered.into()),
        (
            "htlcs_covered_sat_per_vbyte",
            "Rate at which it wins the pending HTLCs",
            claims::htlcs_covered_by(chain) as f64,
        ),
        ("htlcs_pending", "HTLCs that are not resolved", chain.pending_htlcs as f64),
        ("closes_payable", "Forced closes that it can pay for at once, at that rate", payable as f64),
        ("cheats", "Unpruned channels that a peer closed with a revoked commitment", chain.cheats as f64),
        ("claims_pending", "Outputs that the cluster has yet to claim", chain.claims_pending as f64),
        ("claims_near_deadline", "Claims that are about to be late", chain.claims_near_deadline as f64),
        ("alarms", "Alarms that `quorumwatch status` shows", chain.alarms.len() as f64),
    ];
    let expiry = certificate_expires.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let unknown_at_first = [
        (
            "lag_seconds",
            "It holds all that was saved until this long ago",
            status.lag_ms.map(|ms| ms as f64 / 1e3),
        ),
        (
            "mark_age_seconds",
            "Age of its last confirmed mark",
            marks.confirmed_ms_ago.map(|ms| ms as f64 / 1e3),
        ),
        ("chain_height", "The last block processed", chain.height.map(f64::from)),
        (
            "certificate_expiry_timestamp_seconds",
            "When its certificate expires",
            expiry.map(|at| at.as_secs_f64()),
        ),
    ];
    let others = unknown_at_first.into_iter().filter_map(|(name, help, value)| Some((name, help, value?)));
    for (name, help, value) in known.into_iter().chain(others) {
        registry.register(name, help, ConstGauge::new(value));
    }

    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}
