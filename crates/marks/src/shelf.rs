//! One cluster's place in the bucket that keeps copies of its nodes' static backups.

use std::{
    fs::File,
    io::{self, Read, Write},
    path::Path,
    time::Duration,
};

use futures_util::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, WriteMultipart};
use wire::{BucketUrl, ClusterId};

use crate::{
    Error, Result, Version,
    bucket::{Bucket, Purpose, absent, failed, version_of},
    keys::KeysFile,
    keys_guard::KeysGuard,
    place,
};

const TIME_LIMIT: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_A_SECOND: u64 = 100_000;
/// A larger file goes in parts of this size, so that it is never in memory whole.
const PART_BYTES: usize = 8 << 20;

pub struct Shelf {
    bucket: Bucket,
    folder: String,
    keys: KeysFile,
    guards: Vec<KeysGuard>,
}

impl Shelf {
    /// The keys are those in the bundle's `backup-keys`. It touches neither the network nor a disk.
    pub fn new(url: &BucketUrl, id: ClusterId, bundle: &Path) -> Self {
        let keys = KeysFile::for_backups(bundle);
        let bucket = Bucket::new(url, keys.clone(), Purpose::Backups);
        Self { bucket, folder: id.to_string(), keys, guards: Vec::new() }
    }

    /// The next call reads the keys again.
    pub fn forget_keys(&mut self) {
        self.bucket.disconnect();
        self.guards.clear();
    }

    /// Fails unless these keys are refused a put beside the marks.
    pub fn require_out_of_reach(&mut self, marks: &BucketUrl) -> Result<()> {
        let marks = place::of_bucket(marks)?;
        let known = self.guards.iter().position(|guard| guard.marks == marks).unwrap_or(self.guards.len());
        if known == self.guards.len() {
            self.guards.push(KeysGuard::new(marks, &self.bucket.url()?, self.keys.clone()));
        }
        self.guards[known].require_out_of_reach()
    }

    pub fn names(&mut self) -> Result<Vec<String>> {
        self.bucket.call(&self.folder, TIME_LIMIT, async |s3, path| {
            let found = s3.list_with_delimiter(Some(&path)).await.map(Some).or_else(absent)?;
            let found = found.ok_or(Error::BucketInHost)?.objects;
            Ok(found.iter().filter_map(|object| object.location.filename().map(str::to_owned)).collect())
        })
    }

    /// The copy's version and size, if there is one.
    pub fn find(&mut self, name: &str) -> Result<Option<(Version, u64)>> {
        self.bucket.call(&format!("{}/{name}", self.folder), TIME_LIMIT, async |s3, path| {
            let found = match s3.head(&path).await {
                // Only the answer to a GET says what is missing.
                Err(object_store::Error::NotFound { .. }) => s3.get(&path).await.map(|found| found.meta),
                found => found,
            };
            found.map_or_else(absent, |found| Ok(Some((version_of(found.e_tag)?, found.size))))
        })
    }

    pub fn download(&mut self, name: &str, to: &Path) -> Result<()> {
        let bytes = self.find(name)?.map_or(0, |(_, bytes)| bytes);
        let local = |cause| Error::Folder { path: to.to_owned(), cause };
        self.bucket.call(&format!("{}/{name}", self.folder), time_for(bytes), async |s3, path| {
            let mut pieces = s3.get(&path).await.map_err(failed)?.into_stream();
            let mut file = File::create(to).map_err(local)?;
            while let Some(piece) = pieces.try_next().await.map_err(failed)? {
                file.write_all(&piece).map_err(local)?;
            }
            Ok(())
        })
    }

    /// The bucket shows the old copy until the new one is whole.
    pub fn upload(&mut self, name: &str, mut from: io::Take<File>) -> Result<Version> {
        let bytes = from.limit();
        let mut next_part = || {
            let mut part = Vec::new();
            let read = (&mut from).take(PART_BYTES as u64).read_to_end(&mut part);
            read.map(|_| part).map_err(|cause| Error::Folder { path: name.into(), cause })
        };
        self.bucket.call(&format!("{}/{name}", self.folder), time_for(bytes), async |s3, path| {
            if bytes <= PART_BYTES as u64 {
                return version_of(s3.put(&path, next_part()?.into()).await.map_err(failed)?.e_tag);
            }
            let upload = s3.put_multipart(&path).await.map_err(failed)?;
            let mut parts = WriteMultipart::new_with_chunk_size(upload, PART_BYTES);
            for _ in 0..bytes.div_ceil(PART_BYTES as u64) {
                parts.wait_for_capacity(1).await.map_err(failed)?;
                parts.put(next_part()?.into());
            }
            version_of(parts.finish().await.map_err(failed)?.e_tag)
        })
    }
}

fn time_for(bytes: u64) -> Duration {
    TIME_LIMIT + Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND)
}
