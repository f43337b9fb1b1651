//! A cooperative close stays one, whatever it meets.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use client::Closing;
use lab::Cluster;
use ldk_rig::{
    by_hand, closes,
    disk::Image,
    faults,
    payments::Hop,
    scene::{self, Guarded, refused},
    services,
    world::CHANNEL_SAT,
};
use lightning::{
    ln::{
        channel_state::ChannelShutdownState::{NotShuttingDown, ResolvingHTLCs, ShutdownInitiated},
        msgs::{BaseMessageHandler, ChannelMessageHandler},
    },
    sign::KeysManager,
};
use trace::{Op, Party};

fn expect_cooperative(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.run_until("the close", |world| {
        world.b().channel(bc.id).is_err() && world.c.channel(bc.id).is_err()
    })?;
    let has_agreed = world.books.broadcast_by_b.iter().any(|tx| tx.input[0].previous_output == bc.funding);
    ensure!(has_agreed, "the close was forced");
    Ok(())
}

fn run_b_until_sealed(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.run_b_until("the freeze", |world| world.record(bc).is_ok_and(|record| record.is_closing()))
}

pub fn a_standby_sends_the_last_secret_of_a_frozen_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    let payment = world.pay_from_c(&path.bc, 5_000)?;
    closes::hold(&mut world, &payment)?;
    world.books.expects_closes = true;
    world.b().manager.close_channel(&path.bc.id, &world.c.id()).map_err(refused)?;
    world.run_until("C's shutdown", |world| {
        world.b().channel(path.bc.id).is_ok_and(|end| end.channel_shutdown_state == Some(ResolvingHTLCs))
    })?;
    world.b().claim(payment.preimage);
    // C answers the fulfil, and never gets B's revocation.
    world.run_until("C's answer", |world| world.books.sent.contains(&payment.hash))?;
    run_b_until_sealed(&mut world, &path.bc)?;
    world.replace_b()?;
    world.b.as_mut().expect("B is on").connect(&mut world.c)?;
    expect_cooperative(&mut world, &path.bc)
}

/// B is killed as soon as the cluster has frozen a channel that C asked to close.
fn kill_at_the_freeze(cluster: &Arc<Cluster>, goes_back: bool) -> Result<(Guarded, Hop)> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    world.save_b()?;
    world.books.expects_closes = true;
    let image = if goes_back { world.back_up_b()? } else { Image::new() };
    world.c.manager.close_channel(&bc.id, &world.b().id()).map_err(refused)?;
    world.turn_of_a_and_c()?;
    run_b_until_sealed(&mut world, &bc)?;
    world.crash_b();
    world.start_b(image)?;
    Ok((world, bc))
}

pub fn a_standby_knows_of_the_shutdown_of_a_frozen_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc) = kill_at_the_freeze(cluster, false)?;
    let state = world.b().channel(bc.id)?.channel_shutdown_state;
    ensure!(state != Some(NotShuttingDown), "the standby takes a frozen channel for usable");
    world.b.as_mut().expect("B is on").connect(&mut world.c)?;
    expect_cooperative(&mut world, &bc)
}

/// Has the last node's order to close cooperatively sealed on replicas 0 and 1 alone, and leaves those cut off.
fn seal_on_a_minority(world: &Guarded, bc: &Hop) -> Result<()> {
    let cluster = &world.cluster;
    let (near, far) = ([0, 1].map(Party::Replica), [2, 3, 4].map(Party::Replica));
    let closing = Closing {
        to_holder_sat: CHANNEL_SAT - 1_000,
        to_counterparty_sat: 0,
        holder_script: cluster.layout().sweep_script().to_bytes(),
        counterparty_script: Vec::new(),
    };
    let (id, writer) = (world.cluster_id(bc)?, scene::read_values(cluster)?.0);
    cluster.apply(&faults::partition(&far))?;
    let order = writer.close_cooperatively(id, closing, 144);
    // All this must be over before the replicas forget each other's heights.
    thread::sleep(Duration::from_millis(150));
    // The first round's questions pass, and then its answers, but not the seal that follows.
    for (mute, heard) in [(&far[..], &near[..]), (&near[..], &far[..])] {
        let sides = vec![vec![Party::Client], mute.to_vec(), heard.to_vec()];
        cluster.apply(&Op::Partition { sides, one_way: true })?;
        thread::sleep(Duration::from_millis(60));
    }
    drop((order, writer));
    // With them goes whatever is still on its way there.
    world.on(2..5, |replica| Op::Kill { replica })?;
    cluster.apply(&faults::partition(&near))?;
    thread::sleep(Duration::from_millis(500));
    world.on(2..5, |replica| Op::Start { replica })
}

pub fn a_cooperative_freeze_that_ends_after_the_takeover_forces_nothing(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    world.save_b()?;
    world.books.expects_closes = true;
    let image = world.crash_b();
    seal_on_a_minority(&world, &bc)?;
    world.start_b(image)?;
    world.turn()?;
    cluster.apply(&Op::Heal)?;
    // A slow machine can miss the gap between the rounds, and then no freeze comes.
    let healed = Instant::now();
    world.run_until("the freeze", |world| {
        world.record(&bc).is_ok_and(|it| it.frozen().is_some()) || healed.elapsed() > Duration::from_secs(20)
    })?;
    world.run_for(Duration::from_secs(2))?;
    ensure!(world.b().channel(bc.id).is_ok(), "B has forced the close: {:?}", world.b().notices);
    Ok(())
}

