//! Cooperative closes that must not turn into forced ones.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use ldk_rig::{
    chain, closes, faults,
    payments::Path,
    world::{CHANNEL_SAT, PATIENCE, World},
};
use quorumwatch_ldk::Guard;
use trace::{Op, Party};

pub fn across_a_restart(world: &mut World<Guard>) -> Result<()> {
    let path = open_and_pay(world)?;
    start_closes(world, &path)?;
    await_agreement(world)?;
    let image = world.crash_b();
    world.start_b(image)?;
    world.run_for(Duration::from_secs(1))?;
    expect_cooperative(world, &path)?;
    println!("Two cooperative closes stayed so across a restart of B.");
    Ok(())
}

pub fn across_an_outage(world: &mut World<Guard>) -> Result<()> {
    let path = open_and_pay(world)?;
    world.cluster.apply(&faults::partition(&[Party::Client]))?;
    start_closes(world, &path)?;
    for _ in 0..3 {
        world.run_for(2 * faults::OUTAGE)?;
        world.a.manager.timer_tick_occurred();
        world.b().manager.timer_tick_occurred();
        world.c.manager.timer_tick_occurred();
        reconnect(world)?;
    }
    world.run_for(faults::OUTAGE)?;
    ensure!(world.b().manager.list_channels().len() == 2, "LDK gave up on a close that had no majority");
    world.cluster.apply(&Op::Heal)?;
    let healed = Instant::now();
    while !world.b().manager.list_channels().is_empty() {
        ensure!(healed.elapsed() < PATIENCE, "the closes did not go on");
        reconnect(world)?;
        world.run_for(faults::OUTAGE)?;
    }
    await_agreement(world)?;
    expect_cooperative(world, &path)?;
    println!("Two cooperative closes stayed so across three timer ticks with no majority.");
    Ok(())
}

fn open_and_pay(world: &mut World<Guard>) -> Result<Path> {
    let mut path = world.open_path()?;
    closes::pay(world, &mut path)?;
    world.save_b()?;
    world.books.expects_closes = true;
    Ok(path)
}

/// A pays for one close, and B for the other.
fn start_closes(world: &World<Guard>, path: &Path) -> Result<()> {
    let refused = |cause| anyhow!("LDK refused to close: {cause:?}");
    world.a.manager.close_channel(&path.ab.id, &world.b().id()).map_err(refused)?;
    world.b().manager.close_channel(&path.bc.id, &world.c.id()).map_err(refused)
}

fn reconnect(world: &mut World<Guard>) -> Result<()> {
    let b = world.b.as_mut().context("B is off")?;
    [&mut world.a, &mut world.c]
        .into_iter()
        .filter(|peer| !peer.is_connected())
        .try_for_each(|peer| b.connect(peer))
}

fn await_agreement(world: &mut World<Guard>) -> Result<()> {
    world.run_until("the closes to be agreed", |world| {
        let open = [
            world.a.manager.list_channels(),
            world.b().manager.list_channels(),
            world.c.manager.list_channels(),
        ];
        open.iter().all(Vec::is_empty)
    })
}

fn expect_cooperative(world: &mut World<Guard>, path: &Path) -> Result<()> {
    for hop in [&path.ab, &path.bc] {
        let record = world.cluster.observer().read(world.cluster_id(hop)?).wait()?;
        let seal = record.seal.as_ref().context("the channel is not frozen")?;
        ensure!(seal.intent.is_cooperative(), "the cluster was told to force the close");
    }
    world.mine(1)?;
    ensure!(chain::is_spent(world.cluster.chain(), path.ab.funding)?, "A's close has not confirmed");
    // A commitment would have made B wait out its delay.
    let swept = chain::confirmed_sat(world.cluster.chain(), world.cluster.layout().sweep_script())?;
    ensure!(swept > CHANNEL_SAT - closes::FEES_SAT, "B has only {swept} sat after one block");
    Ok(())
}
