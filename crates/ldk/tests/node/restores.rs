//! A node that starts or runs on whole images of the machines, and what is left of it when the real disks return.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use client::{Error, Refusal};
use lab::Cluster;
use ldk_rig::{
    by_hand, closes,
    disk::Image,
    old_cluster::{self, is_proven_behind},
    payments::{self, Path},
    scene::{self, Guarded},
};
use lightning::{ln::channelmanager::PaymentId, util::persist::KVStoreSync};
use quorumwatch_ldk::StartError;
use trace::Op;

use crate::{
    adopted_backups::{adopt, signs_the_close_within},
    images::{hear_an_adopted_proof, is_told_to_stop},
};

fn guarded(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    Ok((world, path))
}

/// The images lack B's payments to C, and one write. B starts on them, with no peer.
fn start_on_images((mut world, path): (Guarded, Path)) -> Result<(Guarded, Path)> {
    world.save_b()?;
    old_cluster::back_up(&world)?;
    (0..5).try_for_each(|_| world.pay_c(&path.bc, 5_000))?;
    world.store_of_b().write("app", "", "invoice", vec![1])?;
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
    let (mut world, path) = start_on_images(guarded(cluster)?)?;
    let (id, greeting) = (world.cluster_id(&path.bc)?, by_hand::rehearse(&world.c, world.b())?);
    world.b().handler.handle_channel_reestablish(world.c.id(), &greeting);
    world.run_until("the alarm", |world| world.has_alarm("is proven to be behind"))?;
    world.run_until("the proof", is_proven_behind)?;
    world.run_until("B to stop", is_told_to_stop)?;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(world.store_of_b().write("app", "", "later", vec![2]).is_err(), "B writes on top of the image");
    ensure!(!old_cluster::bring_real_disks_back(&mut world)?, "the real disks serve without B's epoch");
    old_cluster::expect_refusal(&mut world, &[id])?;
    ensure!(!world.is_spent(&path.bc)?, "B has closed a healthy channel");
    Ok(())
}

pub fn a_current_node_signs_nothing_after_a_rollback_under_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = guarded(cluster)?;
    old_cluster::back_up(&world)?;
    world.pay_c(&path.bc, 5_000)?;
    let id = world.cluster_id(&path.bc)?;
    old_cluster::swap_in_images(&mut world)?;
    world.run_until("the alarm", |world| world.has_alarm("is proven to be behind"))?;
    world.run_until("the proof", is_proven_behind)?;
    world.run_until("B to stop", is_told_to_stop)?;
    ensure!(world.store_of_b().write("app", "", "later", vec![2]).is_err(), "B writes on top of the image");
    old_cluster::expect_refusal(&mut world, &[id])?;
    old_cluster::bring_real_disks_back_unmarked(&mut world)?;
    let image = world.crash_b();
    world.start_b(image.clone())?;
    world.connect_b()?;
    world.pay_c(&path.bc, 5_000)
}

pub fn a_node_that_has_run_on_images_signs_no_old_commitment_on_the_real_disks(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = start_on_images(adopt(cluster)?)?;
    world.store_of_b().write("app", "", "started", vec![1])?;
    world.crash_b();
    ensure!(
        !old_cluster::bring_real_disks_back(&mut world)?,
        "the real disks serve without a confirmed write"
    );
    ensure!(world.start_b(Image::new()).is_err(), "B goes on from one history");
    old_cluster::expect_refusal(&mut world, &[])?;
    ensure!(!world.is_spent(&path.bc)?, "the channel is closed");
    Ok(())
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
    let (mut world, _) = guarded(cluster)?;
    old_cluster::back_up(&world)?;
    let new = world.open_path()?;
    world.pay_c(&new.bc, 5_000)?;
    let image = world.back_up_and_crash_b()?;
    old_cluster::swap_in_images(&mut world)?;
    old_cluster::await_readiness(&mut world)?;
    ensure!(world.start_b(image).is_err(), "B has started on a cluster that is behind");
    world.run_until("the proof", is_proven_behind)
}

