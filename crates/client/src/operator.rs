//! What both operators and nodes can do.

use std::sync::Arc;

use quorum::{NodeReport, REPLICAS, Role};
use writer::{Operation, Reply};

use crate::{
    Channel, ChannelBrief, ChannelId, ClientConfig, ConnectError, Decision, Error, Events, NodeId, OnChain,
    Pending, Refusal, Status, View, thread::Handle,
};

/// A replica makes a page under its lock, so this many keep updates waiting for well under a millisecond.
pub(crate) const LIST_PAGE: u32 = 512;

/// Looks at a cluster and force-closes channels. It takes no epoch, so it never disturbs the node.
///
/// Clones share one set of connections, which closes when the last clone is dropped.
#[derive(Clone)]
pub struct Operator {
    pub(crate) thread: Arc<Handle>,
    /// Whose channels the ids name.
    pub(crate) node: NodeId,
}

/// A channel that a majority has frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frozen {
    /// The only commitment of ours that can ever be broadcast. `None` if none was signed.
    pub holder_number: Option<u64>,
}

impl Operator {
    /// Starts connecting, with the operator's bundle or the node's, and returns at once.
    pub fn start(config: &ClientConfig) -> Result<Self, ConnectError> {
        Ok(Self::on(Arc::new(Handle::start(config, Role::Operator, None, None, false)?)))
    }

    pub(crate) fn on(thread: Arc<Handle>) -> Self {
        Self { node: thread.node, thread }
    }

    /// A clone whose channel ids are that node's. Without this they are the bundle's own node's, or for the operator
    /// the first node's. Only the operator's bundle may name another node.
    pub fn of_node(&self, node: NodeId) -> Self {
        Self { thread: self.thread.clone(), node }
    }

    /// Whose channels the ids name.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// Like [`start`](Self::start), but waits until a majority is connected or every replica has been tried.
    /// It succeeds with no majority too, so that [`status`](Self::status) can show what is wrong.
    pub async fn connect(config: &ClientConfig) -> Result<Self, ConnectError> {
        let operator = Self::start(config)?;
        operator.thread.dialled().await;
        Ok(operator)
    }

    /// The channel as a majority holds it, and whether its newest update is decided.
    pub fn view(&self, channel: ChannelId) -> Pending<View> {
        self.thread.submit(Operation::Read { channel: self.node.channel(channel) }, |reply| match reply {
            Reply::Channel(view) => Some(Ok(view)),
            _ => None,
        })
    }

    /// Has `status` and the replicas' metrics show this of the bundle's node for some seconds. It may be lost.
    pub fn report(&self, trouble: quorum::Trouble) -> Pending<()> {
        self.thread.submit(Operation::Report(quorum::ReplicaSet::ALL, trouble), |_| Some(Ok(())))
    }

    /// Only the record of a [`view`](Self::view), whose `tail` may be undecided. One that
    /// [awaits a replica](View::awaits_replica) is refused as `NoMajority`.
    pub fn read(&self, channel: ChannelId) -> Pending<Arc<Channel>> {
        self.thread.submit(Operation::Read { channel: self.node.channel(channel) }, |reply| match reply {
            Reply::Channel(view) if view.awaits_replica => {
                Some(Err(crate::Error::Refused(quorum::Refusal::NoMajority)))
            }
            Reply::Channel(view) => Some(Ok(view.record)),
            _ => None,
        })
    }

    /// What the chain has shown of the channel, such as the HTLCs that may be refunded upstream.
    pub fn on_chain(&self, channel: ChannelId) -> Pending<OnChain> {
        self.thread.submit(Operation::OnChain { channel: self.node.channel(channel) }, |reply| match reply {
            Reply::OnChain(found) => Some(Ok(found)),
            _ => None,
        })
    }

    /// Up to `limit` channels with ids from `from` on, as a majority holds them. An empty page is the end.
    pub fn list(&self, from: ChannelId, limit: u32) -> Pending<Vec<ChannelBrief>> {
        let node = self.node;
        self.thread.submit(Operation::List { from: node.channel(from), limit }, move |reply| match reply {
            Reply::List(page) => Some(Ok(page.into_iter().filter_map(|brief| brief.seen_by(node)).collect())),
            _ => None,
        })
    }

    /// Every channel whose opening was saved before this call, in the order of their ids.
    pub async fn list_all(&self) -> Result<Vec<ChannelBrief>, Error> {
        let (mut channels, mut from) = (Vec::new(), Some(0));
        while let Some(first) = from {
            let page = self.list(ChannelId(first), LIST_PAGE).await?;
            from = page.last().and_then(|last| last.id.0.checked_add(1));
            channels.extend(page);
        }
        Ok(channels)
    }

