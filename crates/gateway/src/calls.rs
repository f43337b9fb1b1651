//! What calls may hold of the gateway's memory, from their first byte until their answer has been read.

use std::{
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use client::Refusal;
use futures_util::{future::maybe_done, poll};
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response, Uri,
    body::{Body as _, Bytes, Incoming},
    service::Service,
};
use hyper_util::service::TowerToHyperService;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};
use tonic::{Status, body::Body, service::Routes};
use wire::CallerPass;

use crate::{
    MAX_REQUEST_BYTES,
    errors::{self, busy, refused},
    uncancellable::Uncancellable,
};

/// What each connection can count on, whatever the others do: over a hundred ordinary updates at once.
const OWN_BYTES: usize = 2 << 20;
/// What connections may take beyond that, between them.
const SHARED_BYTES: usize = 160 << 20;
/// A call's task, its buffers and the usual headers.
const CALL_BYTES: usize = 16 << 10;
const USUAL_HEADERS: usize = 16;
/// What a further one takes once it is parsed, however short it is.
const HEADER_BYTES: usize = 256;
/// gRPC puts a flag and a length before each message.
const PREFIX_BYTES: usize = 5;
/// Decoding a larger request can take 15 ms and 30 times its size, so only this many are decoded at once.
const LARGE_BYTES: u64 = 16 << 10;
const MAX_DECODING: usize = 2;
/// Empty updates decode to 300 times their size.
const MAX_BATCH_BYTES: usize = 64 << 10;
const REQUEST_LIMIT: Duration = Duration::from_secs(10);
/// Streams of lists, health and reflection on one connection.
const MAX_STREAMS: usize = 16;
/// Streams of events on one connection, and on all. Each may hold 262,144 unread events.
const MAX_OWN_SUBSCRIPTIONS: usize = 8;
const MAX_SUBSCRIPTIONS: usize = 16;

/// What all connections share.
#[derive(Clone)]
pub(crate) struct Pool {
    bytes: Arc<Semaphore>,
    subscriptions: Arc<Semaphore>,
    decoding: Arc<Semaphore>,
    /// Where a large request goes, so that it holds up no other call on its connection's thread.
    workers: Handle,
}

/// One connection's allowance.
pub(crate) struct Caller {
    pool: Pool,
    bytes: Arc<Semaphore>,
    streams: Arc<Semaphore>,
    subscriptions: Arc<Semaphore>,
    last_saved: Mutex<Option<Instant>>,
    /// Each call keeps its caller, and so this, until the writer is done with it.
    _pass: CallerPass,
}

/// All that one call holds. A handler finds it among the request's extensions.
pub(crate) struct Call {
    caller: Arc<Caller>,
    held: Mutex<Vec<OwnedSemaphorePermit>>,
}

/// A piece of an answer, which HTTP/2 keeps until the caller makes room for it.
struct Unread {
    bytes: Bytes,
    _call: Arc<Call>,
}

impl Pool {
    pub fn new() -> Self {
        Self {
            bytes: permits(SHARED_BYTES),
            subscriptions: permits(MAX_SUBSCRIPTIONS),
            decoding: permits(MAX_DECODING),
            workers: Handle::current(),
        }
    }
}

impl Caller {
    pub fn new(pool: Pool, _pass: CallerPass) -> Self {
        let [bytes, streams, subscriptions] = [OWN_BYTES, MAX_STREAMS, MAX_OWN_SUBSCRIPTIONS].map(permits);
        Self { pool, bytes, streams, subscriptions, last_saved: Mutex::default(), _pass }
    }

    pub fn last_saved(&self) -> Option<Instant> {
        *self.last_saved.lock().expect("no holder panics")
    }

