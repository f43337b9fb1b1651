//! Where LDK cannot wait, or cannot take back what the cluster refuses.

use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use lab::Cluster;
use trace::{Op, Party};

use crate::{
    faults, payments,
    scene::{self, Guarded},
    signing::Store,
    world::PATIENCE,
};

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
