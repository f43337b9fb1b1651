//! What a replica tells its monitoring: `/metrics`, `/healthz` and `/readyz`, over plain HTTP.

mod exposition;
mod readiness;
mod timings;

use std::{
    convert::Infallible,
    io,
    path::PathBuf,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use hyper::{Response, StatusCode, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpListener, sync::oneshot, time::timeout};
use wire::Newcomer;

use crate::Handle;
pub use readiness::{Unready, unready};
pub(crate) use timings::Timings;

/// One more pushes out an idle one.
const MAX_CONNECTIONS: usize = 128;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Each connection carries one request, so an idle caller cannot keep its place.
const CONNECTION_LIMIT: Duration = Duration::from_secs(5);

const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Where the answers come from.
pub(crate) struct Sources {
    pub replica: Handle,
    /// Holds the certificate, which may be replaced at any time.
    pub bundle: PathBuf,
}

/// Serves until dropped, on a thread of its own so that a scrape never delays an update.
pub(crate) struct Endpoint(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl Endpoint {
    pub(crate) fn start(listener: std::net::TcpListener, sources: Sources) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = {
            let _inside = runtime.enter();
            TcpListener::from_std(listener)?
        };
        runtime.spawn(serve(listener, Arc::new(sources)));
        let (stop, stopped) = oneshot::channel();
        let thread =
            thread::Builder::new().name("metrics".to_owned()).spawn(move || _ = runtime.block_on(stopped))?;
        Ok(Self(Some((stop, thread))))
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().expect("the metrics thread panicked");
        }
    }
}

async fn serve(listener: TcpListener, sources: Arc<Sources>) {
    let serve = move |socket, _, newcomer: Newcomer| {
        let sources = sources.clone();
        // It keeps its place among the newcomers to the end, so those bound all connections.
        let answer = service_fn(move |request| {
            newcomer.has_spoken();
            std::future::ready(Ok::<_, Infallible>(sources.answer(request.uri().path())))
        });
        let mut http = http1::Builder::new();
        let exchange = http
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(socket), answer);
        async { _ = timeout(CONNECTION_LIMIT, exchange).await }
    };
    wire::listen(listener, MAX_CONNECTIONS, serve).await;
}

impl Sources {
    /// Even `/healthz` asks the protocol machine, so a replica that is stuck fails it by not answering.
    fn answer(&self, path: &str) -> Response<String> {
        let (code, content_type, body) = match (path, self.replica.status()) {
            (_, None) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, "stopping\n".to_owned()),
            ("/healthz", _) => (StatusCode::OK, TEXT, "alive\n".to_owned()),
            ("/readyz", Some(status)) => match unready(&status).as_slice() {
                [] => (StatusCode::OK, TEXT, "ready\n".to_owned()),
                reasons => {
                    let lines = reasons.iter().map(|reason| format!("this replica {reason}\n")).collect();
                    (StatusCode::SERVICE_UNAVAILABLE, TEXT, lines)
                }
            },
            ("/metrics", Some(status)) => {
                let expires = wire::Identity::load(&self.bundle).ok().map(|identity| identity.expires);
                (StatusCode::OK, OPEN_METRICS, exposition::render(&status, self.replica.timings(), expires))
            }
            _ => (StatusCode::NOT_FOUND, TEXT, "try /metrics, /healthz or /readyz\n".to_owned()),
        };
        let response = Response::builder().status(code).header(CONTENT_TYPE, content_type).body(body);
        response.expect("the header is a constant")
    }
}
