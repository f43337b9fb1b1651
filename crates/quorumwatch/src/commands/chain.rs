//! Serves the simulated chain.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use simchain::NodeChange;
use tokio::net::TcpListener;

#[derive(clap::Args)]
pub struct Args {
    /// Where to serve JSON-RPC. Anyone who reaches it can mine and make coins. May be repeated
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:18443")]
    listen: Vec<SocketAddr>,
    /// Write every submission and block to this file as JSON Lines, replacing it
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Give replicas Bitcoin nodes of their own, such as '{"settings": {"relay_ms": 2000}}' for all five or
    /// '{"replica": 3, "settings": {"estimate_percent": 50}}' for one. May be repeated
    #[arg(long, value_name = "JSON", value_parser = node_change)]
    node: Vec<NodeChange>,
}

fn node_change(text: &str) -> Result<NodeChange, String> {
    let change: NodeChange = serde_json::from_str(text).map_err(|cause| cause.to_string())?;
    change.validate().map(|()| change)
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut listeners = Vec::new();
    for address in args.listen {
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!(address = %listener.local_addr()?, "serving a simulated chain");
        listeners.push(listener);
    }
    simchain::serve_nodes(listeners, args.record.as_deref(), &args.node).await.with_context(|| {
        format!("cannot write the chain's record {}", args.record.unwrap_or_default().display())
    })
}
