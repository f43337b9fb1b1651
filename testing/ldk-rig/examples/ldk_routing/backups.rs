//! B's store goes back to just before a forward, as when an old backup is moved in.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ldk_rig::{
    chain, closes,
    disk::Image,
    payments::{self, Path, Payment},
    world::{CHANNEL_SAT, World},
};
use quorumwatch_ldk::{Guard, NAMESPACE};

const SAT: u64 = 1_000_000;

pub fn one_write_old(world: &mut World<Guard>) -> Result<()> {
    let path = world.open_path()?;
    let (payment, backup, _) = crash_after_forwarding(world, &path)?;
    refuse_and_recover(world, &path, &payment, backup)?;
    println!(
        "B refused a backup that was one write old. Told to recover, it refunded nothing and lost nothing."
    );
    Ok(())
}

/// The guard's own records are the newest, so only LDK's channels show the age.
pub fn of_ldk_alone(world: &mut World<Guard>) -> Result<()> {
    let path = world.open_path()?;
    let (payment, mut backup, newest) = crash_after_forwarding(world, &path)?;
    backup.extend(newest.into_iter().filter(|((namespace, _), _)| namespace == NAMESPACE));
    refuse_and_recover(world, &path, &payment, backup)?;
    println!("B refused old monitors beside its newest records, and recovered from them.");
    Ok(())
}

/// Returns B's store from before the forward, and from after. C has B's signature, and has not answered.
fn crash_after_forwarding(world: &mut World<Guard>, path: &Path) -> Result<(Payment, Image, Image)> {
    let payment = payments::send(world, path, SAT)?;
    world.run_until("the HTLC to be locked in", |world| world.b().manager.needs_pending_htlc_processing())?;
    let backup = world.back_up_b()?;
    // C's mail alone may be gossip.
    world.run_b_until("B to sign for the forward", |world| {
        let record = world.record(&path.bc);
        let is_signed =
            record.is_ok_and(|it| it.newest().is_some_and(|it| it.counterparty_number() > Some(0)));
        is_signed && world.c.has_mail()
    })?;
    Ok((payment, backup, world.back_up_and_crash_b()?))
}

fn refuse_and_recover(world: &mut World<Guard>, path: &Path, payment: &Payment, backup: Image) -> Result<()> {
    ensure!(!world.try_start_b(backup.clone())?, "B started, and does not know an HTLC that C can claim");
    let is_closing = |world: &World<Guard>, hop| {
        anyhow::Ok(world.cluster.observer().read(world.cluster_id(hop)?).wait()?.is_closing())
    };
    ensure!(
        !is_closing(world, &path.ab)? && !is_closing(world, &path.bc)?,
        "a refused start closed a channel"
    );

    world.books.expects_closes = true;
    world.recover_b(backup)?;
    ensure!(world.b().manager.list_channels().is_empty(), "B has kept a channel");
    world.turn_of_b()?;
    let recovered = world.crash_b();
    world.start_b(recovered)?;
    world.b.as_mut().context("B is off")?.connect(&mut world.a)?;
    world.forward_for(Duration::from_secs(2))?;
    ensure!(!world.books.failed.contains(&payment.hash), "B refunded {SAT} sat that C can still claim");

    closes::mine_until(world, "B's money", |world| {
        let swept = chain::confirmed_sat(world.cluster.chain(), world.cluster.layout().sweep_script())?;
        Ok(swept > CHANNEL_SAT - closes::FEES_SAT)
    })
}
