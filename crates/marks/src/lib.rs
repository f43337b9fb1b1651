//! Where replicas keep their marks: small objects outside the five machines, changed only by compare-and-swap.
//!
//! This crate knows nothing of what a mark says. Every call blocks, for a limited time.
//!
//! A [`Shelf`] reaches a bucket in the same way, for copies of the static backups.

mod bucket;
mod folder;
mod keys;
mod keys_guard;
mod left_behind;
mod place;
mod shelf;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use bitcoin::Network;
use parking_lot::Mutex;
use wire::{ClusterFile, Marks};

pub use crate::{bucket::Answer, left_behind::LeftBehind, place::BadVariable, shelf::Shelf};
use crate::{
    bucket::{Bucket, Purpose},
    folder::Folder,
    keys::{Keys, KeysFile},
};

/// Short enough for a second try before a mark lapses.
const TIME_LIMIT: Duration = Duration::from_secs(4);
/// Some servers take only one write a second to an object.
const CHECK_AGAIN_AFTER: Duration = Duration::from_millis(1_100);
const CHECK_TRIES: usize = 3;
/// Far more than any mark. A stranger's object may be of any size.
const MOST_BYTES: u64 = 1 << 16;

/// A put that fails may still land, at any later time. None of these holds a key.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no answer in {} s", .0.as_secs())]
    Slow(Duration),
    #[error(
        "these keys can write the cluster's marks, so a thief of this host could hide a rollback; give it keys for `backup` alone"
    )]
    KeysReachMarks,
    #[error("cannot tell whether these keys can write the marks in the bucket {bucket}: {cause}")]
    KeysUnjudged { bucket: String, cause: Box<Error> },
    #[error(
        "{0}; the server's certificate needs CA:FALSE, and an authority that this host or SSL_CERT_FILE has in PEM"
    )]
    Certificate(String),
    #[error("the bucket is in another region; give that as ?region=")]
    OtherRegion,
    #[error(
        "the server lists no such bucket; write the URL as https://HOST/BUCKET/PREFIX, with no bucket in HOST"
    )]
    BucketInHost,
    #[error("the server answered {0}")]
    Answered(Answer),
    #[error("{0}")]
    Bucket(String),
    #[error("cannot use {}: {cause}", path.display())]
    Folder { path: PathBuf, cause: io::Error },
    #[error(
        "the folder {} is not on a network share, so an image of this machine would take the marks along; \
         on mainnet, set `marks` to a bucket, or to \"operator\"",
        .0.display()
    )]
    OwnMachine(PathBuf),
    #[error(
        "the bucket in `marks` is on a replica's own machine, so an image of that would take the marks along"
    )]
    OwnBucket,
    #[error(transparent)]
    Variable(#[from] BadVariable),
    #[error(
        "on mainnet the cluster file needs `marks`: a bucket's URL, so that a blackout ends by itself and a \
         rollback is refused, or \"operator\", so that each blackout waits for `quorumwatch attest`"
    )]
    Unchosen,
    #[error(
        "the bucket has no keys; put aws_access_key_id and aws_secret_access_key in {}, \
         or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
        .0.display()
    )]
    NoKeys(PathBuf),
    #[error("{} has no aws_access_key_id and aws_secret_access_key under the profile [{profile}]", path.display())]
    NoProfile { path: PathBuf, profile: String },
    #[error(transparent)]
    KeysFile(#[from] wire::ConfigError),
    #[error("it {0}, so it cannot tell a blackout from a rollback; use one with conditional puts")]
    Unfit(&'static str),
}

pub type Result<T> = std::result::Result<T, Error>;

/// Names what an object holds, as an ETag does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub String);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub bytes: Vec<u8>,
    pub version: Version,
}

trait Backend: Send {
    fn get(&mut self, name: &str) -> Result<Option<Object>>;
    fn swap(&mut self, name: &str, expected: Option<&Version>, bytes: &[u8]) -> Result<Option<Version>>;
}

/// A bucket or a folder.
pub struct MarkStore {
    place: Marks,
    /// Locked for as long as a call hangs.
    backend: Arc<Mutex<dyn Backend>>,
}

/// Refuses a file for mainnet that names neither memory outside this machine nor the operator.
pub fn require_chosen(cluster: &ClusterFile, bundle: &Path) -> Result<()> {
    require_chosen_beside(&cluster.hosts(), cluster, bundle)
}

