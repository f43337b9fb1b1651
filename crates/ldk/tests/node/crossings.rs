//! On an adopted channel, C's revocation arrives while the commitment with its claim is kept from B's monitor.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::{OutPoint, Transaction, TxIn, absolute::LockTime, transaction::Version};
use lab::Cluster;
use ldk_rig::{
    closes,
    payments::{Hop, Payment},
    scene::Guarded,
};

use crate::{
    adopted_backups::adopt,
    full_disks::{adopt_on_small_disks, fill, signed_close},
};

const CLAIMED_SAT: u64 = 7_000;
/// LDK counts down from this.
const FIRST_COMMITMENT: u64 = (1 << 48) - 1;
/// The deferred update's, the monitor's, and two for C's answers.
const COMMITS: u32 = 4;

/// C claims one payment before it reads B's next. B has yet to read its commitment, and the revocation that follows.
fn cross(world: &mut Guarded, bc: &Hop) -> Result<[Payment; 2]> {
    let claimed = world.pay_from_b(bc, CLAIMED_SAT)?;
    closes::hold(world, &claimed)?;
    world.save_b()?;
    let next = world.pay_from_b(bc, 5_000)?;
    world.run_b_until("B's commitment", |world| world.c.has_mail())?;
    world.c.claim(claimed.preimage);
    world.c.send()?;
    world.turn_of_a_and_c()?;
    ensure!(world.c.channel(bc.id)?.pending_inbound_htlcs.len() == 2, "the messages have not crossed");
    Ok([claimed, next])
}

fn read_both(world: &mut Guarded) -> Result<()> {
    world.b.as_mut().context("B is off")?.read_mail()
}

fn settle(world: &mut Guarded, bc: &Hop, payments: &[Payment]) -> Result<()> {
    world.run_until("both payments", |world| {
        payments.iter().all(|it| world.books.sent.contains(&it.hash)) && !world.has_htlcs(bc.id)
    })
}

/// How many of C's commitments B's monitor could punish.
fn punishable(world: &Guarded, bc: &Hop) -> Result<usize> {
    let monitor = world.b().monitors.get_monitor(bc.id).ok().context("B has no monitor")?;
    // LDK only wants it to spend some commitment that it knows.
    let txid = monitor.initial_counterparty_commitment_tx().context("C has no commitment")?.trust().txid();
    let input = vec![TxIn { previous_output: OutPoint { txid, vout: 0 }, ..TxIn::default() }];
    let justice = Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output: Vec::new() };
    let can_sign = |number: &u64| monitor.sign_to_local_justice_tx(justice.clone(), 0, 1, *number).is_ok();
    Ok((0..=FIRST_COMMITMENT).rev().take_while(can_sign).count())
}

pub fn both_payments_end(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    let payments = cross(&mut world, &path.bc)?;
    read_both(&mut world)?;
    settle(&mut world, &path.bc, &payments)
}

pub fn so_they_do_after_a_kill_at_each_commit(cluster: &Arc<Cluster>) -> Result<()> {
    let (mut world, path) = adopt(cluster)?;
    for commits in 0..=COMMITS {
        let payments = cross(&mut world, &path.bc)?;
        read_both(&mut world)?;
        for _ in 0..commits {
            world.commit_b()?;
            world.b().send()?;
            world.turn_of_a_and_c()?;
            read_both(&mut world)?;
        }
        world.replace_b()?;
        world.connect_b()?;
        settle(&mut world, &path.bc, &payments).with_context(|| format!("after {commits} commits"))?;
    }
    Ok(())
}

pub fn on_full_disks_the_monitor_gets_the_secret_and_closes_without_the_claim(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let (mut world, path) = adopt_on_small_disks(cluster)?;
    cross(&mut world, &path.bc)?;
    let before = punishable(&world, &path.bc)?;
    fill(&mut world)?;
    read_both(&mut world)?;
    world.books.expects_closes = true;
    world.c.hang_up();
    world.turn()?;
    // LDK holds the revocation's update until B has handled the claim's event, which that turn did.
    ensure!(punishable(&world, &path.bc)? == before + 1, "C could broadcast what it has revoked");
    closes::force_close(world.b(), &path.bc)?;
    let commitment = signed_close(&mut world, &path.bc, false)?;
    ensure!(commitment.output.iter().any(|it| it.value.to_sat() == CLAIMED_SAT), "it is saved nowhere");
    Ok(())
}
