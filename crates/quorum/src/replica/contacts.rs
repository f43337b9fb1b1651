//! Which nodes' writers reach this replica, and what each node may see of the replica's status.

use std::{collections::BTreeSet, time::Duration};

use channel::NodeId;
use rustc_hash::FxHashMap;

use super::Replica;
use crate::{HistoryReport, NodeContact, NodeReport, Status, Time};

/// Four of an idle node's pings. A node that starts or stops reaches or leaves all five well within this.
const SETTLED_AFTER: Duration = Duration::from_secs(1);
/// A node's rate is counted over at least this long.
const RATE_WINDOW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Contacts(FxHashMap<NodeId, Contact>);

#[derive(Default)]
struct Contact {
    name: Option<String>,
    /// The first and the last of its latest unbroken run of pings.
    pings: Option<(Time, Time)>,
    /// When the window began, and its count of saved updates then.
    window: Option<(Time, u64)>,
    updates_a_second: u64,
}

impl Contact {
    fn unbroken(&self, now: Time) -> Option<(Time, Time)> {
        self.pings.filter(|(_, last)| now < *last + SETTLED_AFTER)
    }

    fn standing(&self, now: Time) -> NodeContact {
        match self.unbroken(now) {
            None => NodeContact::Absent,
            Some((first, last)) if now >= first + SETTLED_AFTER && now < last + SETTLED_AFTER / 2 => {
                NodeContact::Steady
            }
            Some(_) => NodeContact::Unsettled,
        }
    }
}

impl Contacts {
    pub fn standing(&self, node: NodeId, now: Time) -> NodeContact {
        self.0.get(&node).map_or(NodeContact::Absent, |contact| contact.standing(now))
    }
}

impl Replica {
    /// The name in the certificate of a node that has connected.
    pub fn name_node(&mut self, node: NodeId, name: String) {
        self.contacts.0.entry(node).or_default().name = Some(name);
    }

    /// A ping has come from the node's writer. Only the shell can tell that from an operator's.
    pub fn hear_node(&mut self, now: Time, node: NodeId) {
        let (contact, saved) =
            (self.contacts.0.entry(node).or_default(), self.core.census.of(node).updates_saved);
        contact.pings = Some((contact.unbroken(now).map_or(now, |(first, _)| first), now));
        let (since, before) = *contact.window.get_or_insert((now, saved));
        if now >= since + RATE_WINDOW {
            contact.updates_a_second =
                (saved.saturating_sub(before) as f64 / (now - since).as_secs_f64()) as u64;
            contact.window = Some((now, saved));
        }
    }

    /// The first node, and each other that has connected or been removed, in the order of their ids.
    pub fn nodes(&self, now: Time) -> Vec<NodeReport> {
        let known = self.core.image.promises.keys().chain(self.contacts.0.keys()).chain([&NodeId::FIRST]);
        let never_heard = Contact::default();
        let report = |&node: &NodeId| {
            let (counts, promises) = (self.core.census.of(node), self.core.promises(node));
            let contact = self.contacts.0.get(&node).unwrap_or(&never_heard);
            let connected = contact.unbroken(now).map(|(first, _)| now.saturating_sub(first));
            NodeReport {
                node,
                name: contact.name.clone(),
                is_removed: promises.is_removed(),
                removed_under: (promises.is_removed() && self.core.trusted.anything())
                    .then(|| self.core.vector()),
                epoch: promises.announced.counter,
                contact: contact.standing(now),
                connected_ms: connected.map(|time| time.as_millis() as u64),
                open: counts.open,
                closing: counts.sealed + counts.frozen,
                pruned: counts.pruned,
                updates_saved: counts.updates_saved,
                updates_a_second: connected.map_or(0, |_| contact.updates_a_second),
            }
        };
        BTreeSet::from_iter(known).into_iter().map(report).collect()
    }

    /// Among several nodes, each is shown its own channels alone. Alarms name anyone's, so it gets its own as events.
    pub(super) fn status_for_node(&self, now: Time, node: NodeId) -> Status {
        let mut status = self.status(now);
        if node == NodeId::FIRST && !self.core.has_many_nodes() {
            return status;
        }
        let counts = self.core.census.of(node);
        (status.open, status.sealed, status.frozen) = (counts.open, counts.sealed, counts.frozen);
        (status.pruned, status.updates_saved) = (counts.pruned, counts.updates_saved);
        status.epoch = self.core.promises(node).announced.counter;
        status.vitals.node = self.contacts.standing(node, now);
        status.chain.alarms.clone_from(&status.settings.differences);
        status.recovery.outdated_channels = counts.outdated;
        if let Some(setback) = status.recovery.setback.as_mut().filter(|setback| setback.node != node.0) {
            (setback.node, setback.channel) = (0, 0);
        }
        if status.history.node_of_fullest != node.0 {
            status.history =
                HistoryReport { max_past_htlcs: status.history.max_past_htlcs, ..Default::default() };
        }
        status
    }
}
