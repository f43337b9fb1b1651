//! A block source that stops, a wrong setting or bundle, and openings that are cut short.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::Transaction;
use lab::Cluster;
use ldk_rig::{
    closes,
    disk::{Disk, Image},
    local_cluster,
    payments::{self, Hop, Payment},
    scene::{self, Guarded},
    world::CHANNEL_SAT,
};
use lightning::{
    ln::channelmanager::PaymentId, util::config::ChannelConfigUpdate, util::persist::KVStoreSync,
};
use quorumwatch_ldk::{Guard, StartError};
use trace::Op;

fn await_forwarding(world: &mut Guarded) -> Result<()> {
    world.run_until("forwards to resume", |world| !world.declines_forwards())
}

/// Its peers get no blocks either, and so choose an expiry that has passed.
pub fn a_node_that_gets_no_blocks_forwards_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    forward_while_blind(cluster, |world, _| world.has_alarm("blocks behind the cluster"))
}

/// As when it returns from a cut or a pause.
pub fn nor_does_one_that_has_just_heard_of_them(cluster: &Arc<Cluster>) -> Result<()> {
    forward_while_blind(cluster, |world, height| world.b().signing.cluster_height() == height)
}

fn forward_while_blind(cluster: &Arc<Cluster>, is_time: fn(&Guarded, u32) -> bool) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    let height = cluster.chain().mine(200)?.height;
    world.run_until("B to hear of the blocks", |world| is_time(world, height))?;
    let payment = payments::send(&world, &path, 900_000)?;
    world.run_until("the payment", |world| world.has_ended(&payment))?;
    ensure!(world.books.failed.contains(&payment.hash), "B has forwarded an expired HTLC");
    world.mine(0)?;
    await_forwarding(&mut world)?;
    closes::pay(&mut world, &mut path)
}

/// The offer's commit waits out an outage, and nobody's Bitcoin node has the blocks but the replicas'.
pub fn an_offer_that_has_expired_meanwhile_is_not_sent_over_an_adopted_channel(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = crate::adopted_backups::adopt(cluster)?;
    world.pay_c(&path.bc, 5_000)?;
    let payment = payments::send(&world, &path, 900_000)?;
    world.run_to_an_unopened_onion()?;
    world.begin_outage()?;
    world.b().manager.process_pending_htlc_forwards();
    world.books.held.insert(payment.hash, false);
    ensure!(!world.b().channel(path.bc.id)?.pending_outbound_htlcs.is_empty(), "B has made no offer");
    let height = cluster.chain().mine(400)?.height;
    world.run_until("B to lose the cluster", |world| {
        world.b().signing.may_have_been_paid(PaymentId([0; 32]), None)
    })?;
    world.end_outage()?;
    world.run_until("the height", |world| world.b().signing.cluster_height() == height)?;
    world.save_b()?;
    ensure!(
        world.c.channel(path.bc.id)?.pending_inbound_htlcs.is_empty(),
        "C has been offered an expired HTLC"
    );
    Ok(())
}

/// B has then never heard a height.
fn restart_beside_blind_replicas(world: &mut Guarded) -> Result<()> {
    let image = world.crash_b();
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.run_until("the cluster to be blind", |world| {
        let status = |replica| world.cluster.observer().status_of(replica).wait();
        (0..5)
            .all(|replica| status(replica).is_ok_and(|it| !it.chain.reachable && it.chain.is_height_doubted))
    })?;
    world.start_b(image)
}

/// The replicas have then never had one either.
fn restart_with_no_tip(world: &mut Guarded) -> Result<()> {
    let image = world.crash_b();
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    world.on(0..5, |replica| Op::Start { replica })?;
    world.run_until("trust", |world| {
        let status = |replica| world.cluster.observer().status_of(replica).wait();
        (0..5).all(|replica| status(replica).is_ok_and(|it| it.lag_ms.is_some()))
    })?;
    world.start_b(image)
}

pub fn beside_blind_replicas_an_adopted_channel_forwards_and_pays(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = crate::adopted_backups::adopt(cluster)?;
    world.pay_c(&path.bc, 5_000)?;
    restart_beside_blind_replicas(&mut world)?;
    world.connect_b()?;
    let forward = payments::send(&world, &path, 50_000)?;
    world.run_until("a forward", |world| world.books.sent.contains(&forward.hash))?;
    world.pay_c(&path.bc, 5_000)
}

pub fn so_it_does_one_that_came_before_the_start(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = crate::adopted_backups::adopt(cluster)?;
    let forward = payments::send(&world, &path, 50_000)?;
    world.run_to_an_unopened_onion()?;
    restart_beside_blind_replicas(&mut world)?;
    world.connect_b()?;
    world.run_until("the forward", |world| world.books.sent.contains(&forward.hash))
}

