//! A node's client before it is the writer.

use std::{path::PathBuf, sync::Arc};

use channel::{Announcement, Preimage, Signature};
use quorum::Role;
use writer::Succession;

use crate::{
    ChannelId, ClientConfig, ConnectError, Error, Fact, Operator, Origin, Pending, Writer, backup::Keeper,
    birth, thread::Handle,
};

/// Taking over needs three trusted replicas, and after a blackout that can take long. Any three keep facts, so
/// a node that must not wait with a revocation or a preimage saves it through this. Clones are the same client.
#[derive(Clone)]
pub struct Connecting {
    writer: Writer,
    /// Where to remember the cluster's birth, unless it is there already.
    memory: Option<PathBuf>,
    config: Arc<ClientConfig>,
}

impl Connecting {
    /// Begins to take over, as [`Writer::connect`] or [`Writer::connect_in_succession`] does, and returns at once.
    pub fn start(config: &ClientConfig, succession: Option<Succession>) -> Result<Self, ConnectError> {
        Self::start_with(config, succession, false)
    }

    /// It never takes over, and is for what any one replica can answer.
    pub fn start_aside(config: &ClientConfig) -> Result<Self, ConnectError> {
        Self::start_with(config, None, true)
    }

    /// It begins to take over once `decide` has said whom it may replace.
    pub(crate) fn start_after<F: Future<Output = Succession> + Send + 'static>(
        config: &ClientConfig,
        decide: impl FnOnce(Writer) -> F,
    ) -> Result<Self, ConnectError> {
        let connecting = Self::start_aside(config)?;
        let (writer, decision) = (connecting.writer.clone(), decide(connecting.writer.clone()));
        tokio::spawn(async move {
            let begin = writer::Operation::TakeOver(decision.await);
            _ = writer.thread.submit(begin, |_| Some(Ok(()))).await;
        });
        Ok(connecting)
    }

    fn start_with(
        config: &ClientConfig,
        succession: Option<Succession>,
        holds_takeover: bool,
    ) -> Result<Self, ConnectError> {
        let member = config.identity.member;
        let node = member.node().ok_or(ConnectError::NotNode(member))?;
        let memory = birth::path(&config.bundle);
        let known = birth::recall(&memory)?;
        let thread = Arc::new(Handle::start(config, Role::Node(node), known, succession, holds_takeover)?);
        Ok(Self {
            writer: Writer(Operator::on(thread)),
            memory: known.is_none().then_some(memory),
            config: Arc::new(config.clone()),
        })
    }

    /// Waits up to 10 s for the takeover. That goes on after a transient failure, so call this again.
    pub async fn connected(&self) -> Result<Writer, ConnectError> {
        self.writer.thread.dialled().await;
        let birth = self.writer.birth().await.map_err(|cause| self.writer.connect_error(cause))?;
        if let Some(path) = &self.memory {
            birth::remember(path, birth);
        }
        let client = &self.writer.thread;
        if client.backup.get().is_none() {
            let ClientConfig { bundle, identity, cluster, backup, .. } = &*self.config;
            let origin = Origin::new(identity.cluster, birth, &identity.member.to_string());
            let shelf = cluster.backup.as_ref().map(|url| marks::Shelf::new(url, identity.cluster, bundle));
            _ = client.backup.set(Keeper::start(client, backup, origin, shelf, cluster.marks.clone())?);
        }
        Ok(self.writer.clone())
    }

    /// See [`Writer::save_usable_facts`].
    pub async fn save_usable_facts(
        &self,
        channel: ChannelId,
        facts: Vec<Fact>,
    ) -> Result<Vec<Preimage>, Error> {
        self.writer.save_usable_facts(channel, facts).await
    }

    /// See [`Writer::sign_announcement`].
    pub fn sign_announcement(&self, channel: ChannelId, announcement: Announcement) -> Pending<Signature> {
        self.writer.sign_announcement(channel, announcement)
    }

    /// Succeeds once one trusted replica has flushed the preimage. While under three are connected, so that `save_facts`
    /// would refuse it, it goes to them all. It is not saved by that.
    pub fn scatter_preimage(&self, channel: ChannelId, preimage: Preimage) -> Pending<()> {
        let (channel, fact) = (self.writer.node.channel(channel), Fact::Preimage(preimage));
        self.writer.thread.submit(writer::Operation::Scatter { channel, fact }, |_| Some(Ok(())))
    }

    /// See [`Writer::set_tip`].
    pub fn set_tip(&self, height: u32, block_time: u32) -> Pending<()> {
        self.writer.set_tip(height, block_time)
    }

    /// See [`Writer::tidings`].
    pub fn tidings(&self) -> Pending<crate::Tidings> {
        self.writer.tidings()
    }

    /// See [`Writer::save_facts`].
    pub fn save_facts(&self, channel: ChannelId, facts: Vec<Fact>) -> Pending<()> {
        self.writer.save_facts(channel, facts)
    }
}
