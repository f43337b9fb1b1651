//! A peer's proof that B and its cluster have lost state.

use std::{
    panic::{self, AssertUnwindSafe},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use lab::Cluster;
use lightning::ln::msgs::ChannelMessageHandler;
use trace::Op;

use crate::{
    by_hand, closes, old_cluster,
    payments::Hop,
    scene::{self, Guarded},
    signing::Store,
    world::PATIENCE,
};

fn knows_of_loss(world: &Guarded, hop: &Hop) -> Result<bool> {
    Ok(world.record(hop)?.is_outdated())
}

pub fn a_proof_for_a_channel_that_ldk_has_closed_reaches_the_cluster(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = old_cluster::go_back(&mut world)?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    closes::force_close(world.b(), &path.bc)?;
    world.save_b()?;
    world.replace_b()?;
    assert!(world.b().channel(path.bc.id).is_err() && !knows_of_loss(&world, &path.bc)?);

    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    let handler = b.signing.channel_handler(b.manager.clone());
    // A peer that is hung up on greets again.
    let started = Instant::now();
    while !knows_of_loss(&world, &path.bc)? {
        ensure!(started.elapsed() < PATIENCE, "the cluster does not know that its commitment is revoked");
        handler.handle_channel_reestablish(world.c.id(), &greeting);
    }
    Ok(())
}

pub fn a_proof_reaches_the_cluster_without_the_handler(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = old_cluster::go_back(&mut world)?;
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    by_hand::greet(b, &world.c)?;
    let greet = || b.manager.handle_channel_reestablish(world.c.id(), &greeting);
    // LDK panics by design.
    drop(panic::catch_unwind(AssertUnwindSafe(greet)));
    let is_known = knows_of_loss(&world, &path.bc)?;
    open_bug::expect_failure("ldk-panics-without-handler", || assert!(is_known, "the cluster has no proof"));
    Ok(())
}

pub fn ldks_close_waits_for_a_proof_after_all_five_were_down(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = old_cluster::go_back(&mut world)?;
    closes::force_close(world.b(), &path.bc)?;
    world.run_for(Duration::from_secs(3))?;
    ensure!(!world.record(&path.bc)?.is_closing(), "B has ordered the close of a revoked commitment");
    Ok(())
}
