//! A whole LDK router with no disk and no channel key. It accepts channels and forwards payments.
//!
//! Start it again anywhere with the same bundle and seed, and it takes over. It has no wallet, so it opens no channel
//! and cannot have adopted ones. See docs/ldk.md.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{BlockHash, Transaction, consensus::encode::serialize_hex};
use clap::Parser;
use lightning::{
    chain::{
        Filter,
        chaininterface::{BroadcasterInterface, ConfirmationTarget, FEERATE_FLOOR_SATS_PER_KW, FeeEstimator},
        chainmonitor::ChainMonitor,
    },
    events::{Event, EventsProvider},
    io::ErrorKind,
    ln::{
        channelmanager::{ChainParameters, ChannelManager, ChannelManagerReadArgs as ReadArgs},
        peer_handler::{IgnoringMessageHandler as Ignore, MessageHandler, PeerManager},
    },
    onion_message::messenger::NullMessageRouter,
    routing::{gossip::NetworkGraph, router::DefaultRouter, scoring::FixedPenaltyScorer},
    sign::{KeysManager, NodeSigner},
    util::{
        config::UserConfig,
        logger::{Level, Logger, Record},
        persist::{CHANNEL_MANAGER_PERSISTENCE_KEY, KVStoreSync},
        ser::ReadableArgs,
    },
};
use lightning_block_sync::{
    AsyncBlockSourceResult as Answer, BlockData, BlockHeaderData, BlockSource, BlockSourceError, SpvClient,
    UnboundedCache, http::HttpEndpoint, init, poll::ChainPoller, rpc::RpcClient,
};
use parking_lot::Mutex;
use quorumwatch_ldk::{ClientConfig, Guard, Notice};
use serde_json::Value;
use tokio::{net::TcpListener, time};

#[derive(Parser)]
pub struct Options {
    /// The node's bundle from the cluster
    #[arg(long)]
    bundle: PathBuf,
    /// A file of 32 random bytes, for the node's identity
    #[arg(long)]
    seed: PathBuf,
    /// Bitcoin Core's RPC
    #[arg(long)]
    bitcoind: SocketAddr,
    /// Its cookie, or any file with `user:password`
    #[arg(long)]
    cookie: PathBuf,
    #[arg(long, default_value = "127.0.0.1:9735")]
    listen: SocketAddr,
}

/// What LDK asks its host for.
#[derive(Default)]
pub struct Host {
    outgoing: Mutex<Vec<Transaction>>,
    feerate: AtomicU32,
}

impl BroadcasterInterface for Host {
    fn broadcast_transactions(&self, transactions: &[&Transaction]) {
        self.outgoing.lock().extend(transactions.iter().copied().cloned());
    }
}

impl FeeEstimator for Host {
    fn get_est_sat_per_1000_weight(&self, target: ConfirmationTarget) -> u32 {
        use ConfirmationTarget::{ChannelCloseMinimum, MaximumFeeEstimate, MinAllowedAnchorChannelRemoteFee};
        match target {
            MinAllowedAnchorChannelRemoteFee | ChannelCloseMinimum => FEERATE_FLOOR_SATS_PER_KW,
            // LDK's limit on dust follows this, and it closes a channel whose peer's fee passes that. The estimate
            // may be missing or low, and a peer may ask 25 sat/vB at any time.
            MaximumFeeEstimate => self.feerate.load(Relaxed).max(25 * 250),
            _ => self.feerate.load(Relaxed).max(FEERATE_FLOOR_SATS_PER_KW),
        }
    }
}

impl Logger for Host {
    fn log(&self, record: Record) {
        if record.level >= Level::Info {
            eprintln!("{} {}", record.level, record.args);
        }
    }
}

/// Bitcoin Core's RPC. It writes a new cookie at each of its starts.
pub struct Bitcoind {
    address: SocketAddr,
    cookie: PathBuf,
    last: Mutex<Option<(String, Arc<RpcClient>)>>,
}

impl Bitcoind {
    pub fn new(address: SocketAddr, cookie: PathBuf) -> Self {
        Self { address, cookie, last: Mutex::default() }
    }

