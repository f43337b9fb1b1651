//! The transport: requests, batches and timeouts.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use reqwest::{StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::patience::Patience;
use crate::{Error, Login, RpcError};

/// Long enough for a busy node to check a full batch, short enough to retry well within a block.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// The node works through a batch on one thread, and all of it shares one timeout.
const MAX_BATCH_CALLS: usize = 500;
/// Core refuses a body over 32 MiB.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Core 32 serves 16 connections at a time. These two leave four for the operator's own tools.
const MAX_CONNECTIONS: usize = 8;
const MAX_CONNECTIONS_FOR_REPEATS: usize = 4;
/// Calls that give way may be slow to read their answers, and a scan takes minutes. They leave three connections free.
const MAX_CONNECTIONS_GIVING_WAY: usize = MAX_CONNECTIONS - 3;
/// Core closes an idle connection after 30 s, and a request that met that moment would fail.
const KEEP_IDLE: Duration = Duration::from_secs(20);

/// Untyped JSON-RPC 2.0 over HTTP. Clones share their connections.
#[derive(Clone)]
pub struct Rpc {
    first: Connections,
    /// These are never kept, so a repeat cannot meet a connection that has died unnoticed.
    repeats: Connections,
    /// What calls that give way must also hold, if these are such calls.
    share: Option<Arc<Semaphore>>,
    url: Url,
    login: Login,
    /// The limit on a request stays at its start unless the node has lately needed more.
    limit: RangeInclusive<Duration>,
    /// `None` if requests are never repeated.
    patience: Option<Arc<Patience>>,
}

#[derive(Clone)]
struct Connections {
    http: reqwest::Client,
    free: Arc<Semaphore>,
}

impl Connections {
    fn new(most: usize, kept: usize) -> Result<Self, Error> {
        // A proxy named in the environment must not see the password.
        let http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        let http = http.pool_max_idle_per_host(kept).pool_idle_timeout(KEEP_IDLE).build()?;
        Ok(Self { http, free: Arc::new(Semaphore::new(most)) })
    }
}

#[derive(Serialize)]
struct Request<'a> {
    jsonrpc: &'static str,
    id: usize,
    method: &'a str,
    params: Value,
}

#[derive(Deserialize)]
struct Response {
    id: Option<usize>,
    #[serde(default)]
    result: Value,
    error: Option<RpcError>,
}

impl Response {
    fn outcome(self) -> Result<Value, RpcError> {
        self.error.map_or(Ok(self.result), Err)
    }
}

impl Rpc {
    pub fn new(url: &str, login: Login) -> Result<Self, Error> {
        let url = Url::parse(url).map_err(|cause| Error::BadUrl(cause.to_string()))?;
        if url.scheme() != "http" {
            return Err(Error::BadUrl("it must start with http://".into()));
        }
        Ok(Self {
            first: Connections::new(MAX_CONNECTIONS, MAX_CONNECTIONS)?,
            repeats: Connections::new(MAX_CONNECTIONS_FOR_REPEATS, 0)?,
            share: None,
            url,
            login,
            limit: DEFAULT_TIMEOUT..=DEFAULT_TIMEOUT,
            patience: None,
        })
    }

