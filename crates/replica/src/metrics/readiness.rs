//! Whether a replica can do its whole job, so that another may be taken down.

use std::time::Duration;

use quorum::{MAJORITY, Status, Trust};

/// Replicas compare notes several times a second, so a healthy one stays well inside this.
const MAX_LAG: Duration = Duration::from_secs(5);
/// Thirty heartbeats.
const MAX_WATCHER_SILENCE: Duration = Duration::from_secs(3);
/// A freeze takes three flushes, each of which may wait behind another, and a flush of over 3 s counts as hung.
const MAX_FREEZER_STALL: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unready {
    #[error("has an empty store, which has joined no cluster yet")]
    Unborn,
    #[error("is doubted until it has rejoined")]
    Doubted,
    #[error("cannot reach a majority")]
    CutOff,
    #[error("is catching up")]
    Behind,
    #[error("cannot reach the chain")]
    NoChain,
    #[error("has not finished its scan for the fee wallet")]
    NoWallet,
    #[error("has a chain watcher that is stuck")]
    WatcherStuck,
    #[error("has channels to freeze, and has frozen none for {} s", MAX_FREEZER_STALL.as_secs())]
    FreezerStuck,
    #[error("has a disk that hangs")]
    DiskHung,
    #[error("has a full disk, and takes no new updates")]
    DiskFull,
    #[error("is mending damage to its store")]
    Damaged,
    #[error("cannot write its witness")]
    NoWitness,
    #[error("publishes no commitment, since the cluster is proven to be behind")]
    ClusterBehind,
}

/// Every reason why the replica is not ready.
pub fn unready(status: &Status) -> Vec<Unready> {
    let doubted = status.trust != Trust::Trusted;
    let cut_off = status.live_peers.len() + 1 < MAJORITY;
    let behind = status.lag_ms.is_none_or(|lag| Duration::from_millis(lag) > MAX_LAG);
    [
        (status.birth.is_none(), Unready::Unborn),
        (doubted, Unready::Doubted),
        (cut_off, Unready::CutOff),
        (behind && !doubted && !cut_off && status.disk.takes_updates(), Unready::Behind),
        (!status.chain.reachable, Unready::NoChain),
        (status.chain.reachable && status.chain.awaits_wallet, Unready::NoWallet),
        (Duration::from_millis(status.vitals.watcher_silent_ms) > MAX_WATCHER_SILENCE, Unready::WatcherStuck),
        (Duration::from_millis(status.vitals.freezer_stalled_ms) > MAX_FREEZER_STALL, Unready::FreezerStuck),
        (status.disk.is_hung, Unready::DiskHung),
        (status.disk.is_full, Unready::DiskFull),
        (!status.disk.damaged.is_empty(), Unready::Damaged),
        (status.disk.lacks_witness, Unready::NoWitness),
        (status.recovery.behind.is_some(), Unready::ClusterBehind),
    ]
    .into_iter()
    .filter_map(|(holds, reason)| holds.then_some(reason))
    .collect()
}
