//! What the replicas' last pongs say of the whole cluster.

use quorum::{Lives, MAJORITY, replicas};

use super::link::Link;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tidings {
    /// The greatest that three replicas have reported, so that no two Bitcoin nodes can raise it.
    pub height: u32,
    /// All five machines have rebooted within a minute, and may have been rolled back. Or no replica serves.
    pub awaits_proof: bool,
    /// No majority serves, and a store is proven to have lost updates.
    pub is_behind: bool,
    /// Nothing that the cluster has confirmed can be lost before three of these have changed.
    pub lives: Lives,
}

impl Tidings {
    pub(super) fn of(link: &mut Link) -> Self {
        let mut heights = Vec::from_iter(replicas().map(|replica| link.peers.of(replica).height));
        heights.sort_by(|one, other| other.cmp(one));
        let is_past_wait =
            |replica| link.peers.is_serving(replica, link.now) && !link.peers.of(replica).awaits_proof;
        Self {
            height: heights[MAJORITY - 1],
            awaits_proof: !replicas().any(is_past_wait),
            is_behind: !link.has_majority() && link.peers.is_any_behind(link.now),
            lives: Lives::from(&link.vector),
        }
    }
}
