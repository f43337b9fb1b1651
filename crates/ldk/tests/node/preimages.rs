//! The cluster collects what B has claimed.

use std::sync::Arc;

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes,
    payments::{self, EXPIRY_BLOCKS, Hop, Payment},
    scene::{self, Guarded},
};

pub fn hold_a_second_payment(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment)> {
    let mut world: Guarded = scene::start(cluster)?;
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
    world.await_claims_of_b()?;
    world.crash_b();
    world.books.expects_closes = true;
    world.mine(EXPIRY_BLOCKS - 10)?;
    let closed =
        world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()));
    ensure!(closed.is_ok(), "the cluster lets an HTLC expire that B has claimed");
    Ok(())
}
