//! Adopted channels, of which only their peers can tell whether the store that was moved in is old.

use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bitcoin::Transaction;
use lab::Cluster;
use ldk_rig::{
    by_hand, chain, closes,
    disk::Image,
    node::{Identity, Node},
    payments::{self, Hop, Path, Payment},
    scene::{self, Guarded},
    world::{CHANNEL_SAT, PATIENCE, World},
};
use lightning::{
    chain::{BestBlock, Listen, channelmonitor::Balance},
    ln::channelmanager::PaymentId,
    sign::{
        KeysManager,
        SpendableOutputDescriptor::{StaticOutput, StaticPaymentOutput},
    },
};
use quorumwatch_ldk::{Notice, StartError};

use crate::{images::is_told_to_stop, refunds};

const SAT: u64 = 1_000_000;
const SAVE: Duration = Duration::from_secs(1);

pub fn adopt(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let adopted = stock.open_path()?;
    Ok((stock.move_in()?, adopted))
}

/// In the backup B's payment to C is pending, and it has been settled since. B is off.
fn move_a_backup_in(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment)> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let bc = stock.open_path()?.bc;
    let payment = payments::send_over(stock.b(), &[(stock.c.id(), &bc, SAT * 1000)], &stock.c, SAT)?;
    stock.books.held.insert(payment.hash, false);
    stock.run_until("the payment to arrive", |world| world.books.held[&payment.hash])?;
    let backup = stock.b().disk.image();
    stock.c.claim(payment.preimage);
    stock.run_until("the settlement", |world| {
        world.books.sent.contains(&payment.hash) && !world.has_htlcs(bc.id)
    })?;
    stock.crash_b();
    stock.books.expects_closes = true;
    Ok((stock.move_image_in(backup)?, bc, payment))
}

/// Has LDK ask for its commitment until that is signed.
pub fn signs_the_close_within(world: &mut Guarded, hop: &Hop, patience: Duration) -> Result<bool> {
    Ok(signed_close_within(world, hop, patience)?.is_some())
}

pub fn signed_close_within(
    world: &mut Guarded,
    hop: &Hop,
    patience: Duration,
) -> Result<Option<Transaction>> {
    let started = Instant::now();
    while started.elapsed() < patience {
        world.b().monitors.rebroadcast_pending_claims();
        let events = world.b.as_mut().context("B is off")?.handle()?;
        let mut signed = events.into_iter().filter_map(scene::commitment_of).chain(world.b().send()?);
        if let Some(tx) = signed.find(|tx| tx.input[0].previous_output == hop.funding) {
            return Ok(Some(tx));
        }
        thread::sleep(Duration::from_millis(100));
    }
    Ok(None)
}

fn expect_no_later_start(world: &mut Guarded, bc: &Hop) -> Result<()> {
    world.run_until("B to stop", |world| world.b().notices.contains(&Notice::Behind { channel: bc.id }))?;
    world.crash_b();
    ensure!(!world.try_start_b(Image::new())?, "B runs on a store that is proven to be old");
    Ok(())
}

/// B signs nothing, also after a restart. C closes when it connects, and B's old monitor finds B's money there.
fn recover(world: &mut Guarded, bc: &Hop, payment: &Payment) -> Result<()> {
    world.recover_b(Image::new())?;
    for _ in 0..2 {
        ensure!(world.b().manager.list_channels().is_empty(), "B has resumed an old manager");
        ensure!(!signs_the_close_within(world, bc, 3 * SAVE)?, "B has signed a revoked commitment");
        world.replace_b()?;
    }
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    world.run_until("C to close", |world| world.c.channel(bc.id).is_err())?;
    scene::publish_the_commitment_of_c(world)?;
    closes::mine_until(world, "B's balance", |world| {
        Ok(world.books.outputs_of_b.iter().any(|(id, output)| {
            let least_sat = CHANNEL_SAT - SAT - closes::FEES_SAT;
            world.b().signing.is_adopted(*id)
                && matches!(output, StaticPaymentOutput(ours) if ours.output.value.to_sat() > least_sat)
        }))
    })?;
    let is_unknown = world.b().signing.may_have_been_paid(PaymentId([0; 32]), Some(payment.hash));
    ensure!(is_unknown && !world.books.failed.contains(&payment.hash), "the payment is said to have failed");
    Ok(())
}

