//! The node's store, kept in the cluster.

mod appender;
pub(crate) mod caches;
mod commits;
mod completions;
mod cut;
mod delta;
pub(crate) mod keys;
mod log;
mod moving;
mod old_store;
mod pacing;
mod pages;
mod prepared;
mod repeated_claims;
mod room;
pub(crate) mod update_bytes;

use std::sync::Arc;

use client::{MAX_VALUES, ValueId};
use lightning::{io, util::persist::KVStoreSync};

use self::{appender::Appender, log::Log};
pub(crate) use self::{
    appender::{LARGE_BYTES, Ticket},
    commits::{Commits, LoneRevocation, Saving},
    log::{Change, Key},
    moving::Move,
    prepared::Prepared,
};
use crate::{StartError, cluster::Cluster, news::News};

/// A value beside the store's log, which names the adopted channels that peers have proved lost.
pub(crate) const PROOFS: ValueId = ValueId(MAX_VALUES - 1);

/// Blocks in any thread, also one of an async runtime.
pub(crate) fn wait<T>(outcome: impl Future<Output = T>) -> T {
    pollster::block_on(tokio::task::unconstrained(outcome))
}

impl Commits {
    pub fn append(&self, namespace: &str, key: &str, value: Vec<u8>) -> Ticket {
        self.appender.append(vec![Change::Put(keys::join(namespace, "", key), Arc::new(value))])
    }

    pub fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        let key = keys::checked(primary, secondary, key)?;
        let bytes = self.caches.get(&key).or_else(|| self.appender.log().get(&key));
        bytes.map(|bytes| bytes.to_vec()).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub fn list(&self, primary: &str, secondary: &str) -> io::Result<Vec<String>> {
        let prefix = keys::prefix(primary, secondary)?;
        Ok(self.keys_under(&prefix))
    }

    pub fn keys_under(&self, prefix: &str) -> Vec<String> {
        let (caches, log) = (self.caches.keys(), self.appender.log());
        let unsaved =
            caches.iter().filter(|key| log.get(key).is_none()).filter_map(|key| key.strip_prefix(prefix));
        log.keys_under(prefix).chain(unsaved).map(str::to_owned).collect()
    }
}

/// The store as the guard's own records see it: a write joins the next commit, and nothing waits for it.
pub(crate) struct Staging(pub Arc<Commits>);

impl Staging {
    fn stage(&self, primary: &str, secondary: &str, key: &str, value: Option<Vec<u8>>) -> io::Result<()> {
        self.0.staged.lock().writes.insert(keys::join(primary, secondary, key), value.map(Arc::new));
        self.0.commit_soon();
        Ok(())
    }
}

impl KVStoreSync for Staging {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        self.0.read(primary, secondary, key)
    }

    fn write(&self, primary: &str, secondary: &str, key: &str, value: Vec<u8>) -> io::Result<()> {
        self.stage(primary, secondary, key, Some(value))
    }

    fn remove(&self, primary: &str, secondary: &str, key: &str, _: bool) -> io::Result<()> {
        self.stage(primary, secondary, key, None)
    }

    fn list(&self, primary: &str, secondary: &str) -> io::Result<Vec<String>> {
        self.0.list(primary, secondary)
    }
}

/// Reads the whole store. It may be written for as long as the cluster's runtime lasts.
pub(crate) fn load(cluster: &Cluster, news: &Arc<News>) -> Result<Arc<Commits>, StartError> {
    let mut found = cluster.block_on(async |cluster| cluster.insist(client::Writer::read_values).await)?;
    let old_proofs = found.values.extract_if(.., |(id, _)| *id == PROOFS).last().map(|(_, bytes)| bytes);
    let log = Log::load(found.values, found.epoch).map_err(StartError::Store)?;
    Ok(Arc::new(Commits::new(Appender::start(cluster.clone(), news.clone(), log), old_proofs)))
}
