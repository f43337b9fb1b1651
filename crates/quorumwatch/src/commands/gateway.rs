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

/// For handshakes and large requests. The allocator keeps freed memory for each thread, so the gateway's bound
/// must not follow the number of cores.
const MAX_THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The node's bundle
    #[arg(long, default_value = "cluster/node")]
    dir: PathBuf,
    /// Where to listen. Callers need the node's certificate wherever that is
    #[arg(long, default_value = "127.0.0.1:9770", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Where to serve /metrics over plain HTTP, to anyone who can reach it [default: nowhere]
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// Where the gateway notes that it has served, if the bundle is read-only [default: the bundle]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// The least cltv_expiry_delta that the node forwards with. Stating more can lose an HTLC [default: 36]
    #[arg(long, value_name = "BLOCKS", value_parser = clap::value_parser!(u16).range(18..=2016))]
    cltv_expiry_delta: Option<u16>,
    /// Where the gateway keeps the static backup of its channels [default: `backup` in the state's folder]
    #[arg(long, value_name = "DIR")]
    backup: Option<PathBuf>,
    /// Let the next start take over from the cluster's present writer, and exit
    #[arg(long)]
    allow_takeover: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let config = ClientConfig::load(&args.dir).context("cannot read the bundle that --dir names")?;
    let backup = args.backup.unwrap_or_else(|| args.state.as_ref().unwrap_or(&args.dir).join("backup"));
    let config = ClientConfig { cltv_expiry_delta: args.cltv_expiry_delta, backup, ..config };
    let tenure = client::Tenure::new(args.state.as_ref().unwrap_or(&args.dir), args.listen);
    // It exits, or the option could be left in a unit and make every restart a takeover.
    if args.allow_takeover {
        let epoch = client::Operator::connect(&config)
            .await?
            .last_writer()
            .await
            .context("cannot learn which writer is to be replaced")?;
        tenure.allow_takeover(epoch)?;
        say!(
            "A start within an hour takes over from the writer of epoch {}, and from no later one. Stop that node first.",
            epoch.counter
        )?;
        return Ok(());
    }
    // Bound first, so that a second gateway started by mistake fails before it fences the first.
    let listener =
        TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;
    let bind = |address| {
        std::net::TcpListener::bind(address).with_context(|| format!("cannot serve metrics on {address}"))
    };
    let metrics = args.metrics.map(bind).transpose()?;
    let mut terminate = signal(SignalKind::terminate())?;
    say!("listening on {}", listener.local_addr()?)?;
    tokio::select! {
        result = gateway::serve(listener, metrics, &config, &tenure) => result,
        _ = terminate.recv() => Ok(()),
        interrupt = tokio::signal::ctrl_c() => Ok(interrupt?),
    }
}
