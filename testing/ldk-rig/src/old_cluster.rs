//! Every machine is rolled back to a whole image, and none of them can tell.

use std::{fs, time::Duration};

use anyhow::{Result, ensure};
use client::{Error, Refusal};
use quorumwatch_ldk::{Guard, Notice, StartError};
use trace::Op;

use crate::{
    by_hand, chain, closes,
    disk::Image,
    payments::{Hop, Path},
    world::World,
};

const TO_SAVE: Duration = Duration::from_millis(500);

pub fn on_all(world: &World<Guard>, fault: impl Fn(u8) -> Op) -> Result<()> {
    (0..5).try_for_each(|replica| world.cluster.apply(&fault(replica)))
}

pub fn back_up(world: &World<Guard>) -> Result<()> {
    on_all(world, |replica| Op::Snapshot { replica, store_only: false })
}

/// No disk loses anything.
pub fn black_out(world: &mut World<Guard>) -> Result<()> {
    on_all(world, |replica| Op::PowerOff { replica })?;
    on_all(world, |replica| Op::Start { replica })?;
    await_readiness(world)
}

/// The replicas are off afterwards. No mark has landed since the images, so nothing can tell.
pub fn restore_images(world: &mut World<Guard>) -> Result<()> {
    world.books.expects_closes = true;
    on_all(world, |replica| Op::PowerOff { replica })?;
    on_all(world, |replica| Op::Restore { replica })?;
    world.cluster.restore_marks()
}

/// Runs the replicas on the images, and keeps their real disks for [`bring_real_disks_back`].
pub fn swap_in_images(world: &mut World<Guard>) -> Result<()> {
    let at = |name| world.cluster.bundle(wire::Member::Node).with_file_name(name);
    let [snapshots, images, real] = ["snapshots", "images", "real"].map(at);
    fs::rename(&snapshots, &images)?;
    back_up(world)?;
    fs::rename(&snapshots, &real)?;
    fs::rename(&images, &snapshots)?;
    restore_images(world)?;
    fs::rename(&snapshots, &images)?;
    fs::rename(&real, &snapshots)?;
    on_all(world, |replica| Op::Start { replica })
}

/// One at a time, as the runbook says.
pub fn bring_real_disks_back(world: &mut World<Guard>) -> Result<()> {
    let is_serving = !is_proven_behind(world);
    for replica in 0..5 {
        [Op::PowerOff { replica }, Op::Restore { replica }, Op::Start { replica }]
            .iter()
            .try_for_each(|op| world.cluster.apply(op))?;
        world.run_until("the real disk to copy", |world| {
            let statuses = pollster::block_on(world.cluster.observer().status());
            statuses
                .iter()
                .all(|status| status.as_ref().and_then(|it| it.lag_ms).is_some_and(|lag| lag <= 1000))
        })?;
        // Beside images that serve it counts as lost, and has copied only once it has rejoined.
        if is_serving {
            await_readiness(world)?;
        }
    }
    await_readiness(world)
}

pub fn await_readiness(world: &mut World<Guard>) -> Result<()> {
    world.run_until("the replicas to be ready", |world| lab::is_ready(world.cluster.observer()))
}

/// The cluster forgets B's last two payments. B is off, and this returns a copy of its newest store.
pub fn go_back(world: &mut World<Guard>) -> Result<(Path, Image)> {
    let mut path = world.open_path()?;
    closes::pay(world, &mut path)?;
    world.run_for(TO_SAVE)?;
    back_up(world)?;
    closes::pay(world, &mut path)?;
    closes::pay(world, &mut path)?;
    let image = world.back_up_and_crash_b()?;
    restore_images(world)?;
    on_all(world, |replica| Op::Start { replica })?;
    world.run_until("the replicas to be trusted", |world| {
        let status = |replica| world.cluster.observer().status_of(replica).wait();
        (0..5).all(|replica| status(replica).is_ok()) && world.cluster_id(&path.bc).is_ok()
    })?;
    Ok((path, image))
}

/// Returns the cluster's name for that channel.
pub fn await_trust(world: &mut World<Guard>, hop: &Hop) -> Result<client::ChannelId> {
    let mut id = world.cluster_id(hop);
    world.run_until("the replicas to be trusted", |world| {
        id = world.cluster_id(hop);
        id.is_ok()
    })?;
    id
}

pub fn is_proven_behind(world: &World<Guard>) -> bool {
    let status = |replica| world.cluster.observer().status_of(replica).wait();
    (0..5).all(|replica| status(replica).is_ok_and(|status| status.recovery.behind.is_some()))
}

/// Not even for the operator.
pub fn expect_no_broadcast(world: &mut World<Guard>, id: client::ChannelId, hop: &Hop) -> Result<()> {
    drop(world.cluster.observer().close(id, 6).wait());
    for _ in 0..8 {
        world.run_for(Duration::from_millis(100))?;
        world.mine(1)?;
    }
    ensure!(
        !chain::is_spent(world.cluster.chain(), hop.funding)?,
        "the cluster broadcast a revoked commitment"
    );
    world.run_until("every replica to have the proof", is_proven_behind)
}

pub fn shown_by_the_node(world: &mut World<Guard>) -> Result<()> {
    let (path, image) = go_back(world)?;
    let (id, error) = (world.cluster_id(&path.bc)?, world.start_b(image).err());
    let cause = error.as_ref().and_then(|error| error.downcast_ref());
    ensure!(
        matches!(cause, Some(StartError::Cluster(Error::Refused(Refusal::ClusterBehind)))),
        "the start ended with {error:?}"
    );
    expect_no_broadcast(world, id, &path.bc)?;
    println!("B's newest store showed the cluster to be behind, and the cluster broadcast nothing.");
    Ok(())
}

pub fn shown_by_a_peer(world: &mut World<Guard>) -> Result<()> {
    let (path, _) = go_back(world)?;
    let id = world.cluster_id(&path.bc)?;
    world.start_b(Image::new())?;
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    by_hand::greet(b, &world.c)?;
    b.handler.handle_channel_reestablish(world.c.id(), &greeting);
    let notices = b.signing.process(&*b.manager);
    ensure!(notices.contains(&Notice::Behind { channel: path.bc.id }), "B was told only {notices:?}");
    world.crash_b();
    expect_no_broadcast(world, id, &path.bc)?;
    println!(
        "A peer showed B and its cluster to be behind. B was told to stop, and the cluster broadcast nothing."
    );
    Ok(())
}
