//! The network graph and the scorer, whose writes return at once.
//!
//! LDK's background processor forwards nothing while it writes them, and the graph takes seconds to save. A crash
//! that loses one costs only some gossip, or what the scorer has learnt since its last write.

use std::{collections::HashMap, sync::Arc};

use lightning::util::persist::{NETWORK_GRAPH_PERSISTENCE_KEY, SCORER_PERSISTENCE_KEY};
use parking_lot::Mutex;

use super::{appender::Appender, delta::Bytes, log::Key};

/// The newest value of each that the log does not have yet.
#[derive(Default)]
pub(crate) struct Caches(Mutex<HashMap<Key, Unsaved>>);

/// `None` once the key has been removed.
type Unsaved = Option<Bytes>;

pub(crate) fn is_cache(primary: &str, key: &str) -> bool {
    primary.is_empty() && [NETWORK_GRAPH_PERSISTENCE_KEY, SCORER_PERSISTENCE_KEY].contains(&key)
}

impl Caches {
    pub fn get(&self, key: &str) -> Option<Bytes> {
        self.0.lock().get(key).cloned().flatten()
    }

    pub fn keys(&self) -> Vec<Key> {
        self.0.lock().iter().filter(|(_, bytes)| bytes.is_some()).map(|(key, _)| key.clone()).collect()
    }

    pub fn forget(&self, key: &str) {
        self.0.lock().get_mut(key).and_then(Option::take);
    }

    /// One write of a key is under way at a time, and only the newest follows it.
    pub fn write(self: &Arc<Self>, appender: &Arc<Appender>, key: Key, bytes: Bytes) {
        if self.0.lock().insert(key.clone(), Some(bytes)).is_some() {
            return;
        }
        let (caches, appender) = (self.clone(), appender.clone());
        appender.cluster.runtime.clone().spawn(async move {
            let mut written: Unsaved = None;
            loop {
                let saved = {
                    let mut unsaved = caches.0.lock();
                    let is_new = |bytes: &Bytes| written.as_ref().is_none_or(|old| !Arc::ptr_eq(old, bytes));
                    let Some(bytes) = unsaved[&key].clone().filter(is_new) else {
                        return drop(unsaved.remove(&key));
                    };
                    appender.put(key.clone(), written.insert(bytes).clone())
                };
                if let Err(cause) = saved.await {
                    tracing::warn!(%key, %cause, "cannot save a cache of the node's");
                }
            }
        });
    }
}
