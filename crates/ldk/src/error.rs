//! Why a start can fail.

use channel::ChannelId;
use client::{ConnectError, Error};

use crate::convert::LdkChannelId;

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
    #[error(
        "the node's store is older than the cluster or a peer on {} channels, such as {}: start from the newest \
         state, or if that is lost, ask the guard to recover, which closes every channel", .0.len(), .0[0]
    )]
    Behind(Vec<LdkChannelId>),
    #[error("a recovery of the node's store has not finished: ask the guard to recover again")]
    RecoveryUnfinished,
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
