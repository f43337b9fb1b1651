//! The starts that follow a peer's proof on a restored cluster.

use std::{
    fs,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bitcoin::Transaction;
use lab::Cluster;
use lightning::{
    events::{Event, bump_transaction::BumpTransactionEvent},
    ln::msgs::MessageSendEvent,
    sign::KeysManager,
};
use quorumwatch_ldk::Notice;
use trace::Op;
use wire::Member;

use crate::{
    by_hand, chain, closes,
    disk::Image,
    kept_proofs,
    payments::{self, Hop, Path, Payment},
    refunds, restores,
    scene::{self, Guarded},
    signing::Store,
    world::{CHANNEL_SAT, PATIENCE},
};

const SAT: u64 = 1_000_000;

pub fn adopt(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let mut stock = scene::start::<KeysManager>(cluster, Store::Own)?;
    let adopted = stock.open_path()?;
    Ok((stock.move_in()?, adopted))
}

fn back_up(world: &mut Guarded) -> Result<()> {
    world.save_b()?;
    world.on(0..5, |replica| Op::Snapshot { replica })
}

pub fn pay_c(world: &mut Guarded, bc: &Hop) -> Result<()> {
    let payment = world.pay_from_b(bc, 5_000)?;
    world.run_until("B's payment", |world| world.has_ended(&payment))?;
    world.save_b()
}

/// It expires late enough to outlast C's channel.
fn hold_a_forward(world: &mut Guarded, path: &Path) -> Result<Payment> {
    let hops = [(world.b().id(), &path.ab, 1_000), (world.c.id(), &path.bc, SAT * 1000)];
    let payment = payments::send_expiring(&world.a, &hops, &world.c, SAT, 500)?;
    closes::hold(world, &payment)?;
    Ok(payment)
}

pub fn start_on_backups(world: &mut Guarded, store: Store) -> Result<()> {
    world.b_identity.store = store;
    world.start_b(Image::new())
}

pub fn hear_the_proof_of_c(world: &mut Guarded) -> Result<()> {
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    by_hand::greet(b, &world.c)?;
    b.handler.handle_channel_reestablish(world.c.id(), &greeting);
    b.handler.peer_disconnected(world.c.id());
    world.turn()
}

fn is_behind(world: &Guarded) -> bool {
    world.b().notices.iter().any(|notice| matches!(notice, Notice::Behind { .. }))
}

fn commitment_of(event: Event) -> Option<Transaction> {
    match event {
        Event::BumpTransaction(BumpTransactionEvent::ChannelClose { commitment_tx, .. }) => {
            Some(commitment_tx)
        }
        _ => None,
    }
}

pub fn publish_the_close_of_c(world: &mut Guarded, bc: &Hop) -> Result<()> {
    closes::force_close(&world.c, bc)?;
    let commitment = world.c.handle()?.into_iter().find_map(commitment_of);
    // Without HTLCs, LDK asks for no fee bump.
    let commitment = commitment.or(world.c.send()?.pop());
    chain::broadcast(world.cluster.chain(), &commitment.context("C has not closed")?)
}

pub fn bury_the_close_of_c(world: &mut Guarded, bc: &Hop) -> Result<()> {
    publish_the_close_of_c(world, bc)?;
    world.mine(refunds::BURIED_BLOCKS)?;
    ensure!(world.is_spent(bc)?, "C's close is not mined");
    Ok(())
}

/// B stops at A's proof, so it never hears C's.
pub fn one_kept_proof_holds_back_every_adopted_commitment(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    back_up(&mut world)?;
    let payment = payments::send_to_b(&world, &adopted.ab, 5_000)?;
    world.run_until("A's payment", |world| world.has_ended(&payment) && !world.has_htlcs(adopted.ab.id))?;
    pay_c(&mut world, &adopted.bc)?;
    world.crash_b();
    restores::restore(&mut world)?;
    world.start_b(Image::new())?;
    world.connect_a()?;
    world.run_until("the proof", is_behind)?;
    world.crash_b();
    // `recovery_signs` closes the first hop.
    let has_signed = kept_proofs::recovery_signs(&mut world, &Path { ab: adopted.bc, bc: adopted.ab })?;
    ensure!(!has_signed, "B has signed a revoked commitment");
    Ok(())
}

pub fn a_restart_refunds_nothing_if_the_nodes_backup_was_the_newer(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Own)?;
    let path = world.open_path()?;
    let payment = hold_a_forward(&mut world, &path)?;
    back_up(&mut world)?;
    pay_c(&mut world, &path.bc)?;
    let backup = world.b().disk.image();
    pay_c(&mut world, &path.bc)?;
    world.crash_b();
    restores::restore(&mut world)?;
    world.recover_b(backup)?;
    kept_proofs::greet_until(&world, &world.c, || world.b().channel(path.bc.id).is_err())?;
    world.run_until("the proof", |world| world.record(&path.bc).is_ok_and(|it| it.is_outdated()))?;
    restores::accept_loss(&mut world)?;
    bury_the_close_of_c(&mut world, &path.bc)?;
    world.save_b()?;
    world.replace_b()?;
    refunds::settle_with_a(&mut world, &path.ab, &payment)?;
    let is_refunded = world.books.failed.contains(&payment.hash);
    ensure!(!is_refunded, "B has refunded A for a payment that C can claim");
    Ok(())
}

