//! Every replica comes back with an old disk, and none of them can tell.

use std::time::Duration;

use anyhow::{Result, ensure};
use quorumwatch_ldk::{Guard, Notice};
use trace::Op;

use crate::{by_hand, chain, closes, payments::Path, world::World};

const TO_SAVE: Duration = Duration::from_millis(500);

pub fn on_all(world: &World<Guard>, fault: impl Fn(u8) -> Op) -> Result<()> {
    (0..5).try_for_each(|replica| world.cluster.apply(&fault(replica)))
}

/// B starts again, after the cluster has forgotten its last two payments.
pub fn go_back(world: &mut World<Guard>) -> Result<Path> {
    let mut path = world.open_path()?;
    closes::pay(world, &mut path)?;
    world.run_for(TO_SAVE)?;
    on_all(world, |replica| Op::Snapshot { replica })?;
    closes::pay(world, &mut path)?;
    closes::pay(world, &mut path)?;
    let image = world.crash_b();
    on_all(world, |replica| Op::PowerOff { replica })?;
    on_all(world, |replica| Op::Restore { replica })?;
    on_all(world, |replica| Op::Start { replica })?;
    world.run_until("the replicas to be trusted", |world| {
        let status = |replica| world.cluster.observer().status_of(replica).wait();
        (0..5).all(|replica| status(replica).is_ok()) && world.cluster_id(&path.bc).is_ok()
    })?;
    world.books.expects_closes = true;
    world.start_b(image)?;
    Ok(path)
}

fn expect_no_broadcast(world: &mut World<Guard>, path: &Path) -> Result<()> {
    drop(world.cluster.observer().close(world.cluster_id(&path.bc)?, 6).wait());
    for _ in 0..8 {
        world.run_for(Duration::from_millis(100))?;
        world.mine(1)?;
    }
    ensure!(
        !chain::is_spent(world.cluster.chain(), path.bc.funding)?,
        "the cluster broadcast a revoked commitment"
    );
    Ok(())
}

pub fn shown_by_the_node(world: &mut World<Guard>) -> Result<()> {
    let path = go_back(world)?;
    expect_no_broadcast(world, &path)?;
    println!("B's own store showed the cluster to be behind, and the cluster broadcast nothing.");
    Ok(())
}

pub fn shown_by_a_peer(world: &mut World<Guard>) -> Result<()> {
    let path = go_back(world)?;
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    by_hand::greet(b, &world.c)?;
    b.handler.handle_channel_reestablish(world.c.id(), &greeting);
    let notices = b.signing.process(&*b.manager);
    ensure!(notices.contains(&Notice::Behind { channel: path.bc.id }), "B was told only {notices:?}");
    world.crash_b();
    expect_no_broadcast(world, &path)?;
    println!(
        "A peer showed B and its cluster to be behind. B was told to stop, and the cluster broadcast nothing."
    );
    Ok(())
}
