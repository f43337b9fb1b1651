//! An ordinary LDK node: tokio, TCP and `lightning-block-sync`.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Result, anyhow};
use bitcoin::{BlockHash, Network, secp256k1::PublicKey};
use lightning::{
    chain::{Filter, chainmonitor::ChainMonitor},
    events::{Event, EventsProvider, ReplayEvent},
    ln::{
        channelmanager::{ChainParameters, ChannelManager, ChannelManagerReadArgs},
        msgs::SendOnlyMessageHandler,
        peer_handler::{IgnoringMessageHandler as Ignore, MessageHandler, PeerManager},
    },
    onion_message::messenger::NullMessageRouter,
    routing::{
        gossip::{NetworkGraph, P2PGossipSync},
        utxo::UtxoLookup,
    },
    sign::{KeysManager, NodeSigner, Recipient},
    util::{
        config::UserConfig,
        persist::{KVStore, NETWORK_GRAPH_PERSISTENCE_KEY},
        ser::ReadableArgs,
    },
};
use lightning_block_sync::rpc::RpcClient;
use lightning_net_tokio::SocketDescriptor;
use quorumwatch_ldk::Guard;
use tokio::{net::TcpListener, time::sleep};

use super::{block_sync::Chain, storage::Stored};
pub use crate::{
    node::{Host, Keys, Manager, Monitors},
    signing::Handler,
};
use crate::{services::Fees, signing::Signing};

/// LDK fails a payment whose next peer is away, so after a start they get this long to come back.
const PEERS_PATIENCE: Duration = Duration::from_secs(30);
const REDIAL_AFTER: Duration = Duration::from_millis(20);

/// A node is named by the byte that its seed repeats.
pub type Name = u8;

pub type NoFilter = Arc<dyn Filter + Send + Sync>;
pub type Store = Arc<dyn KVStore + Send + Sync>;
pub type Gate = Arc<dyn SendOnlyMessageHandler + Send + Sync>;
pub type Graph = NetworkGraph<Host>;
type Gossip = P2PGossipSync<Arc<Graph>, Arc<dyn UtxoLookup + Send + Sync>, Host>;
type Peers = PeerManager<SocketDescriptor, Handler, Arc<Gossip>, Ignore, Host, Ignore, Keys, Gate>;

pub trait Signer: Signing {
    fn scan_blocks(_: &Guard, _: &RpcClient, _: &Monitors<Self>) -> impl Future<Output = ()> + Send {
        async {}
    }
}

impl Signer for KeysManager {}

impl Signer for Guard {
    async fn scan_blocks(guard: &Guard, source: &RpcClient, monitors: &Monitors<Self>) {
        guard.scan_chain(source, monitors).await;
    }
}

pub struct Node<S: Signer> {
    pub manager: Arc<Manager<S>>,
    pub monitors: Arc<Monitors<S>>,
    pub peers: Arc<Peers>,
    pub host: Host,
    pub guard: Option<Arc<Guard>>,
    pub store: Option<Store>,
    pub gossip: Arc<Gossip>,
}

pub fn keys_of(name: Name) -> KeysManager {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    KeysManager::new(&[name; 32], now.as_secs(), now.subsec_nanos(), true)
}

pub fn id_of(name: Name) -> PublicKey {
    keys_of(name).get_node_id(Recipient::Node).expect("a node has an id")
}

/// A panic in one of LDK's threads leaves a node that neither works nor makes way for a standby.
pub fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(1);
    }));
}

/// How long each stage of the start took.
pub struct Stages(Instant, pub Vec<(String, u128)>);

impl Stages {
    pub fn begin() -> Self {
        Self(Instant::now(), Vec::new())
    }

    pub fn end(&mut self, stage: &str) {
        self.1.push((stage.to_owned(), self.0.elapsed().as_millis()));
        self.0 = Instant::now();
    }
}

/// `None` if the node has not saved one.
pub async fn read_cache<T: ReadableArgs<A>, A>(store: Option<&Store>, key: &str, args: A) -> Option<T> {
    T::read(&mut &store?.read("", "", key).await.ok()?[..], args).ok()
}

