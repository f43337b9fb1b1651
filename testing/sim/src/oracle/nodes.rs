//! What keeps nodes apart: each has its own epochs, and hears of nothing but its own channels.

use std::collections::BTreeMap;

use channel::{ChannelName, NodeId};
use quorum::{
    Address, Answer, Body, Epoch, Event, Insight, Message, NodeReport, Promises, PromisesByNode, Request,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Disk, Oracle};

/// Client numbers from here on are of programs that send a request and read no answer.
const STRAYS: u64 = 1 << 62;

#[derive(Default)]
pub(super) struct Nodes {
    truths: BTreeMap<NodeId, NodeTruth>,
    /// The node that each client's certificate names.
    certificates: BTreeMap<u64, NodeId>,
    /// The requests that name another node's channel, by asker and id.
    trespasses: FxHashSet<(Address, u64)>,
    /// The replicas that have told each of the operator's questions that a node is removed.
    confirmations: FxHashMap<(u64, NodeId), BTreeMap<u8, NodeReport>>,
}

#[derive(Default)]
struct NodeTruth {
    /// The highest that a writer has used.
    epoch: Epoch,
    /// The random half of each epoch that a writer has bid.
    bidders: FxHashSet<u64>,
    may_be_removed: bool,
    /// The operator has been told so.
    is_removed: bool,
}

/// The oracle's own reading of a node's request, which shares nothing with the replicas'.
pub fn channel_named_by(request: &Request) -> Option<ChannelName> {
    match request {
        Request::Update(proposal, _) => Some(proposal.update.channel),
        Request::Facts(set) => Some(set.channel),
        Request::Look { have, .. } => Some(have.summary.id),
        Request::Settle(saved) => saved.last().map(|(channel, _)| *channel),
        Request::Prove(proofs) => proofs.last().map(|proof| proof.claim().0),
        Request::Read { channel, .. }
        | Request::Veto { channel, .. }
        | Request::SignAnnouncement { channel, .. }
        | Request::Recall { channel, .. }
        | Request::Keys { channel, .. }
        | Request::Close { channel, .. }
        | Request::List { from: channel, .. }
        | Request::OnChain(channel)
        | Request::Withdraw(channel) => Some(*channel),
        _ => None,
    }
}

pub fn channel_of(event: &Event) -> Option<ChannelName> {
    match event {
        Event::Alarm { channel, .. } => *channel,
        Event::Frozen { channel, .. }
        | Event::FundingSpent { channel, .. }
        | Event::Preimage { channel, .. }
        | Event::Resolved { channel }
        | Event::HtlcFailed { channel, .. }
        | Event::HtlcUnclaimed { channel, .. } => Some(*channel),
    }
}

pub fn channels_shown_by(answer: &Answer) -> Vec<ChannelName> {
    match answer {
        Answer::List(briefs) => briefs.iter().map(|brief| brief.id).collect(),
        Answer::Events { events, .. } => events.iter().filter_map(channel_of).collect(),
        Answer::Unsettled(channels) => channels.clone(),
        Answer::Record { copy, .. } => copy.iter().map(|copy| copy.record.id).collect(),
        Answer::Pong { advice: Some(advice), .. } => advice.misfunded.clone(),
        Answer::Insight(Insight::Outlook(outlook)) => outlook.closed.iter().map(|(id, _)| *id).collect(),
        _ => Vec::new(),
    }
}

impl Disk {
    pub(super) fn all_promises(&self) -> (Promises, PromisesByNode) {
        (self.promises_to(NodeId::FIRST), self.promises.clone())
    }

    pub(super) fn promises_to(&self, node: NodeId) -> Promises {
        let first = Promises { promised: self.meta.promised, announced: self.meta.announced };
        if node == NodeId::FIRST { first } else { self.promises.get(&node).copied().unwrap_or_default() }
    }
}

impl Oracle {
    pub(super) fn certify(&mut self, client: u64, node: NodeId) {
        self.by_node.certificates.insert(client, node);
        self.by_node.truths.entry(node).or_default();
    }

    pub fn stray_client_of(&mut self, node: NodeId) -> Address {
        let client = STRAYS + node.0 % STRAYS;
        self.certify(client, node);
        Address::Client(client)
    }

    /// `None` for the operator and for a replica.
    pub fn node_of(&self, address: Address) -> Option<NodeId> {
        let Address::Client(client) = address else { return None };
        self.by_node.certificates.get(&client).copied()
    }

    pub fn epoch(&self, node: NodeId) -> Epoch {
        self.by_node.truths.get(&node).map(|truth| truth.epoch).unwrap_or_default()
    }

