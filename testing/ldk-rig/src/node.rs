//! One LDK node. Each turn it reads and handles what has come, commits its state, and only then sends.

use std::{
    cell::RefCell,
    mem,
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow};
use bitcoin::{BlockHash, Network, Transaction, secp256k1::PublicKey};
use lab::Cluster;
use lightning::{
    chain::{BestBlock, Filter, Listen, chainmonitor::ChainMonitor},
    events::{Event, EventsProvider},
    ln::{
        channel_state::ChannelDetails,
        channelmanager::{ChainParameters, ChannelManager, ChannelManagerReadArgs},
        peer_handler::{IgnoringMessageHandler, MessageHandler, PeerManager},
        types::ChannelId,
    },
    onion_message::messenger::NullMessageRouter,
    routing::{
        gossip::{NetworkGraph, P2PGossipSync},
        utxo::UtxoLookup,
    },
    sign::{KeysManager, NodeSigner, SignerProvider},
    types::payment::PaymentPreimage,
    util::{
        persist::KVStoreSync,
        ser::{ReadableArgs, Writeable},
    },
};
use lightning_block_sync::UnboundedCache;
use quorumwatch_ldk::{ClusterStore, Notice};

use crate::{
    chain,
    disk::{ChangedMonitors, Disk, Image},
    link::Socket,
    services::{self, Fees, Services},
    signing::{Handler, OldBackup, Parts, Persister, Signing, Started, Watcher},
};

pub type Host = Arc<Services>;
pub type Keys = Arc<KeysManager>;
pub type Monitors<S> = ChainMonitor<
    <S as SignerProvider>::EcdsaSigner,
    Arc<dyn Filter + Send + Sync>,
    Host,
    Host,
    Host,
    Persister<S>,
    Keys,
>;
pub type Manager<S> =
    ChannelManager<Watcher<S>, Host, Keys, Keys, Arc<S>, Fees, Host, Arc<NullMessageRouter>, Host>;
type Gossip = P2PGossipSync<Arc<NetworkGraph<Host>>, Arc<dyn UtxoLookup + Send + Sync>, Host>;
type Ignore = IgnoringMessageHandler;
type Peers = PeerManager<Socket, Handler, Arc<Gossip>, Ignore, Host, Ignore, Keys, Ignore>;

#[derive(Clone, Copy)]
pub struct Identity {
    pub name: char,
    pub seed: [u8; 32],
    pub verbose: bool,
    pub recovers: bool,
    /// A guarded node that lacks it is a mistake.
    pub has_handler: bool,
    /// The same.
    pub has_watch: bool,
    pub caps_fees: bool,
    /// Where a Bitcoin node that lags takes the manager back to, as the node starts.
    pub first_tip: Option<BestBlock>,
    /// It reads the blocks that it has missed before its first `process`, as `ldk_node` does.
    pub syncs_first: bool,
}

pub struct Node<S: Signing> {
    pub identity: Identity,
    pub keys: Keys,
    pub signing: Arc<S>,
    pub manager: Arc<Manager<S>>,
    pub monitors: Arc<Monitors<S>>,
    pub graph: Arc<NetworkGraph<Host>>,
    pub disk: Disk,
    pub store: Option<ClusterStore>,
    pub notices: Vec<Notice>,
    pub host: Host,
    pub handler: Handler,
    peers: Peers,
    sockets: Vec<Socket>,
    changed: Arc<ChangedMonitors>,
}

impl<S: Signing> Node<S> {
    /// Starts from what a disk holds, which for a new node is nothing.
    pub fn start(identity: Identity, image: Image, cluster: &Cluster) -> Result<Self> {
        Self::start_on(identity, image, cluster, cluster)
    }

    /// The same, with the blocks of `miner`'s chain.
    pub fn start_on(identity: Identity, image: Image, cluster: &Cluster, miner: &Cluster) -> Result<Self> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let seconds = now.as_secs() as u32;
        let keys = Arc::new(KeysManager::new(&identity.seed, now.as_secs(), now.subsec_nanos(), true));
        let host = Arc::new(Services::new(identity.name, identity.verbose));
        let changed = Arc::<ChangedMonitors>::default();
        let parts = Parts { keys: &keys, host: &host, changed: &changed, recovers: identity.recovers };
        let Started { signing, persister, monitors: saved, manager, disk, store } =
            S::start(&parts, image, cluster)?;
        let (h, k) = (|| host.clone(), || keys.clone());
        let monitors =
            Arc::new(ChainMonitor::new(None, h(), h(), h(), persister, k(), keys.get_peer_storage_key()));

