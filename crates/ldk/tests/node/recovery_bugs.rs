//! Open bugs of a recovery.

use std::{mem, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use lightning::sign::KeysManager;
use open_bug::expect_failure;
use trace::Op;

use crate::{
    closes,
    disk::Image,
    kept_proofs,
    node::{Identity, Node},
    payments::{self, Hop, Path, Payment},
    recoveries::{adopt, pay_c, start_on_backups},
    refunds, restores,
    scene::{self, Guarded},
    signing::Store,
    world::CHANNEL_SAT,
};

const SAT: u64 = 1_000_000;
const SAVE: Duration = Duration::from_secs(1);

type Peer = Node<KeysManager>;

/// The world has two peers, so C and D take turns in C's place. The other one reads nothing meanwhile.
fn swap_in(world: &mut Guarded, other: &mut Peer) -> Result<()> {
    mem::swap(&mut world.c, other);
    world.c.follow_chain(&world.cluster)
}

/// Returns with C in its place, D, and D's channel with B.
fn start_with_d(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Peer, Hop)> {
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

fn send_from_a(world: &Guarded, ab: &Hop, onward: &Hop, payee: &Peer) -> Result<Payment> {
    let hops = [(world.b().id(), ab, 1_000), (payee.id(), onward, SAT * 1000)];
    payments::send_expiring(&world.a, &hops, payee, SAT, 500)
}

/// A leaves without reading B's answer, so after the restore it is still in step with B.
fn back_up_before_the_revocation_of_a(world: &mut Guarded) -> Result<()> {
    world.turn_of_a_and_c()?;
    world.run_b_until("B's answer", |world| world.a.has_mail())?;
    world.run_b_for(SAVE)?;
    world.on(0..5, |replica| Op::Snapshot { replica })?;
    world.a.disconnect();
    world.b.as_mut().context("B is off")?.lose_peer(0);
    Ok(())
}

/// C proves its channel lost. Then D takes its place, and greets B in step.
fn recover_with_d(world: &mut Guarded, bc: &Hop, d: &mut Peer) -> Result<()> {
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
    expect_failure("ldk-recovery-refunds-a-second-part", || {
        assert!(!is_refunded, "B has refunded what C can claim")
    });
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
    expect_failure("ldk-recovery-closes-third-peers-channels", || {
        assert!(are_open(&world), "B has closed a healthy channel: {:?}", world.refusal())
    });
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
    expect_failure("ldk-recovery-closes-on-crossed-htlcs", || {
        assert!(is_open, "B has closed a healthy channel: {:?}", world.refusal())
    });
    Ok(())
}
