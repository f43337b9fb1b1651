//! Forwards since the backup that a recovery may put down to the wrong channel, or to none.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use open_bug::expect_failure;
use trace::Op;

use crate::{
    closed_channels::reaches_c,
    closes,
    payments::{self, Hop, Path, Payment},
    recoveries::{bury_the_close_of_c, open_a_larger_channel, pay_c, start_on_backups},
    refunds, restores,
    scene::{self, Guarded},
    signing::Store,
    waiting_forwards::{back_up_before_the_revocation_of_a, recover_with_d, send_from_a, start_with_d},
    world::CHANNEL_SAT,
};

fn back_up_a_waiting_forward(world: &mut Guarded, path: &Path) -> Result<Payment> {
    world.save_b()?;
    let payment = send_from_a(world, &path.ab, &path.bc, &world.c)?;
    back_up_before_the_revocation_of_a(world)?;
    Ok(payment)
}

/// C holds the payment on `over`, B is off, and the stores are restored.
fn lose_the_forward(world: &mut Guarded, payment: &Payment, over: &Hop) -> Result<()> {
    world.connect_a()?;
    closes::hold(world, payment)?;
    ensure!(!world.c.channel(over.id)?.pending_inbound_htlcs.is_empty(), "B has used another channel");
    world.save_b()?;
    world.crash_b();
    restores::restore(world)
}

fn recovery_repeats_it(world: &mut Guarded, bc: &Hop) -> Result<bool> {
    start_on_backups(world, Store::ClusterBackup)?;
    world.connect_c()?;
    world.connect_a()?;
    reaches_c(world, bc)
}

pub fn a_forward_over_a_channel_that_is_newer_than_the_backup_is_not_repeated(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let payment = back_up_a_waiting_forward(&mut world, &path)?;
    // LDK takes the smallest channel.
    world.offer_c_a_channel(CHANNEL_SAT - 700_000, 0)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.c.manager.list_usable_channels().len() == 2
            && world.b().manager.list_usable_channels().len() == 2)
    })?;
    let newer = world.c.manager.list_channels().into_iter().find(|it| it.channel_id != path.bc.id);
    let newer = Hop::of(&newer.context("C has no new channel")?)?;
    lose_the_forward(&mut world, &payment, &newer)?;
    closes::force_close(&world.c, &newer)?;
    let is_repeated = recovery_repeats_it(&mut world, &path.bc)?;
    expect_failure("ldk-recovery-overlooks-a-newer-channel", || assert!(!is_repeated));
    Ok(())
}

pub fn a_forward_over_a_guarded_channel_that_has_closed_since_is_not_repeated(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let first = world.open_path()?;
    let path = open_a_larger_channel(&mut world, &first)?;
    let payment = back_up_a_waiting_forward(&mut world, &path)?;
    lose_the_forward(&mut world, &payment, &first.bc)?;
    bury_the_close_of_c(&mut world, &first.bc)?;
    // Nobody knows yet that the stores are old.
    start_on_backups(&mut world, Store::Cluster)?;
    world.connect_c()?;
    world.save_b()?;
    ensure!(world.b().channel(first.bc.id).is_err(), "LDK has kept the channel");
    world.crash_b();
    let is_repeated = recovery_repeats_it(&mut world, &path.bc)?;
    expect_failure("ldk-recovery-overlooks-a-closed-channel", || assert!(!is_repeated));
    Ok(())
}

pub fn a_forward_that_is_newer_than_both_backups_is_not_refunded(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let path = world.open_path()?;
    let payment = back_up_a_waiting_forward(&mut world, &path)?;
    let backup = world.b().disk.image();
    pay_c(&mut world, &path.bc)?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    lose_the_forward(&mut world, &payment, &path.bc)?;
    world.recover_b(backup)?;
    refunds::settle_with_a(&mut world, &path.ab, &payment)?;
    let is_refunded = world.books.failed.contains(&payment.hash);
    expect_failure("ldk-recovery-overlooks-a-given-up-channel", || assert!(!is_refunded));
    Ok(())
}

/// A pays one hash to D over a channel that then closes, and to C over another.
pub fn an_offer_for_a_closed_channel_does_not_pass_for_another_forward(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, d, bd) = start_with_d(cluster)?;
    world.a.manager.create_channel(world.b().id(), CHANNEL_SAT, 0, 0, None, None).map_err(scene::refused)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.a.manager.list_usable_channels().len() == 2
            && world.b().manager.list_usable_channels().len() == 4)
    })?;
    let closed = world.a.manager.list_channels().into_iter().find(|it| it.channel_id != path.ab.id);
    let closed = Hop::of(&closed.context("A has no new channel")?)?;
    world.save_b()?;
    let payment = payments::invoice(&world.c, 1_000_000)?;
    let over = |world: &Guarded, ab: &Hop, next, onward: &Hop, sat: u64| {
        let hops = [(world.b().id(), ab, 1_000), (next, onward, sat * 1000)];
        payments::send_again(&world.a, &hops, &world.c, &payment, 500)
    };
    over(&world, &closed, d.id(), &bd, 5_000)?;
    world.run_until("the offer to D", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.has_htlcs(bd.id)
    })?;
    world.books.expects_closes = true;
    closes::force_close(world.b(), &closed)?;
    world.save_b()?;
    // In a plain turn B then forwards nothing.
    world.c.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(1);
    over(&world, &path.ab, world.c.id(), &path.bc, payment.sat)?;
    world.run_until("the HTLC", |world| world.b().manager.needs_pending_htlc_processing())?;
    world.run_for(Duration::from_secs(1))?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    world.books.held.insert(payment.hash, false);
    world.connect_c()?;
    world.run_until("C to get it", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.books.held[&payment.hash]
    })?;
    world.crash_b();
    restores::restore(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.turn()?;
    // D has read nothing, so that is true.
    world.b().signing.vouch_for(bd.id);
    refunds::settle_with_a(&mut world, &path.ab, &payment)?;
    let is_refunded = !world.has_htlcs(path.ab.id) && world.books.failed.contains(&payment.hash);
    expect_failure("ldk-orphaned-offer-passes-for-a-forward", || assert!(!is_refunded));
    Ok(())
}

pub fn a_lost_channel_closes_none_for_a_forward_that_another_peer_fails(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path, mut d, bd) = start_with_d(cluster)?;
    let payment = send_from_a(&world, &path.ab, &bd, &d)?;
    back_up_before_the_revocation_of_a(&mut world)?;
    pay_c(&mut world, &path.bc)?;
    recover_with_d(&mut world, &path.bc, &mut d)?;
    world.connect_a()?;
    closes::hold(&mut world, &payment)?;
    world.c.manager.fail_htlc_backwards(&payment.hash);
    let is_open = |world: &Guarded| world.b().channel(path.ab.id).is_ok();
    world.run_until("the refund, or a close", |world| world.has_ended(&payment) || !is_open(world))?;
    let is_open = is_open(&world);
    expect_failure("ldk-failed-forward-to-a-third-peer-closes", || assert!(is_open));
    Ok(())
}
