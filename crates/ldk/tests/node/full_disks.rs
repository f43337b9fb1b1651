//! All five replicas are up, and their disks take no update and no value.

use std::{fs, mem, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::Transaction;
use channel::Step;
use futures_util::FutureExt;
use lab::Cluster;
use ldk_rig::{
    by_hand, chain, closes,
    disk::Image,
    faults, old_cluster,
    payments::{self, Hop, Path, Payment},
    scene::{self, Guarded},
    world::PATIENCE,
};
use lightning::{
    chain::channelmonitor::{Balance::MaybePreimageClaimableHTLC, HTLC_FAIL_BACK_BUFFER},
    ln::channel_state::{
        ChannelShutdownState::NotShuttingDown, InboundHTLCStateDetails::AwaitingRemoteRevokeToRemoveFulfill,
    },
    ln::msgs::ChannelMessageHandler,
    sign::KeysManager,
    sign::SpendableOutputDescriptor::DelayedPaymentOutput,
    util::persist::{KVStore, KVStoreSync, OUTPUT_SWEEPER_PERSISTENCE_KEY as SWEEPER},
};
use quorumwatch_ldk::ClusterStore;
use rustix::fs::{FallocateFlags, fallocate};
use trace::{Op, Party};
use wire::Member;

use crate::{
    adopted_backups::{adopt, signed_close_within, signs_the_close_within},
    images::{is_told_to_stop, open_a_guarded_channel},
};

const BUDGET_MIB: u64 = 128;
/// LDK closes this many blocks before an HTLC that it has claimed expires.
const CLAIM_BUFFER: u32 = 36;
const FILLER_MIB: u64 = 85;
const OVER_THE_RESERVE_SAT: u64 = 500_000;

fn restart(world: &mut Guarded) -> Result<()> {
    world.on(0..5, |replica| Op::Kill { replica })?;
    world.on(0..5, |replica| Op::Start { replica })?;
    old_cluster::await_readiness(world)
}

fn on_small_disks(mut world: Guarded) -> Result<Guarded> {
    for file in (0..5).map(|replica| world.cluster.bundle(Member::Replica(replica)).join(wire::CLUSTER_FILE))
    {
        let budget = format!("[[replica]]\ndisk_budget_mib = {BUDGET_MIB}\n");
        fs::write(&file, fs::read_to_string(&file)?.replace("[[replica]]\n", &budget))?;
    }
    restart(&mut world)?;
    Ok(world)
}

pub fn adopt_on_small_disks(cluster: &Arc<Cluster>) -> Result<(Guarded, Path)> {
    let (mut world, path) = adopt(cluster)?;
    world.pay_c(&path.bc, 50_000)?;
    let mut world = on_small_disks(world)?;
    world.pay_c(&path.bc, 50_000)?;
    Ok((world, path))
}

pub fn fill(world: &mut Guarded) -> Result<Vec<PathBuf>> {
    fill_only(world, 0..5)
}

/// Returns the files that fill them. B gets no turn meanwhile.
fn fill_only(world: &mut Guarded, replicas: Range<u8>) -> Result<Vec<PathBuf>> {
    let (cluster, b) = (world.cluster.clone(), world.b.take());
    let fillers = Vec::from_iter(
        replicas.clone().map(|replica| cluster.bundle(Member::Replica(replica)).join("data/filler")),
    );
    for filler in &fillers {
        fallocate(fs::File::create(filler)?, FallocateFlags::empty(), 0, FILLER_MIB << 20)?;
    }
    world.run_until("full disks", |_| {
        let status = |replica| cluster.observer().status_of(replica).wait();
        replicas.clone().all(|replica| status(replica).is_ok_and(|status| !status.disk.takes_updates()))
    })?;
    world.b = b;
    Ok(fillers)
}

pub fn an_adopted_channel_is_closed_and_no_successor_resumes_it(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    let fillers = fill(&mut world)?;
    close_for_good(world, &path, &fillers)
}

/// As for a store of 0.5.0, which has no tokens either.
pub fn so_is_one_whose_node_has_never_had_room(cluster: &Arc<Cluster>) -> Result<()> {
    let mut stock = scene::start::<KeysManager>(cluster)?;
    let path = stock.open_path()?;
    let image = stock.crash_b();
    let mut world = on_small_disks(stock.move_image_in(image)?)?;
    let (writer, values) = scene::read_values(cluster)?;
    for (id, _) in values.iter().filter(|(_, bytes)| !is_page(bytes)) {
        world.run_until("a free", |_| writer.put_value(*id, [].into()).wait().is_ok())?;
    }
    let fillers = fill(&mut world)?;
    world.start_b(Image::new())?;
    close_for_good(world, &path, &fillers)
}

/// Release 0.5.0 starts on no store that has another value.
fn is_page(bytes: &[u8]) -> bool {
    matches!(bytes, [1 | 2, ..])
}

fn close_for_good(mut world: Guarded, path: &Path, fillers: &[PathBuf]) -> Result<()> {
    world.books.expects_closes = true;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(signs_the_close_within(&mut world, &path.bc, PATIENCE)?, "B withholds its commitment");
    world.crash_b();
    fillers.iter().try_for_each(fs::remove_file)?;
    restart(&mut world)?;
    let (_, values) = scene::read_values(&world.cluster)?;
    ensure!(!values.values().all(|bytes| is_page(bytes)), "a standby of 0.5.0 could revoke the commitment");
    world.start_b(Image::new())?;
    ensure!(world.b().channel(path.bc.id).is_err(), "a successor could revoke the commitment");
    ensure!(world.b().channel(path.ab.id).is_ok(), "B has closed another channel");
    Ok(())
}

fn pay_into_full_disks(world: &mut Guarded, bc: &Hop) -> Result<(Vec<PathBuf>, Payment)> {
    world.pay_c(bc, OVER_THE_RESERVE_SAT)?;
    let fillers = fill(world)?;
    world.run_until("B to hear of it", |world| world.has_alarm("disks are full"))?;
    let payment = world.pay_from_c(bc, 5_000)?;
    world.turn()?;
    ensure!(world.has_htlcs(bc.id), "C has sent nothing");
    Ok((fillers, payment))
}

pub fn one_more_payment_holds_no_close(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    pay_into_full_disks(&mut world, &path.bc)?;
    closes::force_close(world.b(), &path.bc)?;
    ensure!(signs_the_close_within(&mut world, &path.bc, PATIENCE)?, "B withholds its commitment");
    Ok(())
}

pub fn that_payment_arrives_once_there_is_room(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    let (fillers, payment) = pay_into_full_disks(&mut world, &path.bc)?;
    fillers.iter().try_for_each(fs::remove_file)?;
    world.keep_c_connected_until("the payment", |world| world.books.sent.contains(&payment.hash))
}

/// B reads a payment on each channel just before the disks fill, and then has to close C's. If `are_saved`, the store
/// still takes both commitments.
fn take_commitments_as_the_disks_fill(
    cluster: &Arc<Cluster>,
    are_saved: bool,
) -> Result<(Guarded, Path, Payment, Vec<PathBuf>)> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    world.pay_c(&path.bc, OVER_THE_RESERVE_SAT)?;
    world.pay_from_c(&path.bc, 5_000)?;
    let from_a = payments::send_to_b(&world, &path.ab, 5_000)?;
    world.turn_of_a_and_c()?;
    world.b.as_mut().context("B is off")?.read_mail()?;
    if are_saved {
        world.commit_b()?;
    }
    let fillers = fill(&mut world)?;
    world.books.expects_closes = true;
    world.c.hang_up();
    world.turn()?;
    closes::force_close(world.b(), &path.bc)?;
    Ok((world, path, from_a, fillers))
}

