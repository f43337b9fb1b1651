//! A peer's proof that B and its cluster have lost state.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use lab::Cluster;
use lightning::ln::msgs::BaseMessageHandler;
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
    // A peer that is hung up on greets again.
    let started = Instant::now();
    while !knows_of_loss(&world, &path.bc)? {
        ensure!(started.elapsed() < PATIENCE, "the cluster does not know that its commitment is revoked");
        b.handler.handle_channel_reestablish(world.c.id(), &greeting);
    }
    Ok(())
}

pub fn a_proof_that_meets_an_outage_is_not_lost(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = old_cluster::go_back(&mut world)?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    closes::force_close(world.b(), &path.bc)?;
    world.save_b()?;
    world.replace_b()?;

    let (greeting, b, c) = (by_hand::rehearse(&world.c, world.b())?, world.b(), world.c.id());
    b.handler.peer_connected(c, &by_hand::init_of(&world.c), true).map_err(scene::refused)?;
    world.begin_outage()?;
    b.handler.handle_channel_reestablish(c, &greeting);
    let sent = format!("{:?}", b.handler.get_and_clear_pending_msg_events());
    ensure!(!sent.contains("ErrorMessage"), "B has told C to close: {sent}");
    world.end_outage()?;
    world.run_until("the proof", |world| knows_of_loss(world, &path.bc).unwrap_or(false))
}

/// Only the handler can pass a proof on, so a node must find out that it lacks one long before there is any.
pub fn a_node_without_the_handler_gets_no_peer_and_no_signature(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    world.save_b()?;
    world.b_identity.has_handler = false;
    world.replace_b()?;
    let init = by_hand::init_of(&world.c);
    let is_let_in = world.b().signing.peer_gate().peer_connected(world.c.id(), &init, true).is_ok();
    ensure!(!is_let_in, "the gate let a peer in");

    // This one has no gate either.
    world.replace_b()?;
    world.connect_b()?;
    let payment = world.pay_from_b(&path.bc, 5_000)?;
    world.run_until("an alarm", |world| world.has_alarm("channel_handler") || world.has_ended(&payment))?;
    world.save_b()?;
    ensure!(!world.has_ended(&payment), "B has paid");

    world.b_identity.has_handler = true;
    world.replace_b()?;
    world.connect_b()?;
    world.run_until("the payment", |world| world.books.sent.contains(&payment.hash))
}

/// The writer shows its newest secrets to every replica that has restarted.
pub fn a_node_that_outlives_a_restore_gets_no_revoked_commitment_closed(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    world.save_b()?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    world.save_b()?;
    world.on(0..5, |replica| Op::PowerOff { replica })?;
    world.on(0..5, |replica| Op::Restore { replica })?;
    world.books.expects_closes = true;
    closes::force_close(world.b(), &path.bc)?;
    world.run_b_for(Duration::from_millis(300))?;
    world.on(0..5, |replica| Op::Start { replica })?;
    world.run_until("the proof", |world| knows_of_loss(world, &path.bc).unwrap_or(false))?;
    world.run_for(Duration::from_secs(1))?;
    world.mine(2)?;
    ensure!(!world.is_spent(&path.bc)?, "the cluster has closed at a revoked commitment");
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