    /// Freezes the channel for good. The cluster then broadcasts our commitment, and pays to have it
    /// confirmed within that many blocks. Repeating this is harmless.
    pub fn close(&self, channel: ChannelId, within_blocks: u32) -> Pending<Frozen> {
        self.freeze(Operation::Close { channel: self.node.channel(channel), within_blocks, closing: None })
    }

    pub(crate) fn freeze(&self, close: Operation) -> Pending<Frozen> {
        self.thread.submit(close, |reply| match reply {
            Reply::Frozen { holder_number, .. } => Some(Ok(Frozen { holder_number })),
            _ => None,
        })
    }

    /// The epoch of the last node to take over, for [`Succession::or_after`](crate::Succession::or_after). It needs
    /// the node's bundle.
    pub async fn last_writer(&self) -> Result<quorum::Epoch, ConnectError> {
        let ask = async {
            self.thread.submit(Operation::Connect, |_| Some(Ok(()))).await?;
            let asked = self.thread.submit(Operation::LastWriter, |reply| match reply {
                Reply::LastWriter(epoch) => Some(Ok(epoch)),
                _ => None,
            });
            asked.await
        };
        ask.await.map_err(|cause| self.connect_error(cause))
    }

    /// One replica's account of itself.
    pub fn status_of(&self, replica: u8) -> Pending<Status> {
        if usize::from(replica) >= REPLICAS {
            return no_such(replica);
        }
        self.thread.submit(Operation::Status { replica }, |reply| match reply {
            Reply::Status(status) => Some(Ok(*status)),
            _ => None,
        })
    }

    /// What one replica knows of each node. A node's bundle is told only of itself.
    pub fn nodes_of(&self, replica: u8) -> Pending<Vec<NodeReport>> {
        if usize::from(replica) >= REPLICAS {
            return no_such(replica);
        }
        self.thread.submit(Operation::Nodes { replica }, |reply| match reply {
            Reply::Nodes(nodes) => Some(Ok(nodes)),
            _ => None,
        })
    }

    /// A page of every node's pending claims, as one replica sees them. It needs an operator's bundle.
    pub fn claims_of(&self, replica: u8, from: crate::ChannelName) -> Pending<quorum::ClaimsPage> {
        if usize::from(replica) >= REPLICAS {
            return no_such(replica);
        }
        self.thread.submit(Operation::Claims { replica, from }, |reply| match reply {
            Reply::Claims(page) => Some(Ok(*page)),
            _ => None,
        })
    }

    /// The same for the stories of a span of blocks.
    pub fn stories_of(&self, replica: u8, query: quorum::StoryQuery) -> Pending<quorum::StoriesPage> {
        if usize::from(replica) >= REPLICAS {
            return no_such(replica);
        }
        self.thread.submit(Operation::Stories { replica, query }, |reply| match reply {
            Reply::Stories(page) => Some(Ok(*page)),
            _ => None,
        })
    }

    /// Tells one replica what the operator has decided, with the operator's bundle. The status that it returns shows
    /// whether that applied.
    pub fn decide(&self, replica: u8, decision: Decision) -> Pending<Status> {
        self.thread.submit(Operation::Decide { replica, decision }, |reply| match reply {
            Reply::Status(status) => Some(Ok(*status)),
            _ => None,
        })
    }

    /// Each replica's account of itself, or `None` where it does not answer promptly.
    /// Just after the start, this first gives each replica up to 3 s to finish its handshake.
    pub async fn status(&self) -> [Option<Status>; REPLICAS] {
        self.thread.all_tried().await;
        let asked: [_; REPLICAS] = std::array::from_fn(|replica| self.status_of(replica as u8));
        let mut statuses = [const { None }; REPLICAS];
        for (status, asked) in statuses.iter_mut().zip(asked) {
            *status = asked.await.ok();
        }
        statuses
    }

    /// Where the replicas have moved, as far as this client knows.
    pub fn directory(&self) -> &wire::Directory {
        &self.thread.directory
    }

    /// For each replica that is not connected, why not.
    pub fn link_errors(&self) -> [Option<String>; REPLICAS] {
        self.thread.link_errors()
    }

    /// Subscribes to events, from the oldest that the replicas still keep. Other open streams get those again.
    /// They are those of the bundle's own node, or for the operator the first node's.
    pub fn events(&self) -> Events {
        self.thread.subscribe()
    }

    /// Closes the connections of every clone. Whatever is in flight fails with [`Error::Stopped`].
    pub fn shutdown(&self) {
        self.thread.stop();
    }

    pub(crate) fn connect_error(&self, cause: Error) -> ConnectError {
        ConnectError::Cluster { cause, links: Box::new(self.link_errors()) }
    }
}

fn no_such<T>(replica: u8) -> Pending<T> {
    Pending::refused(Refusal::BadRequest(format!("there is no replica {replica}")))
}