pub fn signed_close(world: &mut Guarded, hop: &Hop, has_payment: bool) -> Result<Transaction> {
    let commitment = signed_close_within(world, hop, PATIENCE)?.context("B withholds its commitment")?;
    let found = commitment.output.iter().any(|it| it.value.to_sat() == 5_000);
    ensure!(found == has_payment, "whether it has the last payment: {found}");
    ensure!(!is_told_to_stop(world), "B has to start again");
    Ok(commitment)
}

/// Its successor signs the same on full disks, and a third sweeps it. A's channel goes on meanwhile.
fn sign_and_sweep(cluster: &Arc<Cluster>, is_saved: bool) -> Result<()> {
    let (mut world, path, from_a, fillers) = take_commitments_as_the_disks_fill(cluster, is_saved)?;
    let commitment = signed_close(&mut world, &path.bc, is_saved)?;
    world.crash_b();
    restart(&mut world)?;
    world.start_b(Image::new())?;
    let again = signed_close(&mut world, &path.bc, is_saved)?;
    ensure!(again.compute_txid() == commitment.compute_txid(), "it has signed another");
    kill_on_full_disks(&mut world, &fillers)?;
    chain::broadcast(cluster.chain(), &commitment)?;
    world.mine(1)?;
    world.start_b(Image::new())?;
    mem::swap(&mut world.a, &mut world.c);
    world.keep_c_connected_until("A's payment", |world| world.books.sent.contains(&from_a.hash))?;
    world.save_b()?;
    world.replace_b()?;
    expect_the_balance(&mut world)
}