/// No channel has moved, so no proof exists.
pub fn a_rollback_under_a_node_takes_nothing_from_its_store(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _) = guarded(cluster)?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    world.store_of_b().write("app", "", "invoice", vec![1])?;
    old_cluster::swap_in_images(&mut world)?;
    world.store_of_b().write("app", "", "later", vec![2])?;
    world.replace_b()?;
    expect_keys(&world, &["invoice", "later"])
}

pub fn rolling_reboots_have_the_node_fetch_no_large_value(cluster: &Arc<Cluster>) -> Result<()> {
    const BYTES: usize = 1 << 20;
    let mut world: Guarded = scene::start(cluster)?;
    let store = world.store_of_b();
    store.write("app", "", "large", rand::random_iter().take(BYTES).collect())?;
    for replica in 0..3 {
        [Op::PowerOff { replica }, Op::Start { replica }].iter().try_for_each(|op| cluster.apply(op))?;
        old_cluster::await_readiness(&mut world)?;
    }
    store.write("app", "", "later", vec![1])?;
    ensure!(store.reread_bytes() < BYTES, "B has read its whole store again");
    Ok(())
}

fn expect_keys(world: &Guarded, keys: &[&str]) -> Result<()> {
    let store = world.store_of_b();
    keys.iter().try_for_each(|key| store.read("app", "", key).map(drop).context(format!("B has lost {key}")))
}

/// Enough for a snapshot, after which the ids of all earlier pages are used again.
fn write_much(world: &Guarded) -> Result<()> {
    let store = world.store_of_b();
    for _ in 0..160 {
        store.write("app", "", "noise", rand::random_iter().take(30_000).collect())?;
    }
    Ok(store.write("app", "", "large", rand::random_iter().take(200_000).collect())?)
}

pub fn an_idle_node_puts_its_store_back_and_the_real_disks_may_return(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    world.pay_c(&path.bc, 5_000)?;
    write_much(&world)?;
    old_cluster::swap_in_images(&mut world)?;
    world.run_until("the alarm", |world| world.has_alarm("puts its store back"))?;
    world.pay_c(&path.bc, 5_000)?;
    world.store_of_b().write("app", "", "later", vec![2])?;
    old_cluster::mix_real_disks_in(&mut world)?;
    world.save_b()?;
    world.replace_b()?;
    expect_keys(&world, &["large", "later"])?;
    world.connect_b()?;
    world.pay_c(&path.bc, 5_000)
}

/// A's channel is the same in both, so A proves nothing.
fn run_long_on_images(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let (mut world, path) = start_on_images(adopt(cluster)?)?;
    world.connect_a()?;
    world.run_until("A's channel", |world| world.a.channel(path.ab.id).is_ok_and(|end| end.is_usable))?;
    let payment = payments::send_to_b(&world, &path.ab, 50_000)?;
    world.run_until("A's payment", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.has_ended(&payment)
    })?;
    write_much(&world)?;
    Ok((world, path))
}

/// The refusal changes nothing, and the recovery signs no commitment, since either history's may be revoked.
fn refuse_and_recover(world: &mut Guarded, path: &Path) -> Result<()> {
    world.crash_b();
    old_cluster::mix_real_disks_in(world)?;
    let before = scene::read_values(&world.cluster)?.1;
    let error = world.start_b(Image::new()).err().context("B goes on from one history")?;
    ensure!(error.to_string().contains("two histories"), "the start ended with {error}");
    ensure!(scene::read_values(&world.cluster)?.1 == before, "the refused start has written");
    world.recover_b(Image::new())?;
    for _ in 0..2 {
        ensure!(world.b().manager.list_channels().is_empty(), "B has resumed a manager");
        ensure!(
            !signs_the_close_within(world, &path.bc, Duration::from_secs(2))?,
            "B has signed a commitment"
        );
        world.save_b()?;
        world.replace_b()?;
    }
    Ok(())
}

/// Each history has moved one adopted channel.
pub fn a_short_run_on_images_hides_no_fork(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = run_long_on_images(cluster)?;
    world.save_b()?;
    refuse_and_recover(&mut world, &path)
}

pub fn a_long_run_on_images_hides_no_fork(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = run_long_on_images(cluster)?;
    let store = world.store_of_b();
    (0..512).try_for_each(|_| store.write("app", "", "noise", Vec::new()))?;
    write_much(&world)?;
    refuse_and_recover(&mut world, &path)
}

