//! B claims a payment whose payer is away, so LDK shows its signer nothing.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes,
    payments::{self, Hop, Payment},
    scene::{self, Guarded},
    signing::Store,
    world::PATIENCE,
};
use lightning::{chain::channelmonitor::HTLC_FAIL_BACK_BUFFER, events::Event, util::persist::KVStoreSync};
use quorumwatch_ldk::PREIMAGE_NAMESPACE;

fn hold_one(world: &mut Guarded, ab: &Hop) -> Result<Payment> {
    let payment = payments::send_to_b(world, ab, 500_000)?;
    closes::hold(world, &payment)?;
    Ok(payment)
}

fn hold_for_an_absent_payer(cluster: &Arc<Cluster>, store: Store) -> Result<(Guarded, Hop, Payment)> {
    let mut world: Guarded = scene::start(cluster, store)?;
    let ab = world.open_path()?.ab;
    let payment = hold_one(&mut world, &ab)?;
    world.a.hang_up();
    world.turn()?;
    world.save_b()?;
    Ok((world, ab, payment))
}

/// B gets no more turn.
fn expect_preimage(world: &Guarded, ab: &Hop) -> Result<()> {
    let started = Instant::now();
    while !world.record(ab).is_ok_and(|record| record.preimages().next().is_some()) {
        ensure!(started.elapsed() < PATIENCE, "the cluster lacks the preimage of a claimed payment");
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

pub fn one_that_ldk_has_reported_outlives_a_kill(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster, Store::Cluster)?;
    let (b, started) = (world.b.as_mut().context("B is off")?, Instant::now());
    b.signing.save_preimage(payment.preimage);
    b.handle()?;
    b.manager.claim_funds(payment.preimage);
    while !b.handle()?.iter().any(|event| matches!(event, Event::PaymentClaimed { .. })) {
        ensure!(started.elapsed() < PATIENCE, "LDK reports no claim");
        b.send()?;
    }
    world.crash_b();
    expect_preimage(&world, &ab)
}

/// As in a shutdown that handles LDK's last events.
pub fn one_that_follows_the_last_process_is_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let (world, ab, payment) = hold_for_an_absent_payer(cluster, Store::Own)?;
    let guard = &world.b().signing;
    thread::scope(|scope| drop(scope.spawn(|| guard.save_preimage(payment.preimage))));
    world.b().manager.claim_funds(payment.preimage);
    expect_preimage(&world, &ab)
}

pub fn on_a_closed_channel_only_one_before_ldks_deadline_is_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let ab = world.open_path()?.ab;
    let late = hold_one(&mut world, &ab)?;
    let deadline = world.b().channel(ab.id)?.pending_inbound_htlcs[0].cltv_expiry - HTLC_FAIL_BACK_BUFFER;
    world.mine(1)?;
    let timely = hold_one(&mut world, &ab)?;
    world.books.expects_closes = true;
    closes::force_close(world.b(), &ab)?;
    world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()))?;
    world.mine(deadline - world.b().manager.current_best_block().height)?;
    [&late, &timely].into_iter().for_each(|payment| world.b().claim(payment.preimage));
    world.run_until("the guard to decide", |world| {
        world.b().disk.list(PREIMAGE_NAMESPACE, "").is_ok_and(|keys| keys.is_empty())
    })?;
    let saved = Vec::from_iter(world.record(&ab)?.preimages().map(|preimage| preimage.0));
    ensure!(saved == [timely.preimage.0], "the cluster has {} preimages", saved.len());
    Ok(())
}

pub fn on_a_closed_channel_one_that_the_node_has_cancelled_is_not_collected(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let ab = world.open_path()?.ab;
    let payment = hold_one(&mut world, &ab)?;
    world.books.expects_closes = true;
    closes::force_close(world.b(), &ab)?;
    world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()))?;
    world.b().manager.fail_htlc_backwards(&payment.hash);
    world.b().claim(payment.preimage);
    world.run_until("the guard to decide", |world| {
        world.b().disk.list(PREIMAGE_NAMESPACE, "").is_ok_and(|keys| keys.is_empty())
    })?;
    let saved = world.record(&ab)?.preimages().count();
    open_bug::expect_failure!("ldk-refused-claim-on-closed-channel", saved, right: 0, today: 1);
    Ok(())
}
