//! How many callers of each kind a replica serves at once. No kind can take another's seats.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Link, Member,
    handshake::{TO_COPY, TO_WRITE},
};

pub const MAX_OBSERVERS: usize = 256;
/// For the commands that are given one added bundle, which so cannot keep out anyone else's.
const MAX_OBSERVERS_OF_ADDED_MEMBER: usize = 8;
/// Of each node's writer, and of each peer. One is in use, and the others are left from earlier runs or dials.
const MAX_LINKS: usize = 16;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Peer(u8),
    /// A process that copies for this slot, which it does not hold yet.
    Successor(u8),
    Writer,
    /// An operator's command, even if it was given the node's bundle.
    Observer,
}

impl Purpose {
    pub(crate) fn of(member: Member, wish: u8) -> Self {
        match member {
            Member::Replica(index) if wish == TO_COPY => Self::Successor(index),
            Member::Replica(index) => Self::Peer(index),
            Member::Node | Member::AddedNode(_) if wish == TO_WRITE => Self::Writer,
            _ => Self::Observer,
        }
    }
}

pub(crate) struct Seats {
    /// Under `None` are those of the operator and the first node.
    observers: Mutex<HashMap<Option<Member>, Arc<Semaphore>>>,
    /// Oldest first.
    links: Mutex<HashMap<(Member, Purpose), VecDeque<Link>>>,
}

impl Seats {
    pub fn new() -> Self {
        Self { observers: Mutex::default(), links: Mutex::default() }
    }

    pub fn seat_observer(&self, member: Member) -> Option<OwnedSemaphorePermit> {
        let (owner, count) = match member {
            Member::AddedNode(_) | Member::AddedOperator(_) | Member::Reader(_) => {
                (Some(member), MAX_OBSERVERS_OF_ADDED_MEMBER)
            }
            _ => (None, MAX_OBSERVERS),
        };
        let seats =
            self.observers.lock().entry(owner).or_insert_with(|| Semaphore::new(count).into()).clone();
        seats.try_acquire_owned().ok()
    }

    /// The newest connection of a peer or a writer always gets in, at the cost of its oldest.
    pub fn seat(&self, member: Member, purpose: Purpose, link: Link) {
        if purpose == Purpose::Observer {
            return;
        }
        let mut all = self.links.lock();
        let links = all.entry((member, purpose)).or_default();
        links.retain(|link| !link.is_closed());
        if links.len() == MAX_LINKS {
            links.pop_front().inspect(Link::close);
        }
        links.push_back(link);
    }
}