fn expect_the_balance(world: &mut Guarded) -> Result<()> {
    world.mine(200)?;
    world.run_until("B's balance", |world| {
        world.books.outputs_of_b.iter().any(|(_, output)| {
            matches!(output, DelayedPaymentOutput(ours) if ours.output.value.to_sat() > 15_000_000)
        })
    })
}

pub fn a_commitment_that_came_as_the_disks_filled_is_signed_and_swept(cluster: &Arc<Cluster>) -> Result<()> {
    sign_and_sweep(cluster, true)
}

pub fn the_one_before_is_if_the_disks_did_not_take_it(cluster: &Arc<Cluster>) -> Result<()> {
    sign_and_sweep(cluster, false)
}

/// Both commitments' commit is on its way when B signs those before, and lands once there is room.
pub fn so_is_a_second_channels(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, _, fillers) = take_commitments_as_the_disks_fill(cluster, false)?;
    let first = signed_close(&mut world, &path.bc, false)?;
    closes::force_close(world.b(), &path.ab)?;
    signed_close(&mut world, &path.ab, false)?;
    fillers.iter().try_for_each(fs::remove_file)?;
    world.await_writes_of_b()?;
    world.crash_b();
    chain::broadcast(cluster.chain(), &first)?;
    world.mine(1)?;
    world.b_identity.syncs_first = true;
    world.start_b(Image::new())?;
    ensure!(world.b().manager.list_channels().is_empty(), "a successor could revoke a commitment");
    expect_the_balance(&mut world)
}

/// The commitment goes past the handler.
pub fn a_node_that_has_saved_nothing_since_its_start_closes_too(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    world.pay_c(&path.bc, OVER_THE_RESERVE_SAT)?;
    fill(&mut world)?;
    world.replace_b()?;
    let (b, c) = (world.b().manager.clone(), world.c.id());
    b.handle_channel_reestablish(c, &by_hand::connect(&world.c, world.b())?);
    world.pay_from_c(&path.bc, 5_000)?;
    let update = by_hand::collect(&world.c)?.updates.pop().context("C has sent nothing")?;
    b.handle_update_add_htlc(c, &update.update_add_htlcs[0]);
    b.handle_commitment_signed(c, &update.commitment_signed[0]);
    by_hand::hang_up(&world.c, world.b());
    drop(b);
    world.books.expects_closes = true;
    closes::force_close(world.b(), &path.bc)?;
    signed_close(&mut world, &path.bc, false).map(drop)
}

/// A's next commitment waits for room when C claims a forward of A's.
fn claim_behind_a_deferred_commitment(
    cluster: &Arc<Cluster>,
) -> Result<(Guarded, Path, [Payment; 2], Vec<PathBuf>)> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    let hops = [(world.b().id(), &path.ab, 1_000), (world.c.id(), &path.bc, 700_000_000)];
    let forward = payments::send_expiring(&world.a, &hops, &world.c, 700_000, 500)?;
    closes::hold(&mut world, &forward)?;
    world.save_b()?;
    let fillers = fill(&mut world)?;
    let next = payments::send_to_b(&world, &path.ab, 5_000)?;
    world.turn()?;
    world.turn()?;
    ensure!(world.b().channel(path.ab.id)?.pending_inbound_htlcs.len() == 2, "B has not read A's payment");
    world.c.claim(forward.preimage);
    world.run_until("the preimage to reach A's monitor", |world| {
        let balances = world.b().monitors.get_monitor(path.ab.id).map(|it| it.get_claimable_balances());
        balances.is_ok_and(|all| !all.iter().any(|it| matches!(it, MaybePreimageClaimableHTLC { .. })))
    })?;
    Ok((world, path, [forward, next], fillers))
}

