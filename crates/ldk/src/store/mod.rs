//! The node's store, kept in the cluster.

mod appender;
mod caches;
mod collected;
mod commits;
mod completions;
mod confirmed;
mod deferred;
mod delta;
mod eras;
mod exported;
mod keys;
mod log;
mod monitors;
mod moving;
mod old_store;
mod pages;
mod putting;
mod reading;
mod repeated_claims;
mod room;
mod tokens;
pub(crate) mod update_bytes;

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::{FutureExt, TryFutureExt};
use lightning::{
    io,
    util::persist::{
        CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
        CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, KVStore, KVStoreSync,
        MigratableKVStore,
    },
};

pub use self::monitors::MonitorPersister;
use self::{
    appender::Appender,
    confirmed::Confirmed,
    log::{Change, Log},
    pages::Sheet,
    putting::Putting,
};
pub(crate) use self::{
    appender::Ticket,
    commits::{Commits, Saving},
    deferred::Deferred,
    exported::Exported,
    moving::Move,
    tokens::StandIn,
};
use crate::{StartError, cluster::Cluster, desk::Desk, news::News, startup::migration};

type Eventually<T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send>>;

/// LDK's `KVStore` and `KVStoreSync` in the cluster, from [`Guard::open`]. It reads from the node's memory. A write
/// returns once a majority has flushed it, and fails once another node has taken over, or if the store has no room for it.
///
/// A write of the network graph or the scorer returns at once, and is saved behind the rest. One of the `OutputSweeper` returns at once too, and is saved before any later one.
/// The manager is saved only together with the monitors, by [`Guard::process`], so a write of it
/// just asks for that. Monitors are written through the [`persister`](Self::persister) alone.
#[derive(Clone)]
pub struct ClusterStore {
    pub(crate) desk: Arc<Desk>,
    pub(crate) commits: Arc<Commits>,
}

impl ClusterStore {
    /// For the node's one `ChainMonitor`.
    pub fn persister(&self) -> MonitorPersister {
        MonitorPersister { desk: self.desk.clone(), commits: self.commits.clone(), stored: <_>::default() }
    }

    /// Keeps the store to less than 4 GiB, for a node with less memory or a smaller quota in the cluster. The
    /// warnings and the stops are then at shares of this. It is not saved, so call it at each start.
    pub fn set_quota(&self, bytes: u64) {
        self.commits.appender.set_quota(bytes.min(client::BASE_VALUE_QUOTA));
    }

    pub(crate) fn append(&self, namespace: &str, key: &str, value: Vec<u8>) -> Ticket {
        self.commits.appender.append(vec![Change::Put(keys::join(namespace, "", key), Arc::new(value))])
    }

    pub(crate) fn is_saved_within(&self, ticket: Ticket, patience: Duration) -> bool {
        let appender = self.commits.appender.clone();
        self.desk.cluster.block_on_within(patience, async move { appender.saved(ticket).await }).is_ok()
    }

    /// The write takes its place among the others in this call, not when the result is first polled.
    fn change(
        &self,
        primary: &str,
        secondary: &str,
        key: &str,
        value: Option<Vec<u8>>,
    ) -> io::Result<Eventually<()>> {
        let is_cache = caches::is_cache(primary, key);
        let (key, appender) = (keys::checked(primary, secondary, key)?, self.commits.appender.clone());
        if [MONITORS, UPDATES, crate::NAMESPACE].contains(&primary)
            || key == keys::manager() && value.is_none()
        {
            return Err(keys::invalid(format!(
                "{key} is the guard's to write: give the ChainMonitor store.persister()"
            )));
        }
        // LDK's background processor would end the node for a failed write of its own.
        if self.desk.has_stopped.load(Ordering::SeqCst) && !is_cache && key != keys::manager() {
            return Err(io::Error::new(io::ErrorKind::Other, "the node's state is old, so it saves nothing"));
        }
        let failed = |cause| io::Error::new(io::ErrorKind::Other, cause);
        let Some(bytes) = value.map(Arc::new) else {
            self.commits.caches.forget(&key);
            let ticket = appender.append(vec![Change::Remove(key)]);
            return Ok(async move { appender.saved(ticket).await.map_err(failed) }.boxed());
        };
        if key == keys::manager() {
            self.commits.commit_soon();
            return Ok(self.commits.pace_manager_writes().map(Ok).boxed());
        }
        let _admitting = appender.admitting.lock();
        appender.check_room(&key, &bytes).map_err(|cause| io::Error::new(io::ErrorKind::Other, cause))?;
        if is_cache {
            self.commits.caches.write(&appender, key, bytes);
            return Ok(Box::pin(std::future::ready(Ok(()))));
        }
        if key == keys::sweeper() {
            // It would hold up the event that closes a channel. No commit that lacks its own event can overtake it.
            appender.append(vec![Change::Put(key, bytes)]);
            return Ok(Box::pin(std::future::ready(Ok(()))));
        }
        Ok(appender.put(key, bytes).map_err(failed).boxed())
    }
}

