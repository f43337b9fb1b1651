//! Admits callers by mutual TLS, and serves each connection for as long as its certificate stays good.

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, anyhow};
use hyper::{server::conn::http2, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use quorum::Refusal;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tonic::{body::Body, service::Routes};
use tracing::{debug, warn};
use wire::{Credentials, Identity, Member};

use crate::errors;

/// Connections and handshakes together. A node needs one or a few, and more wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 256;
/// Calls in flight on one connection: over a second of peak load.
const MAX_CALLS: u32 = 4096;
/// Flow control lets a burst of the largest updates (160 kB each) through without a round trip.
const CALL_WINDOW_BYTES: u32 = 1 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// How soon a caller that has vanished, or whose authority was retired, loses its connection.
const RECHECK_EVERY: Duration = Duration::from_secs(5);
/// Accepting fails when files run out, which takes a moment to mend.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(crate) async fn serve(listener: TcpListener, credentials: Credentials, routes: Routes) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut connections = JoinSet::new();
    while let Ok(place) = places.clone().acquire_owned().await {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((socket, from)) => {
                connections.spawn(serve_caller(socket, from, credentials.clone(), routes.clone(), place));
            }
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_AGAIN_AFTER).await;
            }
        }
    }
}

async fn serve_caller(
    socket: TcpStream,
    from: SocketAddr,
    credentials: Credentials,
    routes: Routes,
    _place: OwnedSemaphorePermit,
) {
    let (stream, member) = match admit(socket, &credentials).await {
        Ok(admitted) => admitted,
        Err(cause) => return warn!(%from, cause = format!("{cause:#}"), "refused a caller"),
    };
    let certificate = stream.get_ref().1.peer_certificates().map(|chain| chain[0].clone());
    let distrusted = async {
        loop {
            sleep(RECHECK_EVERY).await;
            if let Some(objection) = credentials.objection_to(certificate.clone()?).await {
                return Some(objection);
            }
        }
    };
    tokio::select! {
        ended = serve_calls(stream, member, routes) => debug!(%from, ?ended, "a caller left"),
        cause = distrusted => warn!(%from, ?cause, "dropped a caller whose certificate is no longer good"),
    }
}

async fn admit(
    socket: TcpStream,
    credentials: &Credentials,
) -> anyhow::Result<(TlsStream<TcpStream>, Member)> {
    socket.set_nodelay(true)?;
    let mut config = credentials.server_config().await?;
    config.alpn_protocols = vec![b"h2".to_vec()];
    let stream = timeout(HANDSHAKE_LIMIT, TlsAcceptor::from(Arc::new(config)).accept(socket)).await??;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let identity = Identity::of(certificate.context("no certificate")?).map_err(|cause| anyhow!(cause))?;
    anyhow::ensure!(identity.cluster == credentials.cluster(), "the certificate is another cluster's");
    Ok((stream, identity.member))
}

async fn serve_calls(stream: TlsStream<TcpStream>, member: Member, routes: Routes) -> hyper::Result<()> {
    let mut http = http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new())
        .keep_alive_interval(RECHECK_EVERY)
        .max_concurrent_streams(MAX_CALLS)
        .max_pending_accept_reset_streams(MAX_CALLS as usize)
        .initial_stream_window_size(CALL_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let stream = TokioIo::new(stream);
    if member == Member::Node {
        return http.serve_connection(stream, TowerToHyperService::new(routes)).await;
    }
    // Answering, instead of hanging up, tells whoever picked the wrong bundle what went wrong.
    warn!(%member, "refused a caller: the gateway serves only the node");
    let forbid = |_| async { Ok::<_, Infallible>(errors::refused(Refusal::Forbidden).into_http::<Body>()) };
    http.serve_connection(stream, service_fn(forbid)).await
}