pub fn a_proof_stops_every_start_until_a_recovery(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc, payment) = move_a_backup_in(cluster)?;
    world.start_b(Image::new())?;
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    expect_no_later_start(&mut world, &bc)?;
    recover(&mut world, &bc, &payment)
}

pub fn a_recovery_needs_no_proof(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc, payment) = move_a_backup_in(cluster)?;
    recover(&mut world, &bc, &payment)
}

/// A's channel has not moved since the backup, so A resumes it.
pub fn a_plain_start_does_not_make_a_backup_current(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc, payment) = move_a_backup_in(cluster)?;
    world.start_b(Image::new())?;
    world.connect_a()?;
    world.run_until("A to reconnect", |world| !world.b().manager.list_usable_channels().is_empty())?;
    world.save_b()?;
    world.crash_b();
    recover(&mut world, &bc, &payment)
}

/// As LDK does at its start, for an HTLC that is overdue in the backup.
pub fn a_proof_counts_for_a_channel_that_ldk_has_closed(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc, _) = move_a_backup_in(cluster)?;
    world.start_b(Image::new())?;
    closes::force_close(world.b(), &bc)?;
    world.b().handler.handle_channel_reestablish(world.c.id(), &by_hand::rehearse(&world.c, world.b())?);
    expect_no_later_start(&mut world, &bc)
}

/// A node exits when it is told. The proof comes twice in one read, before B can hang up, and LDK would panic on it.
pub fn a_node_is_told_to_stop_only_once_the_proof_is_saved(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc, _) = move_a_backup_in(cluster)?;
    world.start_b(Image::new())?;
    let (greeting, b) = (by_hand::rehearse(&world.c, world.b())?, world.b());
    by_hand::greet(b, &world.c)?;
    world.begin_outage()?;
    (0..2).for_each(|_| b.handler.handle_channel_reestablish(world.c.id(), &greeting));
    world.run_until("the alarm", |world| world.has_alarm("not saved yet"))?;
    let is_told = world.b().notices.contains(&Notice::Behind { channel: bc.id });
    world.end_outage()?;
    ensure!(!is_told, "B would exit with the only copy of the proof");
    expect_no_later_start(&mut world, &bc)
}

/// Release 0.4.0 kept it in a value of its own.
pub fn an_earlier_releases_proof_stops_every_start_until_a_recovery(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, bc, payment) = move_a_backup_in(cluster)?;
    let proof = [&[128, 1, 0, 0, 0][..], &[7; 32], &1u64.to_le_bytes()].concat();
    let (writer, proof) = (scene::read_values(cluster)?.0, Arc::<[u8]>::from(proof));
    scene::resent(|| writer.put_value(client::ValueId(client::MAX_VALUES - 1), proof.clone()))?;
    drop(writer);
    let error = world.start_b(Image::new()).err().and_then(|error| error.downcast().ok());
    ensure!(matches!(error, Some(StartError::EarlierRecoveryUnfinished)), "the start ended with {error:?}");
    recover(&mut world, &bc, &payment)
}

/// What `send` sends is pending in the backup, and C holds it. B is off.
fn move_an_htlc_in(
    cluster: &Arc<Cluster>,
    send: fn(&World<KeysManager>, &Path, u64) -> Result<Payment>,
    has_paid_c_since: bool,
) -> Result<(Guarded, Path, Payment)> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let path = stock.open_path()?;
    let payment = send(&stock, &path, SAT)?;
    stock.books.held.insert(payment.hash, false);
    stock.run_until("the payment to arrive", |world| world.books.held[&payment.hash])?;
    let backup = stock.b().disk.image();
    if has_paid_c_since {
        let own = payments::send_over(stock.b(), &[(stock.c.id(), &path.bc, 5_000_000)], &stock.c, 5_000)?;
        stock.run_until("B's payment", |world| world.books.sent.contains(&own.hash))?;
        stock.run_for(SAVE / 4)?;
    }
    stock.crash_b();
    stock.books.expects_closes = true;
    Ok((stock.move_image_in(backup)?, path, payment))
}

