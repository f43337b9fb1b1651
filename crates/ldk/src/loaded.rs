//! The first step of every start: a writer, and the store from which the node begins.

use std::sync::Arc;

use client::ClientConfig;
use lightning::util::persist::KVStoreSync;

use crate::{
    StartError,
    cluster::Connection,
    early_facts,
    news::News,
    node_store::Store,
    store::{self, Commits, Staging},
};

pub(crate) type OwnStore = Arc<dyn KVStoreSync + Send + Sync>;

/// A writer that has taken over, and the node's store.
pub(crate) struct Loaded {
    pub connection: Connection,
    pub news: Arc<News>,
    pub store: Store,
    /// `None` if the node has a store of its own.
    pub commits: Option<Arc<Commits>>,
}

impl Loaded {
    pub fn from_cluster(config: &ClientConfig) -> Result<Self, StartError> {
        let (connection, news) = (Connection::open(config)?, Arc::new(News::new()));
        let commits = store::load(&connection.cluster, &news)?;
        if commits.is_moving() {
            return Err(StartError::MoveUnfinished);
        }
        Ok(Self {
            connection,
            news,
            store: Store(Arc::new(Staging(commits.clone()))),
            commits: Some(commits),
        })
    }

    pub fn from_own(config: &ClientConfig, store: OwnStore) -> Result<Self, StartError> {
        let (store, news) = (Store(store), Arc::new(News::new()));
        let connection = Connection::open_saving(config, early_facts::read(&store)?)?;
        if store::load(&connection.cluster, &news)?.is_in_use() {
            return Err(StartError::Moved);
        }
        Ok(Self { connection, news, store, commits: None })
    }
}
