//! The ways to get a [`Guard`]. Each finds the node level with the cluster, or fails, or closes every channel.

use std::{path::Path, sync::Arc};

use channel::ChannelId;
use client::{ClientConfig, ConnectError, Error};
use lightning::util::persist::MigratableKVStore;

use crate::{
    ClusterStore, EarlierSigner, Guard, Notice,
    cluster::Connection,
    convert::LdkChannelId,
    losses::recovery,
    news::News,
    node_store::Store,
    startup::{home, standing::Standing},
    store::{self, Commits, Exported, Move, Staging},
};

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
        "the cluster has {0} channels of this node, and no store for it: call Guard::move_in once with the node's own \
         store, or if that is lost, ask the guard to recover, which closes every channel"
    )]
    NotMovedIn(usize),
    #[error(
        "a peer has proved the node's state old, and the cluster may be as old, so a recovery could publish revoked \
         commitments of {} channels, such as {}: have the peers close those channels", .0.len(), .0[0]
    )]
    ClusterInDoubt(Vec<ChannelId>),
    #[error("a recovery of the node's store has not finished: ask the guard to recover again")]
    RecoveryUnfinished,
    #[error(
        "the store has two histories, because a node has run on images of the replicas' machines: keep every disk, and \
         ask the guard to recover, which closes every channel and keeps one history at most"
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
    pub commits: Arc<Commits>,
}

impl Loaded {
    fn from_cluster(config: &ClientConfig) -> Result<Self, StartError> {
        let (connection, news) = (Connection::open(config)?, Arc::new(News::new()));
        let commits = store::load(&connection.cluster, &news)?;
        if commits.is_moving() {
            return Err(StartError::MoveUnfinished);
        }
        Ok(Self { connection, news, store: Store(Staging(commits.clone())), commits })
    }
}

impl Guard {
    /// Connects with the node's bundle, fences any earlier node, and blocks until the node's store and channels
    /// are read from the cluster. Call [`process`](Self::process) once before any peer connects.
    ///
    /// `earlier` goes on signing for any channel that it opened. Every new one is guarded.
    pub fn open(config: &ClientConfig, earlier: EarlierSigner) -> Result<(Self, ClusterStore), StartError> {
        Self::start(config, Loaded::from_cluster(config)?, earlier)
    }

    /// In place of [`open`](Self::open), for a node whose newest state is lost. **It force-closes every channel**, waits
    /// until the cluster has frozen them, and gives the store a manager with no channel. If it is interrupted, call it
    /// again. The store may be empty, or a backup of any age that has been [moved in](Self::move_in).
    ///
    /// The store keeps its monitors. No commitment of an adopted channel is signed again, so its peer has to close it,
    /// which LDK asks of each that connects.
    ///
    /// It is a plain [`open`](Self::open) if the store is known to be current: a node has run on it, every adopted
    /// channel has been resumed with its peer, and no peer has proved it old.
    pub fn open_to_recover(
        config: &ClientConfig,
        earlier: EarlierSigner,
    ) -> Result<(Self, ClusterStore), StartError> {
        let with_alarm = |(guard, store): (Self, _), text: &str| {
            guard.desk.news.tell(Notice::Alarm { text: text.to_owned() });
            Ok((guard, store))
        };
        let mut loaded = Loaded::from_cluster(config)?;
        if Standing::read(&loaded.store)? == Standing::Current && loaded.commits.has_run() {
            match Self::start(config, loaded, earlier.clone()) {
                Err(StartError::Behind(_) | StartError::Forked) => loaded = Loaded::from_cluster(config)?,
                started => {
                    return with_alarm(
                        started?,
                        "the node's store is current, so the recovery has closed nothing",
                    );
                }
            }
        }
        recovery::recover(&loaded.connection.cluster, &loaded.store, &loaded.commits)?;
        drop(loaded);
        with_alarm(
            Self::open(config, earlier)?,
            "the recovery has closed every channel. Each payment that was pending at the backup, or began after it, \
             may have been paid: ask its payee",
        )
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

    /// For a node whose cluster has stopped for good. It copies the folder that `quorumwatch export-values` has made
    /// into a new cluster, and returns the number of keys. If it is interrupted, call it again.
    ///
    /// Only [`open_to_recover`](Self::open_to_recover) starts on that store, so the folder may be of any age. It
    /// recovers the adopted channels. The guarded ones are for `quorumwatch recover`.
    pub fn move_in_to_recover(config: &ClientConfig, exported: &Path) -> Result<usize, StartError> {
        let exported = Exported::read(exported)?;
        let connection = Connection::open(config)?;
        exported.move_into(&*store::load(&connection.cluster, &Arc::new(News::new()))?)
    }
}
