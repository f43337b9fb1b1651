//! Everything at once: a move that is killed, and then kills at any moment of a start, an opening or a payment, with
//! hundreds of payments in flight over public channels and peers that lie and hang up. The coins on chain judge it.

use std::{
    collections::HashMap,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bitcoin::{Transaction, Txid};
use lab::Cluster;
use ldk_rig::{chain, services::ROUTING_FEE_MSAT, tcp::node};
use lightning::sign::SignerProvider;
use rand::{Rng, SeedableRng, rngs::StdRng};
use wire::Member;

use crate::{
    app::{CHANNEL_SAT, PUSHED_MSAT},
    messages::{Command, Settings, Storage},
    network::{Network, ROUTER},
    process::Process,
    serve,
};

const PEERS: u8 = 4;
/// Of each kind, adopted and guarded, before the first kill.
const CHANNELS: usize = 8;
const WINDOW: usize = 300;
const KILLED_MOVES: usize = 3;
/// A whole move takes a little less.
const MOVE_MS: u64 = 2600;
/// The background processor forwards nothing for its first 2 s, so two lives in three get further than that.
const LIFE_MS: [std::ops::Range<u64>; 3] = [0..1000, 2200..3000, 2200..3500];
/// Enough for an opening to end.
const OPENING_MS: u64 = 300;
const KILLS_PER_BLOCK: usize = 4;

pub fn check(cluster: &Arc<Cluster>, scratch: &Path, kills: usize, seed: u64, verbose: bool) -> Result<()> {
    let (folder, rng) = (scratch.join("router"), &mut StdRng::seed_from_u64(seed));
    let first_block = cluster.chain().tip()?.height + 1;
    let mut network = Network::in_storm(cluster, Storage::Files(folder.clone()), PEERS, Some(seed), verbose)?;
    network.open(CHANNELS)?;
    network.route(WINDOW, WINDOW)?;
    network.settle()?;
    network.stop_router()?;
    move_with_kills(&mut network, &folder, rng)?;
    network.start_router()?;
    network.await_routing()?;
    network.open(CHANNELS)?;

    for kill in 0..kills {
        let life = LIFE_MS[rng.random_range(0..LIFE_MS.len())].clone();
        live(&mut network, rng.random_range(life), rng).with_context(|| format!("after {kill} kills"))?;
        if kill % KILLS_PER_BLOCK == 0 {
            cluster.chain().mine(1)?;
        }
        network.router = None;
        network.start_router()?;
    }
    network.await_routing()?;
    network.await_quiet()?;
    let channels = close_and_count(&mut network, first_block)?;
    println!(
        "Seed {seed}: {kills} kills, {} payments and {} lies at reconnects. None of {channels} channels closed until \
         told to, and the router's coins on chain are right to the satoshi.",
        network.account.waits.len(),
        network.lies,
    );
    Ok(())
}

fn move_with_kills(network: &mut Network, folder: &Path, rng: &mut StdRng) -> Result<()> {
    let bundle = network.cluster.bundle(Member::Node);
    let storage = Storage::Moving { from: folder.to_owned(), bundle: bundle.clone() };
    let settings = Settings { storage, ..network.router_settings() };
    for _ in 0..KILLED_MOVES {
        let _killed = Process::start(&settings, std::sync::mpsc::channel().0)?;
        std::thread::sleep(Duration::from_millis(rng.random_range(0..MOVE_MS)));
    }
    serve::move_in(folder, &bundle)?;
    network.storage = Storage::Cluster(bundle);
    Ok(())
}

/// One router's life, with a peer hanging up somewhere in it, and an opening at its end.
fn live(network: &mut Network, life_ms: u64, rng: &mut StdRng) -> Result<()> {
    let (born, ms) = (Instant::now(), Duration::from_millis);
    let opening_ms = life_ms.saturating_sub(rng.random_range(0..OPENING_MS));
    let mut hang_ups = [0; 3].map(|_| opening_ms.saturating_sub(rng.random_range(0..1000)));
    hang_ups.sort();
    for at_ms in hang_ups {
        network.pay_till(WINDOW, born + ms(at_ms))?;
        network.tell_peer(rng.random_range(0..PEERS).into(), &Command::DropConnections)?;
    }
    network.pay_till(WINDOW, born + ms(opening_ms))?;
    network.begin_opening(rng.random_range(0..PEERS).into())?;
    network.pay_till(WINDOW, born + ms(life_ms))
}

fn transactions_from(network: &Network, first_block: u32) -> Result<Vec<Transaction>> {
    let chain = network.cluster.chain();
    let blocks = (first_block..=chain.tip()?.height).map(|height| chain::block(chain, height));
    Ok(blocks.collect::<Result<Vec<_>>>()?.into_iter().flat_map(|block| block.txdata).collect())
}

/// Closes every channel that was ever funded, and returns how many that is.
fn close_and_count(network: &mut Network, first_block: u32) -> Result<usize> {
    network.pay_till(0, Instant::now() + Duration::from_millis(500))?;
    network.cluster.chain().mine(1)?;
    let listed = network.list_channels()?.pop().context("the router has no list")?;
    let is_outbound: HashMap<_, _> = listed.iter().map(|it| (it.funding.clone(), it.is_outbound)).collect();
    let mut funded = HashMap::<Txid, bool>::new();
    for tx in transactions_from(network, first_block)? {
        if tx.output.iter().any(|output| output.value.to_sat() == CHANNEL_SAT) {
            let txid = tx.compute_txid();
            let is_outbound = is_outbound.get(&txid.to_string());
            funded.insert(
                txid,
                *is_outbound.with_context(|| format!("the router has lost the channel of {txid}"))?,
            );
        }
    }

    network.closes = Some(Vec::new());
    network.router().tell(&Command::CloseAll)?;
    let started = Instant::now();
    let closes = loop {
        network.pay_till(0, Instant::now() + Duration::from_secs(1))?;
        network.cluster.chain().mine(1)?;
        let mut closes = transactions_from(network, first_block)?;
        closes.retain(|tx| funded.contains_key(&tx.input[0].previous_output.txid));
        if closes.len() == funded.len() {
            break closes;
        }
        ensure!(
            started.elapsed().as_secs() < 100,
            "{} of {} channels have closed",
            closes.len(),
            funded.len()
        );
    };

    let own_script =
        node::keys_of(ROUTER).get_shutdown_scriptpubkey().ok().context("no script")?.into_inner();
    let scripts = [own_script, network.cluster.layout().sweep_script()];
    let (mut has, mut owed) = (0, network.account.waits.len() as u64 * ROUTING_FEE_MSAT / 1000);
    for close in &closes {
        let paid: u64 = close.output.iter().map(|output| output.value.to_sat()).sum();
        // The funder pays the fee.
        let is_funder = funded[&close.input[0].previous_output.txid];
        owed += if is_funder { paid - PUSHED_MSAT / 1000 } else { PUSHED_MSAT / 1000 };
        let ours = close.output.iter().filter(|output| scripts.contains(&output.script_pubkey));
        has += ours.map(|output| output.value.to_sat()).sum::<u64>();
    }
    ensure!(has == owed, "the router has {has} sat on chain, and should have {owed}");
    Ok(closes.len())
}
