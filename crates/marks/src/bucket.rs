//! An S3-compatible bucket.

use std::{env, error::Error as StdError, fmt, iter, time::Duration};

use object_store::{
    Certificate, ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder, Checksum},
    path::Path,
};
use tokio::runtime::Runtime;
use wire::BucketUrl;

use crate::{
    Backend, Error, MOST_BYTES, Object, Result, TIME_LIMIT, Version,
    keys::{Keys, KeysFile},
    place::{self, BadVariable},
};

/// Between calls nothing notices that a server has closed a connection, as some do after five seconds.
const KEEP_IDLE_CONNECTIONS: Duration = Duration::from_secs(3);

const BACKUP_RETRIES: usize = 3;

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Marks,
    Backups,
}

pub(crate) struct Bucket {
    /// A bad variable fails each call, since a replica must start without its bucket.
    url: std::result::Result<BucketUrl, BadVariable>,
    keys_file: KeysFile,
    purpose: Purpose,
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
    pub fn new(url: &BucketUrl, keys_file: KeysFile, purpose: Purpose) -> Self {
        Self { url: place::of_bucket(url), keys_file, purpose, client: None }
    }

    pub fn url(&self) -> Result<BucketUrl> {
        Ok(self.url.clone()?)
    }

    pub fn disconnect(&mut self) {
        self.client = None;
    }

    /// Only with keys in hand: without any, the library would ask a cloud's metadata address.
    fn connect(&self, url: &BucketUrl) -> Result<Client> {
        let Keys { id, secret, token } = Keys::find(&self.keys_file)?;
        let (endpoint, region) = url.endpoint.as_ref().zip(url.region.as_ref()).expect("it is spelled out");
        // A host with no certificates installed can still speak plain HTTP.
        let is_plain = endpoint.starts_with("http://");
        let options = ClientOptions::new().with_allow_http(is_plain).with_no_system_certificates(is_plain);
        // Each call has a limit of its own.
        let options = options.with_timeout_disabled().with_pool_idle_timeout(KEEP_IDLE_CONNECTIONS);
        let mut builder = AmazonS3Builder::new()
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            .with_endpoint(endpoint)
            .with_region(region)
            .with_bucket_name(&url.bucket)
            .with_client_options(
                authorities_in_own_file().fold(options, ClientOptions::with_root_certificate),
            );
        let retries = |max_retries| RetryConfig { max_retries, ..RetryConfig::default() };
        builder = match self.purpose {
            // The replica repeats a put itself. The library's repeat could be refused because of its own first try.
            Purpose::Marks => builder.with_retry(retries(0)),
            // Object Lock takes no put without a checksum.
            Purpose::Backups => {
                builder.with_retry(retries(BACKUP_RETRIES)).with_checksum_algorithm(Checksum::SHA256)
            }
        };
        if let Some(token) = token {
            builder = builder.with_token(token);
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
        let url = self.url()?;
        let client = self.client.take().map_or_else(|| self.connect(&url), Ok)?;
        let path = Path::from(format!("{}/{name}", url.prefix));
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
            Err(error) => absent(error),
        })
    }

    fn swap(&mut self, name: &str, expected: Option<&Version>, bytes: &[u8]) -> Result<Option<Version>> {
        let over = |Version(tag): &Version| UpdateVersion { e_tag: Some(tag.clone()), version: None };
        let mode = expected.map(over).map_or(PutMode::Create, PutMode::Update);
        self.call(name, TIME_LIMIT, async |s3, path| {
            match s3.put_opts(&path, bytes.to_vec().into(), mode.into()).await {
                Ok(stored) => version_of(stored.e_tag).map(Some),
                Err(error) => refused(error),
            }
        })
    }
}

/// The library reads `SSL_CERT_FILE` too, but not as an editor on Windows saves it.
fn authorities_in_own_file() -> impl Iterator<Item = Certificate> {
    let read = |path: std::ffi::OsString| {
        let text = wire::read_text(path.as_ref()).ok()?;
        (std::fs::read(path).ok()? != text.as_bytes())
            .then(|| Certificate::from_pem_bundle(text.as_bytes()).ok())?
    };
    env::var_os("SSL_CERT_FILE").and_then(read).into_iter().flatten()
}

pub(crate) fn version_of(e_tag: Option<String>) -> Result<Version> {
    e_tag.map(Version).ok_or(Error::Unfit("gives no ETag"))
}

/// Only the store's own word counts. The library makes the same of a missing bucket, and of a proxy's 404.
pub(crate) fn absent<T>(error: object_store::Error) -> Result<Option<T>> {
    match failed(error) {
        Error::Answered(answer) if answer.says("NoSuchKey") => Ok(None),
        error => Err(error),
    }
}

/// `None` if the store found that a put's condition did not hold. The library says that of any 404 too.
pub(crate) fn refused<T>(error: object_store::Error) -> Result<Option<T>> {
    use object_store::Error::{AlreadyExists, Precondition};
    let is_about_condition = matches!(error, AlreadyExists { .. } | Precondition { .. });
    match failed(error) {
        Error::Answered(answer) if is_about_condition && (!answer.is(404) || answer.says("NoSuchKey")) => {
            Ok(None)
        }
        error => Err(error),
    }
}

/// A server's refusal may echo the request, with its session token, so only its status and its code are kept.
#[derive(Debug)]
pub struct Answer {
    /// Such as "404 Not Found".
    status: String,
    code: Option<String>,
}

impl Answer {
    pub(crate) fn is(&self, status: u16) -> bool {
        self.status.starts_with(&status.to_string())
    }

    pub(crate) fn says(&self, code: &str) -> bool {
        self.code.as_deref() == Some(code)
    }

    pub(crate) fn is_lasting_refusal(&self) -> bool {
        self.status.starts_with('4') && !(self.is_passing() || self.is(408) || self.says("RequestTimeout"))
    }

    /// S3 tells its clients to try these again.
    pub(crate) fn is_passing(&self) -> bool {
        [429, 500, 503].into_iter().any(|status| self.is(status))
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.status)?;
        self.code.iter().try_for_each(|code| write!(f, " ({code})"))
    }
}

pub(crate) fn failed(error: impl StdError + 'static) -> Error {
    let chain = iter::successors(Some(&error as &dyn StdError), |&error| error.source());
    let cause = chain.last().expect("it has a first").to_string();
    let plain = |text: &str| String::from_iter(text.chars().filter(|c| !c.is_control()).take(200));
    let between =
        |start, end| cause.split_once(start).and_then(|(_, rest)| rest.split(end).next()).map(plain);
    match between("status code: ", ':') {
        Some(status) => Error::Answered(Answer { status, code: between("<Code>", '<') }),
        None if cause.contains("certificate") => Error::Certificate(plain(&cause)),
        None if cause.contains("redirect without LOCATION") => Error::OtherRegion,
        None => Error::Bucket(plain(cause.split('<').next().unwrap_or_default())),
    }
}
