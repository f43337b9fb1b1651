//! One party pays itself in over a guarded channel and out over an adopted one. It takes the payment on chain, where
//! the cluster does not watch, and stays away from the guarded channel in the hope of a refund.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use lightning_persister::fs_store::FilesystemStore;
use quorumwatch_ldk::Guard;
use wire::Member;

use crate::{
    messages::{Command, Storage},
    network::Network,
};

/// Far fewer than the HTLCs have to run, so the node need not stay up until the guarded channel closes.
const MOST_BLOCKS: u32 = 30;
const BLOCK_GAP: Duration = Duration::from_secs(1);

pub fn check(cluster: &Arc<Cluster>, scratch: &Path, verbose: bool) -> Result<()> {
    let folder = scratch.join("router");
    let mut network = Network::start(cluster, Storage::Files(folder.clone()), 2, verbose)?;
    network.open(2)?;
    let adopted = network.short_ids();
    network.stop_router()?;
    Guard::move_in(&cluster.node()?, &FilesystemStore::new(folder))?;
    network.storage = Storage::Cluster(cluster.bundle(Member::Node));
    network.start_router()?;
    network.await_routing()?;
    // LDK forwards over any of its channels with the next peer, whichever the onion names.
    network.open_each(&[1, 0])?;
    let guarded = network.short_ids()[0].iter().copied().find(|id| !adopted[0].contains(id));

    network.closes = Some(Vec::new());
    network.pay_and_vanish([guarded.context("the payer has no new channel")?, adopted[1][0]])?;
    network.router().tell(&Command::Close { is_adopted: true, is_forced: true })?;
    network.run_until("both ends to close", |network| network.closes.iter().flatten().count() == 2)?;
    network.tell_peers(&Command::ClaimHeld)?;

    let mut blocks = 0;
    while !holds_a_preimage(cluster)? {
        ensure!(blocks < MOST_BLOCKS, "the cluster never got the preimage that the payee showed on chain");
        std::thread::sleep(BLOCK_GAP);
        cluster.chain().mine(1)?;
        blocks += 1;
    }
    ensure!(blocks > 0, "the preimage did not come from the chain");
    println!(
        "A payee claimed on an adopted channel's commitment, and the cluster had the preimage {blocks} blocks after the close."
    );
    Ok(())
}

fn holds_a_preimage(cluster: &Cluster) -> Result<bool> {
    for channel in pollster::block_on(cluster.observer().list_all())? {
        if cluster.observer().read(channel.id).wait()?.preimages().next().is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
