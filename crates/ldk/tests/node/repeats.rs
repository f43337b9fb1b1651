//! A peer repeats what a reconnect has rolled back.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    by_hand, closes,
    scene::{self, Guarded},
    world::PATIENCE,
};
use lightning::ln::msgs::{ChannelMessageHandler, MessageSendEvent, UpdateFulfillHTLC};

pub fn a_fulfil_that_is_repeated_late_is_claimed_once(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    let payment = closes::send_held(&mut world, &path, 10_000)?;
    world.save_b()?;
    let (a, c, handler) = (world.a.id(), world.c.id(), world.b().handler.clone());
    let htlc_id = world.c.channel(path.bc.id)?.pending_inbound_htlcs[0].htlc_id;
    let fulfil = UpdateFulfillHTLC {
        channel_id: path.bc.id,
        htlc_id,
        payment_preimage: payment.preimage,
        attribution_data: None,
    };

    // The claim goes into the holding cell of the absent A's channel.
    world.a.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(0);
    handler.handle_update_fulfill_htlc(c, fulfil.clone());
    world.c.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(0);
    world.connect_c()?;
    for _ in 0..2 {
        let small = world.pay_from_c(&path.bc, 1_000)?;
        world.run_until("C's payment", |world| {
            world.b().manager.process_pending_htlc_forwards();
            world.has_ended(&small)
        })?;
    }
    world.save_b()?;

    handler.handle_channel_reestablish(a, &by_hand::connect(&world.a, world.b())?);
    handler.handle_update_fulfill_htlc(c, fulfil);
    // From here the messages between A and B go by hand. LDK would panic as it frees the cell after A's revocation.
    let (b, started) = (world.b().id(), Instant::now());
    while !world.b().channel(path.ab.id)?.pending_inbound_htlcs.is_empty() {
        ensure!(started.elapsed() < PATIENCE, "the payment is not settled with A");
        world.let_the_guard_work(Duration::from_millis(1));
        for message in handler.get_and_clear_pending_msg_events() {
            if let MessageSendEvent::UpdateHTLCs { node_id, mut updates, .. } = message
                && node_id == a
            {
                world.a.manager.handle_update_fulfill_htlc(b, updates.update_fulfill_htlcs.remove(0));
                world.a.manager.handle_commitment_signed(b, &updates.commitment_signed[0]);
                let revocation = by_hand::collect(&world.a)?.revocation.context("A has not revoked")?;
                handler.handle_revoke_and_ack(a, &revocation);
            }
        }
    }
    drop(handler.get_and_clear_pending_msg_events());
    Ok(())
}
