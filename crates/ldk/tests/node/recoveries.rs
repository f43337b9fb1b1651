//! B has lost its newest state before its move, and recovers on a sound cluster.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    backups, chain, closes,
    disk::Image,
    payments::{self, Path},
    scene::{self, Guarded},
    world::CHANNEL_SAT,
};
use lightning::ln::channelmanager::PaymentId;
use quorumwatch_ldk::{NAMESPACE, StartError};

use crate::refunds;

const SAT: u64 = 1_000_000;
/// Of four closes, and far less than any payment here.
const FEES_SAT: u64 = 4 * closes::FEES_SAT;

/// Mines until the cluster's sweep address has that much, less fees.
pub fn expect_swept(world: &mut Guarded, balance_sat: u64) -> Result<()> {
    loop {
        let swept_sat = chain::confirmed_sat(world.cluster.chain(), world.cluster.layout().sweep_script())?;
        if swept_sat + FEES_SAT >= balance_sat {
            return Ok(());
        }
        ensure!(world.cluster.chain().tip()?.height < 1_500, "B has {swept_sat} sat of {balance_sat}");
        world.mine(20)?;
        world.run_for(Duration::from_millis(200))?;
    }
}

/// B is off.
fn lose_a_payment(cluster: &Arc<Cluster>) -> Result<(Guarded, Path, Image)> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    closes::pay(&mut world, &mut path)?;
    let backup = world.back_up_b()?;
    closes::pay(&mut world, &mut path)?;
    world.crash_b();
    world.books.expects_closes = true;
    Ok((world, path, backup))
}

fn error_of(outcome: Result<()>) -> Option<StartError> {
    outcome.err()?.downcast().ok()
}

/// B restarts once more, and only then does A come back.
pub fn a_forward_that_was_paid_since_the_backup_is_collected(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, payment, backup) = refunds::lose_a_settlement(cluster)?;
    world.recover_b(backup)?;
    closes::mine_until(&mut world, "the close", |world| world.is_spent(&path.bc))?;
    world.mine(refunds::BURIED_BLOCKS)?;
    world.replace_b()?;
    world.connect_a()?;
    refunds::expect_collected(&mut world, &payment)?;
    expect_swept(&mut world, CHANNEL_SAT - 5_000)
}

pub fn a_node_with_no_backup_collects_its_forward(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, payment, _) = refunds::lose_a_settlement(cluster)?;
    backups::empty_the_store(cluster)?;
    let error = error_of(world.start_b(Image::new()));
    ensure!(matches!(error, Some(StartError::NotMovedIn(2))), "the start ended with {error:?}");
    world.recover_b(Image::new())?;
    refunds::expect_collected(&mut world, &payment)?;
    expect_swept(&mut world, CHANNEL_SAT - 5_000)
}

/// One preimage is only in the store, and B learns the other afterwards.
pub fn the_nodes_own_preimages_collect_their_htlcs(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let ab = world.open_path()?.ab;
    let [early, late] =
        [payments::send_to_b(&world, &ab, 500_000)?, payments::send_to_b(&world, &ab, 600_000)?];
    world.books.held.extend([(early.hash, false), (late.hash, false)]);
    world.run_until("both payments", |world| world.books.held.values().all(|has_arrived| *has_arrived))?;
    world.save_b()?;
    world.b().claim(early.preimage);
    let image = world.back_up_and_crash_b()?;
    world.books.expects_closes = true;
    world.recover_b(image)?;
    refunds::expect_collected(&mut world, &early)?;
    world.b().claim(late.preimage);
    refunds::expect_collected(&mut world, &late)
}

/// One has been paid since the backup, one is too small for an output, and one has begun since.
pub fn every_payment_that_was_pending_may_have_been_paid(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    let send = |world: &mut Guarded, sat| {
        let payment = world.pay_from_b(&bc, sat)?;
        closes::hold(world, &payment).and_then(|()| world.save_b()).map(|()| payment)
    };
    let [paid, dust] = [send(&mut world, SAT)?, send(&mut world, 100)?];
    let backup = world.back_up_b()?;
    [&paid, &dust].iter().for_each(|payment| world.c.claim(payment.preimage));
    world.run_until("C to be paid", |world| world.has_ended(&paid) && !world.has_htlcs(bc.id))?;
    let later = send(&mut world, SAT)?;
    world.crash_b();
    world.books.expects_closes = true;
    world.recover_b(backup)?;
    ensure!(world.has_alarm("may have been paid"), "B was told only {:?}", world.b().notices);
    world.turn()?;
    world.replace_b()?;
    for payment in [paid, dust, later] {
        let is_unknown = world.b().signing.may_have_been_paid(PaymentId([0; 32]), Some(payment.hash));
        ensure!(is_unknown, "the payment of {} sat is taken for failed", payment.sat);
    }

    world.connect_b()?;
    let new = world.open_path()?.bc;
    let failing = world.pay_from_b(&new, SAT)?;
    closes::hold(&mut world, &failing)?;
    world.c.manager.fail_htlc_backwards(&failing.hash);
    world.run_until("a plain failure", |world| world.books.failed.contains(&failing.hash))
}

