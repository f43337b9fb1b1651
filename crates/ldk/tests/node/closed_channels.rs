//! What a channel's close does to a recovery's doubts. No peer greets the node on a closed channel.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use lab::Cluster;

use crate::{
    closes,
    payments::Hop,
    recoveries::{self, adopt, bury_the_close_of_c, open_a_larger_channel, start_on_backups},
    refunds, restores,
    scene::{self, Guarded},
    signing::Store,
    waiting_forwards::{
        back_up_before_the_revocation_of_a, expect_it_paid, expect_the_refund, hold_up_a_refund, send_from_a,
    },
};

/// Returns once the forward has reached C, or has been held up for a second.
pub fn reaches_c(world: &mut Guarded, bc: &Hop) -> Result<bool> {
    // C soon fails a second HTLC for one invoice.
    let (mut has_arrived, mut held_at) = (false, None);
    world.run_until("B to forward it", |world| {
        has_arrived |= world.c.channel(bc.id).is_ok_and(|it| !it.pending_inbound_htlcs.is_empty());
        has_arrived
            || world.is_held_up(bc)
                && held_at.get_or_insert_with(Instant::now).elapsed() > Duration::from_secs(1)
    })?;
    Ok(has_arrived)
}

pub fn a_repeat_stays_held_across_a_restart_though_its_incoming_channel_has_closed(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let path = open_a_larger_channel(&mut world, &adopted)?;
    recoveries::lose_a_half_committed_forward(&mut world, &path, &adopted.bc)?;
    closes::force_close(&world.c, &adopted.bc)?;
    world.connect_c()?;
    world.connect_a()?;
    ensure!(!reaches_c(&mut world, &path.bc)?, "B has forwarded the payment twice");
    closes::force_close(world.b(), &path.ab)?;
    world.save_b()?;
    world.crash_b();
    start_on_backups(&mut world, Store::Cluster)?;
    world.b.as_mut().expect("B has started").connect(&mut world.c)?;
    ensure!(!reaches_c(&mut world, &path.bc)?, "the restart has forwarded the payment again");
    Ok(())
}

pub fn a_channel_that_closed_before_the_backup_holds_up_no_forward(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let path = open_a_larger_channel(&mut world, &adopted)?;
    world.books.expects_closes = true;
    bury_the_close_of_c(&mut world, &adopted.bc)?;
    world.save_b()?;
    let payment = send_from_a(&world, &path.ab, &path.bc, &world.c)?;
    back_up_before_the_revocation_of_a(&mut world)?;
    for _ in 0..2 {
        world.crash_b();
        start_on_backups(&mut world, Store::ClusterBackup)?;
        world.connect_c()?;
        world.save_b()?;
    }
    world.connect_a()?;
    ensure!(reaches_c(&mut world, &path.bc)?, "the forward waits for a channel that cannot have carried it");
    expect_it_paid(&mut world, &path.bc, &payment)
}

/// A plain start on the restored stores has saved the close before the recovery reads them.
pub fn a_channel_that_closed_after_the_backup_still_holds_up_a_repeat(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, adopted) = adopt(cluster)?;
    let path = open_a_larger_channel(&mut world, &adopted)?;
    world.save_b()?;
    let payment = send_from_a(&world, &path.ab, &path.bc, &world.c)?;
    back_up_before_the_revocation_of_a(&mut world)?;
    world.connect_a()?;
    closes::hold(&mut world, &payment)?;
    world.save_b()?;
    world.crash_b();
    restores::restore(&mut world)?;
    bury_the_close_of_c(&mut world, &adopted.bc)?;
    for _ in 0..2 {
        start_on_backups(&mut world, Store::Cluster)?;
        world.connect_c()?;
        world.save_b()?;
        world.crash_b();
    }
    start_on_backups(&mut world, Store::ClusterBackup)?;
    world.connect_c()?;
    world.connect_a()?;
    ensure!(!reaches_c(&mut world, &path.bc)?, "B has forwarded the payment twice");
    Ok(())
}

pub fn a_refund_waits_only_until_the_peers_known_commitment_is_buried(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let payment = hold_up_a_refund(&mut world, &path)?;
    ensure!(world.has_alarm(&format!("In doubt: {}", path.bc.id)), "B was told {:?}", world.b().notices);
    world.books.expects_closes = true;
    recoveries::publish_the_close_of_c(&mut world, &path.bc)?;
    world.mine(1)?;
    world.run_for(Duration::from_secs(3))?;
    ensure!(!world.has_ended(&payment), "B has refunded on one confirmation");
    world.mine(refunds::BURIED_BLOCKS)?;
    expect_the_refund(&mut world, &path, &payment)
}

pub fn a_close_at_a_commitment_that_the_backup_lacks_ends_no_doubt(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster, Store::Cluster)?;
    let path = world.open_path()?;
    let payment = recoveries::lose_a_half_committed_forward(&mut world, &path, &path.bc)?;
    bury_the_close_of_c(&mut world, &path.bc)?;
    world.run_for(Duration::from_secs(3))?;
    refunds::settle_with_a(&mut world, &path.ab, &payment)?;
    ensure!(!world.books.failed.contains(&payment.hash), "B has refunded what C can claim");
    Ok(())
}
