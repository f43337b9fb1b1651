//! The threads on which all the backups of a process are kept. All but one end when they have been idle for a while.

use std::{io, sync::Weak, thread, time::Duration};

use parking_lot::Mutex;
use tokio::{
    runtime,
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::sleep,
};

use super::keeper::Shared;

/// Also the pause before anything that failed is tried again.
pub(super) const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A check waits for the cluster, so these leave as many threads for writing.
const CHECKS_AT_ONCE: usize = 8;
/// A bucket that hangs must not take the threads that write.
const COPIES_AT_ONCE: usize = 4;

type Newcomers = mpsc::UnboundedSender<Weak<Shared>>;

static THREADS: Mutex<Option<(runtime::Handle, Newcomers)>> = Mutex::new(None);
static CHECKS: Semaphore = Semaphore::const_new(CHECKS_AT_ONCE);
static COPIES: Semaphore = Semaphore::const_new(COPIES_AT_ONCE);

/// Runs `writing`, and checks the backup for as long as it exists.
pub(super) fn keep(
    backup: Weak<Shared>,
    writing: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    let mut threads = THREADS.lock();
    let (runtime, newcomers) = match &mut *threads {
        Some(started) => started,
        none => none.insert(start()?),
    };
    runtime.spawn(writing);
    newcomers.send(backup).map_err(|_| io::Error::other("the backups' thread has ended"))
}

pub(super) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("a backup's thread panicked")
}

pub(super) async fn copying<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let _place = COPIES.acquire().await;
    blocking(work).await
}

fn start() -> io::Result<(runtime::Handle, Newcomers)> {
    let name = "quorum-backup";
    let runtime = runtime::Builder::new_current_thread()
        .enable_time()
        .max_blocking_threads(2 * CHECKS_AT_ONCE + COPIES_AT_ONCE)
        .thread_name(name)
        .build()?;
    let (handle, (newcomers, arrivals)) = (runtime.handle().clone(), mpsc::unbounded_channel());
    thread::Builder::new().name(name.to_owned()).spawn(move || runtime.block_on(go_round(arrivals)))?;
    Ok((handle, newcomers))
}

async fn go_round(mut arrivals: mpsc::UnboundedReceiver<Weak<Shared>>) {
    let mut backups = Vec::new();
    loop {
        if backups.is_empty() {
            backups.extend(arrivals.recv().await);
        }
        sleep(CHECK_EVERY).await;
        backups.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
        backups.retain(|backup| backup.strong_count() > 0);
        let all = Vec::from_iter(backups.iter().filter_map(Weak::upgrade));
        for check in blocking(move || Vec::from_iter(all.into_iter().filter_map(Shared::due_check))).await {
            tokio::spawn(async move {
                let _place = CHECKS.acquire().await;
                blocking(check).await;
            });
        }
    }
}
