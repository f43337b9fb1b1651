//! Where LDK cannot wait, or cannot take back what the cluster refuses.

use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use channel::Limits;
use lab::Cluster;
use lightning::util::config::{MaxDustHTLCExposure, UserConfig};
use trace::{Op, Party};

use crate::{
    closes, faults,
    payments::{self, Hop, Path},
    scene::{self, Guarded, refused},
    services,
    signing::Store,
    world::PATIENCE,
};

fn allowing_many_htlcs() -> UserConfig {
    let mut config = services::config();
    config.channel_handshake_config.our_max_accepted_htlcs = 483;
    config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    config
}

/// At 20 sat/vB, with C's channel yet to be offered.
fn with_a_large_payer(cluster: &Arc<Cluster>) -> Result<Guarded> {
    let world: Guarded = scene::start(cluster, Store::Cluster)?;
    world.b().manager.set_current_config(allowing_many_htlcs());
    world.c.manager.set_current_config(allowing_many_htlcs());
    for host in [&world.a.host, &world.b().host, &world.c.host] {
        *host.feerate.lock() = 5_000;
    }
    world.a.manager.create_channel(world.b().id(), 10_000_000, 0, 0, None, None).map_err(refused)?;
    Ok(world)
}

/// C holds all that reach it.
fn send_small_payments(world: &mut Guarded, count: usize, sat: u64) -> Result<()> {
    closes::mine_until(world, "both channels", |world| {
        let ends = [world.a.manager.list_usable_channels(), world.c.manager.list_usable_channels()];
        Ok(ends.iter().all(|ends| ends.len() == 1) && world.b().manager.list_usable_channels().len() == 2)
    })?;
    let path = Path::new(&world.a.manager.list_channels()[0], &world.c.manager.list_channels()[0])?;
    world.books.expects_closes = true;
    let small = (0..count).map(|_| payments::send(world, &path, sat)).collect::<Result<Vec<_>>>()?;
    world.books.held.extend(small.iter().map(|payment| (payment.hash, false)));
    world.run_until("the payments", |world| {
        world.refusal().is_some() || small.iter().all(|it| world.books.held[&it.hash] || world.has_ended(it))
    })
}

pub fn a_payers_dust_closes_no_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = with_a_large_payer(cluster)?;
    world.c.manager.create_channel(world.b().id(), 100_000, 70_000_000, 0, None, None).map_err(refused)?;
    send_small_payments(&mut world, 110, 350)?;
    ensure!(world.refusal().is_none(), "{:?}", world.refusal());
    ensure!(world.books.held.values().any(|has_arrived| *has_arrived), "no payment has arrived");
    Ok(())
}

/// None is dust. B pays 860 sat for each output, and its limit is 240,500.
pub fn the_fee_of_a_payers_small_htlcs_closes_no_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = with_a_large_payer(cluster)?;
    world.offer_c_a_channel(1_000_000, 0)?;
    send_small_payments(&mut world, 300, 400)?;
    open_bug::expect_failure("ldk-htlc-fees-close-channel", || assert_eq!(world.refusal(), None));
    Ok(())
}

pub fn a_peers_new_fee_is_judged_by_the_nodes_own_dust_limit(cluster: &Arc<Cluster>) -> Result<()> {
    take_a_new_fee(cluster, services::config(), 25_000_000)
}

pub fn a_peers_new_fee_is_judged_by_the_nodes_own_fixed_limit(cluster: &Arc<Cluster>) -> Result<()> {
    let mut config = services::config();
    config.channel_config.max_dust_htlc_exposure = MaxDustHTLCExposure::FixedLimitMsat(50_000_000);
    take_a_new_fee(cluster, config, Limits::default().fee_limit_sat(160_000, 0) * 1000 / 2)
}

/// The guard's limit on that channel is under 27,000 sat, and the new fee is 39,000 sat over B's estimate.
fn take_a_new_fee(cluster: &Arc<Cluster>, config_of_b: UserConfig, cap_msat: u64) -> Result<()> {
    const FEERATE: u32 = 55_000;
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    world.b().manager.set_current_config(config_of_b);
    world.a.manager.create_channel(world.b().id(), 160_000, 0, 0, None, None).map_err(refused)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(!world.a.manager.list_usable_channels().is_empty())
    })?;
    let id = world.a.manager.list_channels()[0].channel_id;
    let limit = world.b().channel(id)?.config.map(|config| config.max_dust_htlc_exposure);
    ensure!(limit == Some(MaxDustHTLCExposure::FixedLimitMsat(cap_msat)), "the limit is {limit:?}");
    world.save_b()?;
    world.replace_b()?;
    world.connect_b()?;
    (*world.a.host.feerate.lock(), *world.b().host.feerate.lock()) = (FEERATE, 20_000);
    world.a.manager.timer_tick_occurred();
    world.run_until("the new fee", |world| {
        world.b().channel(id).is_ok_and(|end| end.feerate_sat_per_1000_weight == Some(FEERATE))
    })
}

