//! B crashes at each message of a payment, before the cluster has heard of it and after.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorumwatch_ldk::Guard;
use trace::{Op, Party};

use crate::{
    disk::Image,
    faults,
    node::Node,
    payments::{self, Hop, Path, Payment},
    world::{PATIENCE, World},
};

/// Time for the cluster to save what B has just sent it.
const HEAD_START: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub enum Ahead {
    /// The cluster saves what the message led to, and B never hears so.
    Cluster,
    /// B takes the message in, and loses it before it is written.
    Neither,
    /// B takes a whole turn, and the cluster never hears of it.
    Node,
}

pub fn at_every_message(world: &mut World<Guard>, path: &mut Path) -> Result<()> {
    let mut crashes = 0;
    for ahead in [Ahead::Cluster, Ahead::Neither, Ahead::Node] {
        for spared in 0.. {
            let context = || format!("after {spared} deliveries, with {ahead:?} ahead");
            if !pay_with_crash(world, path, spared, ahead).with_context(context)? {
                break;
            }
            crashes += 1;
        }
    }
    println!(
        "B crashed {crashes} times, at each step of a payment. Every payment completed, and the cluster \
         had every revocation."
    );
    Ok(())
}

/// Returns false if the payment was over before the crash was due.
fn pay_with_crash(world: &mut World<Guard>, path: &mut Path, mut spared: u32, ahead: Ahead) -> Result<bool> {
    let (payment, started) = (payments::send(world, path, 5_000)?, Instant::now());
    let is_due = loop {
        world.turn_of_a_and_c()?;
        if world.b().has_mail() {
            let Some(left) = spared.checked_sub(1) else { break true };
            spared = left;
        } else if !world.has_htlcs(path.ab.id) && !world.has_htlcs(path.bc.id) {
            break false;
        }
        ensure!(started.elapsed() < PATIENCE, "the payment is stuck");
        world.turn_of_b()?;
        world.nap_if_idle();
    };
    if is_due {
        let image = crash(world, ahead)?;
        world.restart_b(image)?;
    }
    complete(world, path, &payment)?;
    Ok(is_due)
}

/// Waits for a payment to arrive, and for the cluster to hold every revocation that it led to.
pub fn complete(world: &mut World<Guard>, path: &mut Path, payment: &Payment) -> Result<()> {
    world.run_until("the payment", |world| world.books.sent.contains(&payment.hash))?;
    path.count(payment);
    payments::check_balances(world, path)?;
    await_revocations(world, &path.ab)?;
    await_revocations(world, &path.bc)
}

/// Stops B as it deals with its mail.
pub fn crash(world: &mut World<Guard>, ahead: Ahead) -> Result<Image> {
    let b = world.b.as_mut().context("B is off")?;
    match ahead {
        // Its events stay in the saved manager.
        Ahead::Cluster => b.read_mail().map(|()| drop(b.signing.process(&*b.manager)))?,
        Ahead::Neither => b.read_mail()?,
        Ahead::Node => return crash_cut_off(world, |_| ()),
    }
    std::thread::sleep(HEAD_START);
    Ok(world.crash_b())
}

/// Has B act and take a turn with the cluster out of its reach, and then stops it.
pub fn crash_cut_off(world: &mut World<Guard>, act: impl FnOnce(&Node<Guard>)) -> Result<Image> {
    world.cluster.apply(&faults::partition(&[Party::Client]))?;
    // Until the writer notices, it sends, and that would arrive when the cut heals.
    std::thread::sleep(faults::OUTAGE);
    act(world.b());
    world.turn_of_b()?;
    let image = world.crash_b();
    world.cluster.apply(&Op::Heal)?;
    Ok(image)
}

/// Waits until the cluster can punish every commitment of the peer's but the newest.
pub fn await_revocations(world: &mut World<Guard>, hop: &Hop) -> Result<()> {
    let id = world.cluster_id(hop)?;
    world.run_until("the cluster to have the last revocation", |world| {
        let Ok(record) = world.cluster.observer().read(id).wait() else { return false };
        let newest = record.newest().and_then(|state| state.counterparty_number());
        newest.is_some_and(|newest| record.revocation(newest - 1).is_some())
    })
}
