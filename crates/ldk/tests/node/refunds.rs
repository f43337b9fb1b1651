//! No payment is both paid onward and refunded, or reported as failed while it can be claimed.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes,
    disk::Image,
    payments::{self, Hop, Path, Payment},
    scene::{self, Guarded},
};
use trace::Op;

const SAT: u64 = 1_000_000;
/// LDK gives a payment up once the commitment without it is six blocks deep.
pub const BURIED_BLOCKS: u32 = 12;

/// B takes in what C has to say while only replicas 0 and 1 hear it. A standby starts among the other three, and an
/// operator closes C's channel with those two taking part.
fn take_over_from_a_minority(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.turn_of_a_and_c()?;
    world.on(2..5, |replica| Op::Pause { replica })?;
    world.run_b_for(Duration::from_millis(300))?;
    world.crash_b();
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(2..5, |replica| Op::Start { replica })?;
    world.start_b(Image::new())?;
    world.save_b()?;
    world.on(0..2, |replica| Op::Start { replica })?;
    world.run_until("the replicas to be ready", |world| lab::is_ready(world.cluster.observer()))?;
    world.on(3..5, |replica| Op::Pause { replica })?;
    order_close(world, bc)?;
    world.on(3..5, |replica| Op::Resume { replica })?;
    bury_close(world, bc)
}

pub fn order_close(world: &mut Guarded, hop: &Hop) -> Result<()> {
    world.books.expects_closes = true;
    world.run_until("the channel to be frozen", |world| {
        world.cluster_id(hop).is_ok_and(|id| world.cluster.observer().close(id, 6).wait().is_ok())
    })
}

/// LDK looks for payments that a buried close has failed when it starts.
fn bury_close(world: &mut Guarded, hop: &Hop) -> Result<()> {
    world.run_until("the close to be broadcast", |world| {
        let spenders = world.cluster.chain().node(async |node| node.mempool_spenders(&[hop.funding]).await);
        spenders.is_ok_and(|spenders| spenders[0].is_some())
            || world.is_spent(hop).is_ok_and(|is_spent| is_spent)
    })?;
    closes::mine_until(world, "the close", |world| world.is_spent(hop))?;
    world.mine(BURIED_BLOCKS)?;
    world.save_b()?;
    world.replace_b()
}

/// B either collects the payment from A, or closes A's channel rather than refund it.
fn expect_no_refund(world: &mut Guarded, ab: &Hop, payment: &Payment) -> Result<()> {
    settle_with_a(world, ab, payment)?;
    ensure!(
        !world.books.failed.contains(&payment.hash),
        "B has refunded A for a payment that it has paid for or claimed"
    );
    Ok(())
}

pub fn settle_with_a(world: &mut Guarded, ab: &Hop, payment: &Payment) -> Result<()> {
    world.connect_a()?;
    world.run_until("B to settle with A", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.has_ended(payment) || world.b().channel(ab.id).is_err()
    })
}

pub fn expect_collected(world: &mut Guarded, payment: &Payment) -> Result<()> {
    closes::mine_until(world, "the payment to end", |world| Ok(world.has_ended(payment)))?;
    ensure!(
        !world.books.failed.contains(&payment.hash),
        "the payment that C has claimed is said to have failed"
    );
    Ok(())
}

pub fn a_standby_refunds_nothing_that_a_cut_off_node_has_settled(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let payment = closes::send_held(&mut world, &path, SAT)?;
    world.save_b()?;
    world.c.claim(payment.preimage);
    take_over_from_a_minority(&mut world, &path.bc)?;
    expect_no_refund(&mut world, &path.ab, &payment)?;
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed A's channel");
    expect_collected(&mut world, &payment)
}

pub fn a_standby_does_not_fail_its_own_payment_that_can_be_claimed(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    let payment = world.pay_from_b(&path.bc, SAT)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    world.pay_from_c(&path.bc, 5_000)?;
    take_over_from_a_minority(&mut world, &path.bc)?;
    world.save_b()?;
    world.c.claim(payment.preimage);
    expect_collected(&mut world, &payment)
}