/// The cluster knows of no HTLC that pays for this offer. C has not read it by the restart, after which nobody has a tip.
fn hold_a_forward_onto_a_guarded_channel(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment)> {
    let (mut world, adopted) = crate::adopted_backups::adopt(cluster)?;
    // LDK forwards over the smaller of two channels.
    world.offer_c_a_channel(12_000_000, 0)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.b().manager.list_usable_channels().len() == 3
            && world.c.manager.list_usable_channels().len() == 2)
    })?;
    let new = world.c.manager.list_channels().into_iter().find(|it| it.channel_id != adopted.bc.id);
    let guarded = Hop::of(&new.context("C has no new channel")?)?;
    world.pay_c(&guarded, 5_000)?;
    await_forwarding(&mut world)?;
    let forward = payments::send(&world, &adopted, 900_000)?;
    world.run_to_an_unopened_onion()?;
    world.b().manager.process_pending_htlc_forwards();
    ensure!(!world.b().channel(guarded.id)?.pending_outbound_htlcs.is_empty(), "B has made no offer");
    world.run_b_until("the offer", |world| world.c.has_mail())?;
    restart_with_no_tip(&mut world)?;
    world.connect_b()?;
    world.run_until("the channels", |world| world.c.manager.list_usable_channels().len() == 2)?;
    // Longer than the writer listens for a current height.
    world.run_for(std::time::Duration::from_secs(5))?;
    ensure!(
        !world.has_ended(&forward) && world.c.channel(guarded.id)?.pending_inbound_htlcs.is_empty(),
        "C has been offered an HTLC whose payer may have been refunded"
    );
    Ok((world, guarded, forward))
}

pub fn a_forward_from_an_adopted_channel_waits_for_a_height(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, forward) = hold_a_forward_onto_a_guarded_channel(cluster)?;
    world.on(0..5, |replica| Op::ChainOn { replica })?;
    world.run_until("the forward", |world| world.books.sent.contains(&forward.hash))
}

pub fn that_forward_holds_up_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, guarded, _) = hold_a_forward_onto_a_guarded_channel(cluster)?;
    world.books.expects_closes = true;
    closes::force_close(world.b(), &guarded)?;
    world.run_until("the close", |world| {
        world.c.channel(guarded.id).is_err() && world.record(&guarded).is_ok_and(|it| it.is_closing())
    })
}

pub fn an_own_payment_over_a_guarded_channel_waits_for_no_height(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    world.save_b()?;
    restart_with_no_tip(&mut world)?;
    let rpc = ldk_rig::chain::block_source(&cluster.layout().chain.url)?;
    let source = world.b().signing.block_source(&rpc)?;
    let first_poll = lightning_block_sync::init::validate_best_block_header(&source);
    cluster.chain().node(async |_| first_poll.await).map_err(scene::refused)?;
    world.connect_b()?;
    world.pay_c(&bc, 5_000)
}

/// One of them was under LDK's minimum.
pub fn a_start_lowers_the_deltas_that_an_earlier_release_has_raised(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    for (hop, peer, own) in [(path.ab, world.a.id(), 72), (path.bc, world.c.id(), 40)] {
        for raised in [0xc000 + own, 0x8000 + own] {
            let update =
                ChannelConfigUpdate { cltv_expiry_delta: Some(raised), ..ChannelConfigUpdate::default() };
            world
                .b()
                .manager
                .update_partial_channel_config(&peer, &[hop.id], &update)
                .map_err(scene::refused)?;
        }
    }
    world.commit_b()?;
    world.replace_b()?;
    world.connect_b()?;
    let deltas =
        [path.ab, path.bc].map(|hop| Some(world.b().channel(hop.id).ok()?.config?.cltv_expiry_delta));
    ensure!(deltas == [Some(72), Some(48)], "B's deltas are {deltas:?}");
    closes::pay(&mut world, &mut path)
}

pub fn a_full_channel_whose_peer_is_away_leaves_the_node_idle(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    (0..15).try_for_each(|_| world.pay_c(&bc, 5_000))?;
    // The guard gets no turn to look until C has gone.
    world.pay_from_b(&bc, 5_000)?;
    world.b().send()?;
    world.b.as_mut().context("B is off")?.hang_up();
    world.run_until("the limit", |world| world.has_alarm("max_past_htlcs"))?;
    world.save_b()?;
    let b = world.b();
    let wakes = |_: &u32| {
        b.signing.process(&*b.manager);
        b.manager.get_and_clear_needs_persistence()
    };
    let wakings = (0..100).filter(wakes).count();
    ensure!(wakings < 10, "{wakings} of 100 turns have asked for another");
    Ok(())
}

