//! The transport: requests, batches and timeouts.

use std::fmt;
use std::time::Duration;

use reqwest::{StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Error, Login, RpcError};

/// Long enough for a busy node to check a full batch, short enough to retry well within a block.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// The node works through a batch on one thread, and all of it shares one timeout.
const MAX_BATCH_CALLS: usize = 500;
/// Core refuses a body over 32 MiB.
const MAX_BATCH_BYTES: usize = 4 << 20;

/// Untyped JSON-RPC 2.0 over HTTP. Clones share their connections.
#[derive(Clone)]
pub struct Rpc {
    http: reqwest::Client,
    url: Url,
    login: Login,
    timeout: Duration,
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
        // A proxy named in the environment must not see the password.
        let http =
            reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build()?;
        Ok(Self { http, url, login, timeout: DEFAULT_TIMEOUT })
    }

    /// The same connection, with another limit on each HTTP request.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, Error> {
        let response: Response = self.post(encode(0, method, params)).await?;
        parse(response.outcome()?)
    }

    /// Makes the calls in order, in as few requests as the limits allow.
    pub async fn batch(
        &self,
        calls: impl IntoIterator<Item = (&'static str, Value)>,
    ) -> Result<Vec<Result<Value, RpcError>>, Error> {
        let mut calls = calls.into_iter().peekable();
        let mut outcomes = Vec::new();
        while calls.peek().is_some() {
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
            let mut responses: Vec<Response> = self.post(body).await?;
            responses.sort_by_key(|response| response.id);
            if !responses.iter().map(|response| response.id).eq((0..count).map(Some)) {
                return Err(Error::malformed("the answers to a batch do not match its calls"));
            }
            outcomes.extend(responses.into_iter().map(Response::outcome));
        }
        Ok(outcomes)
    }

    async fn post<T: DeserializeOwned>(&self, body: Vec<u8>) -> Result<T, Error> {
        let (user, password) = self.login.user_and_password()?;
        let request = self.http.post(self.url.clone()).basic_auth(user, Some(password));
        let request = request.header("content-type", "application/json").timeout(self.timeout);
        let response = request.body(body).send().await?;
        match response.status() {
            StatusCode::OK => serde_json::from_slice(&response.bytes().await?).map_err(Error::malformed),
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
