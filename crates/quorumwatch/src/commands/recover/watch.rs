//! Running the claims until nothing is left to wait for.

use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use claims::{Histories, Milestone, Progress, Rescue};
use quorum::Spender;
use replica::RpcNode;
use store::Survivor;
use tokio::{runtime::Runtime, task::JoinHandle};

use crate::{
    output::{self, say},
    text::{count, grouped},
};

const TICK: Duration = Duration::from_millis(10);
const REPORT_EVERY: Duration = Duration::from_secs(1);

pub fn until(
    is_done: impl Fn(&Progress) -> bool,
    mut rescue: Rescue,
    (stores, node): (Vec<Survivor>, &Arc<RpcNode>),
    runtime: &Runtime,
) -> anyhow::Result<Progress> {
    let (started, stores, (finished, reports)) = (Instant::now(), Arc::new(stores), mpsc::channel());
    let (mut report_at, mut told, mut alarms) = (REPORT_EVERY, None, Vec::new());
    let mut rereading = None::<JoinHandle<()>>;
    loop {
        let arrived = reports.recv_timeout(TICK).into_iter().chain(reports.try_iter());
        let effects = rescue.tick(started.elapsed(), arrived);
        for task in effects.tasks {
            let (signer, stores, node, finished) =
                (rescue.signer().clone(), stores.clone(), node.clone(), finished.clone());
            runtime.spawn_blocking(move || {
                let history = Histories(stores.iter().filter_map(Survivor::history).collect());
                drop(finished.send(task.run(&signer, &history, &*node)));
            });
        }
        for (channel, milestone) in effects.milestones {
            // Without a current store, that is every honest close.
            if !matches!(milestone, Milestone::FundingSpent { by: Spender::Unknown, .. }) {
                replica::log_milestone(channel, milestone);
            }
        }
        if started.elapsed() < report_at {
            continue;
        }
        if rereading.as_ref().is_none_or(JoinHandle::is_finished) {
            let stores = stores.clone();
            rereading = Some(runtime.spawn_blocking(move || stores.iter().for_each(Survivor::reread)));
        }
        let earlier = std::mem::replace(&mut alarms, rescue.alarms());
        alarms
            .iter()
            .filter(|it| !earlier.contains(it))
            .for_each(|it| output::note(format!("warning: {it}")));
        if let Some(progress) = rescue.progress().filter(|progress| Some(progress) != told.as_ref()) {
            tell(&progress)?;
            if is_done(&progress) {
                return Ok(progress);
            }
            told = Some(progress);
        }
        report_at = started.elapsed() + REPORT_EVERY;
    }
}

fn tell(progress: &Progress) -> std::io::Result<bool> {
    let &Progress {
        height,
        open,
        closed,
        claims,
        negligible_claims,
        undecided,
        blocks_to_wait,
        swept_sat,
        fees_sat,
        ..
    } = progress;
    let wait = match claims == 0 && blocks_to_wait > 0 {
        true => format!(", final in {}", count(blocks_to_wait.into(), "block")),
        false => String::new(),
    };
    let htlcs = match undecided {
        0 => String::new(),
        _ => format!(" HTLCs are undecided on {}.", count(undecided as u64, "channel")),
    };
    say!(
        "Block {height}: {} open, {} closed, {} pending. Swept {} sat after {} sat in fees{wait}.{htlcs}",
        grouped(open as u64),
        grouped(closed as u64),
        count((claims + negligible_claims) as u64, "claim"),
        grouped(swept_sat),
        grouped(fees_sat),
    )
}
