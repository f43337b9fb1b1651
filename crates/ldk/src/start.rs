//! The ways to get a [`Guard`]. Each finds the node level with the cluster, or fails, or closes every channel.

use std::sync::Arc;

use channel::ChannelId;
use client::{ClientConfig, ConnectError, Error};
use lightning::util::persist::{KVStoreSync, MigratableKVStore};

use crate::{
    ClusterStore, EarlierSigner, Guard, Notice,
    cluster::Connection,
    convert::LdkChannelId,
    early_facts, home,
    news::News,
    node_store::Store,
    recovery,
    standing::Standing,
    store::{self, Commits, Move, Staging},
};

type OwnStore = Arc<dyn KVStoreSync + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error("cannot start the signer's thread: {0}")]
    Thread(#[from] std::io::Error),
    #[error("cannot read the node's store: {0}")]
    Store(String),
    #[error("cannot read the node's channels from the cluster: {0}")]
    Cluster(#[from] Error),
    #[error("the node has channel {0} and the cluster does not: is this another cluster's bundle?")]
    UnknownChannel(ChannelId),
    #[error("the node's store has the channels of {store}, and this is the bundle of {bundle}")]
    OtherBundle { store: String, bundle: String },
    #[error(
        "the node's store is older than the cluster or a peer on {} channels, such as {}: start from the newest \
         state, or if that is lost, ask the guard to recover, which closes every channel", .0.len(), .0[0]
    )]
    Behind(Vec<LdkChannelId>),
    #[error(
        "a peer has proved the node's state old, and the cluster may be as old, so a recovery could publish revoked \
         commitments of {} channels, such as {}: bring the replicas' real disks back, or have the peers close \
         those channels", .0.len(), .0[0]
    )]
    ClusterInDoubt(Vec<ChannelId>),
    #[error("a recovery of the node's store has not finished: ask the guard to recover again")]
    RecoveryUnfinished,
    #[error(
        "a node has run on images of the replicas' machines, and its store lacks what the real disks had: ask the \
         guard to recover, which closes every channel"
    )]
    Forked,
    #[error(
        "a recovery that release 0.4.0 began has not finished: run that release until its payments are settled and \
         its closes are pruned, and restart it once. Or ask this guard to recover, which closes every channel"
    )]
    EarlierRecoveryUnfinished,
    #[error("the node's store is in the cluster: start with Guard::open")]
    Moved,
    #[error(
        "a move of the node's store into the cluster has not finished: stop the old node, and call move_in again"
    )]
    MoveUnfinished,
    #[error("the old store is still being written: stop its node, and call move_in again")]
    StillRunning,
    #[error("the cluster's sweep address is not segwit, so LDK cannot close channels to it")]
    SweepAddress,
}

/// A writer that has taken over, and the node's store.
pub(crate) struct Loaded {
    pub connection: Connection,
    pub news: Arc<News>,
    pub store: Store,
    /// `None` if the node has a store of its own.
    pub commits: Option<Arc<Commits>>,
}

impl Loaded {
    fn from_cluster(config: &ClientConfig) -> Result<Self, StartError> {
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

    fn from_own(config: &ClientConfig, store: OwnStore) -> Result<Self, StartError> {
        let (store, news) = (Store(store), Arc::new(News::new()));
        home::check(&*store.0, home::place_of(config))?;
        let connection = Connection::open_saving(config, early_facts::read(&store)?)?;
        if store::load(&connection.cluster, &news)?.is_in_use() {
            return Err(StartError::Moved);
        }
        Ok(Self { connection, news, store, commits: None })
    }
}

impl Guard {
    /// Connects with the node's bundle, fences any earlier node, and blocks until the node's store and channels
    /// are read from the cluster. Call [`process`](Self::process) once before any peer connects.
    ///
    /// `earlier` goes on signing for any channel that it opened. Every new one is guarded.
    pub fn open(config: &ClientConfig, earlier: EarlierSigner) -> Result<(Self, ClusterStore), StartError> {
        Self::start(config, Loaded::from_cluster(config)?, Some(earlier)).map(Self::with_store)
    }

