//! A close that a peer has brought about is not the node's order, which the fee wallet would pay for at any price.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes,
    payments::{Hop, Path},
    scene::{self, Guarded},
};
use trace::Op;

fn is_unasked(world: &Guarded, hop: &Hop) -> Option<bool> {
    Some(world.record(hop).ok()?.seal.as_ref()?.intent.is_unasked())
}

fn start(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.save_b()?;
    world.books.expects_closes = true;
    Ok((world, path))
}

/// C never answers an HTLC that is too small for an output.
pub fn a_close_that_ldk_begins_at_a_block_is_no_order(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = start(cluster)?;
    let payment = world.pay_from_b(&path.bc, 100)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    world.c.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(1);
    // C would close too, if it had a turn.
    while is_unasked(&world, &path.bc).is_none() {
        ensure!(cluster.chain().mine(1)?.height < 900, "the channel is not closed");
        world.b().follow_chain(cluster)?;
        world.run_b_for(Duration::from_millis(50))?;
    }
    ensure!(is_unasked(&world, &path.bc) == Some(true), "the close counts as an order");
    Ok(())
}

pub fn a_peers_error_is_no_order_after_a_crash(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = start(cluster)?;
    world.begin_outage()?;
    closes::force_close(&world.a, &path.ab)?;
    // A's own commitment stays out of the mempool.
    world.a.send()?;
    world.run_b_until("A's error", |world| world.b().channel(path.ab.id).is_err())?;
    world.run_b_for(Duration::from_millis(300))?;
    let image = world.read_out_b();
    world.crash_b();
    world.end_outage()?;
    world.start_b(image)?;
    world.run_until("the freeze", |world| {
        world.b().monitors.rebroadcast_pending_claims();
        is_unasked(world, &path.ab).is_some()
    })?;
    ensure!(is_unasked(&world, &path.ab) == Some(true), "the close counts as an order");
    Ok(())
}

pub fn a_peers_error_is_no_order_though_no_replica_knows_the_height(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = start(cluster)?;
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.on(0..5, |replica| Op::Start { replica })?;
    closes::force_close(&world.a, &path.ab)?;
    world.run_until("the freeze", |world| is_unasked(world, &path.ab).is_some())?;
    world.on(0..5, |replica| Op::ChainOn { replica })?;
    world.run_until("the seal to get its date", |world| {
        world.record(&path.ab).is_ok_and(|it| it.seal.as_ref().is_some_and(|seal| seal.intent.is_dated()))
    })?;
    ensure!(is_unasked(&world, &path.ab) == Some(true), "the close counts as an order");
    Ok(())
}

/// A funded the channel, so it has to propose the fee.
pub fn a_close_that_a_peer_stalls_is_no_order(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = start(cluster)?;
    world.a.manager.close_channel(&path.ab.id, &world.b().id()).map_err(scene::refused)?;
    world.a.send()?;
    world.run_b_until("B's shutdown", |world| world.a.has_mail())?;
    world.run_b_until("LDK's timer", |world| {
        world.b().manager.timer_tick_occurred();
        is_unasked(world, &path.ab).is_some()
    })?;
    ensure!(is_unasked(&world, &path.ab) == Some(true), "the close counts as an order");
    Ok(())
}

pub fn only_a_close_that_the_node_orders_is_paid_for_at_any_price(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.save_b()?;
    world.books.expects_closes = true;
    closes::force_close(&world.a, &path.ab)?;
    closes::force_close(world.b(), &path.bc)?;
    world.run_until("both freezes", |world| {
        is_unasked(world, &path.ab).is_some() && is_unasked(world, &path.bc).is_some()
    })?;
    // LDK asks for the close before the guard notes the order, so that may follow the freeze.
    world.run_until("B's order", |world| is_unasked(world, &path.bc) == Some(false))?;
    ensure!(is_unasked(&world, &path.ab) == Some(true), "A's error counts as an order");
    Ok(())
}

pub fn an_order_outlives_a_crash(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = start(cluster)?;
    world.begin_outage()?;
    closes::force_close(world.b(), &path.bc)?;
    world.run_b_for(Duration::from_millis(300))?;
    let image = world.read_out_b();
    world.crash_b();
    world.end_outage()?;
    world.start_b(image)?;
    world.run_until("the order", |world| is_unasked(world, &path.bc) == Some(false))
}
