//! Serves the writer's API over gRPC.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::Context;
use tokio::{
    net::TcpListener,
    runtime::Builder,
    signal::unix::{SignalKind, signal},
};
use wire::ClientConfig;

use crate::output::say;

/// The allocator keeps freed memory for each thread, so the gateway's bound must not follow the number of cores.
const MAX_THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// The node's bundle
    #[arg(long, default_value = "cluster/node")]
    dir: PathBuf,
    /// Where to listen. Callers need the node's certificate wherever that is
    #[arg(long, default_value = "127.0.0.1:9770", value_name = "ADDRESS")]
    listen: SocketAddr,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let config = ClientConfig::load(&args.dir).context("cannot read the bundle that --dir names")?;
    // Bound first, so that a second gateway started by mistake fails before it fences the first.
    let listener =
        TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;
    let mut terminate = signal(SignalKind::terminate())?;
    say!("listening on {}", listener.local_addr()?)?;
    tokio::select! {
        result = gateway::serve(listener, &config) => result,
        _ = terminate.recv() => Ok(()),
        interrupt = tokio::signal::ctrl_c() => Ok(interrupt?),
    }
}
