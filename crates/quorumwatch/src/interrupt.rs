//! Ctrl-C and SIGTERM, for the commands that have a local cluster to stop.

use std::sync::mpsc::{Receiver, sync_channel};

use tokio::signal::unix::{SignalKind, signal};

/// From now on neither signal ends the process. The first one's number is sent here instead.
pub fn catch() -> anyhow::Result<Receiver<i32>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (int, term) = (SignalKind::interrupt(), SignalKind::terminate());
    let (mut ints, mut terms) = runtime.block_on(async { anyhow::Ok((signal(int)?, signal(term)?)) })?;
    let (sender, caught) = sync_channel(1);
    std::thread::spawn(move || {
        let kind = runtime.block_on(async {
            tokio::select! { _ = ints.recv() => int, _ = terms.recv() => term }
        });
        let _ = sender.send(kind.as_raw_value());
    });
    Ok(caught)
}

/// On either signal, cleans up and exits with the status that a shell would report for it.
pub fn exit_after(clean_up: impl FnOnce() + Send + 'static) -> anyhow::Result<()> {
    let caught = catch()?;
    std::thread::spawn(move || {
        if let Ok(signal) = caught.recv() {
            clean_up();
            crate::output::note("interrupted");
            std::process::exit(128 + signal);
        }
    });
    Ok(())
}
