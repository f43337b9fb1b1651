//! Races of LDK's own, which a takeover from the cluster's store would otherwise make permanent.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ldk_rig::{
    by_hand, closes,
    payments::{Path, Payment},
    world::{CHANNEL_SAT, World},
};
use lightning::{events::Event, ln::msgs::ChannelMessageHandler};
use quorumwatch_ldk::Guard;

const TO_SAVE: Duration = Duration::from_millis(500);

/// B has claimed a payment while A was away. Both peers come back at once, and C repeats its fulfil before LDK has
/// freed the holding cell of A's channel.
fn repeat_a_fulfil(world: &mut World<Guard>, passes_handler: bool) -> Result<(Path, Payment)> {
    let path = world.open_path()?;
    let payment = closes::send_held(world, &path, 10_000)?;
    world.run_for(TO_SAVE)?;
    let image = world.crash_b();
    world.start_b(image)?;
    let (a, c) = (world.a.id(), world.c.id());

    world.c.claim(payment.preimage);
    let mut fulfil = None;
    // The second comes while the claim is still being saved.
    for _ in 0..2 {
        world.b().manager.handle_channel_reestablish(c, &by_hand::connect(&world.c, world.b())?);
        let mut update = by_hand::collect(&world.c)?.updates.pop().context("C has sent no fulfil")?;
        world
            .b()
            .manager
            .handle_update_fulfill_htlc(c, fulfil.insert(update.update_fulfill_htlcs.remove(0)).clone());
        by_hand::hang_up(&world.c, world.b());
    }
    world.let_the_guard_work(TO_SAVE);
    let image = world.crash_b();
    world.start_b(image)?;
    world.run_b_for(TO_SAVE)?;

    let (manager, fulfil) = (world.b().manager.clone(), fulfil.context("C has sent no fulfil")?);
    let (from_a, from_c) = (by_hand::connect(&world.a, world.b())?, by_hand::connect(&world.c, world.b())?);
    // It goes past the handler, which would not let LDK get this far.
    let handler: &dyn ChannelMessageHandler = if passes_handler { &*world.b().handler } else { &*manager };
    handler.handle_channel_reestablish(a, &from_a);
    handler.handle_channel_reestablish(c, &from_c);
    handler.handle_update_fulfill_htlc(c, fulfil);
    by_hand::hang_up(&world.a, world.b());
    by_hand::hang_up(&world.c, world.b());
    Ok((path, payment))
}

fn finish(world: &mut World<Guard>, mut path: Path, payment: &Payment) -> Result<()> {
    world.connect_b()?;
    world.run_until("the payment", |world| world.books.sent.contains(&payment.hash))?;
    path.count(payment);
    closes::pay(world, &mut path)
}

pub fn repeated_fulfil_and_takeover(world: &mut World<Guard>) -> Result<()> {
    let (path, payment) = repeat_a_fulfil(world, false)?;
    world.run_b_for(TO_SAVE)?;
    let image = world.crash_b();
    world.start_b(image)?;
    finish(world, path, &payment)?;
    println!("LDK claimed an HTLC twice, and the standby went on from what was saved.");
    Ok(())
}

pub fn repeated_fulfil_through_the_handler(world: &mut World<Guard>) -> Result<()> {
    let (path, payment) = repeat_a_fulfil(world, true)?;
    finish(world, path, &payment)?;
    println!("Behind the guard's handler, the same fulfil was claimed once.");
    Ok(())
}

/// A reconnects while B owes it a signature and is writing the channel's monitor, and the signature comes first.
pub fn reconnect_with_a_signature_owed(world: &mut World<Guard>) -> Result<()> {
    let path = world.open_path()?;
    let payments = [closes::send_held(world, &path, 10_000)?, closes::send_held(world, &path, 10_000)?];
    world.run_for(TO_SAVE)?;
    let (a, c) = (world.a.id(), world.c.id());
    world.c.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(1);
    payments.iter().for_each(|payment| world.c.claim(payment.preimage));
    world.b().manager.handle_channel_reestablish(c, &by_hand::connect(&world.c, world.b())?);
    let mut fulfils =
        by_hand::collect(&world.c)?.updates.pop().context("C has sent no fulfil")?.update_fulfill_htlcs;
    world.b().manager.handle_update_fulfill_htlc(c, fulfils.remove(0));
    by_hand::hang_up(&world.c, world.b());
    // A never reads the commitment that this leads to, so the standby has to fetch the signature again.
    world.run_b_for(TO_SAVE)?;
    let image = world.crash_b();
    world.start_b(image)?;

    let b = world.b();
    b.manager.handle_channel_reestablish(a, &by_hand::connect(&world.a, b)?);
    by_hand::hang_up(&world.a, b);
    b.manager.handle_channel_reestablish(c, &by_hand::connect(&world.c, b)?);
    b.manager.handle_update_fulfill_htlc(c, fulfils.remove(0));
    b.manager.handle_channel_reestablish(a, &by_hand::connect(&world.a, b)?);
    world.let_the_guard_work(TO_SAVE);
    let sent = by_hand::collect(b)?.updates.len();
    ensure!(sent == 1, "B sent its commitment {sent} times");
    println!("A reconnected while B owed it a signature, and got the commitment once.");
    Ok(())
}

/// B is killed with a new channel's monitor saved, before LDK has heard so.
pub fn kill_as_a_channel_opens(world: &mut World<Guard>) -> Result<()> {
    let offered = world.b().manager.create_channel(world.c.id(), CHANNEL_SAT, 0, 0, None, None);
    offered.map_err(|cause| anyhow!("LDK refused to open a channel: {cause:?}"))?;
    loop {
        world.turn_of_a_and_c()?;
        let b = world.b.as_mut().context("B is off")?;
        b.read_mail()?;
        if !b.monitors.list_monitors().is_empty() {
            break;
        }
        world.turn_of_b()?;
    }
    std::thread::sleep(TO_SAVE);
    let listed = pollster::block_on(world.cluster.observer().list_all())?;
    ensure!(
        listed[0].holder_number.is_none(),
        "LDK could send channel_ready, with the monitor not saved yet"
    );
    world.let_the_guard_work(TO_SAVE);
    let image = world.crash_b();
    world.start_b(image)?;
    ensure!(world.b().monitors.list_monitors().len() == 1, "the monitor was not saved");
    let is_pending =
        world.b().take_events().iter().any(|event| matches!(event, Event::ChannelPending { .. }));
    ensure!(is_pending, "the standby is still waiting for a monitor that it has read");
    world.run_until("the funding to be broadcast", |world| !world.books.broadcast_by_b.is_empty())?;
    println!("B was killed as a channel opened, and the standby went on to fund it.");
    Ok(())
}