    pub async fn serve(self: Arc<Self>, routes: Routes, request: Request<Incoming>) -> Response<Body> {
        let call = Arc::new(Call { caller: self, held: Mutex::default() });
        let request = match call.take_in(request).await {
            Ok(request) => request,
            Err(refusal) => return refusal.into_http(),
        };
        let is_large = request.body().size_hint().lower() > LARGE_BYTES;
        let workers = is_large.then(|| call.caller.pool.workers.clone());
        let answering = async move {
            let mut answer = pin!(maybe_done(TowerToHyperService::new(routes).call(request)));
            if is_large {
                // The request is whole, so its first poll decodes it.
                let _turn = call.caller.pool.decoding.acquire().await;
                let _ = poll!(answer.as_mut());
            }
            answer.as_mut().await;
            let Ok(response) = answer.take_output().expect("it has just ended");
            let response = errors::of_decoding(response.headers()).map_or(response, Status::into_http);
            let hold = move |bytes| Bytes::from_owner(Unread { bytes, _call: call.clone() });
            response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&hold))))
        };
        // A cancelled call goes on in the writer, so it has to keep what it holds until then.
        let Some(workers) = workers else { return Uncancellable::new(answering).await };
        workers
            .spawn(answering)
            .await
            .unwrap_or_else(|_| Status::unavailable("the gateway is stopping").into_http())
    }
}

impl Call {
    pub fn of<T>(request: &tonic::Request<T>) -> Arc<Self> {
        request.extensions().get().cloned().expect("every request passes through `take_in`")
    }

    pub fn hold_bytes(&self, bytes: usize) -> Result<(), Status> {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        let is_held = self.hold(&self.caller.bytes, bytes) || self.hold(&self.caller.pool.bytes, bytes);
        is_held.then_some(()).ok_or_else(|| busy("too many calls are unfinished, or their answers unread"))
    }

    pub fn note_saved(&self) {
        *self.caller.last_saved.lock().expect("no holder panics") = Some(Instant::now());
    }

    fn hold(&self, from: &Arc<Semaphore>, count: u32) -> bool {
        let Ok(permit) = from.clone().try_acquire_many_owned(count) else { return false };
        self.held.lock().expect("no holder panics").push(permit);
        true
    }

    async fn take_in(self: &Arc<Self>, request: Request<Incoming>) -> Result<Request<Body>, Status> {
        let (mut head, body) = request.into_parts();
        let method = method_of(&head.uri);
        let Caller { streams, subscriptions, pool, .. } = &*self.caller;
        let has_place = match method {
            "Events" => self.hold(subscriptions, 1) && self.hold(&pool.subscriptions, 1),
            "List" | "Watch" | "ServerReflectionInfo" => self.hold(streams, 1),
            _ => true,
        };
        if !has_place {
            return Err(busy("too many streams are open"));
        }
        self.hold_bytes(CALL_BYTES + head.headers.len().saturating_sub(USUAL_HEADERS) * HEADER_BYTES)?;
        let body = if method == "ServerReflectionInfo" {
            // Its requests come one by one, for as long as the call lasts.
            Body::new(body)
        } else {
            let most_bytes = if method == "Batch" { MAX_BATCH_BYTES } else { MAX_REQUEST_BYTES };
            let whole = timeout(REQUEST_LIMIT, self.read_whole(body, most_bytes)).await;
            Body::new(Full::from(whole.map_err(|_| busy("the request did not arrive whole in 10 s"))??))
        };
        head.extensions.insert(self.clone());
        Ok(Request::from_parts(head, body))
    }

    async fn read_whole(&self, mut body: Incoming, most_bytes: usize) -> Result<Vec<u8>, Status> {
        let (mut whole, mut paid_for) = (Vec::new(), 0);
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| Status::cancelled(error.to_string()))?;
            let Some(data) = frame.data_ref() else { continue };
            if whole.len() + data.len() > PREFIX_BYTES + most_bytes {
                let cause = format!("a request may have up to {} KiB", most_bytes >> 10);
                return Err(refused(Refusal::BadRequest(cause)));
            }
            whole.extend_from_slice(data);
            if whole.capacity() > paid_for {
                // Once as bytes, and once decoded. An update's answer is smaller than that.
                self.hold_bytes(2 * (whole.capacity() - paid_for))?;
                paid_for = whole.capacity();
            }
        }
        Ok(whole)
    }
}

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn method_of(uri: &Uri) -> &str {
    uri.path().rsplit('/').next().unwrap_or_default()
}

fn permits(count: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(count))
}
