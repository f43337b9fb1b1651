//! The cluster collects what B has claimed.

use std::sync::Arc;

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes,
    payments::{self, EXPIRY_BLOCKS, Hop, Payment},
    scene::{self, Guarded},
    signing::Store,
};
use lightning::util::persist::KVStoreSync;
use quorumwatch_ldk::PREIMAGE_NAMESPACE;
use trace::Op;

pub fn hold_a_second_payment(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment)> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let ab = world.open_path()?.ab;
    let payment = payments::send_to_b(&world, &ab, 10_000)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    // A's second payment crosses B's fulfil of the first.
    world.b().claim(payment.preimage);
    world.run_b_until("B's fulfil", |world| world.a.has_mail())?;
    let hops = [(world.b().id(), &ab, 1_000_000_000)];
    payments::send_again(&world.a, &hops, world.b(), &payment, EXPIRY_BLOCKS)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    Ok((world, ab, payment))
}

pub fn a_second_payment_with_a_saved_hash_is_collected_while_the_node_is_off(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, ab, payment) = hold_a_second_payment(cluster)?;
    world.a.disconnect();
    world.b.as_mut().expect("B is on").lose_peer(0);
    world.b().claim(payment.preimage);
    world.save_b()?;
    let store = world.b().store.clone().expect("B's store is in the cluster");
    world.run_until("the cluster to have the preimage", |_| {
        store.list(PREIMAGE_NAMESPACE, "").is_ok_and(|keys| keys.is_empty())
    })?;
    world.crash_b();
    world.books.expects_closes = true;
    world.mine(EXPIRY_BLOCKS - 10)?;
    let closed =
        world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()));
    ensure!(closed.is_ok(), "the cluster lets an HTLC expire that B has claimed");
    Ok(())
}

/// Three replicas that have lost power are not trusted without the others, so B cannot start.
pub fn a_node_that_cannot_start_still_saves_its_preimages(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let path = world.open_path()?;
    let payment = payments::send_to_b(&world, &path.ab, 1_000_000)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    world.on(0..5, |replica| Op::PowerOff { replica })?;
    world.b().claim(payment.preimage);
    world.b().commit()?;
    let image = world.crash_b();
    world.on(0..3, |replica| Op::Start { replica })?;
    world.run_until("three replicas", |world| {
        (0..3).all(|replica| world.cluster.observer().status_of(replica).wait().is_ok())
    })?;
    ensure!(world.start_b(image).is_err(), "B has started");
    world.on(3..5, |replica| Op::Start { replica })?;
    world.run_until("the preimage", |world| {
        world.record(&path.ab).is_ok_and(|record| record.preimages().next().is_some())
    })
}