/// No channel has had an update, so another cluster would take both for openings that it never got.
pub fn another_clusters_bundle_changes_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    world.save_b()?;
    let image = world.back_up_and_crash_b()?;
    let of_0_5_0: Image =
        image.clone().into_iter().filter(|((namespace, _), _)| namespace != "quorumwatch_home").collect();
    let unmarked = local_cluster::run(
        |options| options.channels = 0,
        |other, _| {
            let error = Guard::move_in(&other.node()?, &Disk::holding(image)).err();
            ensure!(matches!(error, Some(StartError::OtherBundle { .. })), "the move ended with {error:?}");
            let source = Disk::holding(of_0_5_0);
            Guard::move_in(&other.node()?, &source)?;
            Guard::open(&other.node()?, world.a.keys.clone())?;
            source.commit();
            Ok(source.image())
        },
    )?;
    world.restart_b(unmarked)?;
    closes::pay(&mut world, &mut path)
}

/// B has yet to read C's `funding_signed`.
fn open_halfway(cluster: &Arc<Cluster>) -> Result<Guarded> {
    let mut world: Guarded = scene::start(cluster)?;
    world.books.expects_closes = true;
    world.offer_c_a_channel(CHANNEL_SAT, 0)?;
    world.run_peers_to("funding_signed", |world| !world.c.monitors.list_monitors().is_empty())?;
    Ok(world)
}

/// A node's own store had only a note of it.
pub fn an_opening_whose_held_funding_is_lost_ends(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = open_halfway(cluster)?;
    world.run_b_until("the funding", |world| !world.books.broadcast_by_b.is_empty())?;
    world.save_b()?;
    let mut image = world.back_up_and_crash_b()?;
    let txid = world.books.broadcast_by_b[0].compute_txid().to_string();
    image.insert(("quorumwatch_held_fundings".to_owned(), txid), Arc::default());
    world.start_b(image)?;
    world.run_until("the opening to end", |world| world.b().manager.list_channels().is_empty())?;
    ensure!(world.has_alarm("free its coins"), "B was told only {:?}", world.b().notices);
    Ok(())
}

/// Takes the funding from B's broadcaster, unless the cluster was so quick that it was never held.
fn take_held_funding(world: &mut Guarded) -> Result<Option<Transaction>> {
    world.books.broadcast_by_b.clear();
    world.offer_c_a_channel(CHANNEL_SAT, 0)?;
    world.run_until("the funding", |world| {
        !world.b().host.outgoing.lock().is_empty() || !world.books.broadcast_by_b.is_empty()
    })?;
    Ok(world.b().host.outgoing.lock().pop())
}

pub fn a_standby_sends_the_funding_that_was_held(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let held = (0..20).find_map(|_| take_held_funding(&mut world).transpose()).context("none was held")??;
    let store = world.store_of_b();
    let key = held.compute_txid().to_string();
    world.run_until("the funding to be stored", |_| {
        store.read("quorumwatch_held_fundings", "", &key).is_ok()
    })?;
    // It returns only once all before it is saved.
    store.write("test", "", "last", vec![1])?;
    world.replace_b()?;
    world.run_until("the standby to send it", |world| world.books.broadcast_by_b.contains(&held))?;
    world.mine(6)?;
    world.connect_c()
}

pub fn an_opening_that_fails_is_not_listed_as_open(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = open_halfway(cluster)?;
    world.b.as_mut().context("B is off")?.hang_up();
    world.run_until("the opening to end", |world| world.b().manager.list_channels().is_empty())?;
    world.save_b()?;
    world.replace_b()?;
    world.save_b()?;
    let image = world.crash_b();
    let is_pruned = || {
        let all = pollster::block_on(cluster.observer().list_all());
        all.is_ok_and(|all| all.len() == 1 && all[0].pruned)
    };
    for _ in 0..7 {
        let height = Some(cluster.chain().mine(300)?.height);
        let has_seen =
            |replica| cluster.observer().status_of(replica).wait().is_ok_and(|it| it.chain.height == height);
        world.run_until("the blocks", |_| (0..5).all(has_seen))?;
    }
    world.run_until("the pruning", |_| is_pruned())?;
    world.start_b(image)
}

/// As in a copy of a running node's folder. No HTLC is pending at either moment.
pub fn an_old_manager_beside_the_newest_records_is_refused(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    world.pay_c(&bc, 5_000)?;
    let mut copy = world.back_up_b()?;
    world.pay_c(&bc, 5_000)?;
    copy.extend(
        world
            .back_up_and_crash_b()?
            .into_iter()
            .filter(|((namespace, _), _)| namespace == quorumwatch_ldk::NAMESPACE),
    );
    ensure!(!world.try_start_b(copy)?, "B has resumed an old manager");
    Ok(())
}
