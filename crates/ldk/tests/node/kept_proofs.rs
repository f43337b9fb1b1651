//! What a peer's proof means for the node, at once and at its later starts.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use lightning::{events::Event, sign::KeysManager};
use quorumwatch_ldk::Notice;
use trace::Op;

use crate::{
    by_hand, closes,
    disk::Image,
    node::Node,
    payments::Path,
    restores,
    scene::{self, Guarded},
    signing::Store,
    world::PATIENCE,
};

/// A peer that is hung up on greets again. Returns what B is told.
pub fn greet_until(
    world: &Guarded,
    peer: &Node<KeysManager>,
    is_done: impl Fn() -> bool,
) -> Result<Vec<Notice>> {
    let (greeting, b, started) = (by_hand::rehearse(peer, world.b())?, world.b(), Instant::now());
    loop {
        b.handler.handle_channel_reestablish(peer.id(), &greeting);
        if is_done() {
            // The last may have ended before the cluster had answered.
            b.handler.handle_channel_reestablish(peer.id(), &greeting);
            return Ok(b.signing.process(&*b.manager));
        }
        ensure!(started.elapsed() < PATIENCE, "the greeting has proved nothing");
    }
}

pub fn a_proof_for_a_channel_that_ldk_has_closed_stops_the_node(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, backup) = restores::lose_an_own_payment(cluster)?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.start_b(backup)?;
    closes::force_close(world.b(), &path.bc)?;
    world.save_b()?;
    world.replace_b()?;
    let notices = greet_until(&world, &world.c, || world.record(&path.bc).is_ok_and(|it| it.is_outdated()))?;
    let has_stopped = notices.contains(&Notice::Behind { channel: path.bc.id });
    ensure!(has_stopped, "B goes on");
    Ok(())
}

pub fn a_recovery_doubts_the_payments_of_a_loss_that_was_proven_before(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, backup) = restores::lose_an_own_payment(cluster)?;
    world.start_b(backup.clone())?;
    greet_until(&world, &world.c, || world.record(&path.bc).is_ok_and(|it| it.is_outdated()))?;
    world.crash_b();
    restores::accept_loss(&mut world)?;
    world.recover_b(backup)?;
    world.turn()?;
    let is_doubted = world.has_alarm("may have been paid");
    ensure!(is_doubted, "B has no doubt");
    Ok(())
}

/// The node's loop runs beside the handler, as in a real node.
pub fn a_recovery_doubts_a_payment_over_an_adopted_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster, Store::Own)?;
    let adopted = stock.open_path()?.bc;
    let mut world = stock.move_in()?;
    let payment = world.pay_from_b(&adopted, 5_000)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    world.c.claim(payment.preimage);
    world.run_until("the settlement", |world| world.has_ended(&payment) && !world.has_htlcs(adopted.id))?;
    world.crash_b();
    restores::restore(&mut world)?;
    world.b_identity.store = Store::ClusterBackup;
    world.start_b(Image::new())?;
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    by_hand::greet(b, &world.c)?;
    let (guard, manager, started) = (b.signing.clone(), b.manager.clone(), Instant::now());
    let node_loop = thread::spawn(move || {
        let mut notices = Vec::new();
        while started.elapsed() < Duration::from_secs(2) {
            notices.extend(guard.process(&*manager));
        }
        notices
    });
    thread::sleep(Duration::from_millis(100));
    b.handler.handle_channel_reestablish(world.c.id(), &greeting);
    let mut notices = node_loop.join().ok().context("the node's loop has panicked")?;
    notices.extend(b.signing.process(&*b.manager));
    ensure!(b.channel(adopted.id).is_err(), "B has kept the channel");
    let is_doubted = notices.iter().any(|notice| notice.to_string().contains("may have been paid"));
    ensure!(is_doubted, "B has no doubt");
    Ok(())
}

