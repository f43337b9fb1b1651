//! Whether a cluster can do without one of its replicas. The voters, a pool's placer and its agents all ask here.

use crate::{MAJORITY, REPLICAS};

/// What a replica does for its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    /// Its store counts for nothing until it is rebuilt.
    Lost,
    /// It is silent, hung or doubted, and its store may be whole.
    Idle,
    /// It votes, though it may be full or lack its Bitcoin node.
    Trusted,
    Ready,
}

impl Service {
    pub fn of(is_ready: bool, votes: bool, is_lost: bool) -> Self {
        match () {
            () if is_ready => Self::Ready,
            () if is_lost => Self::Lost,
            () if votes => Self::Trusted,
            () => Self::Idle,
        }
    }

    /// Whether the slot may go: three are trusted, and no peer serves worse than it does.
    pub fn is_spare(all: [Self; REPLICAS], slot: usize) -> bool {
        let trusted = all.iter().filter(|service| **service >= Self::Trusted).count();
        trusted >= MAJORITY && all.iter().all(|service| *service >= all[slot])
    }

    /// A restart empties no store, so it need not wait for a lost one.
    pub fn may_restart(all: [Self; REPLICAS], slot: usize) -> bool {
        Self::is_spare(all.map(|service| service.max(Self::Idle)), slot)
    }
}