pub fn a_monitor_closes_for_a_preimage_that_came_after_such_a_commitment(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path, ..) = claim_behind_a_deferred_commitment(cluster)?;
    let expiries = world.b().channel(path.ab.id)?.pending_inbound_htlcs.into_iter().map(|it| it.cltv_expiry);
    let expiry = expiries.max().context("A has no HTLC")?;
    world.books.expects_closes = true;
    world.mine(expiry - CLAIM_BUFFER - cluster.chain().tip()?.height)?;
    let commitment = signed_close(&mut world, &path.ab, false)?;
    ensure!(commitment.output.iter().any(|it| it.value.to_sat() == 700_001), "it lacks the forward");
    Ok(())
}

/// The two updates have changed places in the store, and a successor replays them so.
pub fn both_payments_end_once_there_is_room(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, payments, fillers) = claim_behind_a_deferred_commitment(cluster)?;
    fillers.iter().try_for_each(fs::remove_file)?;
    world.await_writes_of_b()?;
    world.commit_b()?;
    world.replace_b()?;
    world.connect_b()?;
    world.run_until("both payments", |world| payments.iter().all(|it| world.books.sent.contains(&it.hash)))
}

pub fn a_cooperative_close_that_waits_for_room_can_be_forced(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = on_small_disks(scene::start(cluster)?)?;
    let bc = world.open_path()?.bc;
    world.books.expects_closes = true;
    world.b().manager.close_channel(&bc.id, &world.c.id()).map_err(scene::refused)?;
    world.run_peers_to("B's shutdown", |world| {
        world.c.channel(bc.id).is_ok_and(|end| end.channel_shutdown_state != Some(NotShuttingDown))
    })?;
    fill(&mut world)?;
    // B holds the answer back for a second, and then asks for its signature.
    world.run_for(Duration::from_secs(2))?;
    closes::force_close(world.b(), &bc)?;
    world.run_until("the freeze", |world| world.record(&bc).is_ok_and(|record| record.frozen().is_some()))?;
    closes::mine_until(&mut world, "the commitment", |world| world.is_spent(&bc))
}

fn go_on_once_there_is_room(world: &mut Guarded, bc: &Hop, fillers: &[PathBuf]) -> Result<()> {
    fillers.iter().try_for_each(fs::remove_file)?;
    world.keep_c_connected_until("the channel", |world| {
        world.b().channel(bc.id).is_ok_and(|it| it.is_usable)
    })?;
    let payment = world.pay_from_b(bc, 5_000)?;
    world.keep_c_connected_until("a payment", |world| world.books.sent.contains(&payment.hash))
}

pub fn a_node_starts_and_closes_beside_two_full_disks_and_an_absent_replica(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    start_beside_two_full_disks(cluster, false)
}

pub fn so_it_does_if_those_disks_have_missed_a_payment(cluster: &Arc<Cluster>) -> Result<()> {
    start_beside_two_full_disks(cluster, true)
}

fn start_beside_two_full_disks(cluster: &Arc<Cluster>, has_missed_a_payment: bool) -> Result<()> {
    let (mut world, adopted) = adopt_on_small_disks(cluster)?;
    let guarded = open_a_guarded_channel(&mut world, &adopted)?;
    world.save_b()?;
    let fillers = fill_only(&mut world, 0..2)?;
    if has_missed_a_payment {
        world.pay_c(&guarded, 5_000)?;
    }
    world.crash_b();
    cluster.apply(&Op::Kill { replica: 4 })?;
    world.books.expects_closes = true;
    world.start_b(Image::new())?;
    closes::force_close(world.b(), &adopted.ab)?;
    ensure!(signs_the_close_within(&mut world, &adopted.ab, PATIENCE)?, "B withholds its commitment");
    go_on_once_there_is_room(&mut world, &guarded, &fillers)
}