/// Blocks in any thread, also one of an async runtime.
fn wait<T>(outcome: impl Future<Output = T>) -> T {
    pollster::block_on(tokio::task::unconstrained(outcome))
}

impl Commits {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        let key = keys::checked(primary, secondary, key)?;
        let bytes = self.caches.get(&key).or_else(|| self.appender.log().get(&key));
        bytes.map(|bytes| bytes.to_vec()).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn list(&self, primary: &str, secondary: &str) -> io::Result<Vec<String>> {
        let prefix = keys::prefix(primary, secondary)?;
        Ok(self.keys_under(&prefix))
    }

    fn keys_under(&self, prefix: &str) -> Vec<String> {
        let (caches, log) = (self.caches.keys(), self.appender.log());
        let unsaved =
            caches.iter().filter(|key| log.get(key).is_none()).filter_map(|key| key.strip_prefix(prefix));
        log.keys_under(prefix).chain(unsaved).map(str::to_owned).collect()
    }
}

impl KVStoreSync for ClusterStore {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        let mut bytes = self.commits.read(primary, secondary, key)?;
        if keys::join(primary, secondary, key) == keys::manager() {
            self.desk.lower_old_slots(&mut bytes);
        }
        Ok(bytes)
    }

    fn write(&self, primary: &str, secondary: &str, key: &str, value: Vec<u8>) -> io::Result<()> {
        wait(self.change(primary, secondary, key, Some(value))?)
    }

    fn remove(&self, primary: &str, secondary: &str, key: &str, _lazy: bool) -> io::Result<()> {
        wait(self.change(primary, secondary, key, None)?)
    }

    fn list(&self, primary: &str, secondary: &str) -> io::Result<Vec<String>> {
        self.commits.list(primary, secondary)
    }
}

impl KVStore for ClusterStore {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> Eventually<Vec<u8>> {
        Box::pin(std::future::ready(KVStoreSync::read(self, primary, secondary, key)))
    }

    fn write(&self, primary: &str, secondary: &str, key: &str, value: Vec<u8>) -> Eventually<()> {
        let change = self.change(primary, secondary, key, Some(value));
        Box::pin(async { change?.await })
    }

    fn remove(&self, primary: &str, secondary: &str, key: &str, _lazy: bool) -> Eventually<()> {
        let change = self.change(primary, secondary, key, None);
        Box::pin(async { change?.await })
    }

    fn list(&self, primary: &str, secondary: &str) -> Eventually<Vec<String>> {
        Box::pin(std::future::ready(self.commits.list(primary, secondary)))
    }
}

impl MigratableKVStore for ClusterStore {
    fn list_all_keys(&self) -> io::Result<Vec<(String, String, String)>> {
        let split = |key: &str| {
            let (primary, rest) = key.split_once('/')?;
            let (secondary, key) = rest.split_once('/')?;
            Some((primary.to_owned(), secondary.to_owned(), key.to_owned()))
        };
        Ok(self.commits.keys_under("").iter().filter_map(|key| split(key)).collect())
    }
}

/// A write joins the next commit, and nothing waits for it.
#[derive(Clone)]
pub(crate) struct Staging(pub Arc<Commits>);

impl Staging {
    pub fn stage(&self, primary: &str, secondary: &str, key: &str, value: Option<Vec<u8>>) {
        self.0.staged.lock().writes.insert(keys::join(primary, secondary, key), value.map(Arc::new));
        self.0.commit_soon();
    }
}

impl KVStoreSync for Staging {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        self.0.read(primary, secondary, key)
    }

    fn write(&self, primary: &str, secondary: &str, key: &str, value: Vec<u8>) -> io::Result<()> {
        self.stage(primary, secondary, key, Some(value));
        Ok(())
    }

    fn remove(&self, primary: &str, secondary: &str, key: &str, _: bool) -> io::Result<()> {
        self.stage(primary, secondary, key, None);
        Ok(())
    }

    fn list(&self, primary: &str, secondary: &str) -> io::Result<Vec<String>> {
        self.0.list(primary, secondary)
    }
}

/// Reads the whole store. It may be written for as long as the cluster's runtime lasts.
pub(crate) fn load(cluster: &Cluster, news: &Arc<News>) -> Result<Arc<Commits>, StartError> {
    let (lives, found) = cluster.block_on(async |cluster| putting::read(&cluster).await)?;
    let old_proofs =
        found.values.iter().find(|(id, _)| *id == migration::PROOFS).map(|(_, bytes)| bytes.clone());
    let (tokens, collected) = (tokens::Tokens::among(&found), collected::CollectedFlags::among(&found));
    let mut log = Log::load(found.values.clone(), found.epoch).map_err(StartError::Store)?;
    log.follow_lives(lives);
    let confirmed = Confirmed::of(found.values.into_iter().map(Sheet::from).chain(log.large_sheets()));
    let appender = Appender::start(cluster.clone(), news.clone(), log, Putting::new(lives, confirmed));
    Ok(Arc::new(Commits::new(appender, old_proofs, tokens, collected)))
}