fn confirm_the_close_of_a(world: &mut Guarded, ab: &Hop) -> Result<()> {
    mem::swap(&mut world.a, &mut world.c);
    scene::publish_the_close_of_c(world, ab)?;
    mem::swap(&mut world.a, &mut world.c);
    world.mine(1)
}

fn confirm_the_claim_of_c(world: &mut Guarded, bc: &Hop, payment: &Payment) -> Result<()> {
    scene::publish_the_close_of_c(world, bc)?;
    world.mine(2)?;
    world.c.claim(payment.preimage);
    scene::publish_the_htlc_claim_of_c(world)?;
    world.mine(1)
}

/// A learns the preimage only from a claim of B's that has confirmed.
fn expect_a_to_pay(world: &mut Guarded, payment: &Payment) -> Result<()> {
    for _ in 0..refunds::BURIED_BLOCKS {
        world.mine(1)?;
        world.save_b()?;
    }
    ensure!(world.books.sent.contains(&payment.hash), "B has paid C, and not collected from A");
    let is_the_htlc = |output: &_| matches!(output, StaticOutput { output, .. } if output.value.to_sat() > SAT - closes::FEES_SAT);
    ensure!(
        world.books.outputs_of_b.iter().any(|(_, it)| is_the_htlc(it)),
        "B cannot spend what it has claimed"
    );
    Ok(())
}

fn collect_a_forward(cluster: &Arc<Cluster>, has_paid_c_since: bool) -> Result<()> {
    let (mut world, path, payment) = move_an_htlc_in(cluster, payments::send, has_paid_c_since)?;
    world.recover_b(Image::new())?;
    confirm_the_close_of_a(&mut world, &path.ab)?;
    confirm_the_claim_of_c(&mut world, &path.bc, &payment)?;
    expect_a_to_pay(&mut world, &payment)
}

/// The manager and the guard each give the monitor the preimage.
pub fn old_monitors_carry_a_preimage_from_one_close_to_another(cluster: &Arc<Cluster>) -> Result<()> {
    collect_a_forward(cluster, false)
}

pub fn a_forward_is_collected_though_its_onward_channel_has_moved(cluster: &Arc<Cluster>) -> Result<()> {
    collect_a_forward(cluster, true)
}

/// The first B never scans, and saves a manager that is past the claim. The second saves nothing of what it finds.
pub fn a_claim_from_before_the_recovery_is_found_by_a_later_start(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment) = move_an_htlc_in(cluster, payments::send, true)?;
    confirm_the_claim_of_c(&mut world, &path.bc, &payment)?;
    let identity = Identity { recovers: true, ..world.b_identity };
    world.b.insert(Node::start(identity, Image::new(), cluster)?).connect_blocks(cluster)?;
    ensure!(by_hand::greet(world.b(), &world.a).is_err(), "B takes a peer, and would miss its claims");
    world.run_until("the alarm", |world| world.has_alarm("scan_chain"))?;
    world.save_b()?;
    (0..2).try_for_each(|_| world.replace_b())?;
    confirm_the_close_of_a(&mut world, &path.ab)?;
    expect_a_to_pay(&mut world, &payment)
}

