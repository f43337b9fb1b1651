//! One cluster's place in the bucket that keeps copies of its nodes' static backups.

use std::{
    fs::File,
    io::{self, Read, Write},
    path::Path,
    time::Duration,
};

use futures_util::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, WriteMultipart};
use wire::{BucketUrl, ClusterFile, ClusterId, Marks};

use crate::{
    Error, Result, Version,
    bucket::{Bucket, absent, failed, version_of},
    keys::KeysFile,
};

const TIME_LIMIT: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_A_SECOND: u64 = 100_000;
/// A larger file goes in parts of this size, so that it is never in memory whole.
const PART_BYTES: usize = 8 << 20;

pub struct Shelf {
    bucket: Bucket,
    folder: String,
    /// The marks' bucket under this shelf's keys, if one server has both.
    marks: Option<Bucket>,
}

impl Shelf {
    /// The keys are those in the bundle's `backup-keys`. It touches neither the network nor a disk.
    pub fn new(url: &BucketUrl, id: ClusterId, cluster: &ClusterFile, bundle: &Path) -> Self {
        let open = |url: &BucketUrl| Bucket::new(url, KeysFile::for_backups(bundle));
        let marks = match &cluster.marks {
            Some(Marks::Bucket(marks)) if marks.endpoint == url.endpoint => Some(open(marks)),
            _ => None,
        };
        Self { bucket: open(url), folder: id.to_string(), marks }
    }

    /// The next call reads the keys again.
    pub fn forget_keys(&mut self) {
        self.marks.iter_mut().chain([&mut self.bucket]).for_each(Bucket::disconnect);
    }

    /// Fails if a put beside the marks goes through.
    pub fn require_marks_out_of_reach(&mut self) -> Result<()> {
        let put = |marks: &mut Bucket| {
            marks.call("check-backup-keys", TIME_LIMIT, async |s3, path| {
                Ok(s3.put(&path, Vec::new().into()).await)
            })
        };
        match self.marks.as_mut().map(put).transpose()? {
            Some(Ok(_)) => Err(Error::KeysReachMarks),
            None | Some(Err(object_store::Error::PermissionDenied { .. })) => Ok(()),
            Some(Err(cause)) => Err(failed(cause)),
        }
    }

    pub fn names(&mut self) -> Result<Vec<String>> {
        self.bucket.call(&self.folder, TIME_LIMIT, async |s3, path| {
            let found = s3.list_with_delimiter(Some(&path)).await.map_err(failed)?.objects;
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
