//! A channel that the node and the cluster do not both have yet.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bitcoin::Transaction;
use lab::Cluster;
use ldk_rig::{
    chain,
    disk::Image,
    payments::Hop,
    scene::{self, Guarded, refused},
    services,
    world::{CHANNEL_SAT, PATIENCE},
};

/// A reconnect has LDK say `channel_ready` early, and C sends a commitment on that.
pub fn no_funding_goes_out_before_the_cluster_has_a_commitment(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    (world.books.takes_zero_conf, world.books.expects_closes) = (true, true);
    world.offer_c_a_channel(CHANNEL_SAT, 1_000_000)?;
    world.run_peers_to("funding_signed", |world| !world.c.monitors.list_monitors().is_empty())?;
    world.begin_outage()?;
    world.run_until("B's monitor", |world| !world.b().monitors.list_monitors().is_empty())?;
    // As if the outage had come between the monitor's commit and the step.
    let monitors = &world.b().monitors;
    monitors.channel_monitor_updated(monitors.list_monitors()[0], 0).map_err(refused)?;
    world.c.disconnect();
    world.b.as_mut().expect("B is on").lose_peer(1);
    world.connect_c()?;
    world.pay_from_c(&Hop::of(&world.c.manager.list_channels()[0])?, 1_000)?;
    world.run_for(Duration::from_millis(300))?;
    ensure!(world.books.broadcast_by_b.is_empty(), "B has funded a channel that the cluster cannot close");
    let image = world.read_out_b();
    world.crash_b();
    world.end_outage()?;
    world.start_b(image)
}

pub fn an_opening_that_never_reached_the_cluster_is_closed(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    world.books.expects_closes = true;
    world.a.manager.create_channel(world.b().id(), CHANNEL_SAT, 0, 0, None, None).map_err(refused)?;
    world
        .run_peers_to("funding_created", |world| world.a.manager.list_channels()[0].funding_txo.is_some())?;
    world.let_the_guard_work(Duration::from_millis(300));
    world.await_writes_of_b()?;
    world.begin_outage()?;
    world.run_until("B's monitor", |world| !world.keys_of_b("monitors").is_empty())?;
    let image = world.read_out_b();
    world.crash_b();
    world.end_outage()?;
    world.start_b(image)?;
    ensure!(world.b().manager.list_channels().is_empty(), "B has a channel that the cluster does not");
    world.save_b()?;
    world.replace_b()
}

pub fn a_backup_that_lacks_an_unused_channel_is_refused(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let kept = world.open_path()?;
    world.save_b()?;
    let backup = world.back_up_b()?;
    let lost = world.open_path()?;
    world.crash_b();
    ensure!(!world.try_start_b(backup.clone())?, "B has started without two funded channels");
    world.books.expects_closes = true;
    world.recover_b(backup)?;
    for hop in [kept.ab, kept.bc, lost.ab, lost.bc] {
        ensure!(world.record(&hop)?.frozen().is_some(), "the recovery has left a channel open");
    }
    Ok(())
}

pub fn the_static_backup_names_each_peer_also_on_a_new_host(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, folder): (Guarded, _) = (scene::start(cluster)?, cluster.node()?.backup);
    world.open_path()?;
    let peers = std::collections::BTreeSet::from([world.a.id(), world.c.id()].map(|id| id.to_string()));
    let is_complete = |_: &Guarded| {
        let files = std::fs::read_dir(&folder).into_iter().flatten().flatten();
        let mut backups = files.flat_map(|file| client::Backup::load(&file.path()));
        backups.any(|it| peers == it.channels.keys().filter_map(|id| it.peers.get(id).cloned()).collect())
    };
    world.run_until("the backup", is_complete)?;
    let image = world.crash_b();
    std::fs::rename(&folder, folder.with_extension("lost"))?;
    world.restart_b(image)?;
    world.run_until("the new host's backup", is_complete)
}