/// B's commit is saved, and its step is only on the two replicas that have room. Images set that up, so C has the
/// signature and its revocation comes early.
fn leave_a_step_on_two(world: &mut Guarded, bc: &Hop) -> Result<Vec<PathBuf>> {
    let (cluster, id) = (world.cluster.clone(), world.cluster_id(bc)?);
    world.save_b()?;
    old_cluster::back_up(world)?;
    world.pay_from_b(bc, 5_000)?;
    world.run_peers_to("B's signature", |world| {
        world.c.channel(bc.id).is_ok_and(|it| !it.pending_inbound_htlcs.is_empty())
    })?;
    world.crash_b();
    let counterparty = world.record(bc)?.newest().and_then(|state| state.counterparty.last().cloned());
    let (_, store) = scene::read_values(&cluster)?;
    old_cluster::restore_images(world)?;
    world.on(0..5, |replica| Op::Start { replica })?;
    old_cluster::await_readiness(world)?;
    let (writer, _) = scene::read_values(&cluster)?;
    for (id, bytes) in store {
        world.run_until("a put", |_| writer.put_value(id, bytes.clone()).wait().is_ok())?;
    }
    let step = Step { counterparty, ..Step::default() };
    loop {
        world.run_until("a read", |_| writer.read(id).wait().is_ok())?;
        cluster.apply(&faults::partition(&[2, 3, 4].map(Party::Replica)))?;
        if writer.update(id, step.clone()).wait().err() == Some(client::Error::Unknown) {
            break;
        }
        cluster.apply(&Op::Heal)?;
    }
    drop(writer);
    // With them goes whatever is still on its way there.
    world.on(2..5, |replica| Op::Kill { replica })?;
    cluster.apply(&faults::partition(&[0, 1].map(Party::Replica)))?;
    world.on(2..5, |replica| Op::Start { replica })?;
    let fillers = fill_only(world, 2..5)?;
    cluster.apply(&Op::Kill { replica: 4 })?;
    cluster.apply(&Op::Heal)?;
    Ok(fillers)
}

pub fn a_node_starts_though_its_last_step_is_undecided(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = on_small_disks(scene::start(cluster)?)?;
    let bc = world.open_path()?.bc;
    let fillers = leave_a_step_on_two(&mut world, &bc)?;
    world.start_b(Image::new())?;
    let offers = |world: &Guarded| Ok::<_, anyhow::Error>(world.b().channel(bc.id)?.pending_outbound_htlcs);
    let before = offers(&world)?;
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    world.run_for(Duration::from_secs(1))?;
    ensure!(offers(&world)? == before, "B has taken a revocation for a step that may yet be lost");
    go_on_once_there_is_room(&mut world, &bc, &fillers)
}

/// LDK's sweeper writes on the thread that handles the event for a close.
pub fn the_sweepers_write_does_not_wait_and_no_commit_overtakes_it(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = on_small_disks(scene::start(cluster)?)?;
    let (store, outputs) = (world.store_of_b(), vec![7; 100_000]);
    let fillers = fill(&mut world)?;
    KVStore::write(&store, "", "", SWEEPER, outputs.clone()).now_or_never().context("the write waits")??;
    fillers.iter().try_for_each(fs::remove_file)?;
    KVStoreSync::write(&store, "app", "", "later", vec![1])?;
    world.replace_b()?;
    let store = world.store_of_b();
    ensure!(KVStoreSync::read(&store, "", "", SWEEPER)? == outputs, "the write is lost");
    Ok(())
}

/// The payer is away.
fn hold_on_small_disks(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment)> {
    let mut world = on_small_disks(scene::start(cluster)?)?;
    let ab = world.open_path()?.ab;
    let payment = payments::send_to_b(&world, &ab, 500_000)?;
    closes::hold(&mut world, &payment)?;
    world.a.hang_up();
    world.turn()?;
    world.save_b()?;
    Ok((world, ab, payment))
}

/// The disks fill once they have B's claim, and before LDK makes it.
fn claim_on_full_disks(cluster: &Arc<Cluster>) -> Result<(Guarded, Hop, Payment, Vec<PathBuf>)> {
    let (mut world, ab, payment) = hold_on_small_disks(cluster)?;
    world.b().claim(payment.preimage);
    world.commit_b()?;
    let fillers = fill(&mut world)?;
    world.run_for(Duration::from_secs(1))?;
    ensure!(world.books.claimed.is_empty(), "the scene is not set");
    Ok((world, ab, payment, fillers))
}

