//! LDK, the node and the cluster agree on what has become of each payment.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes,
    disk::Disk,
    payments,
    scene::{self, Guarded},
    signing::Store,
};
use lightning::{ln::channelmanager::PaymentId, util::persist::KVStoreSync};
use quorumwatch_ldk::{Guard, Notice, PREIMAGE_NAMESPACE};

use crate::refunds;

const SAT: u64 = 500_000;

pub fn a_claim_that_ldk_does_not_take_is_not_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let ab = world.open_path()?.ab;
    let [late, timely] = [payments::send_to_b(&world, &ab, SAT)?, payments::send_to_b(&world, &ab, SAT)?];
    [&late, &timely].into_iter().try_for_each(|payment| closes::hold(&mut world, payment))?;
    world.a.hang_up();
    world.turn()?;
    // As LDK does by itself at the deadline for the claim.
    world.b().manager.fail_htlc_backwards(&late.hash);
    [&late, &timely].into_iter().for_each(|payment| world.b().claim(payment.preimage));
    world.run_until("the guard to decide", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.b().disk.list(PREIMAGE_NAMESPACE, "").is_ok_and(|keys| keys.is_empty())
    })?;
    let saved = Vec::from_iter(world.record(&ab)?.preimages().map(|preimage| preimage.0));
    ensure!(saved == [timely.preimage.0], "the cluster has {} preimages", saved.len());
    Ok(())
}

/// In the backup the second payment waits for C's answer to the first.
pub fn a_backup_fails_no_payment_that_was_waiting_on_a_pruned_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let bc = world.open_path()?.bc;
    let both = [world.pay_from_b(&bc, SAT)?, world.pay_from_b(&bc, SAT)?];
    world.b().commit()?;
    let backup = world.b().disk.image();
    world.run_until("C to be paid", |world| {
        both.iter().all(|it| world.books.sent.contains(&it.hash)) && !world.has_htlcs(bc.id)
    })?;
    world.crash_b();
    refunds::order_close(&mut world, &bc)?;
    refunds::await_pruning(&mut world, &bc)?;
    // LDK may fail it while it catches up, which is before the first `process`.
    let guard = Guard::connect(&cluster.node()?, Arc::new(Disk::holding(backup.clone())))?;
    ensure!(
        guard.may_have_been_paid(PaymentId([1; 32]), Some(both[1].hash)),
        "a start doubts only what LDK lists"
    );
    drop(guard);
    world.start_b(backup)?;
    world.save_b()?;
    world.replace_b()?;
    world.run_until("LDK to give both up", |world| {
        world.books.failed.len() + world.books.in_doubt.len() >= 2
    })?;
    ensure!(world.books.failed.is_empty(), "a payment is said to have failed, and C was paid");
    Ok(())
}

pub fn the_node_hears_of_an_htlc_that_is_left_unclaimed(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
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

pub fn a_preimage_in_the_mempool_settles_upstream(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let payment = closes::send_held(&mut world, &path, SAT)?;
    refunds::order_close(&mut world, &path.bc)?;
    closes::mine_until(&mut world, "the close", |world| world.is_spent(&path.bc))?;
    world.c.claim(payment.preimage);
    world.run_until("the cluster to see the claim", |world| {
        world.b().notices.iter().any(|notice| matches!(notice, Notice::Preimage { .. }))
    })?;
    world.run_for(Duration::from_secs(2))?;
    let is_settled = world.books.sent.contains(&payment.hash);
    let outcome = if is_settled { "settled" } else { "pending" };
    open_bug::expect_failure!("ldk-mempool-preimage-closes-upstream", outcome, right: "settled", today: "pending");
    Ok(())
}
