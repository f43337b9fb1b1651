//! Plays the same traces against quorumwatch and against what an operator would otherwise run: one
//! validating signer in front of five PostgreSQL or five etcd servers.

mod certificates;
mod etcd;
mod floor;
mod options;
mod player;
mod plot;
mod postgres;
mod replay;
mod results;
mod run;
mod servers;
mod signing;
mod store;
mod traces;
mod workload;

use anyhow::Result;
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

use crate::certificates::Certificates;
use crate::options::{Command, Peer, Serve};
use crate::servers::{Site, five, wait_until};

/// The same as a replica's.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> Result<()> {
    // Signature work runs on the blocking threads, and more of them than cores would only take turns.
    let cores = std::thread::available_parallelism()?.get().max(2);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().max_blocking_threads(cores).enable_all().build()?;
    match Command::parse() {
        Command::Run(options) => runtime.block_on(run::run(&options)),
        Command::Certificates { hosts, out } => Certificates::generate(&hosts)?.write(&out),
        Command::Serve(options) => runtime.block_on(serve(&options)),
    }
}

/// Runs one server until it fails or this process is ended.
async fn serve(options: &Serve) -> Result<()> {
    let (members, index) = (five(&options.members)?, usize::from(options.index));
    let site = Site::create(&options.data, Certificates::read(&options.certificates)?, &options.tuning)?;
    let mut server = match options.peer {
        Peer::Etcd => {
            let peers = members.clone().map(|member| member.next_port());
            etcd::start(&site, members, &peers, index)?
        }
        Peer::Postgres => postgres::start(&site, members, index).await?,
    };
    wait_until("the server to listen", async || members[index].is_listening().await).await?;
    eprintln!("serving on {}", members[index]);
    // Returning stops PostgreSQL in a way that frees its shared memory.
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        failure = server.failure() => Err(failure),
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}