/// As when a supervisor restarts the node with the same options.
pub fn a_second_recovery_closes_channels_only_if_state_is_lost_again(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, backup) = lose_a_payment(cluster)?;
    world.recover_b(backup)?;
    world.connect_b()?;
    let mut path = world.open_path()?;
    world.save_b()?;
    let backup = world.back_up_and_crash_b()?;
    world.recover_b(Image::new())?;
    world.connect_b()?;
    closes::pay(&mut world, &mut path)?;
    world.crash_b();
    world.recover_b(backup)?;
    ensure!(world.record(&path.bc)?.frozen().is_some(), "B has resumed an old manager");
    Ok(())
}

/// A node with a store of its own could keep its manager elsewhere.
pub fn the_old_manager_is_refused_after_a_recovery(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, _, backup) = lose_a_payment(cluster)?;
    world.recover_b(backup.clone())?;
    let mut image = world.back_up_and_crash_b()?;
    image.retain(|(namespace, _), _| namespace.starts_with(NAMESPACE));
    image.extend(backup.into_iter().filter(|((namespace, _), _)| !namespace.starts_with(NAMESPACE)));
    ensure!(!world.try_start_b(image)?, "B has resumed an old manager");
    Ok(())
}

pub fn no_node_starts_until_an_interrupted_recovery_is_repeated(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, mut backup) = lose_a_payment(cluster)?;
    // As a recovery of a node's own store left it.
    backup.insert(("quorumwatch_standing".to_owned(), "standing".to_owned()), Arc::new(vec![2]));
    let error = error_of(world.start_b(backup));
    ensure!(matches!(error, Some(StartError::RecoveryUnfinished)), "the start ended with {error:?}");
    world.recover_b(Image::new())?;
    world.replace_b()?;
    ensure!(world.b().manager.list_channels().is_empty(), "B has resumed an old manager");
    ensure!(world.record(&path.ab)?.frozen().is_some(), "a channel is still open");
    Ok(())
}

pub fn another_clusters_store_closes_nothing(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path, mut backup) = lose_a_payment(cluster)?;
    let (_, record) =
        backup.iter().find(|((namespace, _), _)| namespace == NAMESPACE).context("no channel")?;
    backup.insert((NAMESPACE.to_owned(), "1".to_owned()), record.clone());
    let error = error_of(world.recover_b(backup));
    ensure!(matches!(error, Some(StartError::UnknownChannel(_))), "the recovery ended with {error:?}");
    ensure!(!world.record(&path.bc)?.is_closing(), "a channel is closed");
    Ok(())
}

/// With the records as release 0.4.0 wrote them.
pub fn a_store_with_an_earlier_releases_doubts_is_refused(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    world.open_path()?;
    world.save_b()?;
    let image = world.back_up_and_crash_b()?;
    let with = |namespace: &str, key: &str, value: &[u8]| {
        let mut image = image.clone();
        image.insert((namespace.to_owned(), key.to_owned()), Arc::new(value.to_vec()));
        image
    };
    let ((_, id), record) =
        image.iter().find(|((namespace, _), _)| namespace == NAMESPACE).context("no channel")?;
    let (name, given_up) = ("07".repeat(32), [&[2], &record[1..record.len() - 2], &[1]].concat());
    let unfinished = [
        with("quorumwatch_lost", &name, &[0, 0, 0, 0, 0]),
        with("quorumwatch_lost", &name, &[&[1, 1, 0, 0, 0][..], &[9; 32]].concat()),
        with("quorumwatch_doubts", "unlisted", &[]),
        with(NAMESPACE, id, &given_up),
    ];
    for image in &unfinished {
        let error = error_of(world.start_b(image.clone()));
        ensure!(
            matches!(error, Some(StartError::EarlierRecoveryUnfinished)),
            "the start ended with {error:?}"
        );
    }
    world.start_b(with("quorumwatch_lost", &name, &[1, 0, 0, 0, 0])).context("a settled loss stops B")?;
    world.crash_b();
    world.start_b(with("quorumwatch_doubts", &name, &[]))?;
    ensure!(world.b().signing.may_have_been_paid(PaymentId([7; 32]), None), "B has forgotten a payment");
    world.crash_b();
    world.books.expects_closes = true;
    world.recover_b(unfinished.into_iter().flatten().collect())
}
