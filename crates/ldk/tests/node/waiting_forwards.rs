//! What a recovery does with the HTLCs that were under way at the backup.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use lightning::sign::KeysManager;
use trace::Op;

use crate::{
    closes,
    disk::Image,
    early_revocation::Lie,
    kept_proofs,
    node::{Identity, Node},
    payments::{self, Hop, Path, Payment},
    recoveries::{self, adopt, pay_c, start_on_backups},
    refunds, restores,
    scene::{self, Guarded},
    signing::Store,
    world::CHANNEL_SAT,
};

const SAT: u64 = 1_000_000;
const SAVE: Duration = Duration::from_secs(1);

type Peer = Node<KeysManager>;

/// The world has two peers, so C and D take turns in C's place. The other one reads nothing meanwhile.
pub fn swap_in(world: &mut Guarded, other: &mut Peer) -> Result<()> {
    mem::swap(&mut world.c, other);
    world.c.follow_chain(&world.cluster)
}

/// Returns with C in its place, D, and D's channel with B.
pub fn start_with_d(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Peer, Hop)> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let identity = Identity { name: 'D', seed: rand::random(), ..world.c.identity };
    let mut other = Node::start(identity, Image::new(), cluster)?;
    swap_in(&mut world, &mut other)?;
    world.connect_c()?;
    world.save_b()?;
    world.offer_c_a_channel(CHANNEL_SAT, 0)?;
    closes::mine_until(&mut world, "D's channel", |world| {
        Ok(world.c.manager.list_usable_channels().len() == 1
            && world.b().manager.list_usable_channels().len() == 3)
    })?;
    let bd = Hop::of(&world.b().channel(world.c.manager.list_channels()[0].channel_id)?)?;
    world.save_b()?;
    swap_in(&mut world, &mut other)?;
    world.save_b()?;
    Ok((world, path, other, bd))
}

pub fn send_from_a(world: &Guarded, ab: &Hop, onward: &Hop, payee: &Peer) -> Result<Payment> {
    let hops = [(world.b().id(), ab, 1_000), (payee.id(), onward, SAT * 1000)];
    payments::send_expiring(&world.a, &hops, payee, SAT, 500)
}

/// A leaves without reading B's answer, so after the restore it is still in step with B.
pub fn back_up_before_the_revocation_of_a(world: &mut Guarded) -> Result<()> {
    world.turn_of_a_and_c()?;
    world.run_b_until("B's answer", |world| world.a.has_mail())?;
    world.run_b_for(SAVE)?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    world.a.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(0);
    Ok(())
}

/// C proves its channel lost. Then D takes its place, and greets B in step.
pub fn recover_with_d(world: &mut Guarded, bc: &Hop, d: &mut Peer) -> Result<()> {
    world.crash_b();
    d.disconnect();
    restores::restore(world)?;
    start_on_backups(world, Store::ClusterBackup)?;
    kept_proofs::greet_until(world, &world.c, || world.b().channel(bc.id).is_err())?;
    world.run_until("the proof", |world| world.record(bc).is_ok_and(|it| it.is_outdated()))?;
    restores::accept_loss(world)?;
    swap_in(world, d)?;
    world.connect_c()?;
    world.save_b()
}

pub fn a_waiting_forward_is_not_refunded_though_another_htlc_has_its_hash(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path, mut d, bd) = start_with_d(cluster)?;
    let payment = send_from_a(&world, &path.ab, &path.bc, &world.c)?;
    payments::send_again(world.b(), &[(d.id(), &bd, 5_000_000)], &d, &payment, 500)?;
    world.run_b_for(SAVE)?;
    back_up_before_the_revocation_of_a(&mut world)?;
    world.connect_a()?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    recover_with_d(&mut world, &path.bc, &mut d)?;
    world.run_until("D to fail B's own HTLC", |world| !world.has_htlcs(bd.id))?;
    world.save_b()?;
    // The books go by hash, and only A's payment counts.
    world.books.failed.clear();
    refunds::settle_with_a(&mut world, &path.ab, &payment)?;
    let is_refunded = world.books.failed.contains(&payment.hash) && !world.has_htlcs(path.ab.id);
    ensure!(!is_refunded, "B has refunded what C can claim");
    Ok(())
}

pub fn a_lost_channel_closes_none_of_a_forward_to_another_peer(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, mut d, bd) = start_with_d(cluster)?;
    let payment = send_from_a(&world, &path.ab, &bd, &d)?;
    back_up_before_the_revocation_of_a(&mut world)?;
    pay_c(&mut world, &path.bc)?;
    recover_with_d(&mut world, &path.bc, &mut d)?;
    ensure!(world.b().channel(bd.id).is_ok(), "D was not in step");
    world.connect_a()?;
    let are_open = |world: &Guarded| [path.ab, bd].iter().all(|hop| world.b().channel(hop.id).is_ok());
    world.run_until("the payment, or a close", |world| world.has_ended(&payment) || !are_open(world))?;
    ensure!(are_open(&world), "B has closed a healthy channel: {:?}", world.refusal());
    Ok(())
}