    pub(super) fn raise_epoch(&mut self, node: NodeId, epoch: Epoch) {
        let truth = self.by_node.truths.entry(node).or_default();
        if epoch > truth.epoch {
            truth.epoch = epoch;
            self.check_epochs_held();
        }
    }

    pub(super) fn check_epochs_held(&self) {
        for (node, truth) in &self.by_node.truths {
            let is_held = self.on_a_majority(|disk| {
                let Promises { promised, announced } = disk.promises_to(*node);
                promised.min(announced) >= truth.epoch
            });
            require!(self.record, is_held, "three disks hold the epoch", "{:?} of {node}", truth.epoch);
            let is_held =
                !truth.is_removed || self.on_a_majority(|disk| disk.promises_to(*node) == Promises::REMOVED);
            require!(self.record, is_held, "three disks hold a removal", "node {node}");
        }
    }

    pub fn removal_ordered(&mut self, node: NodeId) {
        self.by_node.truths.entry(node).or_default().may_be_removed = true;
    }

    pub fn may_be_removed(&self, node: NodeId) -> bool {
        self.by_node.truths.get(&node).is_some_and(|truth| truth.may_be_removed)
    }

    pub(super) fn is_removed(&self, node: NodeId) -> bool {
        self.by_node.truths.get(&node).is_some_and(|truth| truth.is_removed)
    }

    pub fn holds_removal(&self, index: u8, node: NodeId) -> bool {
        self.disks[usize::from(index)].promises_to(node) == Promises::REMOVED
    }

    /// Returns whether the message is a request for another node's channel, or the answer to one.
    pub(super) fn check_nodes(&mut self, from: Address, to: Address, message: &Message) -> bool {
        match (&message.body, self.node_of(from), self.node_of(to), from) {
            (Body::Request(request), Some(node), ..) => {
                if let Request::Promise(epoch) = request {
                    self.by_node.truths.entry(node).or_default().bidders.insert(epoch.random);
                }
                let is_foreign = channel_named_by(request).is_some_and(|channel| channel.node != node);
                self.by_node.trespasses.extend(is_foreign.then_some((from, message.id)));
                is_foreign
            }
            (Body::Answer(answer), _, Some(node), _) => {
                self.check_told(node, answer, message.head.writer);
                let is_foreign = self.by_node.trespasses.contains(&(to, message.id));
                require!(self.record, !is_foreign, "a node gets only its own", "{answer:?}");
                is_foreign
            }
            (Body::Answer(Answer::Nodes(reports)), .., Address::Replica(index)) => {
                self.note_removals(index, message.id, reports);
                false
            }
            _ => false,
        }
    }

    fn check_told(&self, node: NodeId, answer: &Answer, writer: Option<Epoch>) {
        let foreign = channels_shown_by(answer).into_iter().find(|channel| channel.node != node);
        require!(self.record, foreign.is_none(), "a node gets only its own", "{node} hears of {foreign:?}");
        let is_own = match answer {
            Answer::Nodes(reports) => reports.iter().all(|report| report.node == node),
            Answer::ValuePage { summaries, .. } => {
                summaries.iter().all(|put| self.has_put(node, put.id, put.stamp))
            }
            Answer::Copies { values, .. } => values.iter().all(|put| self.has_put(node, put.id, put.stamp)),
            _ => true,
        };
        require!(self.record, is_own, "a node gets only its own", "{node} is told {answer:?}");
        let promised = match answer {
            Answer::Epochs { promised, .. }
            | Answer::Superseded { promised, .. }
            | Answer::Pong { promised, .. } => Some(*promised),
            _ => None,
        };
        let truth = &self.by_node.truths[&node];
        let is_own = |epoch: &Epoch| {
            *epoch == Epoch::default()
                || truth.bidders.contains(&epoch.random)
                || (truth.may_be_removed && *epoch == Promises::REMOVED.promised)
        };
        let foreign = promised.into_iter().chain(writer).find(|epoch| !is_own(epoch));
        require!(self.record, foreign.is_none(), "a takeover fences only its node", "{node}: {foreign:?}");
    }

    fn note_removals(&mut self, index: u8, question: u64, reports: &[NodeReport]) {
        for report @ NodeReport { node, .. } in reports.iter().filter(|report| report.is_removed) {
            require!(self.record, self.may_be_removed(*node), "no needless removal", "node {node}");
            let confirmed = self.by_node.confirmations.entry((question, *node)).or_default();
            confirmed.insert(index, report.clone());
            if NodeReport::prove_removal(confirmed.values()) {
                self.record.path(true, "a node is removed");
                self.by_node.truths.entry(*node).or_default().is_removed = true;
                self.check_epochs_held();
            }
        }
    }
}