/// A full channel takes 1,932 more HTLCs before the cluster refuses one.
pub fn the_history_limit_forces_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    world.books.expects_closes = true;
    let (mut under_way, started) = (Vec::new(), Instant::now());
    while !world.b().manager.list_channels().is_empty() && world.refusal().is_none() {
        ensure!(started.elapsed() < 5 * PATIENCE, "the full channels are still open");
        under_way.retain(|payment| !world.has_ended(payment));
        if under_way.len() < payments::WINDOW {
            under_way.extend(payments::send(&world, &path, 1_000));
        }
        // In a plain turn nobody takes a payment while one of its channels is closing.
        world.b().manager.process_pending_htlc_forwards();
        world.c.manager.process_pending_htlc_forwards();
        world.turn()?;
    }
    ensure!(world.refusal().is_none(), "{:?}", world.refusal());
    for hop in [path.ab, path.bc] {
        let seal = world.record(&hop)?.seal.clone();
        let is_cooperative = seal.is_some_and(|seal| seal.intent.is_cooperative());
        let objection = world.books.objections_of_b.get(&hop.id);
        if objection.is_some_and(|cause| cause.starts_with("Got add HTLC message when channel was not")) {
            open_bug::expect_race("ldk-peers-shutdown-overtakes-htlc", || assert!(is_cooperative));
        } else {
            ensure!(is_cooperative, "a close was not cooperative: {objection:?}");
        }
    }
    Ok(())
}

pub fn a_fee_update_of_the_nodes_own_forces_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    const FEERATE: u32 = 250_000;
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let Hop { id, .. } = world.open_path()?.bc;
    world.books.expects_closes = true;
    *world.b().host.feerate.lock() = FEERATE;
    *world.c.host.feerate.lock() = FEERATE;
    world.b().manager.timer_tick_occurred();
    world.run_until("the new fee", |world| {
        world.refusal().is_some()
            || world.c.channel(id).is_ok_and(|end| end.feerate_sat_per_1000_weight == Some(FEERATE))
    })?;
    open_bug::expect_failure("ldk-own-fee-update-closes", || assert_eq!(world.refusal(), None));
    Ok(())
}

pub fn a_new_channel_does_not_block_while_the_cluster_is_away(cluster: &Arc<Cluster>) -> Result<()> {
    let world: Guarded = scene::start(cluster, Store::Cluster)?;
    let (manager, c) = (world.b().manager.clone(), world.c.id());
    cluster.apply(&faults::partition(&[Party::Client]))?;
    let opening = thread::spawn(move || {
        (0..100).for_each(|_| drop(manager.create_channel(c, 1_000_000, 0, 0, None, None)));
    });
    thread::sleep(Duration::from_secs(3));
    let has_returned = opening.is_finished();
    cluster.apply(&Op::Heal)?;
    opening.join().ok().context("LDK has panicked")?;
    open_bug::expect_failure("ldk-signer-calls-block", || assert!(has_returned, "LDK is blocked"));
    Ok(())
}

/// The opening holds LDK's lock of the peer while it waits for a key, and `process` meets that lock.
pub fn openings_that_wait_for_keys_go_on_once_the_cluster_is_back(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    world.save_b()?;
    let (manager, guard, c) = (world.b().manager.clone(), world.b().signing.clone(), world.c.id());
    cluster.apply(&faults::partition(&[Party::Client]))?;
    let opener = manager.clone();
    let opening = thread::spawn(move || {
        (0..100).for_each(|_| drop(opener.create_channel(c, 1_000_000, 0, 0, None, None)));
    });
    // A look at the limits is due by then.
    thread::sleep(Duration::from_secs(3));
    let processing = thread::spawn(move || drop(guard.process(&*manager)));
    thread::sleep(Duration::from_millis(500));
    cluster.apply(&Op::Heal)?;
    let healed = Instant::now();
    while !(opening.is_finished() && processing.is_finished()) {
        if healed.elapsed() > PATIENCE / 2 {
            // Dropping it would wait for the guard's thread.
            mem::forget(world);
            bail!("B is deadlocked");
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}
