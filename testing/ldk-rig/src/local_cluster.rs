//! Five replicas and a simulated chain, each a copy of this program.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use lab::{Cluster, ClusterOptions};

#[derive(clap::Subcommand)]
pub enum Role {
    #[command(hide = true)]
    Replica {
        #[arg(long)]
        dir: PathBuf,
    },
    #[command(hide = true)]
    Chain {
        #[arg(long)]
        listen: SocketAddr,
    },
}

impl Role {
    pub fn play(self) -> Result<()> {
        match self {
            Self::Replica { dir } => Ok(replica::run(wire::ReplicaConfig::load(&dir)?)?),
            Self::Chain { listen } => tokio::runtime::Runtime::new()?.block_on(async {
                Ok(simchain::serve(tokio::net::TcpListener::bind(listen).await?, None).await?)
            }),
        }
    }
}

/// A cluster serves one node, so each check gets its own, and a scratch folder.
pub fn run<T>(
    adjust: impl FnOnce(&mut ClusterOptions),
    check: impl FnOnce(&Arc<Cluster>, &Path) -> Result<T>,
) -> Result<T> {
    let folder = tempfile::tempdir()?;
    let mut options = ClusterOptions::new(std::env::current_exe()?, folder.path());
    adjust(&mut options);
    let cluster = Arc::new(Cluster::start(&options)?);
    let outcome = check(&cluster, folder.path());
    let crashes = cluster.crashes();
    ensure!(crashes.is_empty(), "{}", crashes.join("; "));
    outcome
}
