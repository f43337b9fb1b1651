//! The writer's API over gRPC, with health checks and reflection. `proto/` documents the calls.

mod batch;
mod calls;
mod causes;
mod convert;
mod errors;
mod health;
mod listener;
mod metrics;
mod replies;
mod resending;
mod service;
mod threads;
mod tickets;
mod troubles;
mod turns;
mod uncancellable;

use std::time::Duration;

use anyhow::Context;
use client::{ClientConfig, ConnectError, Connecting, Error, Refusal, Tenure, Writer};
use tokio::{net::TcpListener, sync::watch};
use tonic::service::Routes;
use tracing::{error, info, warn};
use wire::Credentials;

pub use convert::{BadField, Proto};
pub use errors::{CAUSE_TRAILER, ERROR_TRAILER, TICKET_TRAILER};

/// The generated messages, client and server.
pub mod pb {
    tonic::include_proto!("quorumwatch.v1");

    macro_rules! debug_without_contents {
        ($($holds_secrets:ident),*) => {$(
            impl std::fmt::Debug for $holds_secrets {
                fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                    f.debug_struct(stringify!($holds_secrets)).finish_non_exhaustive()
                }
            }
        )*};
    }
    debug_without_contents!(Revocation, SaveFactsRequest, PreimageSeen, Channel);
}

const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
/// Three times the largest update, which has 966 HTLCs on each side.
const MAX_REQUEST_BYTES: usize = 512 << 10;
/// Such a request holds one name.
const MAX_REFLECTION_BYTES: usize = 4 << 10;
const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// Becomes the cluster's writer, unless this gateway has been replaced, and serves callers that hold the node's
/// certificate. Until a majority answers, calls are refused, and facts passed on. Runs until dropped.
pub async fn serve(
    listener: TcpListener,
    metrics: Option<std::net::TcpListener>,
    config: &ClientConfig,
    tenure: &Tenure,
) -> anyhow::Result<()> {
    let credentials = Credentials::load(&config.bundle)?;
    let succession =
        tenure.begin().context("the gateway needs a folder to write in (--state names another folder)")?;
    let writer = service::Seat::default();
    let _flush = FlushBackupOnDrop(writer.clone());
    let (mark, connecting) = (succession.mark, tenure.connect(config, succession)?);
    let _metrics = metrics.map(|listener| metrics::serve(listener, writer.clone())).transpose()?;
    let (reporter, health) = tonic_health::server::health_reporter();
    health::report(&reporter, false).await;
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let obstacle = watch::Sender::new(Refusal::NoMajority);
    let service = service::Service::new(writer.clone(), obstacle.subscribe(), connecting.clone());
    let gateway = pb::gateway_server::GatewayServer::new(service);
    let routes = Routes::new(gateway.max_decoding_message_size(MAX_REQUEST_BYTES))
        .add_service(health)
        .add_service(reflection().build_v1()?.max_decoding_message_size(MAX_REFLECTION_BYTES))
        // Python's reflection client, among others, knows only this version.
        .add_service(reflection().build_v1alpha()?.max_decoding_message_size(MAX_REFLECTION_BYTES))
        .prepare();

    let threads = threads::Threads::start()?;
    let troubles = std::sync::Arc::new(troubles::Troubles::default());
    let write = async {
        let connected = take_over(&connecting, tenure, mark, &obstacle).await?;
        if let Ok(writer) = writer.get_or_init(|| connected) {
            health::follow(&reporter, writer).await;
            if writer.is_removed() {
                error!("this node has been removed from the cluster, so its gateway refuses every call");
                return std::future::pending().await;
            }
        }
        error!(
            "the cluster has another writer, so this gateway refuses every call. To make it the writer, \
             stop the other node, run this command once with --allow-takeover, and restart the gateway"
        );
        troubles.note_fence();
        // It stays up, since only it can tell its node.
        std::future::pending().await
    };
    tokio::select! {
        () = listener::serve(listener, credentials, routes, threads, troubles.clone()) => Ok(()),
        never = troubles.keep_reporting(config) => never,
        failure = write => failure,
    }
}

/// The process ends without waiting for the threads that hold the writer's other clones.
struct FlushBackupOnDrop(service::Seat);

impl Drop for FlushBackupOnDrop {
    fn drop(&mut self) {
        self.0.get().into_iter().flatten().for_each(Writer::flush_backup);
    }
}

/// The inner error is what every call gets.
async fn take_over(
    connecting: &Connecting,
    tenure: &Tenure,
    mark: u32,
    obstacle: &watch::Sender<Refusal>,
) -> anyhow::Result<Result<Writer, Error>> {
    let mut reported = String::new();
    loop {
        match connecting.connected().await {
            Err(error) if is_transient(&error) => {
                if let ConnectError::Cluster { cause: Error::Refused(refusal), .. } = &error {
                    obstacle.send_replace(refusal.clone());
                }
                if reported != error.to_string() {
                    reported = error.to_string();
                    warn!(%error, "waiting for the cluster");
                }
                tokio::time::sleep(CONNECT_AGAIN_AFTER).await;
            }
            Err(ConnectError::Cluster { cause: Error::Fenced, .. }) => return Ok(Err(Error::Fenced)),
            connected => {
                let writer = connected?;
                tenure.note_serving(mark)?;
                info!("this gateway is now the cluster's writer");
                return Ok(Ok(writer));
            }
        }
    }
}

fn is_transient(error: &ConnectError) -> bool {
    matches!(error, ConnectError::Cluster { cause, .. } if cause.is_transient())
}
