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
    disk::Image,
    payments::{self, Hop, Path, Payment},
    scene::{self, Guarded},
    world::PATIENCE,
};
use lightning::{
    chain::channelmonitor::HTLC_FAIL_BACK_BUFFER, events::Event,
    ln::channel_state::InboundHTLCStateDetails::AwaitingRemoteRevokeToRemoveFulfill,
};
use quorumwatch_ldk::{Notice, PREIMAGE_NAMESPACE};
use trace::Op;

fn hold_one(world: &mut Guarded, ab: &Hop) -> Result<Payment> {
    let payment = payments::send_to_b(world, ab, 500_000)?;
    closes::hold(world, &payment)?;
    Ok(payment)
}

fn hold_for_an_absent_payer(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment)> {
    let mut world: Guarded = scene::start(cluster)?;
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

pub fn a_plain_claim_funds_raises_an_alarm_and_is_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster)?;
    world.b().manager.claim_funds(payment.preimage);
    world.run_b_until("B's report", |world| world.books.claimed.contains(&payment.hash))?;
    world.run_b_until("the alarm", |world| world.has_alarm("call `guard.claim`"))?;
    world.crash_b();
    expect_preimage(&world, &ab)
}

pub fn one_that_ldk_has_reported_outlives_a_kill(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster)?;
    let (b, started) = (world.b.as_mut().context("B is off")?, Instant::now());
    b.claim(payment.preimage);
    while !b.handle()?.iter().any(|event| matches!(event, Event::PaymentClaimed { .. })) {
        ensure!(started.elapsed() < PATIENCE, "LDK reports no claim");
        b.send()?;
    }
    world.crash_b();
    expect_preimage(&world, &ab)
}

pub fn none_is_reported_while_the_cluster_is_away(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster)?;
    claim_as_an_outage_begins(&mut world, &ab, &payment)?;
    world.run_b_for(Duration::from_secs(1))?;
    ensure!(world.books.claimed.is_empty(), "B has reported a payment whose preimage the cluster lacks");
    world.crash_b();
    world.end_outage()?;
    world.start_b(Image::new())?;
    world.run_until("B's report", |world| world.books.claimed.contains(&payment.hash))?;
    ensure!(world.record(&ab)?.preimages().count() == 1, "the cluster lacks the preimage");
    ensure!(!world.has_alarm("claim_funds"), "a replayed claim has passed for a plain one");
    Ok(())
}

/// LDK gets its turns only while the cluster is away, and takes the claim in the first after the cluster has agreed.
fn claim_as_an_outage_begins(world: &mut Guarded, ab: &Hop, payment: &Payment) -> Result<()> {
    world.b().claim(payment.preimage);
    world.commit_b()?;
    for _ in 0..100 {
        world.begin_outage()?;
        world.run_b_for(Duration::from_millis(100))?;
        if is_taken(world, ab) {
            return Ok(());
        }
        world.on(0..5, |replica| trace::Op::Resume { replica })?;
        world.await_writes_of_b()?;
    }
    anyhow::bail!("LDK never took the claim")
}

fn is_taken(world: &Guarded, ab: &Hop) -> bool {
    world
        .b()
        .channel(ab.id)
        .is_ok_and(|it| it.pending_inbound_htlcs[0].state == Some(AwaitingRemoteRevokeToRemoveFulfill))
}

/// Returns B's store with a claim that LDK has taken, of which the cluster knows nothing.
fn take_one_in_an_outage(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment, Image)> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster)?;
    claim_as_an_outage_begins(&mut world, &ab, &payment)?;
    world.run_b_until("the claim's commit", |world| !world.keys_of_b(PREIMAGE_NAMESPACE).is_empty())?;
    let image = world.read_out_b();
    world.crash_b();
    world.end_outage()?;
    Ok((world, ab, payment, image))
}

