//! The program that holds the seed. It links no simulated chain, peer or player.

use std::process::ExitCode;

use clap::Parser;
use quorumwatch_server::{Args, logging, run};

/// Runs one quorumwatch replica until SIGTERM or SIGINT.
#[derive(Parser)]
#[command(name = "quorumwatch-server", version)]
struct Cli {
    #[command(flatten)]
    replica: Args,
    #[command(flatten)]
    logging: logging::Args,
}

fn main() -> ExitCode {
    let Cli { replica, logging } = Cli::parse();
    logging.around(logging::FOR_SERVERS, || run(replica))
}
