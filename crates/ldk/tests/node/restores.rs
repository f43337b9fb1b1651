//! All five replicas come back on backups of their stores.

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use lab::Cluster;
use lightning::{events::Event, sign::KeysManager, util::persist::KVStoreSync};
use quorumwatch_ldk::Notice;
use trace::Op;
use wire::Member;

use crate::{
    by_hand, closes,
    disk::Image,
    payments::{self, Path},
    refunds,
    scene::{self, Guarded},
    signing::Store,
    world::PATIENCE,
};

fn back_up(cluster: &Arc<Cluster>, store: Store) -> Result<(Guarded, Path)> {
    let mut world: Guarded = scene::start(cluster, store)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    world.save_b()?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    Ok((world, path))
}

pub fn restore(world: &mut Guarded) -> Result<()> {
    world.books.expects_closes = true;
    world.on(0..5, |replica| Op::PowerOff { replica })?;
    world.on(0..5, |replica| Op::Restore { replica })?;
    world.on(0..5, |replica| Op::Start { replica })
}

fn pay_c(world: &mut Guarded, path: &Path) -> Result<()> {
    let payment = world.pay_from_b(&path.bc, 5_000)?;
    world.run_until("B's payment", |world| world.has_ended(&payment) && !world.has_htlcs(path.bc.id))?;
    world.save_b()
}

fn await_proof(world: &mut Guarded, path: &Path) -> Result<()> {
    world.run_until("the proof", |world| world.record(&path.bc).is_ok_and(|record| record.is_outdated()))
}

/// B starts from its own store, which is current. The cluster has lost the settlement of one payment.
fn lose_one_commitment(cluster: &Arc<Cluster>, is_b_the_payee: bool) -> Result<(Guarded, Path)> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let mut path = world.open_path()?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    let payment = if is_b_the_payee {
        world.pay_from_c(&path.bc, 5_000)?
    } else {
        world.pay_from_b(&path.bc, 5_000)?
    };
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    if is_b_the_payee {
        world.b().claim(payment.preimage)
    } else {
        world.c.claim(payment.preimage)
    }
    world.run_until("the settlement", |world| world.has_ended(&payment) && !world.has_htlcs(path.bc.id))?;
    world.save_b()?;
    let image = world.crash_b();
    restore(&mut world)?;
    world.start_b(image)?;
    Ok((world, path))
}

/// B has written nothing since it released its last secret.
pub fn a_peers_proof_is_shown_though_the_node_is_current(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = lose_one_commitment(cluster, true)?;
    closes::force_close(world.b(), &path.bc)?;
    world.run_for(Duration::from_secs(1))?;
    ensure!(!world.record(&path.bc)?.is_closing(), "B has ordered the close of a revoked commitment");
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    await_proof(&mut world, &path)
}

pub fn a_record_has_the_last_secret_that_was_released_before_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = lose_one_commitment(cluster, false)?;
    await_proof(&mut world, &path)
}

/// Its writer has saved nothing, and its peers stay connected.
pub fn an_idle_standby_proves_a_restore(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = back_up(cluster, Store::Cluster)?;
    pay_c(&mut world, &path)?;
    world.replace_b()?;
    world.connect_b()?;
    world.save_b()?;
    restore(&mut world)?;
    await_proof(&mut world, &path)
}

pub fn a_running_node_puts_back_what_a_restore_took_from_its_store(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, mut path) = back_up(cluster, Store::Cluster)?;
    let store = world.b().store.clone().context("B has its own store")?;
    let values = [("small", vec![1; 100]), ("large", vec![2; 200_000])];
    values.iter().try_for_each(|(key, value)| store.write("app", "", key, value.clone()))?;
    restore(&mut world)?;
    store.write("app", "", "later", vec![3])?;
    drop(store);
    closes::pay(&mut world, &mut path)?;
    world.save_b()?;
    world.replace_b()?;
    world.connect_b()?;
    let store = world.b().store.clone().context("B has its own store")?;
    for (key, value) in values {
        ensure!(store.read("app", "", key)? == value, "{key} has changed");
    }
    closes::pay(&mut world, &mut path)
}

