//! B forwards nothing that the cluster could not defend.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bitcoin::FeeRate;
use lab::Cluster;
use ldk_rig::{
    by_hand, closes,
    payments::{self, Hop, Path},
    scene::{self, Guarded},
    world::{CHANNEL_SAT, PATIENCE},
};
use lightning::{ln::msgs::MessageSendEvent, sign::KeysManager, util::config::UserConfig};
use trace::Op;

pub fn the_first_forward_after_a_start_is_declined(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.save_b()?;
    let image = world.crash_b();
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.on(0..5, |replica| Op::Start { replica })?;
    world.restart_b(image)?;
    let payment = payments::send(&world, &path, 200_000)?;
    world.run_until("the payment to end", |world| world.has_ended(&payment))?;
    ensure!(world.books.failed.contains(&payment.hash), "B forwarded though no replica sees the chain");
    Ok(())
}

pub fn a_burst_is_forwarded_only_as_far_as_the_wallet_covers_it(cluster: &Arc<Cluster>) -> Result<()> {
    send_a_burst(cluster, |_| Ok(()))
}

pub fn a_burst_counts_though_its_commitment_comes_in_a_batch(cluster: &Arc<Cluster>) -> Result<()> {
    send_a_burst(cluster, sign_in_batches)
}

/// Carries all that A has to say to B, with each `commitment_signed` as a batch.
fn sign_in_batches(world: &mut Guarded) -> Result<()> {
    world.a.read_mail()?;
    let (a, b) = (world.a.id(), &world.b().handler);
    for _ in 0..4 {
        world.a.commit()?;
        for message in world.a.handler.get_and_clear_pending_msg_events() {
            match message {
                MessageSendEvent::SendRevokeAndACK { msg, .. } => b.handle_revoke_and_ack(a, &msg),
                MessageSendEvent::UpdateHTLCs { channel_id, updates, .. } => {
                    updates.update_add_htlcs.iter().for_each(|htlc| b.handle_update_add_htlc(a, htlc));
                    b.handle_commitment_signed_batch(a, channel_id, updates.commitment_signed);
                }
                _ => {}
            }
        }
    }
    Ok(())
}

fn send_a_burst(cluster: &Arc<Cluster>, before_each_turn: fn(&mut Guarded) -> Result<()>) -> Result<()> {
    const SAT: u64 = 500_000;
    let mut world: Guarded = scene::start(cluster)?;
    let mut config = world.b().manager.get_current_config();
    config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    world.b().manager.set_current_config(config.clone());
    world.c.manager.set_current_config(config);
    let path = world.open_path()?;
    // At the insured 1,950 sat/vB the wallet is worth 12,000,000 sat, and a forward takes some 800,000.
    let rate = FeeRate::from_sat_per_vb_u32(1_300);
    cluster.chain().set_feerate(rate, FeeRate::from_sat_per_vb_u32(1))?;
    world.mine(3)?;
    let forward = |world: &mut Guarded, count| {
        let burst = (0..count).map(|_| payments::send(world, &path, SAT)).collect::<Result<Vec<_>>>()?;
        world.books.held.extend(burst.iter().map(|payment| (payment.hash, false)));
        let started = Instant::now();
        while !burst.iter().all(|it| world.books.held[&it.hash] || world.has_ended(it)) {
            ensure!(started.elapsed() < PATIENCE, "the burst is stuck");
            before_each_turn(world)?;
            world.turn()?;
        }
        anyhow::Ok(world.books.held.values().filter(|has_arrived| **has_arrived).count())
    };
    forward(&mut world, 1)?;
    world.run_until("the replicas to measure at the new rate", |world| {
        let status = |replica| world.cluster.observer().status_of(replica).wait();
        (0..5).all(|replica| status(replica).is_ok_and(|it| it.chain.fee_reserve_needed_sat > 1_000_000))
    })?;
    // A start takes the newest measure.
    world.save_b()?;
    world.replace_b()?;
    world.connect_b()?;
    ensure!(forward(&mut world, 1)? == 2, "B declined what the wallet covers: {:?}", world.b().notices);
    let forwarded = forward(&mut world, 29)?;
    ensure!(forwarded <= 8, "B forwarded {forwarded} payments");
    let own = payments::send_to_b(&world, &path.ab, SAT)?;
    closes::hold(&mut world, &own)
}