/// A reorg undoes both claims, and B restarts while no block has the preimage.
pub fn a_forward_is_collected_across_a_reorg(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment) = move_an_htlc_in(cluster, payments::send, true)?;
    world.recover_b(Image::new())?;
    confirm_the_close_of_a(&mut world, &path.ab)?;
    confirm_the_claim_of_c(&mut world, &path.bc, &payment)?;
    world.mine(1)?;
    let height = cluster.chain().tip()?.height - 2;
    let fork = BestBlock::new(chain::block(cluster.chain(), height)?.block_hash(), height);
    cluster.chain().reorg(2)?;
    let (a, b, c) = (&world.a, world.b(), &world.c);
    let listeners: [&dyn Listen; 6] =
        [&*a.monitors, &*a.manager, &*b.monitors, &*b.manager, &*c.monitors, &*c.manager];
    listeners.iter().for_each(|listener| listener.blocks_disconnected(fork));
    world.mine(0)?;
    world.save_b()?;
    world.replace_b()?;
    let balances = world.b().monitors.get_claimable_balances(&[]);
    let is_known = balances.iter().any(|balance| matches!(balance, Balance::ContentiousClaimable { .. }));
    ensure!(is_known, "B has lost the preimage with its block: {balances:?}");
    expect_a_to_pay(&mut world, &payment)
}

fn start_and_take_a_channel_from_a(world: &mut Guarded) -> Result<Hop> {
    world.start_b(Image::new())?;
    world.connect_a()?;
    world.run_until("A to reconnect", |world| world.a.manager.list_usable_channels().len() == 1)?;
    world.a.manager.create_channel(world.b().id(), CHANNEL_SAT, 0, 0, None, None).map_err(scene::refused)?;
    closes::mine_until(world, "the channel", |world| Ok(world.a.manager.list_usable_channels().len() == 2))?;
    let mut channels = world.a.manager.list_channels().into_iter();
    let new = channels.find(|channel| !world.b().signing.is_adopted(channel.channel_id));
    Hop::of(&new.context("A has no new channel")?)
}

/// The payer stays away, and so does the operator.
pub fn a_backups_proof_leaves_a_guarded_htlc_defended(cluster: &Arc<Cluster>) -> Result<()> {
    expect_a_defended_htlc_after_reboots(cluster, 0)
}

pub fn so_it_does_once_three_machines_have_rebooted_in_turn(cluster: &Arc<Cluster>) -> Result<()> {
    expect_a_defended_htlc_after_reboots(cluster, 3)
}

fn expect_a_defended_htlc_after_reboots(cluster: &Arc<Cluster>, machines: u8) -> Result<()> {
    let (mut world, bc, _) = move_a_backup_in(cluster)?;
    for replica in 0..machines {
        cluster.apply(&trace::Op::PowerOff { replica })?;
        cluster.apply(&trace::Op::Start { replica })?;
        ldk_rig::old_cluster::await_readiness(&mut world)?;
    }
    let guarded = start_and_take_a_channel_from_a(&mut world)?;
    let payment = payments::send_to_b(&world, &guarded, SAT)?;
    world.books.held.insert(payment.hash, false);
    world.run_until("the payment to arrive", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.books.held[&payment.hash]
    })?;
    let expiry = world.b().channel(guarded.id)?.pending_inbound_htlcs[0].cltv_expiry;
    world.a.hang_up();
    world.turn()?;
    world.b().claim(payment.preimage);
    world.run_until("the preimage", |world| {
        world.record(&guarded).is_ok_and(|it| it.preimages().count() == 1)
    })?;
    world.replace_b()?;
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    world.run_until("C's proof", |world| world.has_alarm("only listens") || is_told_to_stop(world))?;
    ensure!(!world.record(&guarded)?.is_in_doubt(), "the cluster will not close for the HTLC");
    expect_no_later_start(&mut world, &bc)?;
    let swept_sat = || chain::confirmed_sat(cluster.chain(), cluster.layout().sweep_script());
    let least_sat = swept_sat()? + SAT - closes::FEES_SAT;
    world.mine(expiry - 12 - cluster.chain().tip()?.height)?;
    world.run_until("the close", |world| world.record(&guarded).is_ok_and(|record| record.is_closing()))?;
    closes::mine_until(&mut world, "the cluster to collect", |_| Ok(swept_sat()? > least_sat))
}

