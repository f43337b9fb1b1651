//! A node with channels under LDK's own signer moves its store into the cluster.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use lab::Cluster;
use lightning_persister::fs_store::FilesystemStore;
use quorumwatch_ldk::{Guard, StartError};
use wire::Member;

use crate::{
    messages::{Command, Storage},
    network::Network,
    takeovers::{self, WINDOW},
};

const CHANNELS: usize = 4;

pub fn check(cluster: &Arc<Cluster>, scratch: &Path, verbose: bool) -> Result<()> {
    let folder = scratch.join("router");
    let mut network = Network::start(cluster, Storage::Files(folder.clone()), 2, verbose)?;
    network.open(CHANNELS)?;
    network.route(WINDOW, WINDOW)?;
    network.settle()?;
    network.stop_router()?;

    let files = Arc::new(FilesystemStore::new(folder));
    let keys = Guard::move_in(&cluster.node()?, &*files)?;
    ensure!(Guard::move_in(&cluster.node()?, &*files)? == keys, "a second move copied other keys");
    println!("Starting a stock node on a store that has moved, which must fail:");
    network.start_router()?;
    ensure!(network.await_routing().is_err(), "a stock node started from a store that has moved");
    network.storage = Storage::Cluster(cluster.bundle(Member::Node));
    network.start_router()?;
    network.await_routing()?;
    network.route(WINDOW, WINDOW)?;
    network.settle()?;
    network.open(CHANNELS)?;
    for _ in 0..3 {
        network.route(WINDOW, 2 * WINDOW)?;
        takeovers::kill(&mut network)?;
    }
    network.settle()?;
    let guarded = pollster::block_on(cluster.observer().list_all())?;
    ensure!(
        guarded.len() == CHANNELS,
        "the cluster guards {} channels, and {CHANNELS} are new",
        guarded.len()
    );
    ensure!(guarded.iter().any(|channel| channel.holder_number > Some(0)), "no payment took a new channel");

    close_one_of_each(&mut network)?;

    // The files are now an old backup, with commitments that are revoked.
    network.router = None;
    let again = Guard::move_in(&cluster.node()?, &*files).err();
    ensure!(matches!(again, Some(StartError::Moved)), "moving in again ended with {again:?}");

    println!(
        "A stock node moved in. Its {CHANNELS} channels went on under its own keys, and {CHANNELS} new ones are guarded. Both kinds close."
    );
    Ok(())
}

/// The peers broadcast no commitment, so each close that reaches the mempool is the router's or the cluster's.
fn close_one_of_each(network: &mut Network) -> Result<()> {
    network.closes = Some(Vec::new());
    for (is_adopted, is_forced) in [(true, true), (true, false), (false, false), (false, true)] {
        let (told, cluster) = (network.closes.iter().flatten().count(), network.cluster.clone());
        let unconfirmed = || {
            cluster.chain().node(async |node| node.mempool_info().await).map_or(0, |info| info.transactions)
        };
        let before = unconfirmed();
        network.router().tell(&Command::Close { is_adopted, is_forced })?;
        network
            .run_until("both ends to close", |network| network.closes.iter().flatten().count() == told + 2)?;
        let is_broadcast = (0..3000).any(|_| {
            std::thread::sleep(Duration::from_millis(20));
            unconfirmed() > before
        });
        ensure!(
            is_broadcast,
            "nothing was broadcast for a close (adopted: {is_adopted}, forced: {is_forced})"
        );
    }
    // LDK asks at a start to force every close that has not confirmed.
    network.router = None;
    network.start_router()?;
    network.await_routing()?;
    std::thread::sleep(Duration::from_millis(500));

    let (observer, mut cooperative) = (network.cluster.observer(), Vec::new());
    for channel in pollster::block_on(observer.list_all())? {
        cooperative
            .extend(observer.read(channel.id).wait()?.seal.as_ref().map(|seal| seal.intent.is_cooperative()));
    }
    cooperative.sort();
    ensure!(
        cooperative == [false, true],
        "whether each close in the cluster is cooperative: {cooperative:?}"
    );
    Ok(())
}
