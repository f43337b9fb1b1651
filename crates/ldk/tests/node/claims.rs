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
    world.b().claim(payment.preimage);
    // LDK reports no claim before this.
    world.b().commit()?;
    expect_preimage(&world, &ab)
}

/// The cluster cannot be reached in the moment that B has left.
pub fn one_that_is_reported_just_before_a_kill_is_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster, Store::Own)?;
    world.begin_outage()?;
    world.b().claim(payment.preimage);
    let (b, started) = (world.b.as_mut().context("B is off")?, Instant::now());
    while !b.handle()?.iter().any(|event| matches!(event, Event::PaymentClaimed { .. })) {
        ensure!(started.elapsed() < PATIENCE, "LDK reports no claim");
        b.send()?;
    }
    let image = world.crash_b();
    world.end_outage()?;
    let mut saved = None;
    world.run_until("a read", |world| {
        saved = world.record(&ab).ok().map(|record| record.preimages().count());
        saved.is_some()
    })?;
    open_bug::expect_race!("ldk-exit-at-a-claim", saved, right: Some(1), today: Some(0));
    world.start_b(image)?;
    world.run_until("the preimage", |world| world.record(&ab).is_ok_and(|it| it.preimages().count() == 1))
}

/// Its persister is slow, and LDK is past its deadline for the payment by the first `process`.
pub fn a_start_repeats_one_that_the_nodes_own_store_has_missed(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster, Store::Own)?;
    let expiry = world.b().channel(ab.id)?.pending_inbound_htlcs[0].cltv_expiry;
    world.b().claim(payment.preimage);
    world.b().signing.process(&*world.b().manager);
    expect_preimage(&world, &ab)?;
    let image = world.crash_b();
    world.mine(expiry - HTLC_FAIL_BACK_BUFFER - cluster.chain().tip()?.height)?;
    world.b_identity.syncs_first = true;
    world.start_b(image)?;
    world.connect_a()?;
    world.run_until("the payment to end", |world| world.has_ended(&payment))?;
    ensure!(world.books.sent.contains(&payment.hash), "B has failed the payment");
    world.run_until("B's report", |world| world.books.claimed.contains(&payment.hash))
}

pub fn a_start_claims_no_second_payment_with_a_known_hash(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = crate::preimages::hold_a_second_payment(cluster)?;
    expect_preimage(&world, &ab)?;
    world.replace_b()?;
    world.b().manager.fail_htlc_backwards(&payment.hash);
    world.connect_b()?;
    world.run_until("the refund", |world| world.books.failed.contains(&payment.hash))
}

pub fn nor_one_that_came_over_another_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let (first, second) = (world.open_path()?.ab, world.open_path()?.ab);
    let payment = hold_one(&mut world, &first)?;
    world.b().claim(payment.preimage);
    world.run_until("the settlement", |world| world.has_ended(&payment) && !world.has_htlcs(first.id))?;
    world.books.sent.remove(&payment.hash);
    let hops = [(world.b().id(), &second, 900_000_000)];
    payments::send_again(&world.a, &hops, world.b(), &payment, payments::EXPIRY_BLOCKS)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    // The first channel's record drops the preimage if its last step came with A's revocation.
    world.run_until("the preimage to be shared", |world| {
        let count = |hop| world.record(hop).ok().map(|record| record.preimages().count());
        count(&second) == Some(1) || count(&first) == Some(0)
    })?;
    world.replace_b()?;
    world.connect_b()?;
    world.b().manager.fail_htlc_backwards(&payment.hash);
    world.run_until("the second payment to end", |world| world.has_ended(&payment))?;
    let end = if world.books.sent.contains(&payment.hash) { "paid" } else { "refunded" };
    open_bug::expect_race!("ldk-start-claims-a-second-payment", end, right: "refunded", today: "paid");
    Ok(())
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

/// A later one, which LDK takes, shows that the guard has had its time.
fn claim_a_cancelled_one(cluster: &Arc<Cluster>, store: Store) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, store)?;
    let ab = world.open_path()?.ab;
    let (cancelled, taken) = (hold_one(&mut world, &ab)?, hold_one(&mut world, &ab)?);
    world.books.expects_closes = true;
    closes::force_close(world.b(), &ab)?;
    world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()))?;
    world.b().manager.fail_htlc_backwards(&cancelled.hash);
    world.b().claim(cancelled.preimage);
    world.save_b()?;
    world.replace_b()?;
    world.b().claim(taken.preimage);
    let saved = |world: &Guarded| {
        Ok::<_, anyhow::Error>(Vec::from_iter(world.record(&ab)?.preimages().map(|it| it.0)))
    };
    world.run_until("the preimage", |world| saved(world).is_ok_and(|all| all.contains(&taken.preimage.0)))?;
    ensure!(saved(&world)? == [taken.preimage.0], "the cluster collects a payment that LDK has refused");
    Ok(())
}

pub fn on_a_closed_channel_one_that_the_node_has_cancelled_is_not_collected(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    claim_a_cancelled_one(cluster, Store::Own)
}

pub fn nor_is_it_on_the_clusters_store(cluster: &Arc<Cluster>) -> Result<()> {
    claim_a_cancelled_one(cluster, Store::Cluster)
}
