//! Runs in which the cluster guards two or three nodes. Each tries now and then to reach what is another's.

use channel::{ChannelId, ChannelName, NodeId};
use quorum::{Address, Body, Cursor, Decision, Head, Message, ReplicaSet, Request, replicas};

use crate::{
    client::OPERATOR, dice::Dice, oracle::channel_named_by, settle::Pending, work::Books, world::World,
};

const ADDED: [NodeId; 2] = [NodeId(0x9a), NodeId(u64::MAX)];
/// Of a node's requests that name a channel.
const REPEATED_BY_ANOTHER_PERCENT: u32 = 4;

pub fn draw(dice: &mut Dice) -> Vec<NodeId> {
    let added = ADDED.into_iter().take(dice.pick(&[0, 0, 0, 1, 2]));
    [NodeId::FIRST].into_iter().chain(added).collect()
}

impl World {
    pub fn start_added_nodes(&mut self) {
        self.record.path(self.plan.nodes.len() > 1, "several nodes");
        for node in self.plan.nodes.clone().into_iter().skip(1) {
            self.start_writer(node, Books::default());
        }
    }

    pub fn any_node(&mut self) -> NodeId {
        self.dice.pick(&self.plan.nodes)
    }

    /// The client number of the node's last writer to start.
    pub fn newest_writer(&self, node: NodeId) -> u64 {
        let mut writers = self.clients.keys().filter(|number| self.is_writer_of(**number, node));
        *writers.next_back().expect("every node has a writer")
    }

    pub fn is_writer_of(&self, client: u64, node: NodeId) -> bool {
        self.oracle.node_of(Address::Client(client)) == Some(node)
    }

    /// Often with an id that another node has too.
    pub fn new_channel_name(&mut self) -> ChannelName {
        let node = self.any_node();
        let mut twins = self.channels.iter().map(|first| node.channel(first.name().id));
        let twin = twins.find(|twin| self.channels.iter().all(|first| first.name() != *twin));
        let twin = twin.filter(|_| self.dice.percent(70));
        self.record.path(twin.is_some(), "two nodes use one id");
        twin.unwrap_or_else(|| node.channel(ChannelId(self.dice.bits())))
    }

    /// Sends a request with the node's certificate, from a program that reads no answer.
    pub fn send_as(&mut self, node: NodeId, to: u8, request: Request) {
        let from = self.oracle.stray_client_of(node);
        let message = Message { id: self.dice.bits(), head: Head::default(), body: Body::Request(request) };
        self.send(from, Address::Replica(to), message);
    }

    /// Another node makes the very same request, which its owner's would get an answer to.
    pub fn maybe_trespass(&mut self, message: &Message) {
        let (Body::Request(request), true) = (&message.body, self.plan.nodes.len() > 1) else { return };
        let Some(channel) = channel_named_by(request) else { return };
        let other = self.any_node();
        if other != channel.node && self.is_stormy() && self.dice.percent(REPEATED_BY_ANOTHER_PERCENT) {
            replicas().for_each(|to| self.send_as(other, to, request.clone()));
        }
    }

    /// A node asks for all that a replica will tell it.
    pub fn pry(&mut self) {
        let (node, other, to) = (self.any_node(), self.any_node(), self.dice.replica());
        let [own, foreign] = [node, other].map(|node| node.channel(ChannelId(0)));
        for request in [
            Request::Events { after: Cursor::default() },
            Request::List { from: own, limit: 100 },
            Request::List { from: foreign, limit: 100 },
            Request::Unsettled,
        ] {
            self.send_as(node, to, request);
        }
    }

    /// The order may reach only some replicas. Like `quorumwatch node remove`, it then asks all five.
    pub fn remove_a_node(&mut self) {
        let node = self.any_node();
        if node != NodeId::FIRST {
            let reached = self.dice.replicas(1..6);
            self.order_removal(node, reached);
        }
    }

    fn order_removal(&mut self, node: NodeId, reached: ReplicaSet) {
        self.oracle.removal_ordered(node);
        let decision = Request::Decide(Decision::RemoveNode(node));
        for (request, set) in [(decision, reached), (Request::Nodes, ReplicaSet::ALL)] {
            let message =
                Message { id: self.dice.bits(), head: Head::default(), body: Body::Request(request) };
            set.iter()
                .for_each(|to| self.send(Address::Client(OPERATOR), Address::Replica(to), message.clone()));
        }
    }

    /// The operator tells one replica again, and the others have to hear it from that one.
    pub fn removals_spread(&mut self) -> Pending {
        for node in self
            .plan
            .nodes
            .clone()
            .into_iter()
            .filter(|node| self.oracle.may_be_removed(*node))
            .collect::<Vec<_>>()
        {
            if let Some(index) = replicas().find(|index| !self.oracle.holds_removal(*index, node)) {
                self.order_removal(node, ReplicaSet::of(0));
                return Err(format!("replica {index} still serves node {node}"));
            }
        }
        Ok(())
    }

    /// A second node is first taken only by replicas that have heard from all their peers.
    pub fn serves_every_node(&self, away: ReplicaSet) -> bool {
        let mut present = replicas().zip(&self.hosts).filter(|(index, _)| !away.contains(*index));
        self.plan.nodes.len() == 1
            || present.any(|(_, host)| {
                host.process.as_ref().is_some_and(|process| !process.replica.image().promises.is_empty())
            })
    }
}