pub fn a_declined_payer_stops_no_other_and_can_still_pay_the_node(cluster: &Arc<Cluster>) -> Result<()> {
    const SAT: u64 = 250_000;
    let mut world: Guarded = scene::start(cluster)?;
    let mut config = world.b().manager.get_current_config();
    config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    world.b().manager.set_current_config(config.clone());
    world.c.manager.set_current_config(config);
    let paths = (0..4).map(|_| world.open_path()).collect::<Result<Vec<_>>>()?;
    cluster.chain().set_feerate(FeeRate::from_sat_per_vb_u32(800), FeeRate::from_sat_per_vb_u32(1))?;
    world.mine(3)?;
    let forward = |world: &mut Guarded, path: &Path, count| {
        let burst = (0..count).map(|_| payments::send(world, path, SAT)).collect::<Result<Vec<_>>>()?;
        world.books.held.extend(burst.iter().map(|payment| (payment.hash, false)));
        world.run_until("the burst", |world| {
            burst.iter().all(|it| world.books.held[&it.hash] || world.has_ended(it))
        })?;
        anyhow::Ok(burst.iter().filter(|it| world.books.held[&it.hash]).count())
    };
    forward(&mut world, &paths[0], 1)?;
    world.run_until("the replicas to measure at the new rate", |world| {
        let status = |replica| world.cluster.observer().status_of(replica).wait();
        (0..5).all(|replica| status(replica).is_ok_and(|it| it.chain.fee_reserve_needed_sat > 400_000))
    })?;
    // A start takes the newest measure.
    world.save_b()?;
    world.replace_b()?;
    world.connect_b()?;
    let forwarded = forward(&mut world, &paths[0], 48)?;
    ensure!((5..48).contains(&forwarded), "B forwarded {forwarded} payments of the first payer's");
    // The replicas count them meanwhile, and the first payer takes whatever that leaves.
    for _ in 0..3 {
        world.run_for(Duration::from_secs(1))?;
        forward(&mut world, &paths[0], 4)?;
    }
    ensure!(world.has_alarm("forwards are declined"), "B was told only {:?}", world.b().notices);
    ensure!(forward(&mut world, &paths[1], 1)? == 1, "B has declined another payer: {:?}", world.b().notices);
    let deltas =
        world.b().manager.list_channels().into_iter().filter_map(|it| Some(it.config?.cltv_expiry_delta));
    ensure!(deltas.max() == Some(72), "B has raised a delta");
    ensure!(world.books.erased_channels.is_empty(), "a decline was a permanent failure");
    let own = (0..10).map(|_| payments::send_to_b(&world, &paths[0].ab, SAT)).collect::<Result<Vec<_>>>()?;
    // Whether B may claim them is the cluster's to say.
    world.books.held.extend(own.iter().map(|payment| (payment.hash, false)));
    world.run_until("the payments to reach B", |world| own.iter().all(|it| world.books.held[&it.hash]))
}

/// The replicas count neither end of these, until the preimage comes.
pub fn forwards_onto_an_adopted_channel_count_against_the_wallet(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let mut config = stock.c.manager.get_current_config();
    config.channel_handshake_config.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    stock.c.manager.set_current_config(config.clone());
    let adopted = stock.open_path()?;
    let mut world = stock.move_in()?;
    let mut ours = world.b().manager.get_current_config();
    ours.channel_handshake_config = config.channel_handshake_config;
    world.b().manager.set_current_config(ours);
    world.a.manager.create_channel(world.b().id(), CHANNEL_SAT, 0, 0, None, None).map_err(scene::refused)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.a.manager.list_usable_channels().len() == 2
            && world.b().manager.list_usable_channels().len() == 3)
    })?;
    let guarded = world.a.manager.list_channels().into_iter().find(|it| it.channel_id != adopted.ab.id);
    let path = Path { ab: Hop::of(&guarded.context("A has no new channel")?)?, bc: adopted.bc };
    // At the insured 1,950 sat/vB the wallet is worth 12,000,000 sat, and a claim takes over 500,000.
    cluster.chain().set_feerate(FeeRate::from_sat_per_vb_u32(1_300), FeeRate::from_sat_per_vb_u32(1))?;
    world.mine(3)?;
    for _ in 0..6 {
        let few = (0..3).map(|_| payments::send(&world, &path, 500_000)).collect::<Result<Vec<_>>>()?;
        world.books.held.extend(few.iter().map(|payment| (payment.hash, false)));
        world.run_until("the payments", |world| {
            few.iter().all(|it| world.books.held[&it.hash] || world.has_ended(it))
        })?;
        // The replicas measure meanwhile.
        world.run_for(Duration::from_secs(2))?;
    }
    let forwarded = world.books.held.values().filter(|has_arrived| **has_arrived).count();
    ensure!((1..=15).contains(&forwarded), "B forwarded {forwarded} payments");
    Ok(())
}

