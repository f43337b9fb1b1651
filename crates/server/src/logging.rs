//! Logs go to standard error, so that standard output holds only a command's result.
//!
//! A thread of their own writes them. If whoever reads them stops, lines are dropped and no work waits.

use std::{
    io::{self, IsTerminal, Write, stderr},
    process::ExitCode,
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::Duration,
};

use anyhow::Context;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{EnvFilter, layer::SubscriberExt, util::SubscriberInitExt};

use crate::repeats::Repeats;

/// About 15 MB, and all that 10,000 closes have to tell.
const MAX_WAITING_LINES: usize = 1 << 16;
/// How long an exit waits for the last lines to be read.
const EXIT_PATIENCE: Duration = Duration::from_secs(1);

/// At every start the storage engine warns that its cache is too small for filters, which the store does not use.
pub const FOR_SERVERS: &str = "warn,quorumwatch=info,lsm_tree::tree=error";

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// One line of text for each event
    Text,
    /// One JSON object for each event
    Json,
}

#[derive(clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// Which events to log: a level, or a list such as "warn,quorumwatch_replica=debug"
    /// [default: info for servers, else warn]
    #[arg(long, global = true, env = "QUORUMWATCH_LOG", value_name = "FILTER")]
    log: Option<String>,
    /// How to write them
    #[arg(
        long,
        global = true,
        env = "QUORUMWATCH_LOG_FORMAT",
        default_value = "text",
        value_name = "FORMAT"
    )]
    log_format: Format,
}

impl Args {
    /// Starts logging, does a program's work, and reports its failure.
    pub fn around(&self, default_filter: &str, work: impl FnOnce() -> anyhow::Result<()>) -> ExitCode {
        let (writer, started) = start(self, default_filter);
        let outcome = started.and_then(|()| work());
        // Formatted with its causes, on one line.
        if let (Err(error), Format::Json) = (&outcome, self.log_format) {
            tracing::error!("{error:#}");
        }
        let last_line = outcome.as_ref().err().filter(|_| matches!(self.log_format, Format::Text));
        finish(writer, last_line.map(|error| format!("error: {error:#}")));
        match outcome.as_ref().map_err(anyhow::Error::downcast_ref) {
            Ok(()) => ExitCode::SUCCESS,
            Err(Some(replica::Error::Ousted(ousted))) => ousted.exit_status().into(),
            Err(_) => ExitCode::FAILURE,
        }
    }
}

/// Standard error, which says how many lines it has missed once it takes lines again.
struct Stream {
    dropped: Arc<OnceLock<ErrorCounter>>,
    admitted: usize,
    repeats: Repeats,
}

impl Write for Stream {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // A standard error that is closed is no reason to stop.
        _ = stderr().write_all(line);
        Ok(line.len())
    }

    /// Called whenever no line is waiting, so there is room for this one.
    fn flush(&mut self) -> io::Result<()> {
        let dropped = self.dropped.get().map_or(0, ErrorCounter::dropped_lines);
        if let lines @ 1.. = dropped - std::mem::replace(&mut self.admitted, dropped) {
            tracing::warn!(lines, "the log was not being read, so lines were dropped");
        }
        self.repeats.tell();
        Ok(())
    }
}

fn start(args: &Args, default: &str) -> (WorkerGuard, anyhow::Result<()>) {
    let filter = args.log.as_deref().unwrap_or(default);
    let filter = EnvFilter::try_new(filter).with_context(|| format!("bad log filter {filter:?}"));
    let (filter, result) = match filter {
        Ok(filter) => (filter, Ok(())),
        // The complaint about the filter has to be logged too.
        Err(error) => (EnvFilter::new("error"), Err(error)),
    };
    let (dropped, repeats) = (Arc::new(OnceLock::new()), Repeats::default());
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_WAITING_LINES).thread_name("log");
    let (lines, writer) =
        queue.finish(Stream { dropped: dropped.clone(), admitted: 0, repeats: repeats.clone() });
    dropped.get_or_init(|| lines.error_counter());
    // It would report a closed standard error there, and panic.
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(lines).log_internal_errors(false);
    match args.log_format {
        Format::Text => {
            logs.with_ansi(stderr().is_terminal()).with_target(false).finish().with(repeats).init()
        }
        Format::Json => logs.json().flatten_event(true).finish().with(repeats).init(),
    }
    (writer, result)
}

/// Writes what is waiting, and then the error that ends the process.
fn finish(writer: WorkerGuard, last_line: Option<String>) {
    let (done, is_done) = mpsc::channel::<()>();
    let is_failure = last_line.is_some();
    thread::spawn(move || {
        drop(writer);
        last_line.into_iter().for_each(|line| drop(writeln!(stderr(), "{line}")));
        drop(done);
    });
    // A pager may take its time over an error, but a replica that has failed must exit to be started again.
    _ = is_done.recv_timeout(if is_failure { 5 * EXIT_PATIENCE } else { EXIT_PATIENCE });
}
