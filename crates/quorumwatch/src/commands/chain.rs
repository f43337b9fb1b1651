//! Serves the simulated chain.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use tokio::net::TcpListener;

#[derive(clap::Args)]
pub struct Args {
    /// Where to serve JSON-RPC. Anyone who reaches it can mine and make coins
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:18443")]
    listen: SocketAddr,
    /// Write every submission and block to this file as JSON Lines, replacing it
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let listener =
        TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;
    tracing::info!(address = %listener.local_addr()?, "serving a simulated chain");
    simchain::serve(listener, args.record.as_deref()).await.context("cannot write the chain's record")
}