pub fn no_htlc_is_intercepted_while_forwards_are_declined(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    decline_intercepts(world, path)
}

/// It could open its first guarded channel just in time.
pub fn nor_by_a_node_that_has_only_adopted_channels(cluster: &Arc<Cluster>) -> Result<()> {
    let (world, path) = crate::adopted_backups::adopt(cluster)?;
    decline_intercepts(world, path)
}

fn decline_intercepts(mut world: Guarded, path: Path) -> Result<()> {
    let config = UserConfig { accept_intercept_htlcs: true, ..world.b().manager.get_current_config() };
    world.b().manager.set_current_config(config);
    let mut by_hand = path;
    by_hand.bc.short_id = world.b().manager.get_intercept_scid();
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.run_until("the decline", |world| world.declines_forwards())?;
    ensure!(!is_intercepted(&mut world, &by_hand)?, "B may forward though no replica sees the chain");

    world.on(0..5, |replica| Op::ChainOn { replica })?;
    world.run_until("forwards to resume", |world| !world.declines_forwards())?;
    ensure!(is_intercepted(&mut world, &by_hand)?, "B no longer intercepts");
    Ok(())
}

/// The paths that LDK would give for so many do not fit into one message.
pub fn a_channel_full_of_declined_htlcs_goes_on(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let mut config = stock.b().manager.get_current_config();
    config.channel_handshake_config.our_max_accepted_htlcs = 483;
    stock.b().manager.set_current_config(config);
    let path = stock.open_path()?;
    let mut world = stock.move_in()?;
    world.store_of_b().set_quota(1);
    world.run_until("the decline", |world| world.declines_forwards())?;
    let all = (0..480).map(|_| payments::send(&world, &path, 1_000)).collect::<Result<Vec<_>>>()?;
    let own = payments::send_to_b(&world, &path.ab, 1_000)?;
    world.run_until("the payments", |world| all.iter().chain([&own]).all(|it| world.has_ended(it)))?;
    ensure!(world.books.sent == [own.hash].into(), "{} payments have arrived", world.books.sent.len());
    Ok(())
}

/// LDK would park a declined HTLC.
pub fn a_node_that_holds_htlcs_takes_no_peer(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    let set = |world: &Guarded, enable_htlc_hold| {
        world
            .b()
            .manager
            .set_current_config(UserConfig { enable_htlc_hold, ..world.b().manager.get_current_config() });
    };
    set(&world, true);
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.run_until("the decline", |world| world.declines_forwards())?;
    let payment = payments::send(&world, &path, 200_000)?;
    world
        .run_until("B to hang up", |world| world.has_alarm("enable_htlc_hold") && !world.a.is_connected())?;
    ensure!(by_hand::greet(world.b(), &world.a).is_err(), "B takes a peer");
    set(&world, false);
    world.connect_a()?;
    world.run_until("the refund", |world| world.books.failed.contains(&payment.hash))
}

fn is_intercepted(world: &mut Guarded, path: &Path) -> Result<bool> {
    let payment = payments::send(world, path, 200_000)?;
    let is_held = |world: &Guarded| world.books.intercepted.contains(&payment.hash);
    world.run_until("the payment", |world| is_held(world) || world.has_ended(&payment))?;
    Ok(is_held(world))
}