/// Only the cluster has heard of B's claim.
fn lose_the_claim(world: &mut Guarded, ab: &Hop, fillers: &[PathBuf]) -> Result<()> {
    world.run_until("the preimage", |world| world.record(ab).is_ok_and(|it| it.preimages().count() == 1))?;
    kill_on_full_disks(world, fillers)
}

fn kill_on_full_disks(world: &mut Guarded, fillers: &[PathBuf]) -> Result<()> {
    world.crash_b();
    // It drops the puts that are still on their way.
    restart(world)?;
    fillers.iter().try_for_each(fs::remove_file)?;
    world.b_identity.syncs_first = true;
    Ok(())
}

pub fn a_standby_knows_a_claim_that_the_cluster_collects(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment, fillers) = claim_on_full_disks(cluster)?;
    lose_the_claim(&mut world, &ab, &fillers)?;
    world.start_b(Image::new())?;
    let htlcs = world.b().channel(ab.id)?.pending_inbound_htlcs;
    ensure!(htlcs[0].state == Some(AwaitingRemoteRevokeToRemoveFulfill), "the standby knows of no claim");
    world.run_until("B's report", |world| world.books.claimed.contains(&payment.hash))?;
    world.connect_a()?;
    world.run_until("A's report", |world| world.books.sent.contains(&payment.hash))
}

pub fn so_does_one_that_starts_after_the_cluster_has_closed(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment, fillers) = claim_on_full_disks(cluster)?;
    lose_the_claim(&mut world, &ab, &fillers)?;
    world.books.expects_closes = true;
    world.mine(payments::EXPIRY_BLOCKS - 10)?;
    world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()))?;
    closes::mine_until(&mut world, "the commitment", |world| world.is_spent(&ab))?;
    world.start_b(Image::new())?;
    world.run_until("B's report", |world| world.books.claimed.contains(&payment.hash))
}

/// The disks fill before LDK has opened the payment's onion, so no standby could report it.
pub fn a_payment_whose_arrival_is_not_saved_is_not_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = on_small_disks(scene::start(cluster)?)?;
    let ab = world.open_path()?.ab;
    let payment = payments::send_to_b(&world, &ab, 500_000)?;
    world.run_to_an_unopened_onion()?;
    let fillers = fill(&mut world)?;
    world.b().manager.process_pending_htlc_forwards();
    world.a.hang_up();
    world.run_for(Duration::from_secs(2))?;
    kill_on_full_disks(&mut world, &fillers)?;
    world.mine(payments::EXPIRY_BLOCKS - 10)?;
    world.start_b(Image::new())?;
    world.connect_b()?;
    world.run_until("the payment to end", |world| world.has_ended(&payment))?;
    ensure!(
        world.books.failed.contains(&payment.hash) && world.books.claimed.is_empty(),
        "A is not refunded"
    );
    ensure!(world.record(&ab)?.preimages().next().is_none(), "the cluster has the preimage");
    Ok(())
}

/// As in a swap, for which the node has paid already.
pub fn a_preimage_that_the_node_hands_over_is_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment) = hold_on_small_disks(cluster)?;
    fill(&mut world)?;
    world.b().signing.collect(payment.preimage);
    world.run_until("the preimage", |world| world.record(&ab).is_ok_and(|it| it.preimages().count() == 1))?;
    world.crash_b();
    world.books.expects_closes = true;
    world.mine(payments::EXPIRY_BLOCKS - 10)?;
    world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()))?;
    closes::mine_until(&mut world, "A to pay", |world| Ok(world.books.sent.contains(&payment.hash)))
}