/// It outlasts the replicas' wait for a proof.
pub fn an_adopted_channels_proof_outlives_the_node_that_saw_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = restores::lose_a_payment_of_an_adopted_channel(cluster)?;
    world.start_b(Image::new())?;
    world.b.as_mut().context("B is off")?.connect(&mut world.a)?;
    let behind = Notice::Behind { channel: adopted.ab.id };
    world.run_until("the proof", |world| world.b().notices.contains(&behind))?;
    world.crash_b();
    ensure!(!recovery_signs(&mut world, &adopted)?, "B has signed a revoked commitment");
    Ok(())
}

pub fn an_adopted_channels_proof_outlives_an_outage(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = restores::lose_a_payment_of_an_adopted_channel(cluster)?;
    world.start_b(Image::new())?;
    let (greeting, b) = (by_hand::rehearse(&world.a, world.b())?, world.b());
    by_hand::greet(b, &world.a)?;
    world.begin_outage()?;
    b.handler.handle_channel_reestablish(world.a.id(), &greeting);
    let notices = b.signing.process(&*b.manager);
    ensure!(notices.iter().any(|notice| notice.to_string().contains("not saved yet")), "B has no alarm");
    world.crash_b();
    world.end_outage()?;
    let has_signed = recovery_signs(&mut world, &adopted)?;
    ensure!(!has_signed, "B has signed a revoked commitment");
    Ok(())
}

/// A node exits when it is told, and its supervisor may start it again as usual.
pub fn a_node_is_told_to_stop_only_once_the_proof_is_saved(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = restores::lose_a_payment_of_an_adopted_channel(cluster)?;
    world.start_b(Image::new())?;
    let (greeting, b) = (by_hand::rehearse(&world.a, world.b())?, world.b());
    by_hand::greet(b, &world.a)?;
    world.begin_outage()?;
    b.handler.handle_channel_reestablish(world.a.id(), &greeting);
    let behind = Notice::Behind { channel: adopted.ab.id };
    let is_told = b.signing.process(&*b.manager).contains(&behind);
    world.end_outage()?;
    ensure!(!is_told, "B would exit with the only copy of the proof");
    world.run_until("B to stop", |world| world.b().notices.contains(&behind))?;
    world.crash_b();
    ensure!(!world.try_start_b(Image::new())?, "B runs on a store that is proven to be old");
    Ok(())
}

/// Both come in one read, before B can hang up.
pub fn a_proof_that_comes_twice_does_not_reach_ldk(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = restores::lose_a_payment_of_an_adopted_channel(cluster)?;
    world.start_b(Image::new())?;
    let (greeting, b) = (by_hand::rehearse(&world.a, world.b())?, world.b());
    by_hand::greet(b, &world.a)?;
    (0..2).for_each(|_| b.handler.handle_channel_reestablish(world.a.id(), &greeting));
    world.run_until("B to stop", |world| {
        world.b().notices.contains(&Notice::Behind { channel: adopted.ab.id })
    })
}

pub fn a_plain_start_doubts_the_payments_of_a_loss_that_was_proven_before(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path, backup) = restores::lose_an_own_payment(cluster)?;
    world.start_b(backup.clone())?;
    greet_until(&world, &world.c, || world.record(&path.bc).is_ok_and(|it| it.is_outdated()))?;
    world.crash_b();
    restores::accept_loss(&mut world)?;
    world.start_b(backup)?;
    world.turn()?;
    ensure!(world.has_alarm("may have been paid"), "B has no doubt");
    Ok(())
}

pub fn recovery_signs(world: &mut Guarded, adopted: &Path) -> Result<bool> {
    world.b_identity.store = Store::ClusterBackup;
    world.start_b(Image::new())?;
    if world.b().channel(adopted.ab.id).is_ok() {
        closes::force_close(world.b(), &adopted.ab)?;
    }
    let (started, mut has_signed) = (Instant::now(), false);
    while !has_signed && started.elapsed() < PATIENCE {
        world.b().monitors.rebroadcast_pending_claims();
        let events = world.b.as_mut().context("B is off")?.handle()?;
        has_signed = events.iter().any(|event| matches!(event, Event::BumpTransaction(_)))
            || !world.b().send()?.is_empty();
        thread::sleep(Duration::from_millis(100));
    }
    Ok(has_signed)
}