/// A page of that node's would outrank the one with its id on the newer stores.
pub fn a_node_that_starts_on_backups_writes_nothing_before_the_proof(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = back_up(cluster, Store::Cluster)?;
    pay_c(&mut world, &path)?;
    world.crash_b();
    restore(&mut world)?;
    let before = scene::read_values(cluster)?.1;
    world.start_b(Image::new())?;
    world.mine(1)?;
    world.connect_a()?;
    world.run_for(Duration::from_secs(1))?;
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    await_proof(&mut world, &path)?;
    world.crash_b();
    ensure!(scene::read_values(cluster)?.1 == before, "B has written on top of the backup");
    Ok(())
}

fn store_of_b(world: &Guarded) -> Result<quorumwatch_ldk::ClusterStore> {
    world.b().store.clone().context("B has its own store")
}

/// The loss is proven before the standby starts, and no peer greets that.
fn start_before_the_return(
    cluster: &Arc<Cluster>,
    meanwhile: impl FnOnce(&Guarded, &Path) -> Result<()>,
) -> Result<(Guarded, Path)> {
    let (mut world, path) = back_up(cluster, Store::Cluster)?;
    pay_c(&mut world, &path)?;
    store_of_b(&world)?.write("app", "", "invoice", vec![1])?;
    world.crash_b();
    let folders = |replica| ["data", "newer"].map(|name| cluster.bundle(Member::Replica(replica)).join(name));
    world.on(0..5, |replica| Op::PowerOff { replica })?;
    (0..5).map(folders).try_for_each(|[data, newer]| fs::rename(data, newer))?;
    restore(&mut world)?;
    world.start_b(Image::new())?;
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    await_proof(&mut world, &path)?;
    world.replace_b()?;
    meanwhile(&world, &path)?;

    for replica in 0..5 {
        let [data, newer] = folders(replica);
        cluster.apply(&Op::PowerOff { replica })?;
        fs::remove_dir_all(&data)?;
        fs::rename(newer, data)?;
        cluster.apply(&Op::Start { replica })?;
        world.run_until("the replicas to be ready", |world| lab::is_ready(world.cluster.observer()))?;
    }
    Ok((world, path))
}

/// As LDK does at its start, for an HTLC that is overdue in the backup.
pub fn a_node_that_has_read_a_backup_closes_nothing_on_the_newer_stores(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) =
        start_before_the_return(cluster, |world, path| closes::force_close(world.b(), &path.bc))?;
    world.run_until("B to stop", |world| {
        world.b().notices.iter().any(|notice| matches!(notice, Notice::Behind { .. }))
    })?;
    world.run_for(Duration::from_secs(2))?;
    let is_closing = world.record(&path.bc)?.is_closing();
    ensure!(!is_closing, "B has closed a healthy channel");
    Ok(())
}

pub fn a_node_that_has_read_a_backup_stops_when_the_newer_stores_return(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = start_before_the_return(cluster, |_, _| Ok(()))?;
    let mut write =
        lightning::util::persist::KVStore::write(&store_of_b(&world)?, "app", "", "later", vec![2]);
    world.run_until("B to stop", |world| {
        world.b().notices.iter().any(|notice| matches!(notice, Notice::Behind { .. }))
            || (&mut write).now_or_never().is_some()
    })?;
    drop(write);
    world.replace_b()?;
    ensure!(store_of_b(&world)?.read("app", "", "invoice").is_ok(), "B has lost a confirmed write");
    world.connect_b()?;
    pay_c(&mut world, &path)
}

