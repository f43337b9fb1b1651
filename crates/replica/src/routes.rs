//! Which link leads to which address.

use parking_lot::RwLock;
use quorum::{Address, Body, Message, ReplicaSet};
use rustc_hash::FxHashMap;
use wire::{Item, Link, MAX_FRAME_BYTES};

/// Two replicas have two connections, and each asks on the one that it dialled. So a replica that has just
/// started gets answers before its peers have redialled it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    Asking(Address),
    Answering(Address),
}

#[derive(Default)]
pub(crate) struct Routes(RwLock<FxHashMap<Route, Link>>);

impl Routes {
    /// Answers go where the last request came from. The newest connection may be one that the caller gave up
    /// during its handshake.
    pub fn point(&self, route: Route, link: &Link) {
        if !self.0.read().get(&route).is_some_and(|current| current.is_same(link)) {
            self.0.write().insert(route, link.clone());
        }
    }

    pub fn remove(&self, route: Route, link: &Link) {
        let mut routes = self.0.write();
        if routes.get(&route).is_some_and(|current| current.is_same(link)) {
            routes.remove(&route);
        }
    }

    pub fn linked_peers(&self) -> ReplicaSet {
        let routes = self.0.read();
        let link = |peer| routes.get(&Route::Asking(Address::Replica(peer)));
        quorum::replicas().filter(|peer| link(*peer).is_some_and(|link| !link.is_closed())).collect()
    }

    pub fn batch(&self) -> Batch<'_> {
        Batch { routes: self, used: Vec::new(), item: Item::default() }
    }
}

/// Queues messages, and when dropped makes one write for each link that it used.
pub(crate) struct Batch<'a> {
    routes: &'a Routes,
    used: Vec<(Route, Link, wire::Batch)>,
    item: Item,
}

impl Batch<'_> {
    /// Drops the message if there is no link or no room. The asker tries again.
    pub fn send(&mut self, to: Address, message: &Message) {
        let route = match message.body {
            Body::Request(_) => Route::Asking(to),
            Body::Answer(_) => Route::Answering(to),
        };
        let Some(position) = self.position(route) else { return };
        let (_, link, batch) = &mut self.used[position];
        match self.item.encode(message.id, &message.head, &message.body) {
            ..=MAX_FRAME_BYTES => batch.push(link, &self.item),
            bytes => tracing::error!(?to, bytes, "a message is too large to send"),
        }
    }

    fn position(&mut self, route: Route) -> Option<usize> {
        self.used.iter().position(|(used, ..)| *used == route).or_else(|| {
            self.used.push((route, self.routes.0.read().get(&route)?.clone(), wire::Batch::default()));
            Some(self.used.len() - 1)
        })
    }
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        self.used.iter_mut().for_each(|(_, link, batch)| batch.send(link));
    }
}
