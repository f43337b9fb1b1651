//! Logs go to standard error, so that standard output holds only a command's result.

use std::{
    io::{IsTerminal, Write, stderr},
    process::ExitCode,
};

use anyhow::Context;
use tracing_subscriber::EnvFilter;

pub const FOR_SERVERS: &str = "warn,quorumwatch=info";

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
        match start(self, default_filter).and_then(|()| work()) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => {
                report_fatal(self, &error);
                ExitCode::FAILURE
            }
        }
    }
}

fn start(args: &Args, default: &str) -> anyhow::Result<()> {
    let filter = args.log.as_deref().unwrap_or(default);
    let filter = EnvFilter::try_new(filter).with_context(|| format!("bad log filter {filter:?}"));
    let (filter, result) = match filter {
        Ok(filter) => (filter, Ok(())),
        // The complaint about the filter has to be logged too.
        Err(error) => (EnvFilter::new("error"), Err(error)),
    };
    // It would report a closed standard error there, and panic.
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr).log_internal_errors(false);
    match args.log_format {
        Format::Text => logs.with_ansi(stderr().is_terminal()).with_target(false).init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
    result
}

/// Prints the error that ends the process, with its causes, on one line.
fn report_fatal(args: &Args, error: &anyhow::Error) {
    match args.log_format {
        Format::Text => drop(writeln!(stderr(), "error: {error:#}")),
        Format::Json => tracing::error!("{error:#}"),
    }
}
