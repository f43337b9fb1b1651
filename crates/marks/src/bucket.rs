//! An S3-compatible bucket.

use std::{env, error::Error as StdError, iter, time::Duration};

use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder},
    path::Path,
};
use tokio::runtime::Runtime;
use wire::BucketUrl;

use crate::{
    Backend, Error, MOST_BYTES, Object, Result, TIME_LIMIT, Version,
    keys::{Keys, KeysFile},
};

pub(crate) struct Bucket {
    url: BucketUrl,
    keys_file: KeysFile,
    /// Made again after each failure, so that new keys need no restart.
    client: Option<Client>,
}

struct Client {
    s3: AmazonS3,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

impl Drop for Client {
    /// It would wait for a name server.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Bucket {
    pub fn new(url: BucketUrl, keys_file: KeysFile) -> Self {
        Self { url, keys_file, client: None }
    }

    pub fn disconnect(&mut self) {
        self.client = None;
    }

    /// Only with keys in hand: without any, the library would ask a cloud's metadata address.
    fn connect(&self) -> Result<Client> {
        let Keys { id, secret, token } = Keys::find(&self.keys_file)?;
        let endpoint = self.url.endpoint.clone().or_else(|| env::var("AWS_ENDPOINT_URL").ok());
        if endpoint.as_ref().is_some_and(|url| !url.starts_with("http://") && !url.starts_with("https://")) {
            return Err(Error::Variable("AWS_ENDPOINT_URL", "a URL that begins with https:// or http://"));
        }
        // A host with no certificates installed can still speak plain HTTP.
        let is_plain = endpoint.as_ref().is_some_and(|url| url.starts_with("http://"));
        let options = ClientOptions::new().with_allow_http(is_plain).with_no_system_certificates(is_plain);
        // Each call has a limit of its own.
        let options = options.with_timeout_disabled();
        let mut builder = AmazonS3Builder::new()
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            .with_bucket_name(&self.url.bucket)
            .with_client_options(options)
            // The next mark is the retry. One by the library could be refused because of its own first try.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        if let Some(token) = token {
            builder = builder.with_token(token);
        }
        if let Some(region) = self.url.region.clone().or_else(|| env::var("AWS_REGION").ok()) {
            if !region.chars().all(|c| c.is_ascii_graphic()) {
                return Err(Error::Variable("AWS_REGION", "a region's name, such as eu-west-1"));
            }
            builder = builder.with_region(region);
        }
        if let Some(endpoint) = endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(failed)?;
        Ok(Client { s3: builder.build().map_err(failed)?, runtime: Some(runtime) })
    }

    pub fn call<T>(
        &mut self,
        name: &str,
        limit: Duration,
        call: impl AsyncFnOnce(&AmazonS3, Path) -> Result<T>,
    ) -> Result<T> {
        let client = self.client.take().map_or_else(|| self.connect(), Ok)?;
        let path = Path::from(format!("{}/{name}", self.url.prefix));
        let in_time = async { tokio::time::timeout(limit, call(&client.s3, path)).await };
        let outcome = client.runtime.as_ref().expect("it is not dropped").block_on(in_time);
        outcome.unwrap_or(Err(Error::Slow(limit))).inspect(|_| self.client = Some(client))
    }
}

impl Backend for Bucket {
    fn get(&mut self, name: &str) -> Result<Option<Object>> {
        self.call(name, TIME_LIMIT, async |s3, path| match s3.get(&path).await {
            Ok(found) => {
                let version = version_of(found.meta.e_tag.clone())?;
                let bytes = match found.meta.size {
                    0..=MOST_BYTES => found.bytes().await.map_err(failed)?.into(),
                    _ => Vec::new(),
                };
                Ok(Some(Object { bytes, version }))
            }
            Err(error @ object_store::Error::NotFound { .. }) => unless_bucket_is_missing(error),
            Err(error) => Err(failed(error)),
        })
    }

    fn swap(&mut self, name: &str, expected: Option<&Version>, bytes: &[u8]) -> Result<Option<Version>> {
        use object_store::Error::{AlreadyExists, Precondition};
        let over = |Version(tag): &Version| UpdateVersion { e_tag: Some(tag.clone()), version: None };
        let mode = expected.map(over).map_or(PutMode::Create, PutMode::Update);
        self.call(name, TIME_LIMIT, async |s3, path| {
            match s3.put_opts(&path, bytes.to_vec().into(), mode.into()).await {
                Ok(stored) => version_of(stored.e_tag).map(Some),
                Err(error @ (AlreadyExists { .. } | Precondition { .. })) => unless_bucket_is_missing(error),
                Err(error) => Err(failed(error)),
            }
        })
    }
}

pub(crate) fn version_of(e_tag: Option<String>) -> Result<Version> {
    e_tag.map(Version).ok_or(Error::Unfit("gives no ETag"))
}

/// The library tells a missing bucket from a missing object only in the server's words.
fn unless_bucket_is_missing<T>(error: object_store::Error) -> Result<Option<T>> {
    if error.to_string().contains("NoSuchBucket") { Err(failed(error)) } else { Ok(None) }
}

/// A server's refusal may echo the request, with its session token, so only its status and its code are kept.
pub(crate) fn failed(error: impl StdError + 'static) -> Error {
    let chain = iter::successors(Some(&error as &dyn StdError), |&error| error.source());
    let cause = chain.last().expect("it has a first").to_string();
    let code = cause.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<')).map(|(code, _)| code);
    let status = cause.split_once("status code: ").and_then(|(_, rest)| rest.split(':').next());
    let said = match (status, code) {
        (Some(status), Some(code)) => format!("the server answered {status} ({code})"),
        (Some(status), None) => format!("the server answered {status}"),
        (None, _) => cause.split('<').next().unwrap_or_default().to_owned(),
    };
    Error::Bucket(said.chars().filter(|c| !c.is_control()).take(200).collect())
}
