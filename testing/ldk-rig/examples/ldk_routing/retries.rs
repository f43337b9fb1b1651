//! A peer says that it lacks a message which it has, and moves on while B's signer is fetching that message again.
//! LDK's retry then asks about a commitment that its monitor lacks.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ldk_rig::{by_hand, chain, closes, payments::Hop, world::World};
use lightning::ln::msgs::{ChannelMessageHandler, ChannelReestablish};
use quorumwatch_ldk::Guard;

const SAT: u64 = 1_000_000;
const TO_SETTLE: Duration = Duration::from_millis(500);

/// The numbers of the newest commitments that the cluster has, ours and theirs.
fn numbers(world: &World<Guard>, hop: &Hop) -> Result<[Option<u64>; 2]> {
    let record = world.cluster.observer().read(world.cluster_id(hop)?).wait()?;
    let state = record.newest().context("the cluster has no state")?;
    Ok([state.holder_number(), state.counterparty_number()])
}

/// C settles one payment, and B restarts before it has C's last revocation. C then asks for B's last messages again,
/// as `lie` has it, and at once sends a preimage, that revocation and its next commitment. LDK holds the monitor
/// updates for the last two back, until the preimage is written on A's channel.
fn move_on_during_a_retry(
    world: &mut World<Guard>,
    lie: impl FnOnce(&mut ChannelReestablish, &ChannelReestablish),
) -> Result<()> {
    let path = world.open_path()?;
    let large = closes::send_held(world, &path, SAT)?;
    let small = [closes::send_held(world, &path, 1_000)?, closes::send_held(world, &path, 1_000)?];
    world.run_for(TO_SETTLE)?;
    let image = world.crash_b();
    world.start_b(image)?;
    let earlier = by_hand::rehearse(&world.c, world.b())?;
    world.connect_b()?;

    world.c.claim(small[0].preimage);
    (0..3).try_for_each(|_| world.turn_of_a_and_c())?;
    world.run_b_for(TO_SETTLE)?;
    world.turn_of_a_and_c()?;
    let image = world.crash_b();
    world.start_b(image)?;
    let before = numbers(world, &path.bc)?;

    world.c.claim(small[1].preimage);
    let mut greeting = by_hand::connect(&world.c, world.b())?;
    lie(&mut greeting, &earlier);
    let mut mail = by_hand::collect(&world.c)?;
    let (revocation, mut update) =
        mail.revocation.zip(mail.updates.pop()).context("C has nothing to send")?;
    let (b, c) = (world.b().manager.clone(), world.c.id());
    b.handle_channel_reestablish(c, &greeting);
    b.handle_update_fulfill_htlc(c, update.update_fulfill_htlcs.remove(0));
    b.handle_revoke_and_ack(c, &revocation);
    b.handle_commitment_signed(c, &update.commitment_signed[0]);
    world.let_the_guard_work(TO_SETTLE);
    let after = numbers(world, &path.bc)?;
    ensure!(
        after == before,
        "the cluster went from commitments {before:?} to {after:?}, and the monitor did not"
    );

    // Closing drops the updates that were held back. A start then fails every HTLC of an unknown commitment.
    world.books.expects_closes = true;
    if world.b().channel(path.bc.id).is_ok() {
        closes::force_close(world.b(), &path.bc)?;
    }
    by_hand::hang_up(&world.c, world.b());
    drop(b);
    closes::mine_until(world, "B's commitment", |world| {
        chain::is_spent(world.cluster.chain(), path.bc.funding)
    })?;
    world.mine(12)?;
    world.run_for(TO_SETTLE)?;
    let image = world.crash_b();
    world.start_b(image)?;
    world.b.as_mut().context("B is off")?.connect(&mut world.a)?;
    world.forward_for(Duration::from_secs(1))?;
    ensure!(!world.books.failed.contains(&large.hash), "B refunded {SAT} sat that C can still claim");
    world.c.claim(large.preimage);
    closes::mine_until(world, "A to pay", |world| Ok(world.books.sent.contains(&large.hash)))
}

pub fn for_a_secret(world: &mut World<Guard>) -> Result<()> {
    move_on_during_a_retry(world, |greeting, earlier| {
        greeting.next_remote_commitment_number = earlier.next_remote_commitment_number;
        greeting.your_last_per_commitment_secret = earlier.your_last_per_commitment_secret;
    })?;
    println!("C asked for a secret again and moved on. The cluster closed at a commitment that B knows.");
    Ok(())
}

pub fn for_a_signature(world: &mut World<Guard>) -> Result<()> {
    move_on_during_a_retry(world, |greeting, _| greeting.next_local_commitment_number -= 1)?;
    println!("C asked for a signature again and moved on. The cluster signed nothing that B could forget.");
    Ok(())
}