/// B has run on the backup without C, and A has sent the same hash over a new channel, and no other.
pub fn a_guarded_channel_gets_the_preimage_from_an_adopted_one_that_has_moved(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let pay_c = |stock: &World<_>, path: &Path, sat| {
        payments::send_over(stock.b(), &[(stock.c.id(), &path.bc, sat * 1000)], &stock.c, sat)
    };
    let (mut world, path, payment) = move_an_htlc_in(cluster, pay_c, true)?;
    let guarded = start_and_take_a_channel_from_a(&mut world)?;
    let hops = [(world.b().id(), &guarded, 1_000), (world.c.id(), &path.bc, SAT * 1000)];
    payments::send_again(&world.a, &hops, &world.c, &payment, payments::EXPIRY_BLOCKS)?;
    world.run_until("the HTLC", |world| world.b().manager.needs_pending_htlc_processing())?;
    world.save_b()?;
    world.crash_b();
    let swept_sat = || chain::confirmed_sat(cluster.chain(), cluster.layout().sweep_script());
    let least_sat = swept_sat()? + SAT - closes::FEES_SAT;
    world.recover_b(Image::new())?;
    confirm_the_claim_of_c(&mut world, &path.bc, &payment)?;
    closes::mine_until(&mut world, "the cluster to collect", |_| Ok(swept_sat()? > least_sat))
}

/// B is off, and its store lacks nothing.
fn leave_a_forward_with_c(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Payment)> {
    let (mut world, path) = adopt(cluster)?;
    let payment = closes::send_held(&mut world, &path, SAT)?;
    world.save_b()?;
    world.crash_b();
    world.books.expects_closes = true;
    Ok((world, path, payment))
}

/// C stays away.
pub fn a_needless_recovery_withholds_no_commitment(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, _) = leave_a_forward_with_c(cluster)?;
    world.recover_b(Image::new())?;
    closes::force_close(world.b(), &path.bc)?;
    world.save_b()?;
    world.replace_b()?;
    ensure!(signs_the_close_within(&mut world, &path.bc, PATIENCE)?, "B withholds a current commitment");
    Ok(())
}

/// LDK closes C's channel as it catches up, before C can connect.
pub fn a_needless_recovery_refunds_a_forward_that_has_expired(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment) = leave_a_forward_with_c(cluster)?;
    world.mine(payments::EXPIRY_BLOCKS + 8)?;
    world.recover_b(Image::new())?;
    world.run_until("LDK to close", |world| world.b().channel(path.bc.id).is_err())?;
    world.books.broadcast_by_b.clear();
    scene::publish_the_close_of_c(&mut world, &path.bc)?;
    world.mine(1)?;
    world.run_until("B to time the HTLC out", |world| {
        world.books.broadcast_by_b.iter().any(|tx| tx.input[0].previous_output != path.bc.funding)
    })?;
    world.mine(refunds::BURIED_BLOCKS)?;
    expect_the_refund(&mut world, &path, &payment)
}

pub fn a_needless_recovery_closes_nothing_for_a_queued_refund(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let payment = world.leave_a_forward_waiting(&path, SAT)?;
    world.crash_b();
    world.recover_b(Image::new())?;
    world.connect_a()?;
    world.run_for(SAVE)?;
    // A gets a commitment for another payment, and its revocation is lost.
    payments::send_to_b(&world, &path.ab, 50_000)?;
    world.turn_of_a_and_c()?;
    world.run_b_for(SAVE)?;
    world.turn_of_a_and_c()?;
    world.a.hang_up();
    world.forward_for(SAVE)?;
    world.replace_b()?;
    expect_the_refund(&mut world, &path, &payment)
}

fn expect_the_refund(world: &mut Guarded, path: &Path, payment: &Payment) -> Result<()> {
    refunds::settle_with_a(world, &path.ab, payment)?;
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed A's channel: {:?}", world.refusal());
    ensure!(world.books.failed.contains(&payment.hash), "A is not refunded");
    Ok(())
}