pub fn a_lost_channel_holds_up_no_other(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = back_up(cluster, Store::Own)?;
    (0..2).try_for_each(|_| pay_c(&mut world, &path))?;
    let image = world.crash_b();
    restore(&mut world)?;
    world.start_b(image)?;
    await_proof(&mut world, &path)?;
    accept_loss(&mut world)?;
    world.connect_a()?;
    world.run_until("A to reconnect", |world| !world.a.manager.list_usable_channels().is_empty())?;
    let payment = payments::send_to_b(&world, &path.ab, 5_000)?;
    world.run_until("A's payment", |world| world.books.sent.contains(&payment.hash))
}

/// B's own store is current. The loss of the new channels is accepted, and only A's older one is left.
pub fn a_channel_that_the_backups_lack_holds_up_no_other(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, old) = back_up(cluster, Store::Own)?;
    let new = world.open_path()?;
    (0..2).try_for_each(|_| pay_c(&mut world, &new))?;
    let id = world.cluster_id(&new.bc)?;
    let image = world.crash_b();
    restore(&mut world)?;
    world.start_b(image)?;
    ensure!(world.has_alarm(&format!("channel {id} is newer")), "B was told only {:?}", world.b().notices);
    accept_loss(&mut world)?;
    world.connect_a()?;
    world.run_until("A to reconnect", |world| world.a.channel(old.ab.id).is_ok_and(|it| it.is_usable))?;
    let payment = payments::send_to_b(&world, &old.ab, 5_000)?;
    world.run_until("A's payment", |world| {
        // In a plain turn B takes no payment while C is away.
        world.b().manager.process_pending_htlc_forwards();
        world.books.sent.contains(&payment.hash)
    })
}

/// The standby's store is as old as the backups, and the only proofs are of channels that it has never heard of.
pub fn a_lost_channel_that_the_backups_lack_is_listed(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let old = world.open_path()?;
    let payment = world.pay_from_b(&old.bc, 5_000)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    let backup = world.b().disk.image();
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    let new = world.open_path()?;
    (0..2).try_for_each(|_| pay_c(&mut world, &new))?;
    let id = world.cluster_id(&new.bc)?;
    let image = world.crash_b();
    restore(&mut world)?;
    world.start_b(image)?;
    world.crash_b();
    accept_loss(&mut world)?;
    let listed = pollster::block_on(cluster.observer().list_all())?;
    ensure!(listed.iter().any(|channel| channel.id == id), "the cluster does not list the lost channel");
    let statuses = pollster::block_on(cluster.observer().status());
    let is_counted = statuses.iter().flatten().any(|status| status.recovery.outdated_channels > 0);
    ensure!(is_counted, "the cluster does not count the lost channels");
    world.start_b(backup)?;
    world.turn()?;
    ensure!(world.has_alarm("may have been paid"), "B was told only {:?}", world.b().notices);
    Ok(())
}

/// One replica's word tells the node of a prune. Here the others are put back to before they had it.
pub fn a_start_that_does_not_meet_a_prune_is_not_behind(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    refunds::order_close(&mut world, &path.bc)?;
    closes::mine_until(&mut world, "the close", |world| world.is_spent(&path.bc))?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    refunds::await_pruning(&mut world, &path.bc)?;
    world.run_until("B to drop its record", |world| {
        world.b().disk.list(quorumwatch_ldk::NAMESPACE, "").is_ok_and(|records| records.len() == 1)
    })?;
    world.b().disk.commit();
    let image = world.crash_b();
    world.on(0..5, |replica| Op::ChainOff { replica })?;
    restore(&mut world)?;
    world.start_b(image)?;
    ensure!(!world.record(&path.bc)?.pruned, "the replicas have pruned it again");
    Ok(())
}

/// B is off.
pub fn lose_a_payment_of_an_adopted_channel(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let mut stock = scene::start::<KeysManager>(cluster, Store::Own)?;
    let adopted = stock.open_path()?;
    let mut world = stock.move_in()?;
    world.save_b()?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    let payment = payments::send_to_b(&world, &adopted.ab, 5_000)?;
    world.run_until("A's payment", |world| world.has_ended(&payment) && !world.has_htlcs(adopted.ab.id))?;
    world.crash_b();
    restore(&mut world)?;
    Ok((world, adopted))
}