        let (router, config) = (Arc::new(NullMessageRouter {}), services::config());
        let fees = if identity.caps_fees { signing.fees(h()) } else { h() };
        let watch = if identity.has_watch { signing.watch(monitors.clone()) } else { monitors.clone() };
        let manager = Arc::new(if let Some(bytes) = manager {
            let (signer, all) = (signing.clone(), S::all(&saved));
            let args = ChannelManagerReadArgs::new(
                k(),
                k(),
                signer,
                fees,
                watch,
                h(),
                h(),
                router,
                h(),
                config,
                all,
            );
            let (_, manager) = <(BlockHash, Manager<S>)>::read(&mut &bytes[..], args)
                .map_err(|cause| anyhow!("reading the manager: {cause}"))?;
            if identity.syncs_first {
                let (source, mut headers) =
                    (chain::block_source(&miner.layout().chain.url)?, UnboundedCache::new());
                let node = (&manager, &*monitors, &host);
                miner.chain().node(async |_| signing.catch_up(saved, node, &source, &mut headers).await)?;
            } else {
                // The cluster's store has each monitor as of the block at which LDK last wrote it.
                for monitor in S::all(&saved) {
                    for height in
                        monitor.current_best_block().height + 1..=manager.current_best_block().height
                    {
                        let block = chain::block(miner.chain(), height)?;
                        let txs: Vec<_> = block.txdata.iter().enumerate().collect();
                        monitor.block_connected(&block.header, &txs, height, h(), h(), &host);
                    }
                }
                signing.load(saved, &manager, &monitors)?;
            }
            identity.first_tip.into_iter().for_each(|tip| manager.blocks_disconnected(tip));
            manager
        } else {
            let chain = ChainParameters { network: Network::Regtest, best_block: chain::tip(miner.chain())? };
            let signer = signing.clone();
            ChannelManager::new(fees, watch, h(), h(), router, h(), k(), k(), signer, config, chain, seconds)
        });

