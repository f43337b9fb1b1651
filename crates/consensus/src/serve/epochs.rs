//! Each node's epochs: which of its writers is the newest, and how fast they may follow each other.

use std::{
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use channel::NodeId;
use quorum::{Answer, Epoch, Promises, Refusal, Time};

use crate::{Action, Notice, core::Core};

/// At this pace five replicas that are all pushed without a pause need over a year to use up the counter.
const PER_STEP: Duration = Duration::from_millis(100);
/// The steps that can be taken at once. A node takes one or two for each start.
const BURST: u32 = 1 << 16;

/// The counter is finite, and a node at its end could have no new writer.
#[derive(Default)]
pub(crate) struct EpochAllowance {
    /// The highest counter that was allowed here or that a peer has promised. Following it is free.
    reached: u32,
    /// The steps taken so far are paid for at this time.
    paid_at: Time,
}

impl EpochAllowance {
    pub fn hear_peer(&mut self, promised: Epoch) {
        self.reached = self.reached.max(promised.counter);
    }

    /// Whether a node may take the promise from the counter `free` to `wanted` now. A yes is taken as done.
    pub fn take(&mut self, free: u32, wanted: Epoch, now: Time) -> bool {
        let steps = wanted.counter.saturating_sub(free.max(self.reached));
        let paid_at = self.paid_at.max(now) + PER_STEP * steps;
        let is_allowed = paid_at <= now + PER_STEP * BURST;
        if is_allowed {
            (self.paid_at, self.reached) = (paid_at, self.reached.max(wanted.counter));
        }
        is_allowed
    }
}

impl Core {
    pub fn promises(&self, node: NodeId) -> Promises {
        self.image.promises(node)
    }

    pub fn raise_promises(&mut self, node: NodeId, to: Promises) {
        if let Some(change) = self.image.raising(node, to) {
            if node != NodeId::FIRST && !self.image.added_nodes.contains_key(&node) {
                self.effects.now.push(Action::Notify(Notice::AddedNode(node)));
            }
            self.commit(change);
        }
    }

    /// A peer knows that writer to have been announced. That a node exists, or is removed, is worth a write.
    pub fn hear_of_writer(&mut self, node: NodeId, writer: Epoch) {
        let known = self.announced_to_peers.entry(node).or_default();
        *known = writer.max(*known);
        let is_new = node != NodeId::FIRST && !self.image.added_nodes.contains_key(&node);
        let is_news = (is_new || writer == Epoch::LAST) && self.trusted.anything();
        if is_news && self.disk.takes_updates() {
            self.raise_promises(node, Promises { promised: writer, announced: writer });
        }
    }

    fn announced_to_peers(&self, node: NodeId) -> Epoch {
        self.announced_to_peers.get(&node).copied().unwrap_or_default()
    }

    /// A doubted store may be back from a history that was lost, and its epochs would fence the only writer.
    pub fn writer_to_tell(&self, node: NodeId) -> Epoch {
        if self.trusted.anything() { self.newest_writer(node) } else { self.announced_to_peers(node) }
    }

    fn newest_writer(&self, node: NodeId) -> Epoch {
        self.promises(node).announced.max(self.announced_to_peers(node))
    }

    /// Whether another writer of that node has announced itself since this one did.
    pub fn is_fenced(&self, node: NodeId, writer: Option<Epoch>) -> bool {
        writer.is_some_and(|writer| writer.is_fenced_by(self.newest_writer(node)))
    }

    /// The answer to all that a removed node asks. An operator has no node.
    pub fn refusal_if_removed(&self, node: Option<NodeId>) -> Option<Refusal> {
        (self.newest_writer(node?) == Epoch::LAST).then_some(Refusal::NodeRemoved)
    }

    pub fn superseded(&self, node: NodeId) -> Answer {
        Answer::Superseded { promised: self.promises(node).promised, announced: self.writer_to_tell(node) }
    }

    /// Each round of pings is about one node, which is how a replica that was away hears of takeovers and removals.
    pub fn turn_to_next_node(&mut self) {
        let next = self.image.added_nodes.range((Excluded(self.node_in_pings), Unbounded)).next();
        self.node_in_pings = next.map_or(NodeId::FIRST, |(node, _)| *node);
    }
}
