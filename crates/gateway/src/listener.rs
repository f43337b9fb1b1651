//! Admits callers by mutual TLS, and serves each connection for as long as its certificate stays good.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use client::Refusal;
use hyper::{server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::oneshot,
    time::{sleep, timeout},
};
use tokio_rustls::server::TlsStream;
use tonic::{body::Body, service::Routes};
use tracing::{debug, warn};
use wire::{Credentials, LinkError, Newcomer};

use crate::{
    calls::{Caller, Pool},
    errors,
    threads::Threads,
    troubles::Troubles,
};

/// Callers that have not shown the node's certificate.
const MAX_NEWCOMERS: usize = 256;
/// Of the node, which needs one or a few.
const MAX_CONNECTIONS: usize = 32;
/// Calls in flight on one connection: over a second of peak load.
const MAX_CALLS: u32 = 4096;
/// Flow control lets a dozen of the largest updates (160 kB each) through without a round trip.
const CALL_WINDOW_BYTES: u32 = 1 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 2 << 20;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// How soon a caller that has vanished, or whose authority was retired, loses its connection.
const RECHECK_EVERY: Duration = Duration::from_secs(5);

struct Door {
    credentials: Credentials,
    routes: Routes,
    pool: Pool,
    threads: Threads,
    troubles: Arc<Troubles>,
    /// Oldest first. Dropping a sender ends its connection. A seat must not keep a caller's pass.
    seated: Mutex<Vec<(Weak<Caller>, oneshot::Sender<Infallible>)>>,
}

pub(crate) async fn serve(
    listener: TcpListener,
    credentials: Credentials,
    routes: Routes,
    threads: Threads,
    troubles: Arc<Troubles>,
) {
    let door = Arc::new(Door {
        credentials,
        routes,
        pool: Pool::new(),
        threads,
        troubles,
        seated: Mutex::default(),
    });
    let serve = move |socket, from: SocketAddr, newcomer| {
        let door = door.clone();
        async move {
            match door.serve(socket, from, newcomer).await {
                Err(cause) if cause.is_refusal() => {
                    warn!(%from, %cause, "refused a caller");
                    door.note_refusal();
                }
                ended => debug!(%from, ?ended, "a caller left"),
            }
        }
    };
    wire::listen(listener, MAX_NEWCOMERS, serve).await;
}

impl Door {
    async fn serve(&self, socket: TcpStream, from: SocketAddr, newcomer: Newcomer) -> Result<(), LinkError> {
        let handshake = timeout(HANDSHAKE_LIMIT, self.credentials.accept_tls(socket, b"h2", &newcomer));
        let shaken = handshake.await.map_err(|_| LinkError::Silent)?;
        // A gRPC client that does not trust our certificate hangs up without a word.
        if shaken.is_err() && newcomer.is_speaking() {
            self.note_refusal();
        }
        let stream = shaken?;
        let (peer, certificate) = self.credentials.peer_of(stream.get_ref().1)?;
        if peer.member != self.credentials.member() {
            warn!(%from, member = %peer.member, "refused a caller: the gateway serves only its own node");
            self.note_refusal();
            let _ = timeout(HANDSHAKE_LIMIT, forbid_calls(stream)).await;
            return Ok(());
        }
        if let Some(objection) = self.credentials.objection_to(certificate.clone()).await {
            return Err(objection.into());
        }
        let caller = Arc::new(Caller::new(self.pool.clone(), self.credentials.pass_for(&peer)?));
        drop(newcomer);
        let unseated = self.seat(Arc::downgrade(&caller));
        self.troubles.set_locked_out(false);
        let distrusted = async {
            loop {
                sleep(RECHECK_EVERY).await;
                if let Some(objection) = self.credentials.objection_to(certificate.clone()).await {
                    return objection;
                }
            }
        };
        let calls = self.threads.serve(stream, |stream| serve_calls(stream, caller, self.routes.clone()));
        tokio::select! {
            ended = calls => debug!(%from, ?ended, "its calls ended"),
            _ = unseated => warn!(%from, "dropped a connection: the node has more than {MAX_CONNECTIONS}"),
            objection = distrusted => return Err(objection.into()),
            // At once, since the new certificate waits for this caller to be gone.
            () = self.credentials.has_left(peer.series) => return Err(LinkError::Revoked(peer.member)),
        }
        Ok(())
    }

    fn note_refusal(&self) {
        let seated = self.seated.lock().expect("no holder panics");
        self.troubles.set_locked_out(seated.iter().all(|(_, seat)| seat.is_closed()));
    }

    /// A new connection always gets in, at the cost of the one that has gone longest without a saved update.
    fn seat(&self, caller: Weak<Caller>) -> oneshot::Receiver<Infallible> {
        let mut seated = self.seated.lock().expect("no holder panics");
        seated.retain(|(_, seat)| !seat.is_closed());
        let idlest =
            (0..seated.len()).min_by_key(|at| seated[*at].0.upgrade().and_then(|it| it.last_saved()));
        if let Some(idlest) = idlest.filter(|_| seated.len() == MAX_CONNECTIONS) {
            seated.remove(idlest);
        }
        let (seat, unseated) = oneshot::channel();
        seated.push((caller, seat));
        unseated
    }
}

async fn serve_calls(stream: TlsStream<TcpStream>, caller: Arc<Caller>, routes: Routes) -> hyper::Result<()> {
    let mut http = http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new())
        .keep_alive_interval(RECHECK_EVERY)
        .max_concurrent_streams(MAX_CALLS)
        .max_pending_accept_reset_streams(MAX_CALLS as usize)
        .initial_stream_window_size(CALL_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let serve = move |request| {
        let response = caller.clone().serve(routes.clone(), request);
        async { Ok::<_, Infallible>(response.await) }
    };
    http.serve_connection(TokioIo::new(stream), service_fn(serve)).await
}

/// Answering, instead of hanging up, tells whoever picked the wrong bundle what went wrong.
async fn forbid_calls(stream: TlsStream<TcpStream>) -> hyper::Result<()> {
    let forbid = |_| async { Ok::<_, Infallible>(errors::refused(Refusal::Forbidden).into_http::<Body>()) };
    http2::Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(stream), service_fn(forbid)).await
}