    /// Like [`open`](Self::open), for a node that keeps its own store. One that is behind the cluster gets
    /// [`StartError::Behind`] here, or [`Notice::Behind`] from its first [`process`](Self::process).
    ///
    /// `store` is the one that holds the monitors. A write to it must be durable no later than any monitor
    /// or manager written after it, or a crash can leave a channel that has to be force-closed. As LDK requires,
    /// a monitor update must not be reported complete before it is durable, or a crash can lose an HTLC.
    pub fn connect(config: &ClientConfig, store: OwnStore) -> Result<Self, StartError> {
        let loaded = Loaded::from_own(config, store)?;
        if Standing::read(&loaded.store)? == Standing::Current {
            Standing::Unknown.write(&loaded.store);
        }
        Self::start(config, loaded, None)
    }

    /// In place of [`connect`](Self::connect), for a node whose newest state is lost. **It force-closes every
    /// channel**, waits until the cluster has frozen them, and puts the manager and the monitors in `store` aside.
    /// The node then starts with a new manager. If it is interrupted, call it again.
    ///
    /// `store` may be a backup of any age, or empty. If no `connect` has followed the last recovery and the store is
    /// level with the cluster, it closes nothing, so a restart with the same options does no harm.
    pub fn recover(config: &ClientConfig, store: OwnStore) -> Result<Self, StartError> {
        Self::recover_unless_current(config, || Loaded::from_own(config, store.clone()), None)
    }

    /// [`recover`](Self::recover), for an old backup that has been [moved in](Self::move_in). The store keeps its
    /// monitors, and gets a manager with no channel. No commitment of an adopted channel is signed again, so its peer
    /// has to close it, which LDK asks of each that connects.
    ///
    /// It is a plain [`open`](Self::open) if the store is known to be current: a node has run on it, every adopted
    /// channel has been resumed with its peer, and no peer has proved it old.
    pub fn open_to_recover(
        config: &ClientConfig,
        earlier: EarlierSigner,
    ) -> Result<(Self, ClusterStore), StartError> {
        Self::recover_unless_current(config, || Loaded::from_cluster(config), Some(earlier))
            .map(Self::with_store)
    }

    /// Copies a stopped node's whole store into the cluster, and returns the number of keys. It takes a few seconds,
    /// and fails with [`StartError::StillRunning`] if `source` changes meanwhile. If it is interrupted, call it again.
    /// Once a node has run with a channel on the cluster's store, it fails with [`StartError::Moved`].
    ///
    /// The manager in `source` is put aside under another key, so that no node can start from there by mistake. In a
    /// `FilesystemStore` so are the monitors, and a node that was left running stops at its next update.
    pub fn move_in(
        config: &ClientConfig,
        source: &(impl MigratableKVStore + 'static),
    ) -> Result<usize, StartError> {
        home::check(source, home::place_of(config))?;
        let stopped = Move::of(source)?;
        let connection = Connection::open(config)?;
        stopped.carry_out(&*store::load(&connection.cluster, &Arc::new(News::new()))?)
    }

    fn recover_unless_current(
        config: &ClientConfig,
        load: impl Fn() -> Result<Loaded, StartError>,
        earlier: Option<EarlierSigner>,
    ) -> Result<Self, StartError> {
        let mut loaded = load()?;
        let has_just_moved = loaded.commits.as_ref().is_some_and(|commits| !commits.has_run());
        if Standing::read(&loaded.store)? == Standing::Current && !has_just_moved {
            match Self::start(config, loaded, earlier.clone()) {
                Err(StartError::Behind(_) | StartError::Forked) => loaded = load()?,
                started => {
                    return Ok(started?
                        .with_alarm("the node's store is current, so the recovery has closed nothing"));
                }
            }
        }
        recovery::recover(&loaded.connection.cluster, &loaded.store, loaded.commits.as_ref())?;
        drop(loaded);
        Ok(Self::start(config, load()?, earlier)?.with_alarm(
            "the recovery has closed every channel. Each payment that was pending at the backup, or began after it, \
             may have been paid: ask its payee",
        ))
    }

    fn with_alarm(self, text: &str) -> Self {
        self.desk.news.tell(Notice::Alarm { text: text.to_owned() });
        self
    }

    fn with_store(self) -> (Self, ClusterStore) {
        let commits = self.desk.commits.clone().expect("the store was loaded from the cluster");
        let store = ClusterStore { desk: self.desk.clone(), commits };
        (self, store)
    }
}
