//! A tired operator moves a node's store: after a trial start, beside the running node, and with the move cut short.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::tcp::node;
use lightning::{
    io,
    util::persist::{KVStoreSync, MigratableKVStore},
};
use lightning_persister::fs_store::FilesystemStore;
use quorumwatch_ldk::{Guard, StartError};
use wire::Member;

use crate::{messages::Storage, network::Network, takeovers::WINDOW};

const CHANNELS: usize = 4;

/// Fails from some list or write on. A move does one of those between any two of its writes to the cluster.
struct CutShort {
    files: FilesystemStore,
    steps_left: AtomicUsize,
}

impl CutShort {
    fn step(&self) -> io::Result<()> {
        let left =
            self.steps_left.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1));
        left.map(drop).map_err(|_| io::ErrorKind::Interrupted.into())
    }
}

impl KVStoreSync for CutShort {
    fn read(&self, primary: &str, secondary: &str, key: &str) -> io::Result<Vec<u8>> {
        self.files.read(primary, secondary, key)
    }

    fn write(&self, primary: &str, secondary: &str, key: &str, value: Vec<u8>) -> io::Result<()> {
        self.step().and_then(|()| self.files.write(primary, secondary, key, value))
    }

    fn remove(&self, primary: &str, secondary: &str, key: &str, lazy: bool) -> io::Result<()> {
        self.files.remove(primary, secondary, key, lazy)
    }

    fn list(&self, primary: &str, secondary: &str) -> io::Result<Vec<String>> {
        self.files.list(primary, secondary)
    }
}

impl MigratableKVStore for CutShort {
    fn list_all_keys(&self) -> io::Result<Vec<(String, String, String)>> {
        self.step().and_then(|()| self.files.list_all_keys())
    }
}

fn start_stock(cluster: &Arc<Cluster>, folder: &Path, verbose: bool) -> Result<Network> {
    let mut network = Network::start(cluster, Storage::Files(folder.to_owned()), 2, verbose)?;
    network.open(CHANNELS)?;
    network.route(WINDOW, WINDOW)?;
    Ok(network)
}

fn go_on_in_cluster(network: &mut Network) -> Result<()> {
    network.storage = Storage::Cluster(network.cluster.bundle(Member::Node));
    network.start_router()?;
    network.await_routing()?;
    network.route(WINDOW, WINDOW)?;
    network.settle()
}

pub fn cut_short(cluster: &Arc<Cluster>, scratch: &Path, verbose: bool) -> Result<()> {
    let (folder, config) = (scratch.join("router"), cluster.node()?);
    let mut trial = Network::start(cluster, Storage::Cluster(cluster.bundle(Member::Node)), 0, verbose)?;
    // It saves its manager within this.
    std::thread::sleep(std::time::Duration::from_millis(500));
    trial.router = None;

    let mut network = start_stock(cluster, &folder, verbose)?;
    network.settle()?;
    network.stop_router()?;
    // The first two steps come before the move has connected.
    for steps in 2.. {
        let source = CutShort { files: FilesystemStore::new(folder.clone()), steps_left: steps.into() };
        match Guard::move_in(&config, &source) {
            Ok(_) => break,
            Err(StartError::Store(_)) => {}
            Err(other) => return Err(other).context("moving after a trial start"),
        }
        let opened = Guard::open(&config, Arc::new(node::keys_of(b'R'))).err();
        ensure!(
            matches!(opened, Some(StartError::MoveUnfinished)),
            "a start after {steps} steps of a move ended with {opened:?}"
        );
    }
    go_on_in_cluster(&mut network)?;
    println!("After a trial start, a move was cut short at each step. No node opened until it had finished.");
    Ok(())
}

pub fn beside_the_old_node(cluster: &Arc<Cluster>, scratch: &Path, verbose: bool) -> Result<()> {
    let (folder, config) = (scratch.join("router"), cluster.node()?);
    let mut network = start_stock(cluster, &folder, verbose)?;
    let files = FilesystemStore::new(folder);
    let refusal = std::thread::scope(|scope| {
        let moving = scope.spawn(|| Guard::move_in(&config, &files));
        network.pay_until(WINDOW, |_| moving.is_finished())?;
        anyhow::Ok(moving.join().ok().context("the move panicked")?.err())
    })?;
    ensure!(matches!(refusal, Some(StartError::StillRunning)), "moving a busy node ended with {refusal:?}");
    network.route(WINDOW, WINDOW)?;
    network.settle()?;

    // The node writes its manager once more after the last payment.
    let mut moved = Guard::move_in(&config, &files);
    if matches!(moved, Err(StartError::StillRunning)) {
        moved = Guard::move_in(&config, &files);
    }
    moved?;
    println!("Paying through an idle node whose store has moved, which must stop it:");
    let old = network.router.take().context("the router is off")?;
    let paid = network.account.waits.len();
    network
        .pay_until(1, |network| network.heard[&old.life()].is_gone || network.account.waits.len() > paid)?;
    ensure!(
        network.account.waits.len() == paid,
        "the old node has revoked a commitment that the move copied"
    );
    go_on_in_cluster(&mut network)?;
    println!(
        "A move beside a busy node was refused. Beside an idle one it stopped that, and no channel closed."
    );
    Ok(())
}