/// B takes a payment and writes much, and the machines boot a second time.
pub fn images_that_have_served_keep_their_history_and_the_real_disks_refuse(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = run_long_on_images(cluster)?;
    world.crash_b();
    old_cluster::black_out(&mut world)?;
    world.start_b(Image::new())?;
    world.store_of_b().write("app", "", "later", vec![2])?;
    world.crash_b();
    let before = scene::read_values(cluster)?.1;
    ensure!(!old_cluster::bring_real_disks_back(&mut world)?, "the real disks serve");
    ensure!(world.recover_b(Image::new()).is_err(), "B has written on the real disks");
    old_cluster::expect_refusal(&mut world, &[])?;

    ensure!(old_cluster::bring_real_disks_back(&mut world)?, "the images refuse too");
    ensure!(scene::read_values(cluster)?.1 == before, "the images' history has changed");
    world.start_b(Image::new())?;
    expect_keys(&world, &["large", "later"])?;
    ensure!(!world.is_spent(&path.bc)?, "the channel is closed");
    Ok(())
}

pub fn a_node_on_images_stops_when_the_real_disks_return_under_it(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = run_long_on_images(cluster)?.0;
    old_cluster::mix_real_disks_in(&mut world)?;
    world.run_until("B to stop", is_told_to_stop)
}

/// The guarded channel's peer stays away.
pub fn an_adopted_proof_alone_stops_the_images(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, guarded, id) = hear_an_adopted_proof(cluster, true)?;
    world.crash_b();
    old_cluster::black_out(&mut world)?;
    let mut close = Err(Error::Unknown);
    world.run_until("a freeze, or a stop", |_| {
        close = cluster.observer().close(id, 6).wait();
        matches!(close, Ok(_) | Err(Error::Refused(Refusal::ClusterBehind)))
    })?;
    ensure!(close.is_err() && !world.record(&guarded)?.is_closing(), "a revoked commitment is frozen");
    // Nothing is locked for good.
    scene::publish_the_close_of_c(&mut world, &guarded)?;
    world.mine(1)?;
    world.run_until("the wait for a proof, and the freeze", |world| {
        world.record(&guarded).is_ok_and(|record| record.frozen().is_some())
    })?;
    world.recover_b(Image::new())
}

/// A fork of the store shows that some real disk has come, and not that the channel's record is from it.
pub fn a_real_disk_among_the_images_ends_no_doubt(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, guarded, _) = hear_an_adopted_proof(cluster, true)?;
    world.crash_b();
    old_cluster::mix_real_disks_in(&mut world)?;
    let error = world.recover_b(Image::new()).err().and_then(|error| error.downcast().ok());
    ensure!(matches!(error, Some(StartError::ClusterInDoubt(_))), "the recovery ended with {error:?}");
    ensure!(!world.record(&guarded)?.is_closing(), "the recovery has frozen a channel in doubt");
    scene::publish_the_close_of_c(&mut world, &guarded)?;
    world.mine(1)?;
    world.run_until("the freeze", |world| {
        world.record(&guarded).is_ok_and(|record| record.frozen().is_some())
    })?;
    world.recover_b(Image::new())
}

pub fn removals_free_room_after_a_blackout(cluster: &Arc<Cluster>) -> Result<()> {
    const QUOTA: usize = 16 << 20;
    let mut world: Guarded = scene::start(cluster)?;
    let noise = || rand::random_iter().take(QUOTA / 5).collect::<Vec<u8>>();
    (0..4).try_for_each(|key| {
        world.store_of_b().write("app", "", &format!("old{key}"), noise()).context("a write")
    })?;
    world.crash_b();
    old_cluster::black_out(&mut world)?;
    world.start_b(Image::new())?;
    let store = world.store_of_b();
    store.set_quota(QUOTA as u64);
    (0..4).try_for_each(|key| store.remove("app", "", &format!("old{key}"), false))?;
    for key in 0..4 {
        store.write("app", "", &format!("new{key}"), noise())?;
    }
    world.crash_b();
    let held_bytes: usize = scene::read_values(cluster)?.1.values().map(|bytes| bytes.len()).sum();
    ensure!(held_bytes < QUOTA, "the cluster holds {held_bytes} bytes, which that quota would have refused");
    Ok(())
}
