//! B is killed at each write of a claim or a forward, with that write saved and with it lost.

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use lab::Cluster;
use ldk_rig::{
    crashes,
    disk::Image,
    payments::{self, Path},
    scene::{self, Guarded},
    world::PATIENCE,
};

const SAT: u64 = 50_000;

#[derive(Clone, Copy, PartialEq)]
enum Payee {
    B,
    C,
}

/// Returns how many writes B has made, which is less than `writes` if the payment was over by then.
fn run_for_writes(world: &mut Guarded, is_over: impl Fn(&Guarded) -> bool, writes: usize) -> Result<usize> {
    let (mut made, mut last, started) = (0, world.read_out_b(), Instant::now());
    while made < writes && !is_over(world) {
        ensure!(started.elapsed() < PATIENCE, "the payment is stuck");
        world.turn_of_a_and_c()?;
        // A turn begins one commit at most.
        world.turn_of_b()?;
        world.await_writes_of_b()?;
        let now = world.read_out_b();
        made += usize::from(now != last);
        last = now;
    }
    Ok(made)
}

/// Returns false if the payment was over before that write.
fn pay_with_a_kill(
    world: &mut Guarded,
    path: &mut Path,
    payee: Payee,
    writes: usize,
    loses_next: bool,
) -> Result<bool> {
    world.save_b()?;
    world.books.reports_of_b.clear();
    let payment = match payee {
        Payee::B => payments::send_to_b(world, &path.ab, SAT)?,
        Payee::C => payments::send(world, path, SAT)?,
    };
    let is_over = |world: &Guarded| {
        world.has_ended(&payment) && !world.has_htlcs(path.ab.id) && !world.has_htlcs(path.bc.id)
    };
    let is_due = run_for_writes(world, is_over, writes)? == writes;
    if loses_next {
        world.turn_of_a_and_c()?;
        crashes::crash_cut_off(world, |_| ())?;
    } else {
        world.crash_b();
    }
    // A start also repeats the last payment's, for as long as a monitor has its preimage.
    let report = (payee == Payee::B).then_some(payment.hash);
    let reports = |world: &Guarded| world.books.reports_of_b.iter().filter(|it| **it == report).count();
    let before = reports(world);
    if payee == Payee::B && before > 0 && !world.has_ended(&payment) {
        let is_safe = world.record(&path.ab)?.preimages().any(|it| it.0 == payment.preimage.0);
        ensure!(is_safe, "B has reported a payment that A can take back");
    }
    world.restart_b(Image::new())?;
    world.run_until("the payment to end", is_over)?;
    ensure!(!world.books.failed.contains(&payment.hash), "the payment has failed");
    match payee {
        Payee::B => path.ab.paid_sat += SAT,
        Payee::C => path.count(&payment),
    }
    payments::check_balances(world, path)?;
    world.await_claims_of_b()?;
    // LDK repeats an event unless a commit has followed it, so the node's books have to take that.
    let after = reports(world) - before;
    ensure!(
        before + after > 0 && before <= 1 && after <= 1,
        "B has reported it {before} times, and then {after}"
    );
    Ok(is_due)
}

fn at_each_write(cluster: &Arc<Cluster>, payee: Payee, loses_next: bool) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let (mut path, mut writes) = (world.open_path()?, 0);
    while pay_with_a_kill(&mut world, &mut path, payee, writes, loses_next)
        .with_context(|| format!("after {writes} writes"))?
    {
        writes += 1;
    }
    // The HTLC comes, is locked in, and is settled, in at least two writes each.
    ensure!(writes >= 6, "the payment took only {writes} writes");
    Ok(())
}

pub fn a_claim_outlives_each_saved_write(cluster: &Arc<Cluster>) -> Result<()> {
    at_each_write(cluster, Payee::B, false)
}

pub fn a_claim_outlives_each_lost_write(cluster: &Arc<Cluster>) -> Result<()> {
    at_each_write(cluster, Payee::B, true)
}

pub fn a_forward_outlives_each_saved_write(cluster: &Arc<Cluster>) -> Result<()> {
    at_each_write(cluster, Payee::C, false)
}

pub fn a_forward_outlives_each_lost_write(cluster: &Arc<Cluster>) -> Result<()> {
    at_each_write(cluster, Payee::C, true)
}