/// A store that is moved in may lack it.
pub fn a_payment_on_a_channel_whose_shutdown_is_forgotten_closes_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc) = kill_at_the_freeze(cluster, true)?;
    let greeting = by_hand::connect(&world.c, world.b())?;
    world.b().manager.handle_channel_reestablish(world.c.id(), &greeting);
    let payment = world.pay_from_b(&bc, 5_000)?;
    world.run_until("B to close by force", |world| {
        world
            .record(&bc)
            .is_ok_and(|record| record.seal.as_ref().is_some_and(|seal| !seal.intent.is_cooperative()))
    })?;
    closes::mine_until(&mut world, "the payment to fail", |world| Ok(world.has_ended(&payment)))
}

pub fn a_shutdown_does_not_overtake_an_htlc(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    world.save_b()?;
    world.books.expects_closes = true;
    cluster.apply(&faults::partition(&[Party::Client]))?;
    let payment = world.pay_from_b(&bc, 5_000)?;
    world.c.manager.close_channel(&bc.id, &world.b().id()).map_err(refused)?;
    world.run_for(Duration::from_millis(200))?;
    cluster.apply(&Op::Heal)?;
    world.keep_c_connected_until("the close", |world| world.c.channel(bc.id).is_err())?;
    expect_cooperative(&mut world, &bc)?;
    ensure!(world.has_ended(&payment), "the payment hangs");
    Ok(())
}

pub fn a_close_that_waits_for_the_chain_holds_up_no_other_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let (closing, other) = (world.open_path()?.bc, world.open_path()?.bc);
    world.books.expects_closes = true;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    // The alarm may be an earlier one, and a replica that still saw the chain would sign the close.
    world.run_until("the cluster to be blind", |world| {
        let status = |replica| world.cluster.observer().status_of(replica).wait();
        world.has_alarm("forwards are declined")
            && (0..5).all(|replica| {
                status(replica).is_ok_and(|status| !status.chain.reachable && status.chain.is_height_doubted)
            })
    })?;
    // A replica goes by its peers' last heights for this long.
    world.run_for(Duration::from_millis(500))?;
    world.c.manager.close_channel(&closing.id, &world.b().id()).map_err(refused)?;
    world.run_until("B to hang up", |world| !world.c.is_connected())?;

    for _ in 0..3 {
        world.keep_c_connected_until("the other channel", |world| {
            let ends = [world.b().channel(other.id), world.c.channel(other.id)];
            ends.iter().all(|end| end.as_ref().is_ok_and(|end| end.is_usable))
        })?;
        let payment = world.pay_from_b(&other, 5_000)?;
        world.run_until("a payment", |world| {
            world.c.manager.process_pending_htlc_forwards();
            world.has_ended(&payment) && !world.has_htlcs(other.id) || !world.c.is_connected()
        })?;
        ensure!(world.books.sent.contains(&payment.hash), "B has hung up again");
        world.b().manager.timer_tick_occurred();
        world.run_for(Duration::from_millis(200))?;
        ensure!(
            world.c.is_connected(),
            "B has hung up for want of a greeting that it is holding back itself"
        );
        // C does hang up, at every second tick.
        world.c.manager.timer_tick_occurred();
        world.run_for(Duration::from_millis(200))?;
    }
    let is_waiting = world.b().channel(closing.id).is_ok() && world.c.channel(closing.id).is_ok();
    ensure!(is_waiting, "the close did not wait for the chain");
    world.on(0..5, |replica| Op::ChainOn { replica })?;
    world.keep_c_connected_until("the close", |world| world.c.channel(closing.id).is_err())?;
    expect_cooperative(&mut world, &closing)
}

/// A standby may be using the channel by then. The peer could send its part without waiting for B's.
pub fn an_adopted_channels_close_is_signed_only_once_its_shutdown_is_saved(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let bc = stock.open_path()?.bc;
    let mut world = stock.move_in()?;
    close_in_an_outage(&mut world, &bc)?;
    world.turn_of_a_and_c()?;
    world.b.as_mut().context("B is off")?.read_mail()?;
    let sent = format!("{:?}", world.b().manager.get_and_clear_pending_msg_events());
    ensure!(sent.contains("SendShutdown"), "B has not answered");
    ensure!(!sent.contains("SendClosingSigned"), "B has signed a close that no standby would know of");
    world.run_until("B to hang up", |world| !world.c.is_connected())?;
    finish_after_the_outage(&mut world, &bc)
}

fn close_in_an_outage(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.save_b()?;
    world.books.expects_closes = true;
    world.cluster.apply(&faults::partition(&[Party::Client]))?;
    world.c.manager.close_channel(&bc.id, &world.b().id()).map_err(refused)
}

fn finish_after_the_outage(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.cluster.apply(&Op::Heal)?;
    world.keep_c_connected_until("the close", |world| world.c.channel(bc.id).is_err())?;
    expect_cooperative(world, bc)
}

/// With no upfront script, LDK asks for no signature until the monitor has the one in its `shutdown`.
pub fn a_close_that_waits_for_a_monitor_is_hung_up_on(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut config = services::config();
    config.channel_handshake_config.commit_upfront_shutdown_pubkey = false;
    world.b().manager.set_current_config(config);
    let bc = world.open_path()?.bc;
    close_in_an_outage(&mut world, &bc)?;
    world.run_until("B to hang up", |world| !world.c.is_connected())?;
    finish_after_the_outage(&mut world, &bc)
}

/// A standby that lacks it would add an HTLC, on which a peer that has it closes by force.
pub fn a_shutdown_goes_out_only_once_it_is_saved(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    close_in_an_outage(&mut world, &bc)?;
    world.run_until("B to hang up", |world| !world.c.is_connected())?;
    let state = world.c.channel(bc.id)?.channel_shutdown_state;
    ensure!(state == Some(ShutdownInitiated), "C has B's shutdown, and is at {state:?}");
    finish_after_the_outage(&mut world, &bc)
}
