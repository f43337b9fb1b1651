//! A node's store as `quorumwatch export-values` has read it from stopped replicas: a file for each value, named by its id.
//!
//! Nothing vouches for its age, so it gets into a cluster only with the mark that stops every start but a recovery.

use std::{fs, io, path::Path, sync::Arc};

use client::ValueId;

use super::{Commits, keys, log::Log, moving, old_store::Contents, pages::Page};
use crate::{
    StartError,
    signing::{fundings, outbox},
    startup::{home, standing},
};

/// What the guard kept about the cluster that has stopped. No other knows those channels.
const LEFT_BEHIND: [&str; 5] =
    [outbox::NAMESPACE, outbox::RETIRED_NAMESPACE, fundings::NAMESPACE, home::NAMESPACE, standing::NAMESPACE];

pub(crate) struct Exported(Contents);

impl Exported {
    pub fn read(folder: &Path) -> Result<Self, StartError> {
        let failed = |cause: String| StartError::Store(format!("{}: {cause}", folder.display()));
        let values = values_in(folder).map_err(|cause| failed(cause.to_string()))?;
        let log = Log::load(values, 0).map_err(failed)?;
        if log.get(&keys::manager()).is_none() {
            return Err(failed("no manager is whole in it: export from more stores, or from others".into()));
        }
        if log.is_forked {
            tracing::warn!("the export lacks part of its newest history, so an older state is used");
        }
        // A key with no namespaces is the log's own.
        let is_kept =
            |key: &&str| key.split_once('/').is_some_and(|(space, _)| !LEFT_BEHIND.contains(&space));
        let kept = log.keys_under("").filter(is_kept).filter_map(|key| Some((key.into(), log.get(key)?)));
        let (key, mark) = standing::Standing::Recovering.record();
        Ok(Self(kept.chain([(keys::join(standing::NAMESPACE, "", key), Arc::new(mark))]).collect()))
    }

    /// Returns how many keys it has.
    pub fn move_into(self, commits: &Commits) -> Result<usize, StartError> {
        moving::replace_store(commits, &self.0, || Ok(()), || Ok(()))
    }
}

fn values_in(folder: &Path) -> io::Result<Vec<Page>> {
    let read = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let name = entry.file_name();
        let id = name.to_str().and_then(|name| name.parse().ok());
        let id =
            id.ok_or_else(|| io::Error::other(format!("{name:?} is not from `quorumwatch export-values`")))?;
        Ok((ValueId(id), fs::read(entry.path())?.into()))
    };
    fs::read_dir(folder)?.map(read).collect()
}
