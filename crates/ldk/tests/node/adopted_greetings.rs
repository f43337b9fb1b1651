//! Whether an adopted channel's peer is in step, of which LDK's list of the channel's HTLCs tells too little.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use trace::Op;

use crate::{
    by_hand, closes,
    early_revocation::Lie,
    payments::{self, Path, Payment},
    recoveries::{self, adopt, start_on_backups},
    refunds, restores,
    scene::Guarded,
    signing::Store,
};

const SAT: u64 = 1_000_000;
const SAVE: Duration = Duration::from_secs(1);

fn drop_a(world: &mut Guarded) -> Result<()> {
    world.a.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(0);
    Ok(())
}

/// A's payment to C then waits in B for A's revocation.
fn leave_a_forward_waiting(world: &mut Guarded, path: &Path) -> Result<Payment> {
    world.save_b()?;
    let hops = [(world.b().id(), &path.ab, 1_000), (world.c.id(), &path.bc, SAT * 1000)];
    let payment = payments::send_expiring(&world.a, &hops, &world.c, SAT, 500)?;
    world.turn_of_a_and_c()?;
    world.run_b_until("B's answer", |world| world.a.has_mail())?;
    world.run_b_for(SAVE)?;
    drop_a(world)?;
    Ok(payment)
}

/// B recovers from a backup that lacks the forward, which is in C's newest commitment.
fn leave_c_ahead(world: &mut Guarded, path: &Path) -> Result<Payment> {
    let payment = leave_a_forward_waiting(world, path)?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    world.connect_a()?;
    world.run_peers_to("the forward", |world| {
        world.c.channel(path.bc.id).is_ok_and(|it| !it.pending_inbound_htlcs.is_empty())
    })?;
    world.crash_b();
    restores::restore(world)?;
    start_on_backups(world, Store::ClusterBackup)?;
    world.turn()?;
    Ok(payment)
}

/// C gets no answer, so it does not hear of the close.
fn hear_c_greet_a_closed_channel(world: &Guarded, path: &Path) -> Result<()> {
    ensure!(world.b().channel(path.bc.id).is_err(), "LDK has kept the channel");
    let greeting = by_hand::rehearse(&world.c, world.b())?;
    world.b().handler.handle_channel_reestablish(world.c.id(), &greeting);
    Ok(())
}

/// B is off, and its store lacks nothing.
fn leave_a_forward_with_c(world: &mut Guarded, path: &Path) -> Result<Payment> {
    let payment = closes::send_held(world, path, SAT)?;
    world.save_b()?;
    world.crash_b();
    world.books.expects_closes = true;
    Ok(payment)
}

fn expect_no_refund(world: &mut Guarded, path: &Path, payment: &Payment) -> Result<()> {
    refunds::settle_with_a(world, &path.ab, payment)?;
    ensure!(!world.books.failed.contains(&payment.hash), "B has refunded what C can claim");
    Ok(())
}

fn expect_the_refund_once_c_greets(world: &mut Guarded, path: &Path, payment: &Payment) -> Result<()> {
    refunds::settle_with_a(world, &path.ab, payment)?;
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed a healthy channel: {:?}", world.refusal());
    ensure!(!world.has_ended(payment), "the refund has not waited");
    world.connect_c()?;
    world.run_until("the refund", |world| world.books.failed.contains(&payment.hash))?;
    ensure!(world.b().manager.list_usable_channels().len() == 2, "B has closed a healthy channel");
    Ok(())
}

pub fn a_queued_claim_hides_no_peer_that_is_ahead(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let funds = world.pay_from_b(&path.bc, SAT)?;
    world.run_until("B's payment", |world| world.has_ended(&funds) && !world.has_htlcs(path.bc.id))?;
    world.save_b()?;
    let from_c = world.pay_from_c(&path.bc, 5_000)?;
    closes::hold(&mut world, &from_c)?;
    let payment = leave_c_ahead(&mut world, &path)?;
    world.b().claim(from_c.preimage);
    world.run_for(SAVE)?;
    recoveries::hear_the_proof_of_c(&mut world)?;
    expect_no_refund(&mut world, &path, &payment)
}

pub fn a_peer_that_is_ahead_does_not_vouch_for_a_closed_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let payment = leave_c_ahead(&mut world, &path)?;
    recoveries::hear_the_proof_of_c(&mut world)?;
    world.run_for(SAVE)?;
    hear_c_greet_a_closed_channel(&world, &path)?;
    expect_no_refund(&mut world, &path, &payment)
}

