//! The cluster's store, as the node and LDK see it.

use std::{pin::Pin, sync::Arc, time::Duration};

use channel::Signature;
use futures_util::{FutureExt, TryFutureExt};
use lightning::{
    io,
    util::persist::{
        CHANNEL_MONITOR_PERSISTENCE_PRIMARY_NAMESPACE as MONITORS,
        CHANNEL_MONITOR_UPDATE_PERSISTENCE_PRIMARY_NAMESPACE as UPDATES, KVStore, KVStoreSync,
        MigratableKVStore,
    },
};
use memchr::memmem;

use crate::{
    desk::Desk,
    store::{Change, Commits, Ticket, caches, keys, update_bytes, wait},
};

type Eventually<T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send>>;

/// LDK's `KVStore` and `KVStoreSync` in the cluster, from [`Guard::open`](crate::Guard::open). It reads from the node's memory. A write
/// returns once a majority has flushed it, and fails once another node has taken over, or if the store has no room for it.
///
/// A write of the network graph or the scorer returns at once, and is saved behind the rest. The manager is saved only together with the monitors, by [`Guard::process`](crate::Guard::process), so a write of it
/// just asks for that. Monitors are written through the [`persister`](Self::persister) alone.
#[derive(Clone)]
pub struct ClusterStore {
    pub(crate) desk: Arc<Desk>,
    pub(crate) commits: Arc<Commits>,
}

impl ClusterStore {
    /// Keeps the store to less than 4 GiB, for a node with less memory or a smaller quota in the cluster. The
    /// warnings and the stops are then at shares of this. It is not saved, so call it at each start.
    pub fn set_quota(&self, bytes: u64) {
        self.commits.appender.set_quota(bytes.min(client::BASE_VALUE_QUOTA));
    }

    pub(crate) fn is_saved_within(&self, ticket: Ticket, patience: Duration) -> bool {
        let appender = self.commits.appender.clone();
        self.desk.cluster.block_on_within(patience, async move { appender.saved(ticket).await }).is_ok()
    }

    /// Whether the log has that monitor with the commitment of ours on which the peer made this signature.
    pub(crate) fn has_holder(&self, monitor: &str, signature: &Signature) -> bool {
        let log = self.commits.appender.log();
        let whole = log.get(&keys::join(MONITORS, "", monitor));
        let prefix = keys::join(UPDATES, monitor, "");
        let updates: Vec<_> =
            log.keys_under(&prefix).filter_map(|id| log.get(&keys::join(UPDATES, monitor, id))).collect();
        drop(log);
        updates.iter().any(|update| update_bytes::has_holder(update, signature))
            || whole.is_some_and(|whole| memmem::find(&whole, &signature.0).is_some())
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
        Ok(appender.put(key, bytes).map_err(failed).boxed())
    }
}

impl KVStoreSync for ClusterStore {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        self.commits.read(primary, secondary, key)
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
        Box::pin(std::future::ready(self.commits.read(primary, secondary, key)))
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
