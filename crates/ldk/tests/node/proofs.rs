//! Every machine of the cluster is rolled back to a whole image, which only a secret that it has released can show.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{
    by_hand, closes,
    disk::Image,
    old_cluster::{self, is_proven_behind},
    payments::Path,
    scene::{self, Guarded},
};
use lightning::ln::msgs::BaseMessageHandler;
use quorumwatch_ldk::Notice;
use trace::Op;

use crate::refunds;

pub fn roll_back(world: &mut Guarded) -> Result<()> {
    old_cluster::restore_images(world)?;
    world.on(0..5, |replica| Op::Start { replica })
}

/// B runs on the old store, and the replicas cannot broadcast.
fn close_in_ldk(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let mut world: Guarded = scene::start(cluster)?;
    let (path, _) = old_cluster::go_back(&mut world)?;
    world.start_b(Image::new())?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    closes::force_close(world.b(), &path.bc)?;
    world.save_b()?;
    world.replace_b()?;
    ensure!(world.b().channel(path.bc.id).is_err() && !is_proven_behind(&world), "the scene is not set");
    Ok((world, path))
}

fn await_the_stop(world: &mut Guarded, path: &Path) -> Result<()> {
    world.run_until("B and the cluster to stop", |world| {
        world.b().notices.contains(&Notice::Behind { channel: path.bc.id }) && is_proven_behind(world)
    })
}

pub fn a_proof_for_a_channel_that_ldk_has_closed_stops_both(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = close_in_ldk(cluster)?;
    world.b().handler.handle_channel_reestablish(world.c.id(), &by_hand::rehearse(&world.c, world.b())?);
    await_the_stop(&mut world, &path)
}

pub fn a_proof_that_meets_an_outage_is_not_lost(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = close_in_ldk(cluster)?;
    let (greeting, b, c) = (by_hand::rehearse(&world.c, world.b())?, world.b(), world.c.id());
    b.handler.peer_connected(c, &by_hand::init_of(&world.c), true).map_err(scene::refused)?;
    world.begin_outage()?;
    b.handler.handle_channel_reestablish(c, &greeting);
    let sent = format!("{:?}", b.handler.get_and_clear_pending_msg_events());
    ensure!(!sent.contains("ErrorMessage"), "B has told C to close: {sent}");
    world.end_outage()?;
    await_the_stop(&mut world, &path)
}

/// The cluster loses the settlement of one payment. B is off, and the copy of its store is current.
fn lose_one_commitment(cluster: &Arc<Cluster>, is_b_the_payee: bool) -> Result<(Guarded, Path, Image)> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    let payment = if is_b_the_payee {
        world.pay_from_c(&path.bc, 5_000)?
    } else {
        world.pay_from_b(&path.bc, 5_000)?
    };
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    if is_b_the_payee {
        world.b().claim(payment.preimage)
    } else {
        world.c.claim(payment.preimage)
    }
    world.run_until("the settlement", |world| world.has_ended(&payment) && !world.has_htlcs(path.bc.id))?;
    world.save_b()?;
    let image = world.back_up_and_crash_b()?;
    roll_back(&mut world)?;
    old_cluster::await_readiness(&mut world)?;
    Ok((world, path, image))
}

pub fn the_last_secret_of_a_received_payment_stops_the_cluster(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, image) = lose_one_commitment(cluster, true)?;
    let id = old_cluster::await_trust(&mut world, &path.bc)?;
    ensure!(world.start_b(image).is_err(), "B has started on a cluster that is behind");
    old_cluster::expect_no_broadcast(&mut world, id, &path.bc)
}

/// Release 0.5.0 could leave a store without its last secret.
pub fn a_peers_proof_is_shown_though_the_node_is_current(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, mut image) = lose_one_commitment(cluster, true)?;
    for (_, record) in image.iter_mut().filter(|((namespace, _), _)| namespace == quorumwatch_ldk::NAMESPACE)
    {
        // A record ends with an optional number and secret.
        *record = Arc::new([&record[..record.len() - 41], &[0]].concat());
    }
    world.start_b(image)?;
    world.b().handler.handle_channel_reestablish(world.c.id(), &by_hand::connect(&world.c, world.b())?);
    world.run_until("the proof", is_proven_behind)
}

pub fn a_recovery_shows_the_stores_secrets_before_it_closes(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, image) = lose_one_commitment(cluster, false)?;
    let id = old_cluster::await_trust(&mut world, &path.bc)?;
    ensure!(world.recover_b(image).is_err(), "B has recovered on a cluster that is behind");
    old_cluster::expect_no_broadcast(&mut world, id, &path.bc)
}

pub fn a_node_that_outlives_a_restore_gets_no_revoked_commitment_closed(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    close_across_a_restore(cluster, |_| Ok(()))
}

/// Its writer has saved nothing, so it has only the secrets of its peers' greetings.
pub fn an_idle_standby_gets_no_revoked_commitment_closed(cluster: &Arc<Cluster>) -> Result<()> {
    close_across_a_restore(cluster, |world| {
        world.replace_b()?;
        world.connect_b()?;
        world.save_b()
    })
}

fn close_across_a_restore(cluster: &Arc<Cluster>, before: fn(&mut Guarded) -> Result<()>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    world.save_b()?;
    before(&mut world)?;
    let id = world.cluster_id(&path.bc)?;
    old_cluster::restore_images(&mut world)?;
    // C would close too.
    world.c.hang_up();
    closes::force_close(world.b(), &path.bc)?;
    world.run_b_for(Duration::from_millis(300))?;
    world.on(0..5, |replica| Op::Start { replica })?;
    world.run_until("the proof", is_proven_behind)?;
    old_cluster::expect_no_broadcast(&mut world, id, &path.bc)
}

/// Only the handler can pass a proof on, so a node must find out that it lacks one long before there is any.
pub fn a_node_without_the_handler_gets_no_peer_and_no_signature(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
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

pub fn nor_does_one_without_the_watch(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.save_b()?;
    world.b_identity.has_watch = false;
    world.replace_b()?;
    world.connect_b()?;
    let payment = world.pay_from_b(&path.bc, 5_000)?;
    world.run_until("an alarm", |world| world.has_alarm("guard.watch") || world.has_ended(&payment))?;
    world.save_b()?;
    ensure!(!world.has_ended(&payment), "B has paid");
    Ok(())
}

/// One replica's word tells the node of a prune. Here the others are put back to before they had it.
pub fn a_start_that_does_not_meet_a_prune_is_not_behind(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    refunds::order_close(&mut world, &path.bc)?;
    closes::mine_until(&mut world, "the close", |world| world.is_spent(&path.bc))?;
    old_cluster::back_up(&world)?;
    refunds::await_pruning(&mut world, &path.bc)?;
    world
        .run_until("B to drop its record", |world| world.keys_of_b(quorumwatch_ldk::NAMESPACE).len() == 1)?;
    let image = world.back_up_and_crash_b()?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    roll_back(&mut world)?;
    world.start_b(image)?;
    ensure!(!world.record(&path.bc)?.pruned, "the replicas have pruned it again");
    Ok(())
}
