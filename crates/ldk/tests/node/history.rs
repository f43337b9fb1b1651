//! The guard closes a channel cooperatively before its history is full.

use std::{sync::Arc, time::Instant};

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{
    payments,
    scene::{self, Guarded, refused},
    world::{CHANNEL_SAT, PATIENCE},
};
use lightning::ln::msgs::{BaseMessageHandler, MessageSendEvent};

use crate::recoveries::expect_swept;

/// LDK's words for an HTLC that follows its sender's `shutdown`.
const LATE_HTLC: &str = "Got add HTLC message when channel was not";

/// A full channel takes 1,932 more HTLCs before the cluster refuses one.
pub fn the_history_limit_forces_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.books.expects_closes = true;
    let (mut under_way, started) = (Vec::new(), Instant::now());
    while !world.b().manager.list_channels().is_empty() && world.refusal().is_none() {
        ensure!(started.elapsed() < 5 * PATIENCE, "the full channels are still open");
        under_way.retain(|payment| !world.has_ended(payment));
        if under_way.len() < payments::WINDOW {
            // On a slow machine A's channel may close when C's has had only as many HTLCs as it has slots.
            under_way.extend(match world.b().channel(path.ab.id) {
                Ok(_) => payments::send(&world, &path, 1_000),
                Err(_) => world.pay_from_b(&path.bc, 1_000),
            });
        }
        // In a plain turn nobody takes a payment while one of its channels is closing.
        world.b().manager.process_pending_htlc_forwards();
        world.c.manager.process_pending_htlc_forwards();
        world.turn()?;
    }
    ensure!(world.refusal().is_none(), "{:?}", world.refusal());
    for hop in [path.ab, path.bc] {
        let seal = world.record(&hop)?.seal.clone();
        let is_cooperative = seal.is_some_and(|seal| seal.intent.is_cooperative());
        let objection = world.books.objections_of_b.get(&hop.id);
        let is_peers_fault = objection.is_some_and(|cause| cause.starts_with(LATE_HTLC));
        ensure!(is_cooperative || is_peers_fault, "a close was not cooperative: {objection:?}");
    }
    Ok(())
}

/// C is a stock LDK, and answers B's `shutdown` while its HTLC waits for its disk. BOLT 2 forbids that order.
pub fn an_htlc_after_the_peers_shutdown_forces_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    const SAT: u64 = 1_000_000;
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.pay_c(&path.bc, SAT)?;
    world.books.expects_closes = true;
    world.b().manager.close_channel(&path.bc.id, &world.c.id()).map_err(refused)?;
    world.run_b_for(std::time::Duration::from_secs(1))?;
    world.run_b_until("B's shutdown", |world| world.c.has_mail())?;
    let late = world.pay_from_c(&path.bc, 200_000)?;
    (0..4).try_for_each(|_| world.turn_of_a_and_c())?;
    world.run_until("the close", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.b().channel(path.bc.id).is_err()
    })?;
    let is_cooperative =
        world.record(&path.bc)?.seal.as_ref().is_some_and(|seal| seal.intent.is_cooperative());
    ensure!(is_cooperative, "the close was forced: {:?}", world.books.objections_of_b);
    ensure!(world.has_ended(&late), "C's payment is left pending");
    expect_swept(&mut world, CHANNEL_SAT - SAT)?;
    ensure!(world.b().channel(path.ab.id)?.is_usable, "B has lost another channel");
    Ok(())
}

/// The same with A, which has funded its channel, and whose disk takes seconds.
pub fn nor_does_a_funders_however_late(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let ab = world.open_path()?.ab;
    world.save_b()?;
    world.books.expects_closes = true;
    world.b().manager.close_channel(&ab.id, &world.a.id()).map_err(refused)?;
    world.run_b_until("B's shutdown", |world| world.a.has_mail())?;
    let late = payments::send_to_b(&world, &ab, 200_000)?;
    world.a.read_mail()?;
    for message in world.a.manager.get_and_clear_pending_msg_events() {
        if let MessageSendEvent::SendShutdown { msg, .. } = message {
            world.b().handler.handle_shutdown(world.a.id(), &msg);
        }
    }
    world.run_b_for(std::time::Duration::from_secs(2))?;
    world.run_until("the close", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.b().channel(ab.id).is_err()
    })?;
    let is_cooperative = world.record(&ab)?.seal.as_ref().is_some_and(|seal| seal.intent.is_cooperative());
    ensure!(is_cooperative, "the close was forced: {:?}", world.books.objections_of_b);
    ensure!(world.has_ended(&late), "A's payment is left pending");
    Ok(())
}
