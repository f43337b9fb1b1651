//! Runs in which the cluster guards two or three nodes. Each tries now and then to reach what is another's.

use channel::{ChannelId, ChannelName, NodeId};
use quorum::{
    Address, Body, Cursor, Decision, Head, Inquiry, Message, NodeRequest, OperatorRequest, ReplicaSet,
    Request, Role, ValueId, ValueName, replicas,
};

use crate::{
    client::OPERATOR,
    oracle::channel_named_by,
    settle::Pending,
    work::{Books, Deed},
    world::World,
};

const ADDED: [NodeId; 2] = [NodeId(0x9a), NodeId(u64::MAX)];
/// Of a node's requests that name a channel.
const REPEATED_BY_ANOTHER_PERCENT: u32 = 4;

/// Three seeds in ten have several. No die is cast for it, so the others run as they would with no such thing.
pub fn of_seed(seed: u64) -> Vec<NodeId> {
    let added = match seed % 20 {
        2 | 12 | 14 => 1,
        6 | 7 | 17 => 2,
        _ => 0,
    };
    [NodeId::FIRST].into_iter().chain(ADDED.into_iter().take(added)).collect()
}

impl World {
    pub fn guard(&mut self, nodes: Vec<NodeId>) {
        if nodes.len() > 1 {
            self.plan.open_channels = self.plan.open_channels.max(nodes.len());
            self.plan.deeds.0.extend([(Deed::Pry, 2), (Deed::RemoveNode, self.dice.pick(&[0, 0, 1, 3]))]);
        }
        self.plan.nodes = nodes;
    }

    /// What a replica's shell does with a node's certificate.
    pub fn admit(&self, from: Address, mut message: Message) -> Option<Message> {
        let (Some(node), Body::Request(request)) = (self.oracle.node_of(from), &message.body) else {
            return Some(message);
        };
        let is_allowed = request.allowed_for(Role::Node(node));
        self.record.path(!is_allowed, "a node names another's channel");
        message.head.node = Some(node);
        is_allowed.then_some(message)
    }

    pub fn start_added_nodes(&mut self) {
        self.record.path(self.plan.nodes.len() > 1, "several nodes");
        for node in self.plan.nodes.clone().into_iter().skip(1) {
            self.start_client(Role::Node(node), Books::default());
        }
    }

    pub fn any_node(&mut self) -> NodeId {
        if let [only] = self.plan.nodes[..] { only } else { self.dice.pick(&self.plan.nodes) }
    }

    /// The client number of the node's last writer to start.
    pub fn newest_writer(&self, node: NodeId) -> u64 {
        let mut writers = self.clients.keys().filter(|number| self.is_writer_of(**number, node));
        *writers.next_back().expect("every node has a writer")
    }

    /// Ends all of the node's writers but `survivor`, and starts another.
    pub fn restart_writer(&mut self, node: NodeId, books: Books, survivor: Option<u64>) {
        self.clients.retain(|number, client| client.role != Role::Node(node) || Some(*number) == survivor);
        self.start_client(Role::Node(node), books);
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
            Request::Node(NodeRequest::Unsettled),
            Request::Nodes,
            Request::Node(NodeRequest::Inquire(Inquiry::Outlook { run: 0, read: 0 })),
            Request::FetchValues((0..6).map(|id| ValueName { node: other, id: ValueId(id) }).collect()),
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
        let decision = Request::Operator(OperatorRequest::Decide(Decision::RemoveNode(node)));
        for (request, set) in [(decision, reached), (Request::Nodes, ReplicaSet::ALL)] {
            let message =
                Message { id: self.dice.bits(), head: Head::default(), body: Body::Request(request) };
            set.iter()
                .for_each(|to| self.send(Address::Client(OPERATOR), Address::Replica(to), message.clone()));
        }
    }

    /// The operator tells one replica again, and the others have to hear it from that one.
    pub fn removals_spread(&mut self) -> Pending {
        let ordered = self.plan.nodes.iter().copied().filter(|node| self.oracle.may_be_removed(*node));
        for node in Vec::from_iter(ordered) {
            if let Some(index) = replicas().find(|index| !self.oracle.holds_removal(*index, node)) {
                self.order_removal(node, ReplicaSet::of(0));
                return Err(format!("replica {index} still serves node {node}"));
            }
        }
        Ok(())
    }
}
