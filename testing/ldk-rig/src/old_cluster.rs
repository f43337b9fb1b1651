//! Every machine is rolled back to a whole image, and none of them can tell.

use std::{
    fs,
    path::{self, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use client::{Decision, Error, Refusal, Status};
use quorumwatch_ldk::{Guard, Notice, StartError};
use trace::Op;

use crate::{
    by_hand, chain, closes,
    disk::Image,
    payments::{Hop, Path},
    twins,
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

/// The replicas are off afterwards, and their real disks are kept. No mark has landed since the images, so nothing can
/// tell, unless this is [a twin](crate::twins).
pub fn restore_images(world: &mut World<Guard>) -> Result<()> {
    world.books.expects_closes = true;
    twins::take_over(world)?;
    power_off_and_restore(world)?;
    world.cluster.restore_marks()?;
    keep_real_disks_at_hand(world)
}

fn folders(world: &World<Guard>) -> [PathBuf; 3] {
    ["snapshots", "images", "real"].map(|name| world.cluster.bundle(wire::Member::Node).with_file_name(name))
}

pub(crate) fn power_off_and_restore(world: &World<Guard>) -> Result<()> {
    let [snapshots, images, real] = folders(world);
    on_all(world, |replica| Op::PowerOff { replica })?;
    fs::rename(&snapshots, &images)?;
    back_up(world)?;
    fs::rename(&snapshots, &real)?;
    fs::rename(&images, &snapshots)?;
    on_all(world, |replica| Op::Restore { replica })
}

/// The next restore is of those.
pub(crate) fn keep_real_disks_at_hand(world: &World<Guard>) -> Result<()> {
    let [snapshots, _, real] = folders(world);
    fs::remove_dir_all(&snapshots)?;
    Ok(fs::rename(real, snapshots)?)
}

pub fn swap_in_images(world: &mut World<Guard>) -> Result<()> {
    restore_images(world)?;
    on_all(world, |replica| Op::Start { replica })
}

/// All five at once, and the operator attests them. Returns false if they refuse, because the images have voted.
/// A second call brings the images back as they were left.
pub fn bring_real_disks_back(world: &mut World<Guard>) -> Result<bool> {
    if lab::is_ready(world.cluster.observer()) {
        world.cluster.await_marks()?;
    }
    power_off_and_restore(world)?;
    keep_real_disks_at_hand(world)?;
    start_and_attest(world)
}

/// The same, but no mark of the images has landed, so the real disks serve whatever happened there.
pub fn bring_real_disks_back_unmarked(world: &mut World<Guard>) -> Result<()> {
    power_off_and_restore(world)?;
    world.cluster.restore_marks()?;
    keep_real_disks_at_hand(world)?;
    ensure!(start_and_attest(world)?, "the real disks refuse");
    Ok(())
}

fn start_and_attest(world: &mut World<Guard>) -> Result<bool> {
    on_all(world, |replica| Op::Start { replica })?;
    let mut exposed = 0;
    world.run_until("the real disks to serve or refuse", |world| {
        let (observer, statuses) = (world.cluster.observer(), statuses(world));
        exposed = statuses.iter().filter(|status| status.recovery.marks.is_exposed).count();
        for status in statuses.iter().filter(|status| status.recovery.awaits_attest) {
            status
                .recovery
                .run
                .into_iter()
                .for_each(|run| drop(observer.decide(status.replica, Decision::Attest { run }).wait()));
        }
        exposed >= 3 || lab::is_ready(observer)
    })?;
    Ok(exposed < 3)
}

/// Stops the replicas, and does what `quorumwatch export-values` does with their stores.
pub fn export_values(world: &World<Guard>, folder: &path::Path) -> Result<()> {
    on_all(world, |replica| Op::Kill { replica })?;
    let identity = world.cluster.node()?.identity;
    let node = identity.member.node().context("B has no node's bundle")?;
    let mut export = store::Export::begin(folder, store::Owner::cluster_of(identity.cluster.0), node)?;
    for replica in 0..5 {
        export.add(&world.cluster.bundle(wire::Member::Replica(replica)).join("data"))?;
    }
    Ok(export.finish().map(drop)?)
}

/// Of those that answer.
pub fn statuses(world: &World<Guard>) -> Vec<Status> {
    pollster::block_on(world.cluster.observer().status()).into_iter().flatten().collect()
}

/// No replica serves, and none publishes a commitment, whatever the operator orders.
pub fn expect_refusal(world: &mut World<Guard>, channels: &[client::ChannelId]) -> Result<()> {
    let chain = world.cluster.clone();
    let pooled = || chain.chain().node(async |node| node.mempool_info().await).map(|it| it.transactions);
    let before = pooled()?;
    for id in channels {
        ensure!(world.cluster.observer().close(*id, 6).wait().is_err(), "the cluster has frozen a channel");
    }
    world.run_for(TO_SAVE * 4)?;
    ensure!(!lab::is_ready(world.cluster.observer()), "a replica serves");
    ensure!(pooled()? <= before, "something was published");
    Ok(())
}

/// One at a time beside images that serve, and the operator wrongly overrules each. Their values then merge.
pub fn mix_real_disks_in(world: &mut World<Guard>) -> Result<()> {
    for replica in 0..5 {
        [Op::PowerOff { replica }, Op::Restore { replica }, Op::Start { replica }]
            .iter()
            .try_for_each(|op| world.cluster.apply(op))?;
        world.run_until("the real disk to copy", |world| {
            let statuses = statuses(world);
            let contests = |status: &&Status| status.recovery.contested.contains(&status.replica);
            for status in statuses.iter().filter(contests) {
                let word = status.recovery.run.map(|run| Decision::Dismiss { run });
                drop(word.map(|word| world.cluster.observer().decide(status.replica, word).wait()));
            }
            let has_copied = |status: &&Status| {
                status.trust == client::Trust::Trusted && status.lag_ms.is_some_and(|lag| lag <= 1000)
            };
            statuses.iter().filter(has_copied).count() == 5
        })?;
        await_readiness(world)?;
    }
    Ok(())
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
    swap_in_images(world)?;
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
