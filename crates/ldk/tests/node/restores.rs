//! A node that starts or runs on whole images of the machines, and what is left of it when the real disks return.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    by_hand, closes,
    disk::Image,
    old_cluster::{self, is_proven_behind},
    payments::Path,
    scene::{self, Guarded},
    signing::Store,
};
use lightning::{ln::channelmanager::PaymentId, util::persist::KVStoreSync};
use open_bug::expect_failure;
use quorumwatch_ldk::ClusterStore;

use crate::{
    adopted_backups::{adopt, signs_the_close_within},
    images::{hear_an_adopted_proof, is_told_to_stop},
};

fn store_of_b(world: &Guarded) -> Result<ClusterStore> {
    world.b().store.clone().context("B has its own store")
}

fn guarded(cluster: &Arc<Cluster>, store: Store) -> Result<(Guarded, Path)> {
    let mut world: Guarded = scene::start(cluster, store)?;
    let path = world.open_path()?;
    Ok((world, path))
}

/// The images lack B's payments to C, and one write. B starts on them, with no peer.
fn start_on_images((mut world, path): (Guarded, Path)) -> Result<(Guarded, Path)> {
    world.save_b()?;
    old_cluster::back_up(&world)?;
    (0..5).try_for_each(|_| world.pay_c(&path.bc, 5_000))?;
    store_of_b(&world)?.write("app", "", "invoice", vec![1])?;
    world.crash_b();
    old_cluster::swap_in_images(&mut world)?;
    old_cluster::await_readiness(&mut world)?;
    world.start_b(Image::new())?;
    Ok((world, path))
}

/// LDK closes a channel as it does at its start, for an HTLC that is overdue in the backup.
pub fn a_node_that_has_read_an_image_stops_and_closes_nothing_on_the_real_disks(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = start_on_images(guarded(cluster, Store::Cluster)?)?;
    let greeting = by_hand::rehearse(&world.c, world.b())?;
    world.b().handler.handle_channel_reestablish(world.c.id(), &greeting);
    world.run_until("the alarm", |world| world.has_alarm("is proven to be behind"))?;
    world.run_until("the proof", is_proven_behind)?;
    closes::force_close(world.b(), &path.bc)?;
    world.b.as_mut().context("B is off")?.notices.clear();
    old_cluster::bring_real_disks_back(&mut world)?;
    world.run_until("B to stop", is_told_to_stop)?;
    ensure!(store_of_b(&world)?.write("app", "", "later", vec![2]).is_err(), "B writes on top of the image");
    world.run_for(Duration::from_secs(2))?;
    ensure!(!world.record(&path.bc)?.is_closing(), "B has closed a healthy channel");
    let image = world.crash_b();
    world.start_b(image.clone())?;
    ensure!(store_of_b(&world)?.read("app", "", "invoice").is_ok(), "B has lost a confirmed write");
    world.connect_b()?;
    world.pay_c(&path.bc, 5_000)
}

pub fn a_current_node_starts_again_after_a_rollback_under_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = guarded(cluster, Store::Own)?;
    old_cluster::back_up(&world)?;
    world.pay_c(&path.bc, 5_000)?;
    old_cluster::swap_in_images(&mut world)?;
    world.run_until("the alarm", |world| world.has_alarm("is proven to be behind"))?;
    world.run_until("the proof", is_proven_behind)?;
    old_cluster::bring_real_disks_back(&mut world)?;
    world.run_until("B to stop", is_told_to_stop)?;
    let image = world.crash_b();
    world.start_b(image.clone())?;
    world.connect_b()?;
    world.pay_c(&path.bc, 5_000)
}

pub fn a_node_that_has_run_on_images_signs_no_old_commitment_on_the_real_disks(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = start_on_images(adopt(cluster)?)?;
    store_of_b(&world)?.write("app", "", "started", vec![1])?;
    world.crash_b();
    old_cluster::bring_real_disks_back(&mut world)?;
    let goes_on = world.try_start_b(Image::new())?;
    ensure!(!goes_on || store_of_b(&world)?.read("app", "", "invoice").is_ok(), "B goes on from the image");
    let outcome = if goes_on { "whole" } else { "forked" };
    expect_failure!("ldk-start-on-backups-outranks-newer-store", outcome, right: "whole", today: "forked");
    world.recover_b(Image::new())?;
    ensure!(world.b().channel(path.bc.id).is_err(), "the recovery has resumed the image's manager");
    world.save_b()?;
    world.replace_b()
}

pub fn an_adopted_channel_waits_for_its_peers_proof(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = start_on_images(adopt(cluster)?)?;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(
        !signs_the_close_within(&mut world, &path.bc, Duration::from_secs(4))?,
        "B has signed a revoked commitment"
    );
    world.b().handler.handle_channel_reestablish(world.c.id(), &by_hand::rehearse(&world.c, world.b())?);
    world.run_until("B to stop", is_told_to_stop)?;
    ensure!(
        world.b().signing.may_have_been_paid(PaymentId([1; 32]), None),
        "an old node vouches for a failure"
    );
    world.crash_b();
    ensure!(!world.try_start_b(Image::new())?, "B runs on a store that is proven to be old");
    Ok(())
}

pub fn a_channel_that_the_images_lack_stops_them(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _) = guarded(cluster, Store::Own)?;
    old_cluster::back_up(&world)?;
    let new = world.open_path()?;
    world.pay_c(&new.bc, 5_000)?;
    let image = world.crash_b();
    old_cluster::swap_in_images(&mut world)?;
    old_cluster::await_readiness(&mut world)?;
    ensure!(world.start_b(image).is_err(), "B has started on a cluster that is behind");
    world.run_until("the proof", is_proven_behind)
}

/// No channel has moved, so no proof exists.
pub fn a_rollback_under_a_node_takes_nothing_from_its_store(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _) = guarded(cluster, Store::Cluster)?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    store_of_b(&world)?.write("app", "", "invoice", vec![1])?;
    old_cluster::swap_in_images(&mut world)?;
    store_of_b(&world)?.write("app", "", "later", vec![2])?;
    let is_whole = world.replace_b().is_ok() && store_of_b(&world)?.read("app", "", "invoice").is_ok();
    let outcome = if is_whole { "whole" } else { "broken" };
    expect_failure!("ldk-store-broken-by-restore", outcome, right: "whole", today: "broken");
    Ok(())
}

/// The guarded channel's peer stays away.
pub fn an_adopted_proof_alone_stops_the_images(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, id) = hear_an_adopted_proof(cluster, true)?;
    let mut is_frozen = false;
    world.run_until("a freeze, or a stop", |world| {
        is_frozen = cluster.observer().close(id, 6).wait().is_ok();
        is_frozen || is_proven_behind(world)
    })?;
    let outcome = if is_frozen { "frozen" } else { "stopped" };
    expect_failure!("ldk-adopted-proof-alone-stops-no-cluster", outcome, right: "stopped", today: "frozen");
    Ok(())
}

pub fn the_real_disks_end_the_doubt_of_an_adopted_proof(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, guarded, _) = hear_an_adopted_proof(cluster, true)?;
    world.crash_b();
    old_cluster::bring_real_disks_back(&mut world)?;
    world.recover_b(Image::new())?;
    ensure!(world.record(&guarded)?.is_closing(), "the recovery has left a channel open");
    Ok(())
}