impl<S: Signer> Node<S> {
    /// Returns the node, and the task that feeds it new blocks. `wrap` stands between the node and its peers.
    pub async fn assemble<W: FnOnce(Handler) -> Handler>(
        stored: Stored<S>,
        (keys, host, config): (Keys, Host, UserConfig),
        mut chain: Chain,
        wrap: W,
        stages: &mut Stages,
    ) -> Result<(Arc<Self>, impl Future<Output = ()> + use<S, W>)> {
        let Stored { signer, persister, monitors: saved, manager, store, guard, gate } = stored;
        let (h, k, seconds) = (|| host.clone(), || keys.clone(), UNIX_EPOCH.elapsed()?.as_secs() as u32);
        let monitors =
            Arc::new(ChainMonitor::new(None, h(), h(), h(), persister, k(), keys.get_peer_storage_key()));
        let (router, watch) = (Arc::new(NullMessageRouter {}), signer.watch(monitors.clone()));
        let (fees, signing): (Fees, _) = (signer.fees(h()), signer.clone());
        let manager = Arc::new(if let Some(bytes) = manager {
            let all = S::all(&saved);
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
            let read = <(BlockHash, Manager<S>)>::read(&mut &bytes[..], args);
            read.map_err(|cause| anyhow!("reading the manager: {cause}"))?.1
        } else {
            let start = ChainParameters { network: Network::Regtest, best_block: chain.best_block().await? };
            ChannelManager::new(fees, watch, h(), h(), router, h(), k(), k(), signer, config, start, seconds)
        });
        stages.end("reading the manager");
        let tip = chain.catch_up(&*signing, saved, (&manager, &monitors, &host)).await?;
        stages.end("catching up with the chain");

        let graph = read_cache(store.as_ref(), NETWORK_GRAPH_PERSISTENCE_KEY, h()).await;
        let graph = Arc::new(graph.unwrap_or_else(|| Graph::new(Network::Regtest, h())));
        let gossip = Arc::new(Gossip::new(graph, None, h()));
        let handlers = MessageHandler {
            chan_handler: wrap(signing.handler(manager.clone(), k())),
            route_handler: gossip.clone(),
            onion_message_handler: Ignore {},
            custom_message_handler: Ignore {},
            send_only_message_handler: gate,
        };
        let peers = Arc::new(PeerManager::new(handlers, seconds, &rand::random(), h(), k()));
        let node = Arc::new(Self { manager, monitors, peers, host, guard, store, gossip });
        Ok((node.clone(), async move { chain.follow(tip, &node).await }))
    }

    pub async fn listen(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        loop {
            let (stream, _) = listener.accept().await?;
            stream.set_nodelay(true)?;
            tokio::spawn(lightning_net_tokio::setup_inbound(self.peers.clone(), stream.into_std()?));
        }
    }

    pub async fn stay_connected(self: Arc<Self>, peer: PublicKey, address: SocketAddr) -> Result<()> {
        loop {
            if let Ok(stream) = tokio::net::TcpStream::connect(address).await {
                stream.set_nodelay(true)?;
                lightning_net_tokio::setup_outbound(self.peers.clone(), peer, stream.into_std()?).await;
            }
            sleep(REDIAL_AFTER).await;
        }
    }

    /// The guard must be attended to meanwhile.
    pub async fn await_peers(&self) {
        let started = Instant::now();
        while started.elapsed() < PEERS_PATIENCE
            && !self.manager.list_channels().iter().all(|channel| channel.is_usable)
        {
            sleep(REDIAL_AFTER).await;
        }
    }

    /// What the background processor does at each turn, less its pause before a forward and its encoding of the manager.
    pub fn take_turn(&self, handle: &impl Fn(Event) -> Result<(), ReplayEvent>) {
        if self.manager.needs_pending_htlc_processing() {
            self.manager.process_pending_htlc_forwards();
        }
        self.manager.process_pending_events(handle);
        self.monitors.process_pending_events(handle);
        self.peers.process_events();
    }

    pub async fn next_turn(&self) {
        tokio::select! {
            () = self.manager.get_event_or_persistence_needed_future() => {}
            () = self.monitors.get_update_future() => {}
        }
    }
}