        let graph = Arc::new(NetworkGraph::new(Network::Regtest, h()));
        let handler =
            if identity.has_handler { signing.handler(manager.clone(), k()) } else { manager.clone() };
        let handlers = MessageHandler {
            chan_handler: handler.clone(),
            route_handler: Arc::new(P2PGossipSync::new(graph.clone(), None, h())),
            onion_message_handler: Ignore {},
            custom_message_handler: Ignore {},
            send_only_message_handler: Ignore {},
        };
        let peers = PeerManager::new(handlers, seconds, &rand::random(), h(), k());
        let (notices, sockets) = (signing.process(&*manager), Vec::new());
        if let Some(behind) = notices.iter().find(|notice| matches!(notice, Notice::Behind { .. })) {
            return Err(OldBackup(behind.to_string()).into());
        }
        Ok(Self {
            identity,
            keys,
            signing,
            manager,
            monitors,
            graph,
            disk,
            store,
            notices,
            peers,
            sockets,
            host,
            handler,
            changed,
        })
    }

    pub fn id(&self) -> PublicKey {
        self.manager.get_our_node_id()
    }

    pub fn channel(&self, id: ChannelId) -> Result<ChannelDetails> {
        let channel = self.manager.list_channels().into_iter().find(|channel| channel.channel_id == id);
        channel.with_context(|| format!("{} has no channel {id}", self.identity.name))
    }

    pub fn connect(&mut self, other: &mut Node<impl Signing>) -> Result<()> {
        let theirs = self.dial(other.id())?;
        other.peers.new_inbound_connection(theirs.clone(), None).ok().context("cannot connect")?;
        other.sockets.push(theirs);
        Ok(())
    }

    /// Returns the peer's end of the connection.
    pub fn dial(&mut self, peer: PublicKey) -> Result<Socket> {
        let (mut ours, theirs) = Socket::pair();
        let greeting =
            self.peers.new_outbound_connection(peer, ours.clone(), None).ok().context("cannot connect")?;
        lightning::ln::peer_handler::SocketDescriptor::send_data(&mut ours, &greeting, true);
        self.sockets.push(ours);
        Ok(theirs)
    }

    pub fn disconnect(&mut self) {
        self.sockets.drain(..).for_each(|socket| self.peers.socket_disconnected(&socket));
    }

    /// The other ends notice at their next turn.
    pub fn hang_up(&mut self) {
        self.sockets.iter_mut().for_each(lightning::ln::peer_handler::SocketDescriptor::disconnect_socket);
        self.disconnect();
    }

    /// Connections are numbered in the order that they were made.
    pub fn lose_peer(&mut self, connection: usize) {
        self.peers.socket_disconnected(&self.sockets.remove(connection));
    }

    pub fn has_mail(&self) -> bool {
        self.sockets.iter().any(Socket::has_data)
    }

    pub fn is_connected(&self) -> bool {
        !self.peers.list_peers().is_empty()
    }

    pub fn is_idle(&self) -> bool {
        !self.has_mail() && !self.manager.needs_pending_htlc_processing() && self.changed.0.lock().is_empty()
    }

    /// Takes in messages and the signer's answers, and returns the events that they caused.
    pub fn handle(&mut self) -> Result<Vec<Event>> {
        self.read_mail()?;
        self.notices.extend(self.signing.process(&*self.manager));
        // LDK would fail a payment whose next peer has not reconnected yet.
        if self.manager.needs_pending_htlc_processing()
            && self.manager.list_channels().iter().all(|channel| channel.is_usable)
        {
            self.manager.process_pending_htlc_forwards();
        }
        Ok(self.take_events())
    }

    pub fn read_mail(&mut self) -> Result<()> {
        for socket in self.sockets.extract_if(.., |socket| socket.is_closed()) {
            self.peers.socket_disconnected(&socket);
        }
        for socket in &mut self.sockets {
            let bytes = socket.receive();
            self.peers
                .read_event(socket, &bytes)
                .ok()
                .with_context(|| format!("{} hung up", self.identity.name))?;
        }
        Ok(())
    }

    pub fn take_events(&self) -> Vec<Event> {
        let events = RefCell::new(Vec::new());
        let collect = |event| {
            events.borrow_mut().push(event);
            Ok(())
        };
        self.manager.process_pending_events(&collect);
        self.monitors.process_pending_events(&collect);
        events.into_inner()
    }

    pub fn claim(&self, preimage: PaymentPreimage) {
        self.signing.claim(&self.manager, preimage);
    }

    /// Writes the manager and the changed monitors at once, since LDK closes a channel on which they differ.
    pub fn commit(&self) -> Result<()> {
        let changed = mem::take(&mut *self.changed.0.lock());
        if self.store.is_some() {
            return Ok(());
        }
        if self.manager.get_and_clear_needs_persistence() || !changed.is_empty() {
            for id in changed.keys() {
                let monitor = self.monitors.get_monitor(*id).ok().context("a monitor has gone")?;
                self.disk.write("monitors", "", &monitor.persistence_key().to_string(), monitor.encode())?;
            }
            self.disk.write("", "", "manager", self.manager.encode())?;
            self.disk.commit();
        }
        for (id, updates) in changed {
            for update in updates {
                self.monitors.channel_monitor_updated(id, update).ok().context("a monitor has gone")?;
            }
        }
        Ok(())
    }

    /// Commits, sends messages, and returns the transactions to broadcast.
    pub fn send(&self) -> Result<Vec<Transaction>> {
        self.commit()?;
        self.peers.process_events();
        // Gathering messages can itself move a channel on. No peer reads them before this returns.
        self.commit()?;
        Ok(self.host.outgoing.lock().extract_if(.., |tx| self.signing.may_broadcast(tx)).collect())
    }

    pub fn follow_chain(&self, cluster: &Cluster) -> Result<()> {
        self.connect_blocks(cluster)?;
        self.signing.scan_chain(cluster, &*self.monitors)
    }

    pub fn connect_blocks(&self, cluster: &Cluster) -> Result<()> {
        for height in self.manager.current_best_block().height + 1..=cluster.chain().tip()?.height {
            let block = chain::block(cluster.chain(), height)?;
            self.monitors.block_connected(&block, height);
            self.manager.block_connected(&block, height);
        }
        // LDK persists only some monitors at each block, and a restart here resumes all from one height.
        for id in self.monitors.list_monitors() {
            self.changed.0.lock().entry(id).or_default();
        }
        Ok(())
    }
}
