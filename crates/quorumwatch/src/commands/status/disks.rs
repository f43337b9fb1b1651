//! What to say of the replicas' disks.

use quorum::{DiskStatus, MAJORITY, REPLICAS, Status, Trust};

use crate::text::{count, grouped};

/// Most of a day of history at 3,000 updates a second. A small disk is warned of at a tenth of its size.
const LOW_BYTES: u64 = 10 << 30;

/// deploy/alerts.yml has the same.
const SLOW_FLUSH_MS: u32 = 200;

const HUNG: &str = "The log is not being flushed. Check the disk, or replace the machine.";
const READ_ONLY: &str = "The disk is read-only, so the replica only punishes. Stop it, repair the file system, and start it again.";
const FULL: &str =
    "The disk is full, so the replica takes no updates, and may not finish a rejoin. Make room.";

pub fn summary(disk: &DiskStatus) -> Option<String> {
    match disk {
        DiskStatus { is_read_only: true, .. } => Some("read-only".to_owned()),
        DiskStatus { is_full: true, .. } => Some("full".to_owned()),
        DiskStatus { is_hung: true, .. } => Some("hung".to_owned()),
        _ if !disk.damaged.is_empty() => Some("damaged".to_owned()),
        _ if disk.flush_ms >= SLOW_FLUSH_MS => Some("slow".to_owned()),
        _ => (disk.available_bytes * 100).checked_div(disk.total_bytes).map(|free| format!("{free}% free")),
    }
}

pub fn alarms(disk: &DiskStatus) -> impl Iterator<Item = String> {
    let no_witness = disk.durable_witness_failure.iter().map(|cause| {
        format!("The durable witness cannot be written, so the replica gives no vote: {cause}.")
    });
    let stops = [
        (disk.is_hung && no_witness.len() == 0 && !disk.is_read_only, HUNG),
        (disk.is_read_only, READ_ONLY),
        (disk.is_full, FULL),
    ];
    let misplaced =
        disk.witness_doubt.iter().map(|doubt| format!("One snapshot may take both disks: {doubt}."));
    let damage =
        disk.damaged.iter().map(|part| format!("Damage was found in the {part}, and is being mended."));
    stops
        .into_iter()
        .filter(|(holds, _)| *holds)
        .map(|(_, text)| text.to_owned())
        .chain(no_witness)
        .chain(misplaced)
        .chain(damage)
}

pub fn warnings(Status { replica, disk, value_quota_percent, .. }: &Status) -> impl Iterator<Item = String> {
    let is_low = !disk.is_full && disk.available_bytes < LOW_BYTES.min(disk.total_bytes / 10);
    let low = is_low.then(|| {
        format!("Replica {replica} has only {} MiB of disk left.", grouped(disk.available_bytes >> 20))
    });
    let mended = (disk.damage_found > 0 && disk.damaged.is_empty()).then(|| {
        let times = count(disk.damage_found, "time");
        format!("Replica {replica} has mended damage {times} since it started. Its disk may be failing.")
    });
    let no_witness = disk.lacks_witness.then(|| {
        let cause = if disk.witness_folder_is_full { "is full" } else { "cannot be written" };
        format!("Replica {replica} has no witness, because its witness folder {cause}. A restart would take a rejoin.")
    });
    let crowded = (*value_quota_percent >= 75).then(|| {
        format!("On replica {replica} a node has used {value_quota_percent}% of its quota of values. At 100% none may grow. Add disk, or have the node free some.")
    });
    let slow = (disk.flush_ms >= SLOW_FLUSH_MS).then(|| {
        format!(
            "Replica {replica}'s disk takes {} ms to flush. Updates wait for the third quickest disk.",
            grouped(disk.flush_ms.into())
        )
    });
    slow.into_iter().chain(low).chain(crowded).chain(mended).chain(no_witness)
}

/// The replicas whose disks keep the cluster from serving, and what to do.
pub fn awaited(answered: &[&Status]) -> Option<(Vec<u8>, &'static [&'static str])> {
    let trusted: Vec<_> = answered.iter().filter(|status| status.trust == Trust::Trusted).collect();
    let stopped = trusted.iter().filter(|status| !status.disk.takes_updates()).map(|status| status.replica);
    let advice =
        &["Their disks are full or hang. Updates resume by themselves once three replicas can write."];
    if trusted.len() >= MAJORITY {
        return Some((stopped.collect(), advice));
    }
    let hung =
        Vec::from_iter(answered.iter().filter(|status| status.disk.is_hung).map(|status| status.replica));
    let advice = &[
        "The rejoin needs all five, and a disk that hangs or takes no write holds it up.",
        "Mend that disk, or start its replica on an empty one.",
    ];
    (answered.len() == REPLICAS && !hung.is_empty()).then_some((hung, advice))
}