/// As LDK does at its start, for an HTLC that is overdue in the backup.
pub fn a_proof_counts_for_an_adopted_channel_that_ldk_has_closed(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = lose_a_payment_of_an_adopted_channel(cluster)?;
    world.start_b(Image::new())?;
    closes::force_close(world.b(), &adopted.ab)?;
    let (greeting, b) = (by_hand::rehearse(&world.a, world.b())?, world.b());
    b.handler.handle_channel_reestablish(world.a.id(), &greeting);
    let notices = b.signing.process(&*b.manager);
    ensure!(notices.contains(&Notice::Behind { channel: adopted.ab.id }), "B was told only {notices:?}");
    Ok(())
}

/// B's backup is as old as the cluster's, so only C can tell that its payment was settled since. B is off.
pub fn lose_an_own_payment(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Image)> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let path = world.open_path()?;
    let payment = world.pay_from_b(&path.bc, 5_000)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    let backup = world.b().disk.image();
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    world.c.claim(payment.preimage);
    world.run_until("the settlement", |world| world.has_ended(&payment) && !world.has_htlcs(path.bc.id))?;
    world.crash_b();
    restore(&mut world)?;
    Ok((world, path, backup))
}

pub fn a_recovery_doubts_the_payments_of_a_channel_whose_peer_proves_the_loss(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path, backup) = lose_an_own_payment(cluster)?;
    world.recover_b(backup)?;
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    // A peer that is hung up on greets again.
    let started = Instant::now();
    while b.channel(path.bc.id).is_ok() {
        ensure!(started.elapsed() < PATIENCE, "B has kept the channel");
        b.handler.handle_channel_reestablish(world.c.id(), &greeting);
    }
    world.turn()?;
    ensure!(world.has_alarm("may have been paid"), "B was told only {:?}", world.b().notices);
    Ok(())
}

pub fn an_adopted_channel_waits_for_its_peers_proof(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = lose_a_payment_of_an_adopted_channel(cluster)?;
    let before = scene::read_values(cluster)?.1;
    world.start_b(Image::new())?;
    world.run_for(Duration::from_millis(500))?;
    world.b.as_mut().context("B is off")?.connect(&mut world.a)?;
    let behind = Notice::Behind { channel: adopted.ab.id };
    world.run_until("the proof", |world| world.b().notices.contains(&behind))?;
    world.crash_b();
    let mut after = scene::read_values(cluster)?.1;
    ensure!(after.remove(&client::ValueId(client::MAX_VALUES - 1)).is_some(), "B has not kept the proof");
    ensure!(after == before, "B has written on top of the backup");

    ensure!(!world.try_start_b(Image::new())?, "B runs on a store that is proven to be old");
    world.b_identity.store = Store::ClusterBackup;
    world.start_b(Image::new())?;
    ensure!(world.b().channel(adopted.ab.id).is_err(), "B has kept the channel");
    let started = Instant::now();
    while started.elapsed() < Duration::from_secs(8) {
        world.b().monitors.rebroadcast_pending_claims();
        let events = world.b.as_mut().context("B is off")?.handle()?;
        let is_bumped = events.iter().any(|event| matches!(event, Event::BumpTransaction(_)));
        ensure!(!is_bumped && world.b().send()?.is_empty(), "B has signed a revoked commitment");
        world.b().signing.get_update_future().wait_timeout(Duration::from_millis(100));
    }
    Ok(())
}

pub fn accept_loss(world: &mut Guarded) -> Result<()> {
    world.run_until("the loss to be accepted", |world| {
        let operator = world.cluster.observer();
        let accept = |replica| {
            let recovery = operator.status_of(replica).wait().ok()?.recovery;
            let Some(setback) = recovery.setback else { return Some(()) };
            drop(operator.decide(replica, client::Decision::AcceptLoss { setback: setback.number }).wait());
            None
        };
        (0..5).filter_map(accept).count() == 5
    })
}
