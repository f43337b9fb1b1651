//! A node's process, from its start to the background processor.

use std::{
    future::poll_fn,
    path::Path,
    sync::{Arc, atomic::Ordering},
    task::Poll,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use ldk_rig::{
    services::{self, Services},
    tcp::{
        block_sync::Chain,
        node::{
            self, Graph, Handler, Host, Keys, NoFilter, Node, Signer, Stages, Store, id_of, keys_of,
            read_cache,
        },
        storage::{self, Stored},
    },
};
use lightning::{
    routing::scoring::ProbabilisticScorer,
    sign::ChangeDestinationSource,
    util::{persist::SCORER_PERSISTENCE_KEY, sweep::OutputSweeper},
};
use lightning_background_processor::{
    GossipSync, NO_LIQUIDITY_MANAGER, NO_ONION_MESSENGER, process_events_async,
};
use lightning_persister::fs_store::FilesystemStore;
use quorumwatch_ldk::{ClientConfig, Guard, Notice};
use tokio::{net::TcpListener, time::sleep};

use crate::{
    app::App,
    messages::{Report, Settings, Storage},
    unruly::Unruly,
};

const POLL_EVERY: Duration = Duration::from_millis(200);
/// Of the background processor's, other than those before a forward.
const SHORTEST_TIMER: Duration = Duration::from_secs(10);
/// An unruly peer's messages fall due with no event.
const UNRULY_TICK: Duration = Duration::from_millis(10);

type Scorer = ProbabilisticScorer<Arc<Graph>, Host>;
type NoSweeper = Arc<
    OutputSweeper<Host, Arc<dyn ChangeDestinationSource + Send + Sync>, Host, NoFilter, Store, Host, Keys>,
>;

pub fn run(settings: &Settings) -> Result<()> {
    node::exit_on_panic();
    let (keys, mut stages) = (Arc::new(keys_of(settings.name)), Stages::begin());
    let host = Arc::new(Services::new(settings.name.into(), settings.verbose));
    let threads = if matches!(settings.storage, Storage::None) { 2 } else { 8 };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = match &settings.storage {
        Storage::None => runtime.block_on(serve(settings, storage::none(&keys), keys, host, stages)),
        Storage::Files(folder) => {
            runtime.block_on(serve(settings, storage::files(folder, &keys)?, keys, host, stages))
        }
        Storage::Moving { from, bundle } => move_in(from, bundle),
        Storage::Cluster(bundle) => {
            let stored = storage::cluster(bundle, &keys, &host, &mut stages)?;
            runtime.block_on(serve(settings, stored, keys, host, stages))
        }
    };
    runtime.shutdown_background();
    outcome
}

pub fn move_in(folder: &Path, bundle: &Path) -> Result<()> {
    Guard::move_in(&ClientConfig::load(bundle)?, &FilesystemStore::new(folder.to_owned()))?;
    Ok(())
}

async fn serve<S: Signer>(
    settings: &Settings,
    stored: Stored<S>,
    keys: Keys,
    host: Host,
    mut stages: Stages,
) -> Result<()> {
    let (mut config, is_in_storm) = (services::config(), settings.storm.is_some());
    config.channel_handshake_config.announce_for_forwarding = is_in_storm;
    config.channel_handshake_config.our_max_accepted_htlcs = 483;
    config.accept_forwards_to_priv_channels = true;
    let unruly =
        settings.storm.filter(|_| stored.store.is_none()).map(|seed| seed << 8 | u64::from(settings.name));
    let wrap = move |stock| -> Handler {
        match unruly {
            Some(seed) => Arc::new(Unruly::new(stock, seed)),
            None => stock,
        }
    };
    let chain = Chain::at(&settings.chain_url, POLL_EVERY)?;
    let (node, follow) = Node::assemble(stored, (keys, host, config), chain, wrap, &mut stages).await?;
    attend_to_guard(&node, is_in_storm);
    let app = App::start(&node, settings)?;

    let listener = TcpListener::bind("127.0.0.1:0").await?;
    Report::Listening(listener.local_addr()?).send();
    tokio::spawn(node.clone().listen(listener));
    tokio::spawn(follow_guard(node.clone(), is_in_storm));
    for &(name, address) in &settings.peers {
        tokio::spawn(node.clone().stay_connected(id_of(name), address));
    }
    tokio::spawn(follow);

    if !is_in_storm {
        node.await_peers().await;
    }
    stages.end("reconnecting");
    Report::Routing(stages.1).send();
    match node.store.clone() {
        Some(store) => process_in_background(&node, store, &app).await,
        None => process_with_no_store(&node, &app).await,
    }
}

fn attend_to_guard<S: Signer>(node: &Node<S>, is_in_storm: bool) {
    for notice in node.guard.iter().flat_map(|guard| guard.process(&*node.manager)) {
        match notice {
            Notice::Fenced => {
                Report::Fenced.send();
                std::process::exit(1);
            }
            Notice::Alarm { .. } | Notice::Preimage { .. } => tracing::warn!("{notice}"),
            Notice::Frozen { .. } | Notice::Refused { .. } if is_in_storm => eprintln!("{notice}"),
            Notice::Behind { .. } | Notice::Frozen { .. } | Notice::Refused { .. } => {
                Report::Closed(notice.to_string()).send();
            }
        }
    }
    node.peers.process_events();
}

async fn follow_guard<S: Signer>(node: Arc<Node<S>>, is_in_storm: bool) {
    while let Some(guard) = &node.guard {
        guard.get_update_future().await;
        tokio::task::block_in_place(|| attend_to_guard(&node, is_in_storm));
    }
}

async fn process_in_background<S: Signer>(
    node: &Arc<Node<S>>,
    store: Store,
    app: &Arc<App<S>>,
) -> Result<()> {
    let sleeper = |time: Duration| {
        // The short sleeps hold forwards back: the first until peers have reconnected, which they have, and the
        // rest for privacy, by about 50 ms, which would hide every other wait.
        let (node, app) = (node.clone(), app.clone());
        Box::pin(async move {
            if time < SHORTEST_TIMER && !app.is_in_storm {
                // The processor polls this at each of its turns.
                let is_due = || {
                    node.manager.needs_pending_htlc_processing() || app.is_stopping.load(Ordering::Relaxed)
                };
                poll_fn(|_| if is_due() { Poll::Ready(()) } else { Poll::Pending }).await;
            } else {
                sleep(time).await;
            }
            app.is_stopping.load(Ordering::Relaxed)
        })
    };
    let handle = |event| std::future::ready(app.handle(event));
    let (monitors, manager, peers) = (node.monitors.clone(), node.manager.clone(), node.peers.clone());
    let (sweeper, now) = (None::<NoSweeper>, || UNIX_EPOCH.elapsed().ok());
    let (gossip, logger) = (GossipSync::p2p(node.gossip.clone()), node.host.clone());
    let args = || (<_>::default(), node.gossip.network_graph().clone(), logger.clone());
    let scorer = read_cache(Some(&store), SCORER_PERSISTENCE_KEY, args()).await.unwrap_or_else(|| {
        let (decay, graph, logger) = args();
        Scorer::new(decay, graph, logger)
    });
    let scorer = Some(Arc::new(std::sync::Mutex::new(scorer)));
    process_events_async(
        store,
        handle,
        monitors,
        manager,
        NO_ONION_MESSENGER,
        gossip,
        peers,
        NO_LIQUIDITY_MANAGER,
        sweeper,
        logger,
        scorer,
        sleeper,
        false,
        now,
    )
    .await
    .ok()
    .context("the store has failed")
}

/// The background processor would encode the manager at every turn, and the peers must not be the limit.
async fn process_with_no_store<S: Signer>(node: &Node<S>, app: &App<S>) -> Result<()> {
    let mut pings = tokio::time::interval(SHORTEST_TIMER);
    loop {
        node.take_turn(&|event| app.handle(event));
        tokio::select! {
            () = node.next_turn() => {}
            () = sleep(UNRULY_TICK), if app.is_in_storm => {}
            // A peer that has paused its reading learns only from a ping that the router has died.
            _ = pings.tick(), if app.is_in_storm => node.peers.timer_tick_occurred(),
        }
    }
}