/// B gets no turn after its start.
fn expect_saved_at_the_start(world: &mut Guarded, ab: &Hop, image: Image) -> Result<()> {
    world.start_b(image)?;
    world.crash_b();
    ensure!(world.record(ab)?.preimages().count() == 1, "LDK would report a payment that A can take back");
    Ok(())
}

pub fn a_start_saves_the_preimage_of_one_that_ldk_has_taken(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, _, image) = take_one_in_an_outage(cluster)?;
    expect_saved_at_the_start(&mut world, &ab, image)
}

/// As 0.6.0 wrote it, just before it called LDK.
fn announce(image: &mut Image, payment: &Payment) {
    image.retain(|(namespace, _), _| namespace != PREIMAGE_NAMESPACE);
    let key = ("quorumwatch_preimages".to_owned(), payment.hash.to_string());
    image.insert(key, Arc::new(payment.preimage.0.to_vec()));
}

pub fn so_it_does_from_an_earlier_releases_record(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment, mut image) = take_one_in_an_outage(cluster)?;
    announce(&mut image, &payment);
    expect_saved_at_the_start(&mut world, &ab, image)
}

pub fn an_earlier_releases_record_is_claimed_only_if_ldk_takes_it(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let ab = world.open_path()?.ab;
    let (cancelled, waiting) = (hold_one(&mut world, &ab)?, hold_one(&mut world, &ab)?);
    world.a.hang_up();
    world.turn()?;
    world.b().manager.fail_htlc_backwards(&cancelled.hash);
    world.save_b()?;
    let mut image = world.back_up_and_crash_b()?;
    [&cancelled, &waiting].into_iter().for_each(|payment| announce(&mut image, payment));
    world.start_b(image)?;
    world.await_claims_of_b()?;
    let saved = Vec::from_iter(world.record(&ab)?.preimages().map(|preimage| preimage.0));
    ensure!(saved == [waiting.preimage.0], "the cluster has {} preimages", saved.len());
    ensure!(world.keys_of_b("quorumwatch_preimages").is_empty(), "the next start would claim them again");
    Ok(())
}

/// Its payer may have taken it back by then.
pub fn a_late_start_fails_one_that_the_cluster_is_not_collecting(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_for_an_absent_payer(cluster)?;
    let expiry = world.b().channel(ab.id)?.pending_inbound_htlcs[0].cltv_expiry;
    world.b().claim(payment.preimage);
    world.commit_b()?;
    world.crash_b();
    world.mine(expiry - HTLC_FAIL_BACK_BUFFER - cluster.chain().tip()?.height)?;
    world.b_identity.syncs_first = true;
    world.restart_b(Image::new())?;
    world.run_until("the payment to end", |world| world.has_ended(&payment))?;
    world.await_claims_of_b()?;
    ensure!(
        world.books.failed.contains(&payment.hash) && world.books.claimed.is_empty(),
        "A is not refunded"
    );
    ensure!(world.record(&ab)?.preimages().next().is_none(), "the cluster has the preimage");
    Ok(())
}

/// Unless the node has handed its preimage over. No replica sees the chain.
pub fn one_that_the_cluster_could_not_collect_is_failed(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let ab = world.open_path()?.ab;
    let (plain, swap) = (hold_one(&mut world, &ab)?, hold_one(&mut world, &ab)?);
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.run_until("the cluster to be blind", |world| world.declines_forwards())?;
    world.b().signing.collect(swap.preimage);
    [&plain, &swap].into_iter().for_each(|payment| world.b().claim(payment.preimage));
    world.run_until("the payments", |world| world.has_ended(&plain) && world.has_ended(&swap))?;
    ensure!(world.books.sent == [swap.hash].into(), "B has claimed {} payments", world.books.sent.len());
    ensure!(world.has_alarm(&plain.hash.to_string()), "B was told only {:?}", world.b().notices);
    Ok(())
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
    let mut world: Guarded = scene::start(cluster)?;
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
    ensure!(!world.books.sent.contains(&payment.hash), "the start has claimed the second payment");
    Ok(())
}

