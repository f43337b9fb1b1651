//! Which nodes' writers reach this replica, and what it tells of each node.

use std::{collections::BTreeSet, time::Duration};

use channel::NodeId;
use quorum::{Address, NodeContact, NodeReport, OperatorName, Promises, Request, Time, Trouble};
use rustc_hash::FxHashMap;

use crate::Replica;

/// Twenty of the first node's pings. A node that starts or stops reaches or leaves all five well within this.
const SETTLED_AFTER: Duration = Duration::from_secs(1);
/// A quiet added node pings each replica only once a second.
const ADDED_NODE_SETTLED_AFTER: Duration = Duration::from_secs(3);
/// A node's rate is counted over at least this long.
const RATE_WINDOW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Contacts {
    by_node: FxHashMap<NodeId, Contact>,
    /// As if all were one node.
    any: Contact,
    pub operators: FxHashMap<Address, OperatorName>,
}

#[derive(Default)]
struct Contact {
    name: Option<String>,
    /// The first and the last of its latest unbroken run of pings.
    pings: Option<(Time, Time)>,
    settled_after: Duration,
    /// The last ping under an epoch that is not fenced.
    writer_heard_at: Option<Time>,
    /// When the window began, and its count of saved updates then.
    window: Option<(Time, u64)>,
    updates_a_second: u64,
    /// Each with when it was last told.
    troubles: Vec<(Trouble, Time)>,
}

impl Contact {
    fn hear(&mut self, now: Time, node: NodeId) {
        let needed = if node == NodeId::FIRST { SETTLED_AFTER } else { ADDED_NODE_SETTLED_AFTER };
        self.settled_after = self.settled_after.max(needed);
        self.pings = Some((self.unbroken(now).map_or(now, |(first, _)| first), now));
    }

    fn unbroken(&self, now: Time) -> Option<(Time, Time)> {
        self.pings.filter(|(_, last)| now < *last + self.settled_after)
    }

    fn standing(&self, now: Time) -> NodeContact {
        match self.unbroken(now) {
            None => NodeContact::Absent,
            Some((first, last))
                if now >= first + self.settled_after && now < last + self.settled_after / 2 =>
            {
                NodeContact::Steady
            }
            Some(_) => NodeContact::Unsettled,
        }
    }
}

impl Contacts {
    pub fn hear_writer(&mut self, node: NodeId, now: Time) {
        self.by_node.entry(node).or_default().writer_heard_at = Some(now);
    }

    pub fn hears_writer(&self, node: NodeId, now: Time) -> bool {
        let heard_at = self.by_node.get(&node).and_then(|contact| contact.writer_heard_at);
        heard_at.is_some_and(|at| now < at + ADDED_NODE_SETTLED_AFTER)
    }

    /// With no node, whether any reaches this replica.
    pub fn standing(&self, node: Option<NodeId>, now: Time) -> NodeContact {
        let contact = node.map_or(Some(&self.any), |node| self.by_node.get(&node));
        contact.map_or(NodeContact::Absent, |contact| contact.standing(now))
    }
}

impl Replica {
    /// The name in the certificate of a node that has connected.
    pub fn name_node(&mut self, node: NodeId, name: String) {
        let is_first = self.contacts.by_node.entry(node).or_default().name.replace(name).is_none();
        // A doubted store gives no promise, and would never learn of a node that its backup lacks.
        if is_first && !self.core.image.added_nodes.contains_key(&node) {
            self.core.effects.now.push(crate::Action::Notify(crate::Notice::AddedNode(node)));
        }
    }

    pub fn node_names(&self) -> impl Iterator<Item = &str> {
        self.contacts.by_node.values().filter_map(|contact| contact.name.as_deref())
    }

    /// A store that was rebuilt has nodes that may never connect again.
    pub fn lacks_a_name(&self) -> bool {
        let is_named = |node| self.contacts.by_node.get(node).is_some_and(|contact| contact.name.is_some());
        !self.core.image.added_nodes.keys().all(is_named)
    }

    pub fn ask_for_names(&mut self) {
        self.core.peers().for_each(|peer| self.core.ask(peer, 0, Request::Nodes));
    }

    pub(crate) fn hear_names(&mut self, reports: Vec<NodeReport>) {
        for NodeReport { node, name, .. } in reports {
            if let Some(name) = name.filter(|name| NodeId::named(name) == node) {
                self.name_node(node, name);
            }
        }
    }

    /// The name in the certificate of the operator on this connection, or `None` once that has ended.
    pub fn name_operator(&mut self, at: Address, name: Option<OperatorName>) {
        match name {
            Some(name) => self.contacts.operators.insert(at, name),
            None => self.contacts.operators.remove(&at),
        };
    }

    pub fn hear_of_trouble(&mut self, now: Time, node: NodeId, trouble: Trouble) {
        let troubles = &mut self.contacts.by_node.entry(node).or_default().troubles;
        troubles.retain(|(known, _)| known.name() != trouble.name());
        troubles.push((trouble, now));
    }

    /// A ping has come from the node's writer. Only the shell can tell that from an operator's.
    pub fn hear_node(&mut self, now: Time, node: NodeId) {
        let (contact, saved) =
            (self.contacts.by_node.entry(node).or_default(), self.core.census.of(node).updates_saved);
        self.contacts.any.hear(now, node);
        contact.hear(now, node);
        let (since, before) = *contact.window.get_or_insert((now, saved));
        if now >= since + RATE_WINDOW {
            contact.updates_a_second =
                (saved.saturating_sub(before) as f64 / (now - since).as_secs_f64()) as u64;
            contact.window = Some((now, saved));
        }
    }

    /// The first node, and each other that has connected or been removed, in the order of their ids.
    pub fn nodes(&self, now: Time) -> Vec<NodeReport> {
        let known =
            self.core.image.nodes().map(|(node, _)| node).chain(self.contacts.by_node.keys().copied());
        BTreeSet::from_iter(known).into_iter().map(|node| self.node_report(now, node)).collect()
    }

    pub(crate) fn node_report(&self, now: Time, node: NodeId) -> NodeReport {
        let (counts, promises) = (self.core.census.of(node), self.core.promises(node));
        let (never_heard, is_removed) = (Contact::default(), promises == Promises::REMOVED);
        let contact = self.contacts.by_node.get(&node).unwrap_or(&never_heard);
        let connected = contact.unbroken(now).map(|(first, _)| now.saturating_sub(first));
        let lasting = contact.troubles.iter().filter(|(_, told)| now < *told + Trouble::LASTS);
        // Once the node is back, whoever still shows the old certificate is only the thief.
        let lasting = lasting.filter(|(trouble, _)| *trouble != Trouble::Revoked || connected.is_none());
        NodeReport {
            node,
            name: contact.name.clone(),
            is_removed,
            removed_under: (is_removed && self.core.trusted.anything()).then(|| self.core.vector()),
            epoch: promises.announced.counter,
            contact: contact.standing(now),
            connected_ms: connected.map(|time| time.as_millis() as u64),
            open: counts.open,
            closing: counts.sealed + counts.frozen,
            pruned: counts.pruned,
            updates_saved: counts.updates_saved,
            updates_a_second: connected.map_or(0, |_| contact.updates_a_second),
            troubles: lasting.map(|(trouble, _)| *trouble).collect(),
        }
    }
}
