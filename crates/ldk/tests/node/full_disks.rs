//! All five replicas are up, and their disks take no update and no value.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes,
    disk::Image,
    old_cluster,
    payments::{Hop, Path, Payment},
    scene::{self, Guarded},
    signing::Store,
    world::PATIENCE,
};
use lightning::{ln::channel_state::ChannelShutdownState::NotShuttingDown, sign::KeysManager};
use quorumwatch_ldk::Notice;
use rustix::fs::{FallocateFlags, fallocate};
use trace::Op;
use wire::Member;

use crate::adopted_backups::{adopt, signs_the_close_within};

const BUDGET_MIB: u64 = 128;
const FILLER_MIB: u64 = 85;
const OVER_THE_RESERVE_SAT: u64 = 500_000;

fn restart(world: &mut Guarded) -> Result<()> {
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(0..5, |replica| Op::Start { replica })?;
    old_cluster::await_readiness(world)
}

fn on_small_disks(mut world: Guarded) -> Result<Guarded> {
    for file in (0..5).map(|replica| world.cluster.bundle(Member::Replica(replica)).join(wire::CLUSTER_FILE))
    {
        let budget = format!("[[replica]]\ndisk_budget_mib = {BUDGET_MIB}\n");
        fs::write(&file, fs::read_to_string(&file)?.replace("[[replica]]\n", &budget))?;
    }
    restart(&mut world)?;
    Ok(world)
}

fn adopt_on_small_disks(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let (mut world, path) = adopt(cluster)?;
    world.pay_c(&path.bc, 50_000)?;
    let mut world = on_small_disks(world)?;
    world.pay_c(&path.bc, 50_000)?;
    Ok((world, path))
}

/// Returns the files that fill them. B gets no turn meanwhile.
fn fill(world: &mut Guarded) -> Result<Vec<PathBuf>> {
    let (cluster, b) = (world.cluster.clone(), world.b.take());
    let fillers =
        Vec::from_iter((0..5).map(|replica| cluster.bundle(Member::Replica(replica)).join("data/filler")));
    for filler in &fillers {
        fallocate(fs::File::create(filler)?, FallocateFlags::empty(), 0, FILLER_MIB << 20)?;
    }
    world.run_until("full disks", |_| {
        let status = |replica| cluster.observer().status_of(replica).wait();
        (0..5).all(|replica| status(replica).is_ok_and(|status| !status.disk.takes_updates()))
    })?;
    world.b = b;
    Ok(fillers)
}

pub fn an_adopted_channel_is_closed_and_no_successor_resumes_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    let fillers = fill(&mut world)?;
    close_for_good(world, &path, &fillers)
}

/// As for a store of 0.5.0, which has no tokens either.
pub fn so_is_one_whose_node_has_never_had_room(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster, Store::Own)?;
    let path = stock.open_path()?;
    let image = stock.crash_b();
    let mut world = on_small_disks(stock.move_image_in(image)?)?;
    let (writer, values) = scene::read_values(cluster)?;
    for (id, _) in values.iter().filter(|(_, bytes)| !is_page(bytes)) {
        pollster::block_on(client::insist(|| writer.put_value(*id, [].into())))?;
    }
    let fillers = fill(&mut world)?;
    world.start_b(Image::new())?;
    close_for_good(world, &path, &fillers)
}

/// Release 0.5.0 starts on no store that has another value.
fn is_page(bytes: &[u8]) -> bool {
    matches!(bytes, [1 | 2, ..])
}

fn close_for_good(mut world: Guarded, path: &Path, fillers: &[PathBuf]) -> Result<()> {
    world.books.expects_closes = true;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(signs_the_close_within(&mut world, &path.bc, PATIENCE)?, "B withholds its commitment");
    world.crash_b();
    fillers.iter().try_for_each(fs::remove_file)?;
    restart(&mut world)?;
    let (_, values) = scene::read_values(&world.cluster)?;
    ensure!(!values.values().all(|bytes| is_page(bytes)), "a standby of 0.5.0 could revoke the commitment");
    world.start_b(Image::new())?;
    ensure!(world.b().channel(path.bc.id).is_err(), "a successor could revoke the commitment");
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed another channel");
    Ok(())
}

fn pay_into_full_disks(world: &mut Guarded, bc: &Hop) -> Result<(Vec<PathBuf>, Payment)> {
    world.pay_c(bc, OVER_THE_RESERVE_SAT)?;
    let fillers = fill(world)?;
    world.run_until("B to hear of it", |world| world.has_alarm("disks are full"))?;
    let payment = world.pay_from_c(bc, 5_000)?;
    world.turn()?;
    ensure!(world.has_htlcs(bc.id), "C has sent nothing");
    Ok((fillers, payment))
}

pub fn one_more_payment_holds_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    pay_into_full_disks(&mut world, &path.bc)?;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(signs_the_close_within(&mut world, &path.bc, PATIENCE)?, "B withholds its commitment");
    Ok(())
}

pub fn that_payment_arrives_once_there_is_room(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    let (fillers, payment) = pay_into_full_disks(&mut world, &path.bc)?;
    fillers.iter().try_for_each(fs::remove_file)?;
    world.keep_c_connected_until("the payment", |world| world.books.sent.contains(&payment.hash))
}

pub fn a_commitment_that_was_not_saved_in_time_has_the_node_start_again(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    world.pay_c(&path.bc, OVER_THE_RESERVE_SAT)?;
    world.pay_from_c(&path.bc, 5_000)?;
    world.turn_of_a_and_c()?;
    world.b.as_mut().context("B is off")?.read_mail()?;
    fill(&mut world)?;
    world.books.expects_closes = true;
    world.c.hang_up();
    world.turn()?;
    closes::force_close(world.b(), &path.bc)?;
    world.run_until("B to be told", |world| {
        world.b().monitors.rebroadcast_pending_claims();
        world.b().notices.iter().any(|it| matches!(it, Notice::Behind { channel } if channel.is_zero()))
    })?;
    let is_signed = signs_the_close_within(&mut world, &path.bc, Duration::from_secs(1))?;
    let outcome = if is_signed { "signed" } else { "withheld" };
    open_bug::expect_failure!("ldk-filling-disks-need-a-restart", outcome, right: "signed", today: "withheld");
    world.crash_b();
    world.start_b(Image::new())?;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(signs_the_close_within(&mut world, &path.bc, PATIENCE)?, "B withholds its commitment");
    Ok(())
}

pub fn a_cooperative_close_that_waits_for_room_can_be_forced(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = on_small_disks(scene::start(cluster, Store::Cluster)?)?;
    let bc = world.open_path()?.bc;
    world.books.expects_closes = true;
    world.b().manager.close_channel(&bc.id, &world.c.id()).map_err(scene::refused)?;
    world.run_peers_to("B's shutdown", |world| {
        world.c.channel(bc.id).is_ok_and(|end| end.channel_shutdown_state != Some(NotShuttingDown))
    })?;
    fill(&mut world)?;
    // B holds the answer back for a second, and then asks for its signature.
    world.run_for(Duration::from_secs(2))?;
    closes::force_close(world.b(), &bc)?;
    world.run_until("the freeze", |world| world.record(&bc).is_ok_and(|record| record.frozen().is_some()))?;
    closes::mine_until(&mut world, "the commitment", |world| world.is_spent(&bc))
}
