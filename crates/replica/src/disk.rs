//! Telling the protocol how the disk is, and the log how far it is trusted.

use std::{
    collections::BTreeSet, num::NonZeroU32, os::unix::fs::MetadataExt, path::PathBuf, sync::Arc,
    time::Duration,
};

use consensus::{Replica, TrustState};
use store::{Lag, UnreachedWitness, Upkeep};
use tokio::{sync::oneshot, task::spawn_blocking};
use tracing::{error, info, warn};
use walkdir::WalkDir;

use crate::{Handle, step};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// Three seconds. Checks are counted, not timed, so that a pause of the whole process is no hang.
const CHECKS_UNTIL_HUNG: u32 = 30;
/// The store needs a moment to act on the records.
const CHECKS_BETWEEN_REWRITES: u32 = 20;
const ASK_WITNESS_EVERY: Duration = Duration::from_secs(1);
const MEASURE_EVERY: Duration = Duration::from_secs(1);

/// A store that has used up its budget counts as full, so that it cannot fill the disk for its neighbours.
pub(crate) async fn keep_to_budget(upkeep: Arc<Upkeep>, data: PathBuf, budget_mib: NonZeroU32) {
    loop {
        let files = WalkDir::new(&data).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        let Ok(used) = spawn_blocking(|| files.map(|file| file.blocks() * 512).sum()).await else { return };
        upkeep.set_budget(u64::from(budget_mib.get()) << 20, used);
        step::next(MEASURE_EVERY).await;
    }
}

/// Tells when a witness that the start could not read answers, if the store still needs it. Only a start can judge it.
pub(crate) fn await_witness(witness: Option<UnreachedWitness>, replica: Handle) -> oneshot::Receiver<()> {
    let (tell, told) = oneshot::channel();
    let Some(witness) = witness else { return told };
    // No task of the runtime, whose end would wait for a device that hangs.
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(ASK_WITNESS_EVERY);
            let answers = witness.answers();
            let recovery = replica.drive(|machine, now| machine.status(now).recovery);
            if !recovery.is_some_and(|store| store.is_unwitnessed && !store.is_replaced) {
                return;
            }
            if answers {
                _ = tell.send(());
                return;
            }
        }
    });
    told
}

/// Runs until the replica stops.
pub(crate) async fn watch(upkeep: Arc<Upkeep>, replica: Handle) {
    let (mut last_progress, mut checks_stuck, mut was_hung, mut rewrite_in) = (0, 0, false, 0u32);
    let mut logged = BTreeSet::new();
    while let Some(progress) = replica.flush_progress() {
        checks_stuck = if progress == last_progress { checks_stuck + 1 } else { 0 };
        last_progress = progress;
        let (mut disk, gaps) = upkeep.status();
        disk.is_hung |= checks_stuck >= CHECKS_UNTIL_HUNG || replica.is_about_to_stall();
        disk.flush_ms = replica.usual_flush_ms();
        let lag = upkeep.lag();
        (disk.is_behind, disk.is_far_behind) = (lag >= Lag::Behind, lag >= Lag::FarBehind);
        match (std::mem::replace(&mut was_hung, disk.is_hung), disk.is_hung) {
            (false, true) => {
                error!("the log is not being flushed, so this replica takes part only in penalties")
            }
            (true, false) => info!("the log is being flushed again"),
            _ => {}
        }
        for state in replica.drive(|machine, _| machine.take_trust_changes()).into_iter().flatten() {
            match state {
                TrustState::Trusted => info!("this replica is {state}"),
                _ => warn!("this replica is {state}"),
            }
        }
        let lost = replica.drive(|machine, _| {
            machine.set_disk(disk, &gaps);
            BTreeSet::from_iter(machine.lost_history())
        });
        if let Some(lost) = lost {
            lost.difference(&logged)
                .for_each(|id| error!(channel = %id, "{}", Replica::lost_history_alarm(*id)));
            logged.difference(&lost).for_each(|id| info!(channel = %id, "its history is no longer missing"));
            logged = lost;
        }

        rewrite_in = rewrite_in.saturating_sub(1);
        if rewrite_in == 0 && upkeep.wants_every_record() {
            error!("the records table is damaged, and will be written again from memory");
            replica.rewrite_records().await;
            rewrite_in = CHECKS_BETWEEN_REWRITES;
        }
        step::next(CHECK_EVERY).await;
    }
}
