//! B at the limits of its store and of its cluster. It declines forwards, and closes nothing.

use std::time::Duration;

use anyhow::{Result, ensure};
use ldk_rig::{
    closes, faults,
    payments::{self, EXPIRY_BLOCKS, Path},
    world::World,
};
use lightning::util::persist::{KVStoreSync, NETWORK_GRAPH_PERSISTENCE_KEY as GRAPH};
use quorumwatch_ldk::{Guard, Notice};
use trace::{Op, Party};

const QUOTA_BYTES: u64 = 8 << 20;

fn has_alarm(world: &World<Guard>, about: &str) -> bool {
    world.b().notices.iter().any(|notice| matches!(notice, Notice::Alarm { text } if text.contains(about)))
}

fn expect_a_declined_forward(world: &mut World<Guard>, path: &Path) -> Result<()> {
    world.run_until("B to decline forwards", |world| {
        world.declines_forwards() && has_alarm(world, "forwards are declined")
    })?;
    let hash = payments::send(world, path, 10_000)?.hash;
    world.run_until("the payment", |world| {
        world.books.failed.contains(&hash) || world.books.sent.contains(&hash)
    })?;
    ensure!(world.books.failed.contains(&hash), "B has forwarded a payment");
    Ok(())
}

fn expect_forwards_again(world: &mut World<Guard>, path: &mut Path) -> Result<()> {
    world.run_until("B to forward again", |world| !world.declines_forwards())?;
    closes::pay(world, path)?;
    let onward = world.cluster.observer().read(world.cluster_id(&path.bc)?).wait()?;
    let delta = onward.expiry_deltas.of(channel::PaymentHash([0; 32]), 0);
    ensure!(u32::from(delta) == EXPIRY_BLOCKS, "the cluster takes B's delta for {delta}");
    Ok(())
}

pub fn full_store(world: &mut World<Guard>) -> Result<()> {
    let mut path = world.open_path()?;
    let store = world.store_of_b();
    store.set_quota(QUOTA_BYTES);
    let mut keys = Vec::new();
    let mut fill = |bytes, most| {
        (0..most).all(|_| {
            keys.push(keys.len().to_string());
            store.write("payments", "", &keys[keys.len() - 1], vec![7; bytes]).is_ok()
        })
    };
    ensure!(fill(256 << 10, 20), "the store was full too soon");
    closes::pay(world, &mut path)?;
    ensure!(has_alarm(world, "the node's store takes"), "B had no warning at three fifths of its quota");
    ensure!(!fill(256 << 10, 20) && !fill(30 << 10, 20), "the store took more than its quota");
    // As if the monitors had gone on growing.
    store.set_quota(QUOTA_BYTES * 9 / 10);
    expect_a_declined_forward(world, &path)?;

    keys.iter().try_for_each(|key| store.remove("payments", "", key, false))?;
    store.write("payments", "", "0", vec![7; 256 << 10])?;
    expect_forwards_again(world, &mut path)?;
    println!("B was warned as its store filled, declined forwards once it was full, and emptied it.");
    Ok(())
}

pub fn blind_cluster(world: &mut World<Guard>) -> Result<()> {
    let mut path = world.open_path()?;
    (0..5).try_for_each(|replica| world.cluster.apply(&Op::ChainOff { replica }))?;
    expect_a_declined_forward(world, &path)?;
    world.run_for(Duration::from_millis(300))?;
    let image = world.crash_b();
    (0..5).try_for_each(|replica| world.cluster.apply(&Op::ChainOn { replica }))?;
    world.restart_b(image)?;
    expect_forwards_again(world, &mut path)?;
    println!(
        "B declined forwards while the cluster could not see the chain, and its standby took them again."
    );
    Ok(())
}

/// Whatever goes on with the cluster out of reach cannot be waiting for it.
pub fn without_waiting(world: &mut World<Guard>) -> Result<()> {
    let channels = world.offer_path()?;
    world.mine(1)?;
    world.run_until("the signatures ahead of need", |world| {
        !world.b().signing.awaits_announcement_signature()
    })?;
    world.run_for(Duration::from_secs(1))?;
    world.cluster.apply(&faults::partition(&[Party::Client]))?;
    std::thread::sleep(faults::OUTAGE);
    let graph = vec![7; 4 << 20];
    world.store_of_b().write("", "", GRAPH, graph.clone())?;
    ensure!(world.store_of_b().read("", "", GRAPH)? == graph, "B does not read the graph that it wrote");
    world.mine(5)?;
    world.await_announcement(channels)?;

    world.cluster.apply(&Op::Heal)?;
    world.run_until("the graph to be saved", |world| {
        let status = world.cluster.observer().status_of(0).wait();
        status.is_ok_and(|status| status.value_bytes > graph.len() as u64)
    })?;
    println!("With the cluster out of reach, B wrote its graph and announced its channels.");
    Ok(())
}
