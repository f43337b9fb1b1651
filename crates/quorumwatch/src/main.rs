//! The `quorumwatch` command line.

// These panic on a closed pipe, and `output` does not.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod channel_names;
mod commands;
mod interrupt;
mod logging;
mod operator;
mod output;
mod scratch;
mod text;

use std::process::ExitCode;

use clap::Parser;

/// Records are made on one thread and freed on another, where glibc's allocator stalled flushes for 100 ms.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A five-replica monitor and signer for Lightning channels.
#[derive(Parser)]
#[command(name = "quorumwatch", version)]
struct Cli {
    #[command(flatten)]
    logging: logging::Args,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    match logging::start(&cli.logging, cli.command.default_log()).and_then(|()| cli.command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logging::report_fatal(&cli.logging, &error);
            ExitCode::FAILURE
        }
    }
}