pub fn nothing_is_refunded_that_an_adopted_channel_was_forwarding(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    world.a.manager.create_channel(world.b().id(), CHANNEL_SAT, 0, 0, None, None).map_err(scene::refused)?;
    closes::mine_until(&mut world, "the channel", |world| {
        Ok(world.a.manager.list_usable_channels().len() == 2
            && world.b().manager.list_usable_channels().len() == 3)
    })?;
    let guarded = world.a.manager.list_channels().into_iter().find(|it| it.channel_id != adopted.ab.id);
    let path = Path { ab: Hop::of(&guarded.context("A has no new channel")?)?, bc: adopted.bc };
    let payment = hold_a_forward(&mut world, &path)?;
    back_up(&mut world)?;
    pay_c(&mut world, &path.bc)?;
    world.crash_b();
    restores::restore(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    hear_the_proof_of_c(&mut world)?;
    ensure!(world.b().channel(path.bc.id).is_err(), "B has kept the channel");
    world.connect_a()?;
    bury_the_close_of_c(&mut world, &path.bc)?;
    world.save_b()?;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    refunds::settle_with_a(&mut world, &path.ab, &payment)?;
    let is_refunded = world.books.failed.contains(&payment.hash);
    ensure!(!is_refunded, "B has refunded A for a payment that C can claim");
    world.b().signing.save_preimage(payment.preimage);
    closes::mine_until(&mut world, "A to pay", |world| Ok(world.books.sent.contains(&payment.hash)))
}

pub fn a_plain_start_loses_no_doubt_of_a_kept_proof(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let payment = world.pay_from_b(&adopted.bc, SAT)?;
    closes::hold(&mut world, &payment)?;
    back_up(&mut world)?;
    world.c.claim(payment.preimage);
    world
        .run_until("the settlement", |world| world.has_ended(&payment) && !world.has_htlcs(adopted.bc.id))?;
    world.crash_b();
    restores::restore(&mut world)?;
    world.start_b(Image::new())?;
    hear_the_proof_of_c(&mut world)?;
    world.run_until("the proof", is_behind)?;
    world.crash_b();
    bury_the_close_of_c(&mut world, &adopted.bc)?;
    if world.try_start_b(Image::new())? {
        world.connect_a()?;
        world.run_for(Duration::from_secs(1))?;
        world.save_b()?;
        world.crash_b();
    }
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.connect_a()?;
    world.run_until("LDK to give the payment up, or a doubt", |world| {
        world.books.failed.contains(&payment.hash) || world.has_alarm("may have been paid")
    })?;
    let has_failed = world.books.failed.contains(&payment.hash);
    ensure!(!has_failed, "the payment is said to have failed, and C was paid");
    Ok(())
}

pub fn a_plain_start_goes_on_after_an_adopted_channel_is_given_up(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    back_up(&mut world)?;
    pay_c(&mut world, &adopted.bc)?;
    world.crash_b();
    restores::restore(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    hear_the_proof_of_c(&mut world)?;
    ensure!(world.b().channel(adopted.bc.id).is_err(), "B has kept the channel");
    world.connect_a()?;
    world.save_b()?;
    ensure!(!is_behind(&world), "the recovery has stopped");
    world.crash_b();
    world.b_identity.store = Store::Cluster;
    let has_stopped = !world.try_start_b(Image::new())?;
    ensure!(!has_stopped, "B has stopped for a channel that it had given up");
    Ok(())
}

/// B is off, and the cluster has C's proof that their adopted channel is lost.
fn stop_at_the_proof_of_c(world: &mut Guarded) -> Result<()> {
    restores::restore(world)?;
    world.start_b(Image::new())?;
    hear_the_proof_of_c(world)?;
    world.run_until("the proof", is_behind)?;
    world.crash_b();
    Ok(())
}

/// Neither peer greets it. B ends up after a plain start, with both channels closed in LDK.
fn recover_alone(cluster: &Arc<Cluster>, is_vouched_for_by_a: bool) -> Result<(Guarded, Path)> {
    let (mut world, adopted) = adopt(cluster)?;
    back_up(&mut world)?;
    pay_c(&mut world, &adopted.bc)?;
    world.crash_b();
    stop_at_the_proof_of_c(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    ensure!(world.b().channel(adopted.bc.id).is_err(), "the recovery has kept the channel that is lost");
    if is_vouched_for_by_a {
        world.connect_a()?;
        world.run_until("A to reconnect", |world| !world.b().manager.list_usable_channels().is_empty())?;
    }
    world.save_b()?;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    closes::force_close(world.b(), &adopted.ab)?;
    Ok((world, adopted))
}

/// Has LDK ask for its commitment until that is signed, or `gives_up`.
pub fn signs_the_close_of(
    world: &mut Guarded,
    hop: &Hop,
    gives_up: impl Fn(&Guarded) -> bool,
) -> Result<bool> {
    let (started, mut is_signed) = (Instant::now(), false);
    while !is_signed && !gives_up(world) {
        ensure!(started.elapsed() < PATIENCE, "B does not close the channel");
        world.b().monitors.rebroadcast_pending_claims();
        let events = world.b.as_mut().context("B is off")?.handle()?;
        for tx in events.into_iter().filter_map(commitment_of).chain(world.b().send()?) {
            ensure!(tx.input[0].previous_output == hop.funding, "B has signed a revoked commitment");
            is_signed = true;
        }
        thread::sleep(Duration::from_millis(100));
    }
    Ok(is_signed)
}

pub fn await_the_close_of(world: &mut Guarded, hop: &Hop) -> Result<()> {
    signs_the_close_of(world, hop, |_| false)?;
    ensure!(!is_behind(world), "B has stopped for a channel that it had given up");
    Ok(())
}

pub fn an_adopted_channel_closes_once_its_peer_has_vouched(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = recover_alone(cluster, true)?;
    await_the_close_of(&mut world, &adopted.ab)
}

pub fn an_adopted_channel_in_doubt_waits_across_restarts_for_the_operator(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, adopted) = recover_alone(cluster, false)?;
    world.run_until("the close to be withheld", |world| {
        world.b().monitors.rebroadcast_pending_claims();
        thread::sleep(Duration::from_millis(100));
        world.has_alarm("is not closed")
    })?;
    [adopted.ab, adopted.bc].iter().for_each(|hop| world.b().signing.vouch_for(hop.id));
    await_the_close_of(&mut world, &adopted.ab)
}

/// The replicas copy the proof to the newer stores as those return. Here it is put there.
pub fn a_kept_proof_does_not_stop_a_node_on_the_newer_stores(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    back_up(&mut world)?;
    pay_c(&mut world, &adopted.bc)?;
    world.crash_b();
    let folders = |replica| ["data", "newer"].map(|name| cluster.bundle(Member::Replica(replica)).join(name));
    world.on(0..5, |replica| Op::PowerOff { replica })?;
    (0..5).map(folders).try_for_each(|[data, newer]| fs::rename(data, newer))?;
    stop_at_the_proof_of_c(&mut world)?;
    let id = client::ValueId(client::MAX_VALUES - 1);
    let proof = scene::read_values(cluster)?.1.remove(&id).context("B has not kept the proof")?;
    world.on(0..5, |replica| Op::PowerOff { replica })?;
    for [data, newer] in (0..5).map(folders) {
        fs::remove_dir_all(&data)?;
        fs::rename(newer, data)?;
    }
    world.on(0..5, |replica| Op::Start { replica })?;
    scene::read_values(cluster)?.0.put_value(id, proof).wait()?;
    world.restart_b(Image::new())?;
    pay_c(&mut world, &adopted.bc)?;
    ensure!(!is_behind(&world) && world.b().channel(adopted.bc.id).is_ok(), "B has lost a sound channel");
    Ok(())
}

/// B stops at A's proof, and C closes without showing its own.
pub fn a_recovery_doubts_the_payments_of_a_channel_whose_peer_shows_nothing(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let payment = world.pay_from_b(&path.bc, SAT)?;
    closes::hold(&mut world, &payment)?;
    back_up(&mut world)?;
    world.c.claim(payment.preimage);
    let other = payments::send_to_b(&world, &path.ab, 5_000)?;
    world.run_until("both payments", |world| {
        world.has_ended(&payment) && world.has_ended(&other) && !world.has_htlcs(path.ab.id)
    })?;
    world.crash_b();
    restores::restore(&mut world)?;
    world.start_b(Image::new())?;
    kept_proofs::greet_until(&world, &world.a, || world.record(&path.ab).is_ok_and(|it| it.is_outdated()))?;
    world.crash_b();
    restores::accept_loss(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.turn()?;
    ensure!(world.has_alarm("may have been paid"), "B has no doubt");
    Ok(())
}

/// The peers stay away, so the recovery writes nothing to the log.
pub fn a_recoverys_doubt_outlives_an_early_restart(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let payment = world.pay_from_b(&adopted.bc, SAT)?;
    closes::hold(&mut world, &payment)?;
    back_up(&mut world)?;
    pay_c(&mut world, &adopted.bc)?;
    world.crash_b();
    restores::restore(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    world.turn()?;
    ensure!(world.has_alarm("may have been paid"), "B has no doubt");
    closes::force_close(world.b(), &adopted.bc)?;
    world.run_until("the close to be withheld", |world| {
        world.b().monitors.rebroadcast_pending_claims();
        thread::sleep(Duration::from_millis(100));
        world.has_alarm("is not closed")
    })
}

/// The backups lack only A's last revocation. B recovers, and C has the payment over `lost`.
pub fn lose_a_half_committed_forward(world: &mut Guarded, path: &Path, lost: &Hop) -> Result<Payment> {
    let hops = [(world.b().id(), &path.ab, 1_000), (world.c.id(), &path.bc, SAT * 1000)];
    world.save_b()?;
    let payment = payments::send_expiring(&world.a, &hops, &world.c, SAT, 500)?;
    world.turn_of_a_and_c()?;
    world.run_b_until("B's answer", |world| world.a.has_mail())?;
    world.run_b_for(Duration::from_secs(1))?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    // A never reads that answer, so after the restore it is still in step with B.
    world.a.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(0);
    world.connect_a()?;
    closes::hold(world, &payment)?;
    ensure!(!world.c.channel(lost.id)?.pending_inbound_htlcs.is_empty(), "B has used another channel");
    world.save_b()?;
    world.crash_b();
    restores::restore(world)?;
    start_on_backups(world, Store::ClusterBackup)?;
    Ok(payment)
}

pub fn hear_only_the_proof_of(world: &mut Guarded, lost: &Hop) -> Result<()> {
    let (b, c) = (world.b(), &world.c);
    c.handler.peer_connected(b.id(), &by_hand::init_of(b), false).map_err(scene::refused)?;
    by_hand::greet(b, c)?;
    for event in c.handler.get_and_clear_pending_msg_events() {
        if let MessageSendEvent::SendChannelReestablish { msg, .. } = event
            && msg.channel_id == lost.id
        {
            // A verdict can be late just after a restore, and the peer then greets again.
            let started = Instant::now();
            while b.channel(lost.id).is_ok() && started.elapsed() < PATIENCE {
                b.handler.handle_channel_reestablish(c.id(), &msg);
            }
        }
    }
    by_hand::hang_up(c, b);
    world.turn()?;
    ensure!(world.b().channel(lost.id).is_err(), "B has kept the channel");
    Ok(())
}

pub fn a_half_committed_forward_is_not_refunded(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let payment = lose_a_half_committed_forward(&mut world, &adopted, &adopted.bc)?;
    hear_only_the_proof_of(&mut world, &adopted.bc)?;
    refunds::settle_with_a(&mut world, &adopted.ab, &payment)?;
    let is_refunded = world.books.failed.contains(&payment.hash);
    ensure!(!is_refunded, "B has refunded A for a payment that C can claim");
    Ok(())
}

/// The path has a new channel with C. LDK takes the smallest one, whichever the payer has named.
pub fn open_a_larger_channel(world: &mut Guarded, adopted: &Path) -> Result<Path> {
    world.offer_c_a_channel(CHANNEL_SAT + 700_000, 0)?;
    closes::mine_until(world, "the channel", |world| {
        Ok(world.c.manager.list_usable_channels().len() == 2
            && world.b().manager.list_usable_channels().len() == 3)
    })?;
    let larger = world.c.manager.list_channels().into_iter().find(|it| it.channel_id != adopted.bc.id);
    let larger = world.b().channel(larger.context("C has no new channel")?.channel_id)?;
    Ok(Path { ab: adopted.ab, bc: Hop::of(&larger)? })
}

pub fn a_lost_forward_is_not_repeated_over_another_channel(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let path = open_a_larger_channel(&mut world, &adopted)?;
    lose_a_half_committed_forward(&mut world, &path, &adopted.bc)?;
    hear_only_the_proof_of(&mut world, &adopted.bc)?;
    closes::force_close(&world.c, &adopted.bc)?;
    world.connect_c()?;
    world.connect_a()?;
    let is_repeated =
        |world: &Guarded| world.c.channel(path.bc.id).is_ok_and(|it| !it.pending_inbound_htlcs.is_empty());
    world
        .run_until("B to forward it", |world| is_repeated(world) || world.b().channel(path.bc.id).is_err())?;
    ensure!(!is_repeated(&world), "B has forwarded the payment twice");
    Ok(())
}

fn is_refunded_before_the_proof(world: &mut Guarded, path: &Path) -> Result<bool> {
    let payment = lose_a_half_committed_forward(world, path, &path.bc)?;
    refunds::settle_with_a(world, &path.ab, &payment)?;
    Ok(world.books.failed.contains(&payment.hash))
}

pub fn a_waiting_forward_is_not_refunded_while_a_channel_is_in_doubt(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    ensure!(!is_refunded_before_the_proof(&mut world, &adopted)?, "B has refunded what C can claim");
    Ok(())
}

pub fn a_waiting_forward_is_not_refunded_before_a_guarded_proof(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    ensure!(!is_refunded_before_the_proof(&mut world, &path)?, "B has refunded what C can claim");
    kept_proofs::greet_until(&world, &world.c, || world.b().channel(path.bc.id).is_err())?;
    world.run_until("the proof to end the wait", |world| world.b().channel(path.ab.id).is_err())?;
    Ok(())
}

pub fn hear_the_proof_of_c_in_an_outage(world: &Guarded) -> Result<()> {
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    by_hand::greet(b, &world.c)?;
    world.begin_outage()?;
    b.handler.handle_channel_reestablish(world.c.id(), &greeting);
    b.handler.peer_disconnected(world.c.id());
    world.end_outage()
}

/// C never greets B again.
pub fn a_proof_counts_though_its_verdict_is_late(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, backup) = restores::lose_an_own_payment(cluster)?;
    world.start_b(backup)?;
    hear_the_proof_of_c_in_an_outage(&world)?;
    world.run_until("B to doubt its payment", |world| world.has_alarm("may have been paid"))
}
