//! The `quorumwatch` command line.

// These panic on a closed pipe, and `output` does not.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod backups;
mod channel_names;
mod commands;
mod interrupt;
mod operator;
mod output;
mod scratch;
mod text;
mod words;

use std::process::ExitCode;

use clap::Parser;

/// A five-replica monitor and signer for Lightning channels.
#[derive(Parser)]
#[command(name = "quorumwatch", version)]
struct Cli {
    #[command(flatten)]
    logging: server::logging::Args,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let Cli { logging, command } = Cli::parse();
    logging.around(command.default_log(), || server::forbid_core_dumps().and_then(|()| command.run()))
}
