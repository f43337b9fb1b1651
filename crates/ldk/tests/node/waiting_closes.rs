//! A cooperative close that an outage catches halfway, with a peer that keeps reconnecting.

use std::{mem, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use lab::Cluster;
use ldk_rig::{
    closes, faults,
    payments::Hop,
    scene::{self, Guarded, refused},
    world::World,
};
use lightning::{
    ln::channel_state::ChannelShutdownState::{NegotiatingClosingFee, ResolvingHTLCs},
    sign::KeysManager,
};
use trace::{Op, Party};

/// Longer than a close may wait with its peer connected.
const STALL: Duration = Duration::from_secs(12);

/// Lets both ends' timers tick twice in the outage, and then ends it.
fn close_after_the_outage(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.run_for(STALL)?;
    for _ in 0..2 {
        // These nodes have no gate, so C gets in again, as it does when the replicas' disks are full.
        world.keep_c_connected_until("C to reconnect", |world| world.c.is_connected())?;
        world.run_for(Duration::from_millis(200))?;
        world.b().manager.timer_tick_occurred();
        world.c.manager.timer_tick_occurred();
        world.run_for(Duration::from_millis(200))?;
    }
    ensure!(world.b().channel(bc.id).is_ok() && world.c.channel(bc.id).is_ok(), "the close was forced");
    world.cluster.apply(&Op::Heal)?;
    agree(world, bc)
}

fn close_in_an_outage(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.save_b()?;
    world.books.expects_closes = true;
    world.cluster.apply(&faults::partition(&[Party::Client]))?;
    world.c.manager.close_channel(&bc.id, &world.b().id()).map_err(refused)?;
    close_after_the_outage(world, bc)
}

fn agree(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.keep_c_connected_until("the close", |world| {
        world.b().channel(bc.id).is_err() && world.c.channel(bc.id).is_err()
    })?;
    // A commitment has a lock time, and a closing transaction has none.
    let mut spends = world.books.broadcast_by_b.iter().filter(|tx| tx.input[0].previous_output == bc.funding);
    ensure!(spends.any(|tx| tx.lock_time.to_consensus_u32() == 0), "the close was forced");
    Ok(())
}

pub fn a_close_outlasts_an_outage_that_holds_its_last_update(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    let payment = world.pay_from_b(&bc, 5_000)?;
    closes::hold(&mut world, &payment)?;
    world.books.expects_closes = true;
    world.c.manager.close_channel(&bc.id, &world.b().id()).map_err(refused)?;
    world.run_until("B's shutdown", |world| {
        world.c.channel(bc.id).is_ok_and(|end| end.channel_shutdown_state == Some(ResolvingHTLCs))
    })?;
    world.c.claim(payment.preimage);
    world.run_peers_to("C's last revocation", |world| {
        world.c.channel(bc.id).is_ok_and(|end| end.channel_shutdown_state == Some(NegotiatingClosingFee))
    })?;
    cluster.apply(&faults::partition(&[Party::Client]))?;
    close_after_the_outage(&mut world, &bc)
}

/// B is the payee, and its last revocation waits for the cluster.
pub fn a_close_outlasts_an_outage_that_holds_its_last_step(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let funded_by_peer = world.open_path()?.ab;
    mem::swap(&mut world.a, &mut world.c);
    let payment = world.pay_from_c(&funded_by_peer, 5_000)?;
    closes::hold(&mut world, &payment)?;
    world.books.expects_closes = true;
    world.b().manager.close_channel(&funded_by_peer.id, &world.c.id()).map_err(refused)?;
    world.run_until("C's shutdown", |world| {
        world.c.channel(funded_by_peer.id).is_ok_and(|end| end.channel_shutdown_state == Some(ResolvingHTLCs))
    })?;
    world.b().claim(payment.preimage);
    world.run_peers_to("C's last commitment", |world| world.books.sent.contains(&payment.hash))?;
    cluster.apply(&faults::partition(&[Party::Client]))?;
    close_after_the_outage(&mut world, &funded_by_peer)
}

pub fn an_adopted_channels_close_outlasts_an_outage(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock: World<KeysManager> = scene::start(cluster)?;
    let bc = stock.open_path()?.bc;
    close_in_an_outage(&mut stock.move_in()?, &bc)
}

/// The peer is the funder, so B is asked for no signature.
pub fn a_close_outlasts_an_outage_that_holds_its_shutdown(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let funded_by_peer = world.open_path()?.ab;
    mem::swap(&mut world.a, &mut world.c);
    close_in_an_outage(&mut world, &funded_by_peer)
}
