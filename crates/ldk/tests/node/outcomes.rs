//! LDK, the node and the cluster agree on what has become of each payment.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{
    backups, closes,
    disk::{Disk, Image},
    payments::{self, Hop, Path, Payment},
    scene::{self, Guarded},
};
use lightning::ln::channelmanager::PaymentId;
use quorumwatch_ldk::{Guard, Notice};

use crate::refunds;

const SAT: u64 = 500_000;

pub fn a_claim_that_ldk_does_not_take_is_not_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let ab = world.open_path()?.ab;
    let [late, timely] = [payments::send_to_b(&world, &ab, SAT)?, payments::send_to_b(&world, &ab, SAT)?];
    [&late, &timely].into_iter().try_for_each(|payment| closes::hold(&mut world, payment))?;
    world.a.hang_up();
    world.turn()?;
    // As LDK does by itself at the deadline for the claim.
    world.b().manager.fail_htlc_backwards(&late.hash);
    [&late, &timely].into_iter().for_each(|payment| world.b().claim(payment.preimage));
    world.await_claims_of_b()?;
    let saved = Vec::from_iter(world.record(&ab)?.preimages().map(|preimage| preimage.0));
    ensure!(saved == [timely.preimage.0], "the cluster has {} preimages", saved.len());
    Ok(())
}

/// In the backup the second payment waits for C's answer to the first.
pub fn a_backup_fails_no_payment_that_was_waiting_on_a_pruned_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    world.save_b()?;
    let both = [world.pay_from_b(&bc, SAT)?, world.pay_from_b(&bc, SAT)?];
    let backup = world.back_up_b()?;
    world.run_until("C to be paid", |world| {
        both.iter().all(|it| world.books.sent.contains(&it.hash)) && !world.has_htlcs(bc.id)
    })?;
    world.crash_b();
    refunds::order_close(&mut world, &bc)?;
    refunds::await_pruning(&mut world, &bc)?;
    // LDK may fail it while it catches up, which is before the first `process`.
    backups::empty_the_store(cluster)?;
    Guard::move_in(&cluster.node()?, &Disk::holding(backup))?;
    let (guard, _) = Guard::open(&cluster.node()?, world.a.keys.clone())?;
    ensure!(
        guard.may_have_been_paid(PaymentId([1; 32]), Some(both[1].hash)),
        "a start doubts only what LDK lists"
    );
    drop(guard);
    world.start_b(Image::new())?;
    world.save_b()?;
    world.replace_b()?;
    world.run_until("LDK to give both up", |world| {
        world.books.failed.len() + world.books.in_doubt.len() >= 2
    })?;
    ensure!(world.books.failed.is_empty(), "a payment is said to have failed, and C was paid");
    Ok(())
}

pub fn the_node_hears_of_an_htlc_that_is_left_unclaimed(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    let payment = world.pay_from_b(&bc, 400)?;
    closes::hold(&mut world, &payment)?;
    world.c.hang_up();
    refunds::order_close(&mut world, &bc)?;
    while !world.has_alarm(&payment.hash.to_string()) {
        ensure!(cluster.chain().tip()?.height < 900, "B has heard only {:?}", world.b().notices);
        world.mine(10)?;
        world.run_for(Duration::from_millis(200))?;
    }
    Ok(())
}

/// No block comes until A has paid. Then the claim confirms, and B must not report the forward again.
fn settle_from_the_mempool(
    world: &mut Guarded,
    path: &Path,
    claim: impl FnOnce(&mut Guarded, &Payment) -> Result<()>,
) -> Result<()> {
    let payment = closes::send_held(world, path, SAT)?;
    world.save_b()?;
    world.books.expects_closes = true;
    claim(world, &payment)?;
    world.run_until("A to pay", |world| {
        world.books.sent.contains(&payment.hash) && !world.has_htlcs(path.ab.id)
    })?;
    for _ in 0..refunds::BURIED_BLOCKS {
        world.mine(1)?;
    }
    world.save_b()?;
    ensure!(world.books.reports_of_b == [None], "B has reported {:?}", world.books.reports_of_b);
    world.mine(2 * payments::EXPIRY_BLOCKS)?;
    world.save_b()?;
    ensure!(world.b().channel(path.ab.id)?.is_usable, "A's channel is closing");
    Ok(())
}

fn claim_on_our_commitment(world: &mut Guarded, bc: &Hop, payment: &Payment) -> Result<()> {
    refunds::order_close(world, bc)?;
    closes::mine_until(world, "the close", |world| world.is_spent(bc))?;
    world.c.claim(payment.preimage);
    Ok(())
}

pub fn a_preimage_in_the_mempool_settles_upstream(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    settle_from_the_mempool(&mut world, &path, |world, payment| {
        claim_on_our_commitment(world, &path.bc, payment)
    })
}

/// B's Bitcoin node gets the close's block only after the cluster has told of the claim.
pub fn so_does_one_on_the_peers_commitment(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    settle_from_the_mempool(&mut world, &path, |world, payment| {
        scene::publish_the_close_of_c(world, &path.bc)?;
        world.run_until("B to close", |world| world.b().channel(path.bc.id).is_err())?;
        let b = world.b.take();
        world.mine(2)?;
        world.b = b;
        world.c.claim(payment.preimage);
        scene::publish_the_htlc_claim_of_c(world)?;
        world.run_until("the cluster to see the claim", |world| {
            world.b().notices.iter().any(|notice| matches!(notice, Notice::Preimage { .. }))
        })?;
        world.save_b()?;
        world.mine(0)
    })
}

pub fn so_does_one_that_came_in_over_an_adopted_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = crate::adopted_backups::adopt(cluster)?;
    // LDK forwards over the smaller of two channels.
    let bc = crate::lost_forwards::open_another_channel(&mut world, &adopted.bc, 12_000_000)?;
    let path = Path { ab: adopted.ab, bc };
    settle_from_the_mempool(&mut world, &path, |world, payment| claim_on_our_commitment(world, &bc, payment))
}

/// LDK itself knows a second claim for a duplicate only while that channel is open.
pub fn its_block_reports_no_second_forward_once_the_incoming_channel_has_closed(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let payment = closes::send_held(&mut world, &path, SAT)?;
    world.save_b()?;
    claim_on_our_commitment(&mut world, &path.bc, &payment)?;
    world.run_until("A to pay", |world| {
        world.books.sent.contains(&payment.hash) && !world.has_htlcs(path.ab.id)
    })?;
    refunds::order_close(&mut world, &path.ab)?;
    world.run_until("B to close", |world| world.b().channel(path.ab.id).is_err())?;
    for _ in 0..refunds::BURIED_BLOCKS {
        world.mine(1)?;
    }
    world.save_b()?;
    ensure!(world.books.reports_of_b == [None], "B has reported {:?}", world.books.reports_of_b);
    Ok(())
}