    fn client(&self) -> Result<Arc<RpcClient>> {
        let (login, mut last) = (BASE64_STANDARD.encode(read(&self.cookie)?.trim_ascii()), self.last.lock());
        last.take_if(|(last, _)| *last != login);
        let endpoint = HttpEndpoint::for_host(self.address.ip().to_string()).with_port(self.address.port());
        Ok(last.get_or_insert_with(|| (login.clone(), Arc::new(RpcClient::new(&login, endpoint)))).1.clone())
    }

    async fn call(&self, method: &str, argument: impl Into<Value>) -> Result<Value> {
        Ok(self.client()?.call_method(method, &[argument.into()]).await?)
    }
}

impl BlockSource for Bitcoind {
    fn get_header<'a>(&'a self, hash: &'a BlockHash, height: Option<u32>) -> Answer<'a, BlockHeaderData> {
        Box::pin(
            async move { self.client().map_err(BlockSourceError::transient)?.get_header(hash, height).await },
        )
    }

    fn get_block<'a>(&'a self, hash: &'a BlockHash) -> Answer<'a, BlockData> {
        Box::pin(async move { self.client().map_err(BlockSourceError::transient)?.get_block(hash).await })
    }

    fn get_best_block(&self) -> Answer<'_, (BlockHash, Option<u32>)> {
        Box::pin(async move { self.client().map_err(BlockSourceError::transient)?.get_best_block().await })
    }
}

fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("reading {}", path.display()))
}

fn main() -> Result<()> {
    run(Options::parse())
}