/// Nothing is lost. C stays away, so its channel stays in doubt.
pub fn a_recovery_keeps_an_adopted_channel_whose_htlcs_crossed(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, Path { ab, .. }) = adopt(cluster)?;
    let funds = payments::send_to_b(&world, &ab, SAT)?;
    world.run_until("A's payment", |world| world.has_ended(&funds) && !world.has_htlcs(ab.id))?;
    world.save_b()?;
    let ours = payments::send_over(world.b(), &[(world.a.id(), &ab, 40_000_000)], &world.a, 40_000)?;
    world.run_b_until("B's HTLC", |world| world.a.has_mail())?;
    let theirs = payments::send_to_b(&world, &ab, 50_000)?;
    // A sends, and reads nothing.
    world.a.send()?;
    world.run_b_for(SAVE)?;
    world.crash_b();
    world.books.expects_closes = true;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.connect_a()?;
    world.run_until("both payments, or a close", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.has_ended(&ours) && world.has_ended(&theirs) || world.b().channel(ab.id).is_err()
    })?;
    let is_open = world.b().channel(ab.id).is_ok();
    ensure!(is_open, "B has closed a healthy channel: {:?}", world.refusal());
    Ok(())
}

/// C closes the channel that carried it, and so shows no proof.
pub fn a_forward_is_not_repeated_though_no_proof_comes(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let path = recoveries::open_a_larger_channel(&mut world, &adopted)?;
    recoveries::lose_a_half_committed_forward(&mut world, &path, &adopted.bc)?;
    closes::force_close(&world.c, &adopted.bc)?;
    world.connect_c()?;
    world.connect_a()?;
    // C soon fails a second HTLC for one invoice.
    let (mut is_repeated, mut held_at) = (false, None);
    world.run_until("B to forward it", |world| {
        is_repeated |= world.c.channel(path.bc.id).is_ok_and(|it| !it.pending_inbound_htlcs.is_empty());
        is_repeated || world.is_held_up(&path.bc) && held_at.get_or_insert_with(Instant::now).elapsed() > SAVE
    })?;
    ensure!(!is_repeated, "B has forwarded the payment twice");
    Ok(())
}