    /// The same connection, with another limit on each HTTP request.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { limit: timeout..=timeout, patience: None, ..self.clone() }
    }

    pub(crate) fn with_patience(&self, limit: RangeInclusive<Duration>) -> Self {
        Self { limit, patience: Some(Arc::default()), ..self.clone() }
    }

    pub(crate) fn giving_way(&self) -> Self {
        Self { share: Some(Arc::new(Semaphore::new(MAX_CONNECTIONS_GIVING_WAY))), ..self.clone() }
    }

    pub(crate) fn with_limit(&self, limit: Duration) -> Self {
        Self { limit: limit..=limit, ..self.clone() }
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, Error> {
        let response: Response = self.post(method, &encode(0, method, params)).await?;
        parse(response.outcome()?)
    }

    /// Makes the calls in order, in as few requests as the limits allow.
    pub async fn batch(
        &self,
        calls: impl IntoIterator<Item = (&'static str, Value)>,
    ) -> Result<Vec<Result<Value, RpcError>>, Error> {
        let mut calls = calls.into_iter().peekable();
        let mut outcomes = Vec::new();
        while let Some(&(first_method, _)) = calls.peek() {
            let (mut body, mut count) = (Vec::new(), 0);
            while count < MAX_BATCH_CALLS
                && body.len() < MAX_BATCH_BYTES
                && let Some((method, params)) = calls.next()
            {
                body.push(if count == 0 { b'[' } else { b',' });
                body.extend(encode(count, method, params));
                count += 1;
            }
            body.push(b']');
            let mut responses: Vec<Response> = self.post(first_method, &body).await?;
            responses.sort_by_key(|response| response.id);
            if !responses.iter().map(|response| response.id).eq((0..count).map(Some)) {
                return Err(Error::malformed("the answers to a batch do not match its calls"));
            }
            outcomes.extend(responses.into_iter().map(Response::outcome));
        }
        Ok(outcomes)
    }

    async fn post<T: DeserializeOwned>(&self, method: &str, body: &[u8]) -> Result<T, Error> {
        // Waiting here is no sign of a slow node or a lost request, so it is not timed.
        let _share = match &self.share {
            Some(share) => Some(share.acquire().await.expect("nothing closes it")),
            None => None,
        };
        let (first, shortest) = (self.send(&self.first, body), *self.limit.start());
        let Some(patience) = &self.patience else {
            return Ok(timeout(shortest, first).await.map_err(|_| Error::Timeout)??.0);
        };
        let limit = patience.ample(method).clamp(shortest, *self.limit.end());
        let (answer, took) = tokio::select! {
            biased;
            answer = first => answer?,
            answer = self.repeat(body, patience.repeat_after(method)) => answer?,
            () = sleep(limit) => {
                patience.gave_up(method, limit);
                return Err(Error::Timeout);
            }
        };
        patience.answered(method, took);
        Ok(answer)
    }

    /// Sends the request again after each interval, until it is answered or the node is known to be away.
    async fn repeat<T: DeserializeOwned>(
        &self,
        body: &[u8],
        every: Duration,
    ) -> Result<(T, Duration), Error> {
        let mut next = Instant::now();
        loop {
            next = (next + every).max(Instant::now());
            tokio::time::sleep_until(next).await;
            // A node whose queue is full refuses the copy, and may still answer the first.
            if let Ok(ended @ (Ok(_) | Err(Error::Unreachable(_)))) =
                timeout(every, self.send(&self.repeats, body)).await
            {
                return ended;
            }
        }
    }

    /// Also says how long the answer took.
    async fn send<T: DeserializeOwned>(&self, by: &Connections, body: &[u8]) -> Result<(T, Duration), Error> {
        let _connection = by.free.acquire().await.expect("nothing closes it");
        let began = Instant::now();
        let (user, password) = self.login.user_and_password()?;
        let request = by.http.post(self.url.clone()).basic_auth(user, Some(password));
        let response = request.header("content-type", "application/json").body(body.to_vec()).send().await?;
        match response.status() {
            StatusCode::OK => {
                let answer = serde_json::from_slice(&response.bytes().await?).map_err(Error::malformed)?;
                Ok((answer, began.elapsed()))
            }
            StatusCode::UNAUTHORIZED => Err(Error::Unauthorized),
            StatusCode::FORBIDDEN => Err(Error::Forbidden),
            status => Err(Error::Http(status.as_u16())),
        }
    }
}

impl fmt::Debug for Rpc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rpc").field("host", &self.url.host_str()).field("login", &self.login).finish()
    }
}

fn encode(id: usize, method: &str, params: Value) -> Vec<u8> {
    serde_json::to_vec(&Request { jsonrpc: "2.0", id, method, params }).expect("JSON values serialize")
}

pub(crate) fn parse<T: DeserializeOwned>(value: Value) -> Result<T, Error> {
    serde_json::from_value(value).map_err(Error::malformed)
}