pub fn on_a_closed_channel_only_one_before_ldks_deadline_is_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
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
    world.await_claims_of_b()?;
    let saved = Vec::from_iter(world.record(&ab)?.preimages().map(|preimage| preimage.0));
    ensure!(saved == [timely.preimage.0], "the cluster has {} preimages", saved.len());
    Ok(())
}

/// A later one, which LDK takes, shows that the guard has had its time.
pub fn on_a_closed_channel_one_that_the_node_has_cancelled_is_not_collected(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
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

pub fn a_later_payment_with_a_collected_hash_is_refunded(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let ab = world.open_path()?.ab;
    let payment = hold_one(&mut world, &ab)?;
    world.b().signing.collect(payment.preimage);
    world.b().claim(payment.preimage);
    world.run_until("the settlement", |world| world.has_ended(&payment) && !world.has_htlcs(ab.id))?;
    world.books.sent.remove(&payment.hash);
    let hops = [(world.b().id(), &ab, 600_000_000)];
    payments::send_again(&world.a, &hops, world.b(), &payment, payments::EXPIRY_BLOCKS)?;
    closes::hold(&mut world, &payment)?;
    world.b().manager.fail_htlc_backwards(&payment.hash);
    world.run_until("the refund", |world| world.books.failed.contains(&payment.hash))?;
    world.run_until("the flag to go", |world| world.store_of_b().has_saved_its_flags())?;
    world.save_b()?;
    world.crash_b();
    let flags = scene::read_values(cluster)?.1.into_values().filter(|value| value.len() == 1).count();
    ensure!(flags == 0, "{flags} flags are left");
    Ok(())
}

/// B refuses A's attempt while A is away. Returns the channel over which C can pay, and that attempt's expiry.
fn refuse_an_attempt(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Payment, u32)> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.pay_c(&path.bc, 1_000_000)?;
    let payment = hold_one(&mut world, &path.ab)?;
    let expiry = world.b().channel(path.ab.id)?.pending_inbound_htlcs[0].cltv_expiry;
    world.a.hang_up();
    world.turn()?;
    world.b().manager.fail_htlc_backwards(&payment.hash);
    world.b().manager.process_pending_htlc_forwards();
    Ok((world, path, payment, expiry))
}

fn pay_again_from_c(world: &mut Guarded, bc: &Hop, payment: &Payment) -> Result<()> {
    world.books.held.remove(&payment.hash);
    world.books.failed.remove(&payment.hash);
    let hops = [(world.b().id(), bc, 500_000_000)];
    payments::send_again(&world.c, &hops, world.b(), payment, payments::EXPIRY_BLOCKS)?;
    world.run_until("C's payment", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.has_ended(payment) && !world.has_htlcs(bc.id)
    })?;
    ensure!(world.books.sent.remove(&payment.hash), "B has failed the retry: {:?}", world.b().notices);
    world.await_claims_of_b()
}

/// The cluster cannot tell it from a part of the payment. B is replaced before the close.
pub fn a_refused_attempt_that_the_cluster_collects_is_named(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment, expiry) = refuse_an_attempt(cluster)?;
    pay_again_from_c(&mut world, &path.bc, &payment)?;
    let name = format!("500000000 msat that expires at {expiry} has the hash {}", payment.hash);
    ensure!(!world.has_alarm(&name), "A can still take its refund");
    world.replace_b()?;
    world.books.expects_closes = true;
    world.mine(expiry - 18 - cluster.chain().tip()?.height)?;
    world.run_until("the alarm", |world| world.has_alarm(&name))?;
    closes::mine_until(&mut world, "A to pay", |world| Ok(world.books.sent.contains(&payment.hash)))?;
    let is_named = |notice: &&Notice| notice.to_string().contains(&payment.hash.to_string());
    ensure!(world.b().notices.iter().filter(is_named).count() == 1, "B was told {:?}", world.b().notices);
    Ok(())
}