pub fn an_unanswered_fee_update_keeps_no_doubt(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let payment = leave_a_forward_waiting(&mut world, &path)?;
    *world.b().host.feerate.lock() = 5_000;
    world.b().manager.timer_tick_occurred();
    world.run_b_for(SAVE)?;
    world.turn_of_a_and_c()?;
    world.crash_b();
    start_on_backups(&mut world, Store::ClusterBackup)?;
    let rate =
        |world: &Guarded| Ok::<_, anyhow::Error>(world.b().channel(path.bc.id)?.feerate_sat_per_1000_weight);
    let before = rate(&world)?;
    expect_the_refund_once_c_greets(&mut world, &path, &payment)?;
    ensure!(rate(&world)? > before, "no fee update was under way");
    Ok(())
}

pub fn a_restart_closes_no_channel_for_a_refund_that_is_only_queued(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let payment = leave_a_forward_waiting(&mut world, &path)?;
    world.crash_b();
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.connect_a()?;
    world.run_for(SAVE)?;
    // A gets a commitment for another payment, and its revocation is lost.
    payments::send_to_b(&world, &path.ab, 50_000)?;
    world.turn_of_a_and_c()?;
    world.run_b_for(SAVE)?;
    world.turn_of_a_and_c()?;
    drop_a(&mut world)?;
    world.forward_for(SAVE)?;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    world.turn()?;
    world.books.expects_closes = true;
    expect_no_refund(&mut world, &path, &payment)?;
    open_bug::expect_failure("ldk-restart-closes-on-a-queued-refund", || assert_eq!(world.refusal(), None));
    Ok(())
}

/// The refund is in a commitment that B has built and not signed.
pub fn a_revocation_that_takes_a_held_refund_closes_the_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let payment = leave_a_forward_waiting(&mut world, &path)?;
    world.crash_b();
    start_on_backups(&mut world, Store::ClusterBackup)?;
    expect_no_refund(&mut world, &path, &payment)?;
    world.books.expects_closes = true;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    world.turn()?;
    Lie::by(&world.a, &path.ab)?.tell_to(&*world.b().handler)?;
    ensure!(world.b().channel(path.ab.id).is_err(), "A's next commitment would complete the refund");
    world.turn()?;
    ensure!(world.refusal().is_some(), "B was not told why");
    Ok(())
}

/// LDK closes C's channel as it catches up, before C can greet.
pub fn a_forward_that_expired_before_a_recovery_is_refunded(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let payment = leave_a_forward_with_c(&mut world, &path)?;
    world.mine(payments::EXPIRY_BLOCKS + 8)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.run_until("LDK to close", |world| world.b().channel(path.bc.id).is_err())?;
    hear_c_greet_a_closed_channel(&world, &path)?;
    world.books.broadcast_by_b.clear();
    recoveries::publish_the_close_of_c(&mut world, &path.bc)?;
    world.mine(1)?;
    ensure!(world.is_spent(&path.bc)?, "C's close is not mined");
    world.run_until("B to time the HTLC out", |world| {
        world.books.broadcast_by_b.iter().any(|tx| tx.input[0].previous_output != path.bc.funding)
    })?;
    world.mine(refunds::BURIED_BLOCKS)?;
    refunds::settle_with_a(&mut world, &path.ab, &payment)?;
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed A's channel: {:?}", world.refusal());
    let is_refunded = |world: &Guarded| world.books.failed.contains(&payment.hash);
    open_bug::expect_failure("ldk-expired-forward-closes-the-payer", || {
        assert!(is_refunded(&world), "A's channel is held up for an HTLC that has timed out on chain");
    });
    // Nothing but the doubt was in the way.
    world.b().signing.vouch_for(path.bc.id);
    world.run_until("the refund", is_refunded)
}

pub fn a_greeting_frees_a_closed_channels_commitment_across_a_restart(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    leave_a_forward_with_c(&mut world, &path)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    closes::force_close(world.b(), &path.bc)?;
    world.save_b()?;
    hear_c_greet_a_closed_channel(&world, &path)?;
    world.run_for(SAVE)?;
    world.save_b()?;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    let is_signed =
        recoveries::signs_the_close_of(&mut world, &path.bc, |world| world.has_alarm("is not closed"))?;
    open_bug::expect_failure("ldk-restart-forgets-the-greeting", || {
        assert!(is_signed, "B withholds a commitment that C has shown to be current");
    });
    // Nothing but the greeting was missing.
    hear_c_greet_a_closed_channel(&world, &path)?;
    recoveries::await_the_close_of(&mut world, &path.bc)
}