#[tokio::main]
pub async fn run(options: Options) -> Result<()> {
    // A node that has lost a thread must make way for a standby.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(1);
    }));
    let seed = read(&options.seed)?.try_into().ok().context("the seed is not 32 bytes long")?;
    let bitcoind = leak(Bitcoind::new(options.bitcoind, options.cookie));
    let no_chain = |cause: BlockSourceError| anyhow!("reading the chain: {}", cause.into_inner());
    let best_block = init::validate_best_block_header(bitcoind).await.map_err(no_chain)?.to_best_block();
    let listener = TcpListener::bind(options.listen).await?;
    let (bundle, now) = (ClientConfig::load(&options.bundle)?, UNIX_EPOCH.elapsed()?);
    let (network, seconds) = (bundle.cluster.network, now.as_secs() as u32);
    // These last as long as the process, and plain references spare a clone at each use.
    let host = leak(Host::default());
    let shared_keys = leak(Arc::new(KeysManager::new(&seed, now.as_secs(), now.subsec_nanos(), true)));
    let keys = &**shared_keys;

    // This fences any earlier node, so it comes after all that a wrong option can make fail.
    let (guard, store) = leak(Guard::open(&bundle, shared_keys.clone())?);
    let blocks = leak(guard.block_source(bitcoind)?);
    // A standby's Bitcoin node may still be catching up.
    while let Err(cause) = blocks.get_best_block().await {
        eprintln!("{}", no_chain(cause));
        time::sleep(Duration::from_secs(1)).await;
    }
    let saved = store.read_monitors(guard, keys, host, host, host)?;
    let (filter, persister) = (None::<&(dyn Filter + Sync)>, leak(store.persister()));
    let monitors =
        leak(ChainMonitor::new(filter, host, host, host, persister, keys, keys.get_peer_storage_key()));

    let mut config = UserConfig { manually_accept_inbound_channels: true, ..UserConfig::default() };
    config.channel_handshake_config.negotiate_anchors_zero_fee_htlc_tx = true;
    config.channel_handshake_config.announce_for_forwarding = true;
    let scorer = leak(std::sync::Mutex::new(FixedPenaltyScorer::with_penalty(0)));
    let router = leak(DefaultRouter::new(leak(NetworkGraph::new(network, host)), host, keys, scorer, ()));
    let (fees, watch, onions) =
        (leak(guard.fee_estimator(host)), guard.watch(monitors), &NullMessageRouter {});
    let manager = leak(match store.read("", "", CHANNEL_MANAGER_PERSISTENCE_KEY) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => {
            let at = ChainParameters { network, best_block };
            ChannelManager::new(
                fees, watch, host, router, onions, host, keys, keys, guard, config, at, seconds,
            )
        }
        bytes => {
            let args = ReadArgs::new(
                keys,
                keys,
                guard,
                fees,
                watch,
                host,
                router,
                onions,
                host,
                config,
                saved.all(),
            );
            let read = <(BlockHash, ChannelManager<_, _, _, _, _, _, _, _, _>)>::read(&mut &bytes?[..], args);
            read.map_err(|cause| anyhow!("reading the manager: {cause}"))?.1
        }
    });

    let mut headers = UnboundedCache::new();
    let tip = guard.catch_up(saved, manager, monitors, blocks, &mut headers).await.map_err(no_chain)?;

    let handlers = MessageHandler {
        chan_handler: leak(guard.channel_handler(manager, keys)),
        route_handler: Ignore {},
        onion_message_handler: Ignore {},
        custom_message_handler: Ignore {},
        send_only_message_handler: leak(guard.peer_gate()),
    };
    let peers = leak(PeerManager::new(handlers, seconds, &rand::random(), host, keys));

    tokio::spawn(async move {
        let both = (monitors, manager);
        let mut chain = SpvClient::new(tip, ChainPoller::new(blocks, network), &mut headers, &both);
        loop {
            if let Err(cause) = chain.poll_best_tip().await {
                eprintln!("{}", no_chain(cause));
            }
            guard.scan_chain(blocks, monitors).await;
            let estimate = bitcoind.call("estimatesmartfee", 6).await;
            if let Some(btc_per_kvb) = estimate.ok().and_then(|estimate| estimate["feerate"].as_f64()) {
                host.feerate.store((btc_per_kvb * 1e8 / 4.0) as u32, Relaxed);
            }
            let ready: Vec<_> = host.outgoing.lock().extract_if(.., |tx| guard.may_broadcast(tx)).collect();
            for tx in ready {
                if let Err(cause) = bitcoind.call("sendrawtransaction", serialize_hex(&tx)).await {
                    eprintln!("broadcasting {}: {cause}", tx.compute_txid());
                }
            }
            time::sleep(Duration::from_secs(1)).await;
        }
    });

    // The cluster bumps and sweeps, so `BumpTransaction` and `SpendableOutputs` need nothing.
    let handle = |event| {
        if let Event::OpenChannelRequest { temporary_channel_id: id, counterparty_node_id: peer, .. } = event
        {
            // It fails if the peer has gone meanwhile.
            drop(manager.accept_inbound_channel(&id, &peer, 0, None));
        }
        Ok(())
    };
    let [mut pings, mut ticks] = [10, 60].map(|seconds| time::interval(Duration::from_secs(seconds)));
    let started = Instant::now();
    println!("{}@{}", manager.get_our_node_id(), listener.local_addr()?);
    // This loop has the main thread to itself, and calls `process` before it takes the first peer.
    loop {
        peers.process_events();
        // LDK fails a forward whose next peer is away, so after a start they get a while to come back.
        if started.elapsed().as_secs() > 30 || manager.list_channels().iter().all(|it| it.is_usable) {
            manager.process_pending_htlc_forwards();
        }
        for notice in guard.process(manager) {
            match notice {
                Notice::Fenced | Notice::Behind { .. } => bail!("{notice}"),
                _ => eprintln!("{notice}"),
            }
        }
        manager.process_pending_events(&handle);
        monitors.process_pending_events(&handle);
        peers.process_events();
        tokio::select! {
            () = guard.get_update_future() => {}
            () = manager.get_event_or_persistence_needed_future() => {}
            () = monitors.get_update_future() => {}
            _ = pings.tick() => peers.timer_tick_occurred(),
            _ = ticks.tick() => {
                manager.timer_tick_occurred();
                monitors.archive_fully_resolved_channel_monitors();
            }
            Ok((stream, _)) = listener.accept() => {
                drop(stream.set_nodelay(true));
                tokio::spawn(lightning_net_tokio::setup_inbound(peers, stream.into_std()?));
            }
        }
    }
}

fn leak<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}
