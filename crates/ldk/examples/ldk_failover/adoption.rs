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
    let stock = network.router.take().expect("the router is on");
    stock.tell(&Command::Stop)?;
    network.run_until("the router to stop", |network| network.heard[&stock.life()].is_gone)?;

    let files = Arc::new(FilesystemStore::new(folder));
    Guard::move_in(&cluster.node()?, &*files)?;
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

    network.closes = Some(Vec::new());
    network.router().tell(&Command::CloseAdopted)?;
    network.run_until("the close", |network| network.closes.iter().flatten().count() == 2)?;
    let has_commitment = (0..1000).any(|_| {
        std::thread::sleep(Duration::from_millis(20));
        cluster
            .chain()
            .node(async |node| node.mempool_info().await)
            .is_ok_and(|mempool| mempool.transactions > 0)
    });
    ensure!(has_commitment, "the router has not broadcast its adopted channel's commitment");
    takeovers::expect_no_close(&network)?;

    // The files are now an old backup, with commitments that are revoked.
    network.router = None;
    let again = Guard::move_in(&cluster.node()?, &*files).err();
    ensure!(matches!(again, Some(StartError::Moved)), "moving in again ended with {again:?}");
    let from_files = Guard::connect(&cluster.node()?, files).err();
    ensure!(
        matches!(from_files, Some(StartError::Moved)),
        "starting from the files ended with {from_files:?}"
    );
    println!(
        "A stock node moved in. Its {CHANNELS} channels went on under its own keys, and {CHANNELS} new ones are guarded."
    );
    Ok(())
}