/// C is paid while A is away, and B then loses all but a backup in which the payment is pending.
pub fn lose_a_settlement(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Payment, Image)> {
    lose_a_settlement_since(cluster, |world, _, payment| {
        closes::hold(world, payment)?;
        world.save_b()
    })
}

fn lose_a_settlement_since(
    cluster: &Arc<Cluster>,
    until_backup: impl FnOnce(&mut Guarded, &Path, &Payment) -> Result<()>,
) -> Result<(Guarded, Path, Payment, Image)> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    // Far enough for the payment to outlast C's channel.
    let hops = [(world.b().id(), &path.ab, 1_000), (world.c.id(), &path.bc, SAT * 1000)];
    let payment = payments::send_expiring(&world.a, &hops, &world.c, SAT, 500)?;
    world.books.held.insert(payment.hash, false);
    until_backup(&mut world, &path, &payment)?;
    let backup = world.back_up_and_crash_b()?;
    world.start_b(Image::new())?;
    world.connect_c()?;
    world.run_until("the payment to arrive", |world| world.books.held[&payment.hash])?;
    world.c.claim(payment.preimage);
    let next = world.pay_from_b(&path.bc, 5_000)?;
    world.run_until("C to be paid", |world| world.has_ended(&next) && !world.has_htlcs(path.bc.id))?;
    world.crash_b();
    world.books.expects_closes = true;
    Ok((world, path, payment, backup))
}

pub fn await_pruning(world: &mut Guarded, hop: &Hop) -> Result<()> {
    let id = world.cluster_id(hop)?;
    while !scene::resent(|| world.cluster.observer().read(id))?.pruned {
        ensure!(world.cluster.chain().tip()?.height < 900, "the channel is not pruned");
        world.mine(20)?;
        world.run_for(Duration::from_millis(300))?;
    }
    Ok(())
}

/// A tombstone cannot show the backup to be old.
pub fn a_backup_refunds_nothing_if_the_paying_channel_was_pruned_before(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path, payment, backup) = lose_a_settlement(cluster)?;
    order_close(&mut world, &path.bc)?;
    await_pruning(&mut world, &path.bc)?;
    world.start_b(backup)?;
    world.save_b()?;
    world.replace_b()?;
    expect_no_refund(&mut world, &path.ab, &payment)
}

pub fn a_backup_from_the_middle_of_a_forward_refunds_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment, backup) = lose_a_settlement_since(cluster, |world, path, _| {
        world.run_peers_to("C to hear of the forward", |world| {
            world.c.channel(path.bc.id).is_ok_and(|channel| !channel.pending_inbound_htlcs.is_empty())
        })
    })?;
    order_close(&mut world, &path.bc)?;
    await_pruning(&mut world, &path.bc)?;
    world.start_b(backup)?;
    world.save_b()?;
    world.replace_b()?;
    expect_no_refund(&mut world, &path.ab, &payment)
}

/// B has two channels to C. The payer names the larger, and LDK forwards over the smaller while it has that.
pub fn a_backup_from_before_a_forward_does_not_repeat_it_after_the_prune(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.offer_c_a_channel(12_000_000, 0)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.b().manager.list_usable_channels().len() == 3)
    })?;
    let channels = world.b().manager.list_channels();
    let small =
        Hop::of(channels.iter().min_by_key(|it| it.channel_value_satoshis).context("B has no channel")?)?;
    world.save_b()?;
    world.replace_b()?;
    world.connect_a()?;
    world.run_until("A to reconnect", |world| !world.a.manager.list_usable_channels().is_empty())?;
    let hops = [(world.b().id(), &path.ab, 1_000), (world.c.id(), &path.bc, SAT * 1000)];
    let payment = payments::send_expiring(&world.a, &hops, &world.c, SAT, 500)?;
    world.books.held.insert(payment.hash, false);
    world.run_until("the HTLC", |world| world.b().manager.needs_pending_htlc_processing())?;
    world.run_for(Duration::from_secs(1))?;
    let backup = world.back_up_and_crash_b()?;
    let forward = |world: &mut Guarded| {
        world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
        world.run_until("C to reconnect", |world| {
            let channels = world.b().manager.list_channels_with_counterparty(&world.c.id());
            world.c.is_connected() && channels.iter().all(|channel| channel.is_usable)
        })?;
        world.run_until("the forward", |world| {
            world.b().manager.process_pending_htlc_forwards();
            world.refusal().is_some() || [path.bc, small].iter().any(|hop| has_reached_c(world, hop))
        })
    };

    world.start_b(Image::new())?;
    forward(&mut world)?;
    ensure!(has_reached_c(&world, &small), "LDK has chosen the larger channel");
    world.run_until("the payment to arrive", |world| world.books.held[&payment.hash])?;
    world.c.claim(payment.preimage);
    let next = world.pay_from_b(&small, 5_000)?;
    world.run_until("C to be paid", |world| world.has_ended(&next) && !world.has_htlcs(small.id))?;
    world.crash_b();
    order_close(&mut world, &small)?;
    await_pruning(&mut world, &small)?;
    world.start_b(backup)?;
    forward(&mut world)?;
    ensure!(!has_reached_c(&world, &path.bc), "B has forwarded the payment again");
    Ok(())
}

