//! Plain HTTP for metrics and health checks, as replicas and gateways serve it.

use std::{
    convert::Infallible,
    io,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use hyper::{Response, StatusCode, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpListener, sync::oneshot, time::timeout};

use crate::Newcomer;

/// One more pushes out an idle one.
const MAX_CONNECTIONS: usize = 128;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Each connection carries one request, so an idle caller cannot keep its place.
const CONNECTION_LIMIT: Duration = Duration::from_secs(5);

const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The answer for one path.
pub enum Page {
    Metrics(String),
    Text(String),
    Json(String),
    Unavailable(String),
    NotFound(String),
}

/// Serves until dropped, on a thread of its own so that a scrape never delays an update.
pub struct Endpoint(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl Endpoint {
    pub fn start(
        listener: std::net::TcpListener,
        page_at: impl Fn(&str) -> Page + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = {
            let _inside = runtime.enter();
            TcpListener::from_std(listener)?
        };
        runtime.spawn(serve(listener, Arc::new(page_at)));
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

async fn serve(listener: TcpListener, page_at: Arc<impl Fn(&str) -> Page + Send + Sync + 'static>) {
    let serve = move |socket, _, newcomer: Newcomer| {
        let page_at = page_at.clone();
        // It keeps its place among the newcomers to the end, so those bound all connections.
        let answer = service_fn(move |request| {
            newcomer.has_spoken();
            std::future::ready(Ok::<_, Infallible>(page_at(request.uri().path()).into_response()))
        });
        let mut http = http1::Builder::new();
        let exchange = http
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(socket), answer);
        async { _ = timeout(CONNECTION_LIMIT, exchange).await }
    };
    crate::listen(listener, MAX_CONNECTIONS, serve).await;
}

impl Page {
    fn into_response(self) -> Response<String> {
        let (code, content_type, body) = match self {
            Self::Metrics(body) => (StatusCode::OK, OPEN_METRICS, body),
            Self::Text(body) => (StatusCode::OK, TEXT, body),
            Self::Json(body) => (StatusCode::OK, "application/json", body),
            Self::Unavailable(body) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, body),
            Self::NotFound(body) => (StatusCode::NOT_FOUND, TEXT, body),
        };
        let response = Response::builder().status(code).header(CONTENT_TYPE, content_type).body(body);
        response.expect("the header is a constant")
    }
}