/// The same for replicas that may run on any of these hosts.
pub fn require_chosen_beside(hosts: &[&str], cluster: &ClusterFile, bundle: &Path) -> Result<()> {
    if cluster.network != Network::Bitcoin {
        return Ok(());
    }
    match place::of_marks(cluster, bundle)? {
        None => Err(Error::Unchosen),
        Some(Marks::Folder(path)) => folder::require_shared(&path),
        Some(Marks::Bucket(url)) if url.is_on_one_of(hosts) => Err(Error::OwnBucket),
        Some(Marks::Operator | Marks::Bucket(_)) => Ok(()),
    }
}

/// Refuses a bucket for which this host has no keys. It asks no server.
pub fn require_keys(cluster: &ClusterFile, bundle: &Path) -> Result<()> {
    match place::of_marks(cluster, bundle)? {
        Some(Marks::Bucket(_)) => Keys::find(&KeysFile::of(cluster, bundle)).map(drop),
        _ => Ok(()),
    }
}

impl MarkStore {
    /// `None` if the operator is the only memory. It touches neither the network nor a disk.
    pub fn of(cluster: &ClusterFile, bundle: &Path) -> Option<Self> {
        // With a bad variable, each call says so.
        let place = place::of_marks(cluster, bundle).unwrap_or_else(|_| cluster.marks_in(bundle))?;
        let backend: Arc<Mutex<dyn Backend>> = match place.clone() {
            Marks::Operator => return None,
            Marks::Bucket(url) => {
                Arc::new(Mutex::new(Bucket::new(&url, KeysFile::of(cluster, bundle), Purpose::Marks)))
            }
            Marks::Folder(path) => {
                Arc::new(Mutex::new(Folder { path, must_be_shared: cluster.network == Network::Bitcoin }))
            }
        };
        Some(Self { place, backend })
    }

    /// With what the environment adds to the setting.
    pub fn place(&self) -> &Marks {
        &self.place
    }

    pub fn get(&self, name: &str) -> Result<Option<Object>> {
        let name = name.to_owned();
        self.in_time(move |backend| backend.get(&name))
    }

    /// Stores the bytes only if the object is at that version, or with none, is absent. `None` if it was not.
    pub fn swap(&self, name: &str, expected: Option<&Version>, bytes: &[u8]) -> Result<Option<Version>> {
        let (name, expected, bytes) = (name.to_owned(), expected.cloned(), bytes.to_owned());
        self.in_time(move |backend| backend.swap(&name, expected.as_ref(), &bytes))
    }

    /// Sees stale puts refused, since some servers ignore the condition. The object is left behind, so that the keys
    /// need no right to delete.
    pub fn prove(&self, name: &str) -> Result<()> {
        let [first, second, stale] = rand::random::<[[u8; 16]; 3]>();
        let get = || patiently(|| self.get(name));
        let swap = |over: Option<&Version>, bytes: &[u8]| patiently(|| self.swap(name, over, bytes));
        let land = |over: Option<&Version>, bytes: &[u8]| match swap(over, bytes)? {
            Some(version) => Ok(version),
            // An earlier try may have landed.
            None => get()?
                .filter(|found| found.bytes == bytes)
                .map(|found| found.version)
                .ok_or(Error::Unfit("refused a put whose condition held")),
        };
        let old = land(get()?.map(|found| found.version).as_ref(), &first)?;
        let version = land(Some(&old), &second)?;
        if swap(Some(&old), &stale)?.is_some() {
            return Err(Error::Unfit("took a stale put"));
        }
        if swap(None, &stale)?.is_some() {
            return Err(Error::Unfit("took a put that was only to create an object, over one that exists"));
        }
        match get()? == Some(Object { bytes: second.into(), version }) {
            true => Ok(()),
            false => Err(Error::Unfit("did not give back the last put")),
        }
    }

    /// A network share or a name server may hang for ever, so the call gets a thread that can be left behind.
    fn in_time<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut dyn Backend) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (backend, (tell, told)) = (self.backend.clone(), mpsc::channel());
        thread::spawn(move || {
            let outcome =
                backend.try_lock().map_or(Err(Error::Slow(TIME_LIMIT)), |mut backend| call(&mut *backend));
            _ = tell.send(outcome);
        });
        told.recv_timeout(TIME_LIMIT + TIME_LIMIT / 8).unwrap_or(Err(Error::Slow(TIME_LIMIT)))
    }
}

fn patiently<T>(call: impl Fn() -> Result<T>) -> Result<T> {
    for _ in 1..CHECK_TRIES {
        match call() {
            Err(Error::Answered(answer)) if answer.is_passing() => thread::sleep(CHECK_AGAIN_AFTER),
            outcome => return outcome,
        }
    }
    call()
}