pub fn one_that_is_refunded_is_not(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment, _) = refuse_an_attempt(cluster)?;
    pay_again_from_c(&mut world, &path.bc, &payment)?;
    expect_refund(&mut world, &path.ab, &payment)
}

fn expect_refund(world: &mut Guarded, ab: &Hop, payment: &Payment) -> Result<()> {
    ensure!(world.keys_of_b("quorumwatch_unasked").len() == 1, "B has not noted A's attempt alone");
    world.connect_a()?;
    world.run_until("the refund", |world| {
        world.books.failed.contains(&payment.hash) && world.keys_of_b("quorumwatch_unasked").is_empty()
    })?;
    ensure!(!world.has_alarm(&payment.hash.to_string()), "B was told {:?}", world.b().notices);
    ensure!(world.b().channel(ab.id)?.is_usable && !world.record(ab)?.is_closing(), "A's channel has closed");
    Ok(())
}

fn hold_again_from_c(world: &mut Guarded, bc: &Hop, payment: &Payment) -> Result<()> {
    world.books.held.insert(payment.hash, false);
    world.books.failed.remove(&payment.hash);
    let hops = [(world.b().id(), bc, 500_000_000)];
    payments::send_again(&world.c, &hops, world.b(), payment, payments::EXPIRY_BLOCKS)?;
    world.run_until("C's attempt", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.books.held[&payment.hash]
    })
}

/// B is replaced before A returns, so its flag must have gone too.
pub fn collect_stops_no_refund_of_a_refused_attempt(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment, _) = refuse_an_attempt(cluster)?;
    hold_again_from_c(&mut world, &path.bc, &payment)?;
    world.b().signing.collect(payment.preimage);
    world.b().claim(payment.preimage);
    world.run_until("C's payment", |world| {
        world.books.sent.contains(&payment.hash) && !world.has_htlcs(path.bc.id)
    })?;
    world.await_claims_of_b()?;
    world.run_until("the flags", |world| world.store_of_b().has_saved_its_flags())?;
    world.save_b()?;
    world.replace_b()?;
    expect_refund(&mut world, &path.ab, &payment)
}

/// A's return has LDK show the preimage again, which then goes to C's channel too.
pub fn an_attempt_that_is_refused_after_the_claim_is_named(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.pay_c(&path.bc, 1_000_000)?;
    let payment = hold_one(&mut world, &path.ab)?;
    world.a.hang_up();
    world.turn()?;
    world.b().claim(payment.preimage);
    world.run_until("B's report", |world| world.books.claimed.contains(&payment.hash))?;
    world.books.claimed.remove(&payment.hash);
    hold_again_from_c(&mut world, &path.bc, &payment)?;
    let expiry = world.b().channel(path.bc.id)?.pending_inbound_htlcs[0].cltv_expiry;
    world.c.hang_up();
    world.turn()?;
    world.b().manager.fail_htlc_backwards(&payment.hash);
    world.b().manager.process_pending_htlc_forwards();
    world.connect_a()?;
    world.run_until("A's payment", |world| {
        world.books.sent.contains(&payment.hash) && !world.has_htlcs(path.ab.id)
    })?;
    world.books.expects_closes = true;
    world.mine(expiry - 18 - cluster.chain().tip()?.height)?;
    let name = format!("500000000 msat that expires at {expiry} has the hash {}", payment.hash);
    world.run_until("the alarm", |world| world.has_alarm(&name))
}

pub fn an_expired_attempt_bars_no_retry(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment, expiry) = refuse_an_attempt(cluster)?;
    world.mine(expiry - cluster.chain().tip()?.height)?;
    world.run_until("the guard to see that", |world| world.b().signing.cluster_height() == expiry)?;
    pay_again_from_c(&mut world, &path.bc, &payment)
}
