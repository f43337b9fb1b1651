//! Finding out whether the backup's keys can write the marks, with which a thief of a node could hide a rollback.
//!
//! The keys go only to the backup's own provider. Two URLs can name one server, so it is asked for the marks' bucket
//! wherever that is said to be.

use std::time::Duration;

use object_store::{ObjectStore, PutMode, UpdateVersion};
use wire::BucketUrl;

use crate::{
    Error, Result,
    bucket::{Bucket, Purpose, failed, refused},
    keys::KeysFile,
    place,
};

const TIME_LIMIT: Duration = Duration::from_secs(20);
const OBJECT: &str = "check-backup-keys";

pub(crate) struct KeysGuard {
    pub marks: BucketUrl,
    bucket: Bucket,
    is_same_server: bool,
    /// These keys were refused before, so an outage of that bucket stops no backup.
    was_refused: bool,
}

impl KeysGuard {
    /// Both are spelled out.
    pub fn new(marks: BucketUrl, backup: &BucketUrl, keys: KeysFile) -> Self {
        let is_same_server =
            marks.endpoint == backup.endpoint || [&marks, backup].into_iter().all(place::is_on_aws);
        let server = backup.endpoint.as_ref().zip(backup.region.as_ref());
        let beside_backup = server.and_then(|(endpoint, region)| marks.at(endpoint, region));
        let url = if is_same_server { marks.clone() } else { beside_backup.expect("it is spelled out") };
        Self { marks, bucket: Bucket::new(&url, keys, Purpose::Backups), is_same_server, was_refused: false }
    }

    pub fn require_out_of_reach(&mut self) -> Result<()> {
        match self.may_put() {
            Ok(true) if self.is_same_server || !self.lacks_marks() => return Err(Error::KeysReachMarks),
            Ok(_) => self.was_refused = true,
            Err(_) if self.was_refused => {}
            Err(cause) => {
                return Err(Error::KeysUnjudged { bucket: self.marks.bucket.clone(), cause: cause.into() });
            }
        }
        Ok(())
    }

    /// A policy may let in only one kind of put, and each can change a mark.
    fn may_put(&mut self) -> Result<bool> {
        let stale = UpdateVersion { e_tag: Some("\"0\"".to_owned()), version: None };
        for mode in [PutMode::Update(stale), PutMode::Create, PutMode::Overwrite] {
            let put = self.bucket.call(OBJECT, TIME_LIMIT, async |s3, path| {
                Ok(s3.put_opts(&path, Vec::new().into(), mode.into()).await.map(Some).or_else(refused))
            });
            match put? {
                Ok(_) => return Ok(true),
                Err(Error::Answered(answer)) if answer.is(403) || answer.is(501) => {}
                Err(Error::Answered(answer))
                    if answer.says("NoSuchBucket") || answer.says("InvalidBucketName") =>
                {
                    break;
                }
                // A proxy may pass on only the backup's bucket.
                Err(Error::Answered(answer)) if !self.is_same_server && answer.is_lasting_refusal() => {}
                // A stranger's bucket of that name.
                Err(Error::OtherRegion) if !self.is_same_server => break,
                Err(cause) => return Err(cause),
            }
        }
        Ok(false)
    }

    /// The backup's server may have a bucket of the same name, or judge a put's condition before it seeks the bucket.
    fn lacks_marks(&mut self) -> bool {
        let list = self
            .bucket
            .call("", TIME_LIMIT, async |s3, path| s3.list_with_delimiter(Some(&path)).await.map_err(failed));
        match list {
            Ok(list) => list.objects.iter().all(|object| object.location.filename() == Some(OBJECT)),
            Err(cause) => matches!(cause, Error::Answered(answer) if answer.says("NoSuchBucket")),
        }
    }
}