pub fn a_channel_is_announced_at_the_first_block_after_a_late_signature(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let label = world.offer_path()?;
    world.save_b()?;
    cluster.apply(&ldk_rig::faults::partition(&[trace::Party::Client]))?;
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(8));
            cluster.apply(&trace::Op::Heal)
        });
        world.confirm_path(label).map(drop)
    })
}

/// A peer ignores an announcement's signatures until it has `channel_ready`, and LDK sends them only once.
pub fn an_announcement_does_not_overtake_channel_ready(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    // LDK hears none of the cluster's answers, and so lacks the point that its `channel_ready` needs.
    let funding = take_the_funding(&mut world)?;
    chain::broadcast(cluster.chain(), &funding)?;
    cluster.chain().mine(6)?;
    world.b().follow_chain(cluster)?;
    world.c.follow_chain(cluster)?;
    world.run_until("channel_ready", |world| !world.c.manager.list_usable_channels().is_empty())?;
    world.mine(1)?;
    world.run_until("the signature", |world| !world.b().signing.awaits_announcement_signature())?;
    world.mine(1)?;
    world.run_until("C's announcement", |world| !world.c.graph.read_only().channels().is_empty())
}

/// The cluster has its first commitment. B's `process` has not run since the monitor's commit began.
fn take_the_funding(world: &mut Guarded) -> Result<Transaction> {
    world.offer_c_a_channel(CHANNEL_SAT, 0)?;
    world.run_peers_to("funding_signed", |world| !world.c.monitors.list_monitors().is_empty())?;
    world.commit_b()?;
    world.b.as_mut().expect("B is on").read_mail()?;
    world.run_guard_until("B's monitor", |world| !world.keys_of_b("monitors").is_empty())?;
    let (b, started) = (world.b(), Instant::now());
    loop {
        ensure!(started.elapsed() < PATIENCE, "the funding never came");
        ensure!(b.send()?.is_empty(), "B has sent a funding that its saved manager still holds");
        if let Some(funding) = b.host.outgoing.lock().pop_if(|tx| b.signing.can_close(tx)) {
            return Ok(funding);
        }
        thread::sleep(Duration::from_millis(1));
    }
}

/// Release 0.7.0 could leave such a store.
pub fn a_node_starts_after_a_funding_that_its_manager_has_not_sent(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let funding = take_the_funding(&mut world)?;
    world.crash_b();
    chain::broadcast(cluster.chain(), &funding)?;
    world.mine(6)?;
    world.b_identity.syncs_first = true;
    world.restart_b(Image::new())?;
    world.run_until("B's channel", |world| world.b().manager.list_usable_channels().len() == 1)
}

/// Without an upfront script, the close begins with an update of the monitor.
pub fn a_close_outlasts_an_outage_in_which_its_funding_confirms(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut config = services::config();
    config.channel_handshake_config.commit_upfront_shutdown_pubkey = false;
    world.b().manager.set_current_config(config);
    world.offer_c_a_channel(CHANNEL_SAT, 0)?;
    world.run_until("the funding", |world| !world.books.broadcast_by_b.is_empty())?;
    world.save_b()?;
    let id = world.b().manager.list_channels()[0].channel_id;
    world.books.expects_closes = true;
    world.begin_outage()?;
    world.b().manager.close_channel(&id, &world.c.id()).map_err(refused)?;
    world.turn()?;
    cluster.chain().mine(6)?;
    world.b().connect_blocks(cluster)?;
    world.c.follow_chain(cluster)?;
    world.on(0..5, |replica| trace::Op::Resume { replica })?;
    world.keep_c_connected_until("the close", |world| world.b().channel(id).is_err())?;
    ensure!(world.books.objections_of_b.is_empty() && world.refusal().is_none(), "the close was forced");
    world.save_b()?;
    world.replace_b()
}

/// The least that LND takes by default. It could not bear a dust limit of 546 sat, and A's is 354.
pub fn a_peers_small_channel_is_judged_by_its_own_dust_limit(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    world.a.manager.create_channel(world.b().id(), 20_000, 0, 0, None, None).map_err(refused)?;
    world.run_until("B's signature", |world| !world.a.monitors.list_monitors().is_empty())
}
