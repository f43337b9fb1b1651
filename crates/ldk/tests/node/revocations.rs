//! B acts on a revocation once the cluster has it, whether or not its store does.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    by_hand, chain, closes, old_cluster,
    payments::{self, Hop, Payment},
    scene::{self, Guarded},
    signing::Store,
    world::{CHANNEL_SAT, PATIENCE},
};
use lightning::sign::KeysManager;
use trace::Op;

/// Far longer than B takes to act on what it has.
const A_WHILE: Duration = Duration::from_millis(300);
const PAYMENT_SAT: u64 = 100_000;

/// A pays B, and has yet to read B's answer.
fn pay_up_to_the_revocation(world: &mut Guarded, ab: &Hop) -> Result<Payment> {
    world.save_b()?;
    let payment = payments::send_to_b(world, ab, PAYMENT_SAT)?;
    world.turn_of_a_and_c()?;
    world.run_b_until("B's answer", |world| world.a.has_mail())?;
    world.run_b_for(A_WHILE)?;
    Ok(payment)
}

/// Whether B is told of a payment in that time. Its guard gets no turn, so it makes no commit.
fn is_paid_within(world: &mut Guarded, time: Duration) -> Result<bool> {
    world.turn_of_a_and_c()?;
    let (b, started) = (world.b.as_mut().context("B is off")?, Instant::now());
    while started.elapsed() < time {
        b.read_mail()?;
        b.send()?;
        b.manager.process_pending_htlc_forwards();
        if b.take_events()
            .iter()
            .any(|event| matches!(event, lightning::events::Event::PaymentClaimable { .. }))
        {
            return Ok(true);
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(false)
}

fn has_newest_revocation(record: &client::Channel) -> bool {
    let newest = record.newest().and_then(|state| state.counterparty_number());
    newest.is_some_and(|newest| record.revocation(newest - 1).is_some())
}

pub fn a_payment_is_claimable_once_the_cluster_has_its_revocation_and_no_sooner(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let mut path = world.open_path()?;
    let payment = pay_up_to_the_revocation(&mut world, &path.ab)?;
    world.begin_outage()?;
    ensure!(!is_paid_within(&mut world, A_WHILE)?, "B counts on an HTLC that A can take back");
    world.on(0..5, |replica| Op::Resume { replica })?;
    ensure!(is_paid_within(&mut world, PATIENCE)?, "the revocation waits for a commit");
    ensure!(has_newest_revocation(&*world.record(&path.ab)?), "the cluster could not punish A");

    // The first standby lacks the revocation, and the second finds it in the store.
    world.replace_b()?;
    world.connect_b()?;
    world.run_until("the payment", |world| world.books.sent.contains(&payment.hash))?;
    path.ab.paid_sat += PAYMENT_SAT;
    world.save_b()?;
    world.replace_b()?;
    world.connect_b()?;
    closes::pay(&mut world, &mut path)
}

pub fn a_cheat_is_punished_although_the_standby_lacks_the_revocation(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    pay_up_to_the_revocation(&mut world, &path.ab)?;
    let revoked = closes::commitment_of_a(&world, world.a.disk.image(), &path.ab)?;
    ensure!(is_paid_within(&mut world, PATIENCE)?, "the revocation waits for a commit");
    world.replace_b()?;
    world.books.expects_closes = true;
    cluster.chain().submit(&[revoked])?.remove(0).context("the chain refused A's old commitment")?;
    closes::mine_until(&mut world, "the penalty", |_| {
        let swept_sat = chain::confirmed_sat(cluster.chain(), cluster.layout().sweep_script())?;
        Ok(swept_sat >= CHANNEL_SAT - closes::FEES_SAT)
    })?;
    world.connect_c()?;
    world.pay_c(&path.bc, PAYMENT_SAT)
}

pub fn an_adopted_channels_revocation_waits_for_its_commit(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster, Store::Own)?;
    let ab = stock.open_path()?.ab;
    let mut world = stock.move_in()?;
    let payment = pay_up_to_the_revocation(&mut world, &ab)?;
    ensure!(!is_paid_within(&mut world, A_WHILE)?, "B counts on an HTLC that A can take back");
    world.run_until("the payment", |world| world.books.sent.contains(&payment.hash))
}

pub fn a_revocation_that_restored_stores_cannot_save_frees_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let mut path = world.open_path()?;
    world.save_b()?;
    old_cluster::back_up(&world)?;
    closes::pay(&mut world, &mut path)?;
    pay_up_to_the_revocation(&mut world, &path.ab)?;
    old_cluster::restore_images(&mut world)?;
    world.on(0..5, |replica| Op::Start { replica })?;
    world.run_b_until("the proof", old_cluster::is_proven_behind)?;
    ensure!(!is_paid_within(&mut world, 5 * A_WHILE)?, "B counts on an HTLC that A can take back");
    Ok(())
}

/// The guard cannot see dust, so it expects a `commitment_signed` whose step would carry the revocation. A sends none.
pub fn a_forward_waits_for_a_revocation_that_seemed_to_free_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let held = [(); 2].map(|()| payments::send_to_b(&world, &path.ab, PAYMENT_SAT));
    let held = held.into_iter().collect::<Result<Vec<_>>>()?;
    world.books.held.extend(held.iter().map(|payment| (payment.hash, false)));
    world.run_until("two payments", |world| world.books.held.values().all(|has_arrived| *has_arrived))?;
    world.save_b()?;
    let id = world.cluster_id(&path.ab)?;

    // The dust crosses the first claim, and so enters A's commitment together with the second.
    held.iter().for_each(|payment| world.b().claim(payment.preimage));
    payments::send(&world, &path, 100)?;
    world.turn_of_a_and_c()?;
    while !world.c.has_mail() {
        world.a.handle()?;
        if let Some(revocation) = by_hand::collect(&world.a)?.revocation {
            world.b().handler.handle_revoke_and_ack(world.a.id(), &revocation);
            // This asks for a commit, as any other channel's update would.
            world.b().signing.may_have_been_paid(lightning::ln::channelmanager::PaymentId([0; 32]), None);
        }
        world.run_b_until("B's next message", |world| world.a.has_mail() || world.c.has_mail())?;
    }
    world.crash_b();
    ensure!(has_newest_revocation(&*cluster.observer().read(id).wait()?), "the cluster could not punish A");
    Ok(())
}
