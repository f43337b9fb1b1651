//! How many callers of each kind a replica serves at once. No kind can take another's seats.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Link, Member, REPLICAS};

pub const MAX_OBSERVERS: usize = 256;
/// Of the writer, and of each peer. One is in use, and the others are left from earlier runs or dials.
const MAX_LINKS: usize = 16;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Peer(u8),
    Writer,
    /// An operator's command, even if it was given the node's bundle.
    Observer,
}

impl Purpose {
    pub(crate) fn of(member: Member, asks_to_write: bool) -> Self {
        match member {
            Member::Replica(index) => Self::Peer(index),
            Member::Node if asks_to_write => Self::Writer,
            Member::Node | Member::Operator => Self::Observer,
        }
    }
}

pub(crate) struct Seats {
    observers: Arc<Semaphore>,
    /// Oldest first: each peer's, and then the writer's.
    links: Mutex<[VecDeque<Link>; REPLICAS + 1]>,
}

impl Seats {
    pub fn new() -> Self {
        Self { observers: Arc::new(Semaphore::new(MAX_OBSERVERS)), links: Mutex::default() }
    }

    pub fn seat_observer(&self) -> Option<OwnedSemaphorePermit> {
        self.observers.clone().try_acquire_owned().ok()
    }

    /// The newest connection of a peer or a writer always gets in, at the cost of its oldest.
    pub fn seat(&self, purpose: Purpose, link: Link) {
        let row = match purpose {
            Purpose::Peer(index) => usize::from(index),
            Purpose::Writer => REPLICAS,
            Purpose::Observer => return,
        };
        let links = &mut self.links.lock()[row];
        links.retain(|link| !link.is_closed());
        if links.len() == MAX_LINKS {
            links.pop_front().inspect(Link::close);
        }
        links.push_back(link);
    }
}