fn has_reached_c(world: &Guarded, hop: &Hop) -> bool {
    world.c.channel(hop.id).is_ok_and(|channel| !channel.pending_inbound_htlcs.is_empty())
}

/// A is away as B claims, so the channel does not move on, and nothing shows the backup to be old.
pub fn a_backup_refunds_nothing_that_the_node_has_claimed_since(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let payment = payments::send_to_b(&world, &path.ab, SAT)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    let backup = world.back_up_and_crash_b()?;
    world.start_b(Image::new())?;
    world.b().claim(payment.preimage);
    world.run_until("the preimage to be saved", |world| {
        world.record(&path.ab).is_ok_and(|record| record.preimages().next().is_some())
    })?;
    world.crash_b();

    world.books.expects_closes = true;
    world.start_b(backup)?;
    // As LDK does by itself, some blocks before the HTLC expires.
    world.b().manager.fail_htlc_backwards(&payment.hash);
    expect_no_refund(&mut world, &path.ab, &payment)?;
    expect_collected(&mut world, &payment)
}

pub fn a_backup_does_not_fail_an_own_payment_that_a_pruned_channel_has_paid(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let payment = world.pay_from_b(&path.bc, SAT)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    let backup = world.back_up_b()?;
    world.c.claim(payment.preimage);
    world.run_until("C to be paid", |world| world.has_ended(&payment) && !world.has_htlcs(path.bc.id))?;
    world.crash_b();
    order_close(&mut world, &path.bc)?;
    await_pruning(&mut world, &path.bc)?;
    world.start_b(backup)?;
    world.save_b()?;
    world.replace_b()?;
    world.run_until("LDK to give the payment up", |world| {
        world.books.failed.contains(&payment.hash) || world.books.in_doubt.contains(&payment.hash)
    })?;
    ensure!(
        !world.books.failed.contains(&payment.hash),
        "the payment is said to have failed, and C was paid"
    );
    Ok(())
}

/// No crash leaves the cluster with a step whose commit is lost. Here the commit is taken away.
pub fn the_clusters_own_store_is_refused_if_it_lacks_a_step(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let payment = closes::send_held(&mut world, &path, SAT)?;
    world.save_b()?;
    world.crash_b();
    let (_, before) = scene::read_values(cluster)?;

    world.start_b(Image::new())?;
    world.connect_c()?;
    let number = |world: &Guarded| world.record(&path.bc).ok()?.current()?.holder_number();
    let stored = number(&world).context("the cluster has no commitment")?;
    world.c.claim(payment.preimage);
    world.turn_of_a_and_c()?;
    world.run_b_until("the step", |world| number(world) > Some(stored))?;
    world.crash_b();
    let (writer, after) = scene::read_values(cluster)?;
    for id in before.keys().chain(after.keys()) {
        scene::resent(|| writer.put_value(*id, before.get(id).cloned().unwrap_or_default()))?;
    }

    ensure!(!world.try_start_b(Image::new())?, "B has started without a step that the cluster has");
    world.books.expects_closes = true;
    world.recover_b(Image::new())?;
    world.connect_b()?;
    expect_collected(&mut world, &payment)
}