pub fn a_second_recovery_refunds_no_forward_of_a_channel_that_was_in_doubt(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    world.save_b()?;
    world.crash_b();
    start_on_backups(&mut world, Store::ClusterBackup)?;
    await_a(&mut world, &adopted.ab)?;
    let payment = send_from_a(&world, &adopted.ab, &adopted.bc, &world.c)?;
    back_up_before_the_revocation_of_a(&mut world)?;
    world.connect_c()?;
    world.connect_a()?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    world.crash_b();
    restores::restore(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    refunds::settle_with_a(&mut world, &adopted.ab, &payment)?;
    ensure!(!world.books.failed.contains(&payment.hash), "B has refunded what C can claim");
    Ok(())
}

pub fn await_a(world: &mut Guarded, ab: &Hop) -> Result<()> {
    world.connect_a()?;
    world.run_until("A to reconnect", |world| {
        [world.a.channel(ab.id), world.b().channel(ab.id)].iter().flatten().filter(|it| it.is_usable).count()
            == 2
    })?;
    world.save_b()
}

/// Nothing is lost, but C is away. So LDK fails A's payment, and B cannot tell whether it has forwarded that.
pub fn hold_up_a_refund(world: &mut Guarded, path: &Path) -> Result<Payment> {
    world.save_b()?;
    let payment = send_from_a(world, &path.ab, &path.bc, &world.c)?;
    back_up_before_the_revocation_of_a(world)?;
    world.crash_b();
    start_on_backups(world, Store::ClusterBackup)?;
    refunds::settle_with_a(world, &path.ab, &payment)?;
    ensure!(world.is_held_up(&path.ab) && !world.has_ended(&payment), "the refund has not waited");
    Ok(payment)
}

pub fn expect_the_refund(world: &mut Guarded, path: &Path, payment: &Payment) -> Result<()> {
    world.run_until("the refund", |world| world.has_ended(payment) && !world.has_htlcs(path.ab.id))?;
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed a healthy channel: {:?}", world.refusal());
    Ok(())
}

fn a_refund_waits_for_c(world: &mut Guarded, path: &Path) -> Result<()> {
    let payment = hold_up_a_refund(world, path)?;
    world.crash_b();
    start_on_backups(world, Store::Cluster)?;
    refunds::settle_with_a(world, &path.ab, &payment)?;
    ensure!(!world.has_ended(&payment), "the restart has ended the wait");
    world.connect_c()?;
    expect_the_refund(world, path, &payment)
}

pub fn a_guarded_refund_waits_across_a_restart_until_every_peer_has_greeted(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    a_refund_waits_for_c(&mut world, &path)
}

pub fn an_adopted_refund_waits_across_a_restart_until_every_peer_has_greeted(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    a_refund_waits_for_c(&mut world, &adopted)
}

pub fn a_refund_waits_for_the_operator_if_a_peer_is_gone(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let payment = hold_up_a_refund(&mut world, &path)?;
    world.b().signing.vouch_for(path.bc.id);
    expect_the_refund(&mut world, &path, &payment)
}

/// LDK would take the refund for agreed, and accept a commitment without the HTLC.
pub fn a_payer_cannot_revoke_its_way_to_a_refund_after_a_restart(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    hold_up_a_refund(&mut world, &adopted)?;
    world.books.expects_closes = true;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    world.turn()?;
    Lie::by(&world.a, &adopted.ab)?.tell_during_a_write(world.b())?;
    world.turn()?;
    let is_refused = world.refusal().is_some() && world.b().channel(adopted.ab.id).is_err();
    ensure!(is_refused, "B has taken the revocation");
    Ok(())
}

/// B ends before it reads C's answer to the forward, so it has revoked nothing since the backup.
fn lose_an_unanswered_forward(world: &mut Guarded, path: &Path) -> Result<()> {
    world.save_b()?;
    let payment = send_from_a(world, &path.ab, &path.bc, &world.c)?;
    back_up_before_the_revocation_of_a(world)?;
    world.connect_a()?;
    world.run_peers_to("the forward", |world| {
        world.c.channel(path.bc.id).is_ok_and(|it| !it.pending_inbound_htlcs.is_empty())
    })?;
    world.crash_b();
    restores::restore(world)?;
    start_on_backups(world, Store::ClusterBackup)?;
    recoveries::hear_the_proof_of_c(world)?;
    refunds::settle_with_a(world, &path.ab, &payment)?;
    ensure!(!world.books.failed.contains(&payment.hash), "B has refunded what C can claim");
    Ok(())
}

pub fn a_guarded_peer_with_a_commitment_that_the_backup_lacks_does_not_vouch(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    lose_an_unanswered_forward(&mut world, &path)
}

pub fn an_adopted_peer_with_a_commitment_that_the_backup_lacks_does_not_vouch(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    lose_an_unanswered_forward(&mut world, &adopted)
}

/// One hash is offered over both channels with C, as two parts of a payment are. Only the guarded one moves on.
pub fn an_offer_from_before_the_backup_is_no_repeat(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let lost = recoveries::open_a_larger_channel(&mut world, &adopted)?.bc;
    let payment = send_from_a(&world, &adopted.ab, &adopted.bc, &world.c)?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    // C would fail it at once if it read it.
    payments::send_again(world.b(), &[(world.c.id(), &lost, 5_000_000)], &world.c, &payment, 500)?;
    world.run_b_for(SAVE)?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    world.run_until("C to fail B's own HTLC", |world| !world.has_htlcs(lost.id))?;
    world.save_b()?;
    ensure!(world.has_htlcs(adopted.bc.id), "B has used another channel");
    world.crash_b();
    restores::restore(&mut world)?;
    start_on_backups(&mut world, Store::ClusterBackup)?;
    recoveries::hear_only_the_proof_of(&mut world, &lost)?;
    restores::accept_loss(&mut world)?;
    closes::force_close(&world.c, &lost)?;
    world.connect_c()?;
    let next = world.pay_from_b(&adopted.bc, 5_000)?;
    expect_it_paid(&mut world, &adopted.bc, &next)
}

pub fn expect_it_paid(world: &mut Guarded, hop: &Hop, payment: &Payment) -> Result<()> {
    let is_paid = |world: &Guarded| {
        world.b().manager.process_pending_htlc_forwards();
        world.books.sent.contains(&payment.hash)
    };
    world
        .run_until("the payment, or a close", |world| is_paid(world) || world.b().channel(hop.id).is_err())?;
    ensure!(is_paid(world), "B has closed a healthy channel: {:?}", world.b().notices.last());
    Ok(())
}

pub fn a_late_verdict_closes_no_channel_for_an_htlc_that_was_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let lost = recoveries::open_a_larger_channel(&mut world, &adopted)?.bc;
    world.save_b()?;
    let payment = payments::send_to_b(&world, &adopted.ab, 50_000)?;
    back_up_before_the_revocation_of_a(&mut world)?;
    pay_c(&mut world, &lost)?;
    world.crash_b();
    // C then greets B on one channel only.
    closes::force_close(&world.c, &adopted.bc)?;
    restores::restore(&mut world)?;
    world.start_b(Image::new())?;
    world.connect_a()?;
    expect_it_paid(&mut world, &adopted.ab, &payment)?;
    world.save_b()?;
    recoveries::hear_the_proof_of_c_in_an_outage(&world)?;
    world.run_until("the proof", |world| world.record(&lost).is_ok_and(|it| it.is_outdated()))?;
    world.run_for(SAVE)?;
    restores::accept_loss(&mut world)?;
    let next = payments::send_to_b(&world, &adopted.ab, 60_000)?;
    expect_it_paid(&mut world, &adopted.ab, &next)
}
