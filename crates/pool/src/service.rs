//! Whether a cell can do without one of its replicas for a while.

use quorum::MAJORITY;
use wire::REPLICAS;

/// What a replica does for its cell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Service {
    None,
    /// It votes, though it may be full or lack its Bitcoin node.
    Trusted,
    Ready,
}

impl Service {
    pub fn of(is_ready: bool, is_trusted: bool) -> Self {
        match (is_ready, is_trusted) {
            (true, _) => Self::Ready,
            (false, true) => Self::Trusted,
            (false, false) => Self::None,
        }
    }
}

/// One that serves needs four peers that serve as well, and one that does not needs three trusted ones.
pub(crate) fn is_spare(cell: &[Service; REPLICAS], slot: usize) -> bool {
    let trusted = cell.iter().filter(|service| **service >= Service::Trusted).count();
    trusted >= MAJORITY && cell.iter().all(|service| *service >= cell[slot])
}