/// LDK's deadline passes before there is room for the claim, and the cluster's own is 21 blocks later.
fn collect_past_ldks_deadline(cluster: &Arc<Cluster>, is_killed: bool) -> Result<()> {
    let (mut world, ab, payment) = hold_on_small_disks(cluster)?;
    let deadline = world.b().channel(ab.id)?.pending_inbound_htlcs[0].cltv_expiry - HTLC_FAIL_BACK_BUFFER;
    let fillers = fill(&mut world)?;
    world.b().signing.collect(payment.preimage);
    world.b().claim(payment.preimage);
    world.run_until("the preimage", |world| world.record(&ab).is_ok_and(|it| it.preimages().count() == 1))?;
    world.run_until("the flag", |world| world.store_of_b().has_saved_its_flags())?;
    world.books.expects_closes = true;
    world.mine(deadline - cluster.chain().tip()?.height)?;
    if is_killed {
        kill_on_full_disks(&mut world, &fillers)?;
        world.start_b(Image::new())?;
    } else {
        fillers.iter().try_for_each(fs::remove_file)?;
    }
    world.connect_a()?;
    world.run_until("the close", |world| {
        world.b().manager.process_pending_htlc_forwards();
        world.refusal().is_some() || world.has_ended(&payment)
    })?;
    closes::mine_until(&mut world, "the payment to end", |world| Ok(world.has_ended(&payment)))?;
    ensure!(world.books.sent.contains(&payment.hash), "A is refunded what B has paid for");
    Ok(())
}

pub fn no_refund_is_signed_for_a_payment_that_the_node_collects(cluster: &Arc<Cluster>) -> Result<()> {
    collect_past_ldks_deadline(cluster, false)
}

pub fn nor_does_a_standby_sign_one(cluster: &Arc<Cluster>) -> Result<()> {
    collect_past_ldks_deadline(cluster, true)
}

pub fn a_start_after_the_pruning_names_the_claim_in_an_alarm(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, payment, fillers) = claim_on_full_disks(cluster)?;
    lose_the_claim(&mut world, &ab, &fillers)?;
    crate::refunds::order_close(&mut world, &ab)?;
    crate::refunds::await_pruning(&mut world, &ab)?;
    world.start_b(Image::new())?;
    ensure!(world.has_alarm(&payment.hash.to_string()), "B was told only {:?}", world.b().notices);
    Ok(())
}

/// So that the cluster can collect it if the node then misses the blocks up to the expiry.
pub fn a_claims_preimage_does_not_wait_for_room(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, ..) = claim_on_full_disks(cluster)?;
    world.run_until("the preimage", |world| world.record(&ab).is_ok_and(|it| it.preimages().count() == 1))
}

/// LDK will report it as soon as there is room.
pub fn a_node_that_lives_closes_for_such_a_claim(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, ab, ..) = claim_on_full_disks(cluster)?;
    let expiry = world.b().channel(ab.id)?.pending_inbound_htlcs[0].cltv_expiry;
    world.books.expects_closes = true;
    world.mine(expiry - CLAIM_BUFFER - cluster.chain().tip()?.height)?;
    world.run_until("the close", |world| world.record(&ab).is_ok_and(|record| record.is_closing()))?;
    world.run_until("the commitment", |_| {
        cluster.chain().node(async |node| node.mempool_info().await).is_ok_and(|it| it.transactions > 0)
    })?;
    world.mine(1)?;
    world.run_until("the preimage", |world| world.record(&ab).is_ok_and(|it| it.preimages().count() == 1))
}

/// The quota is 31 to 36 MiB, and at least 18 after the removal, since the log keeps the room that it has taken.
pub fn a_removal_frees_room_after_a_blackout(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world = on_small_disks(scene::start(cluster)?)?;
    let store = |world: &Guarded| world.b().store.clone().context("B has its own store");
    let write = |store: &ClusterStore, mut keys: Range<u8>| {
        keys.try_for_each(|key| KVStoreSync::write(store, "app", "", &key.to_string(), vec![1; 1 << 20]))
    };
    write(&store(&world)?, 0..24)?;
    world.save_b()?;
    world.crash_b();
    old_cluster::black_out(&mut world)?;
    world.start_b(Image::new())?;
    let store = store(&world)?;
    (0..24).try_for_each(|key| KVStoreSync::remove(&store, "app", "", &key.to_string(), false))?;
    write(&store, 0..13)?;
    // A replica measures its folder once a second, and writes that outrun it meet no quota.
    world.run_for(Duration::from_secs(2))?;
    Ok(write(&store, 13..14)?)
}
