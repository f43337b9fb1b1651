//! The router is killed or paused in mid-payment, and a process with nothing on disk takes its place.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use trace::Op;

use crate::{messages::Command, network::Network};

pub const WINDOW: usize = 32;
const KILLS_PER_BLOCK: usize = 4;

/// What happens to the replicas just before each kill, in turn. Two are away half of the time.
const FAULTS: [&[Op]; 8] = [
    &[],
    &[Op::Kill { replica: 0 }],
    &[Op::Pause { replica: 3 }],
    &[Op::Start { replica: 0 }, Op::Kill { replica: 1 }],
    &[Op::Resume { replica: 3 }, Op::Kill { replica: 4 }],
    &[Op::Start { replica: 1 }, Op::Pause { replica: 2 }],
    &[Op::Start { replica: 4 }, Op::Resume { replica: 2 }],
    &[Op::PowerOff { replica: 2 }, Op::Start { replica: 2 }],
];

/// Returns the time from the kill until a payment that set out after it has arrived.
pub fn kill(network: &mut Network) -> Result<Duration> {
    let killed = Instant::now();
    network.router = None;
    network.start_router()?;
    network.await_routing()?;
    let since = network.account.waits.len();
    network.pay_until(WINDOW + 1, |network| {
        network.account.waits[since..].iter().any(|(started, _)| *started > killed)
    })?;
    Ok(killed.elapsed())
}

/// Returns each takeover's time, the shortest first.
pub fn under_faults(network: &mut Network, kills: usize) -> Result<Vec<Duration>> {
    let mut times = Vec::new();
    for (round, faults) in FAULTS.iter().cycle().take(kills).enumerate() {
        network.route(WINDOW, WINDOW)?;
        if round % KILLS_PER_BLOCK == 0 {
            network.cluster.chain().mine(1)?;
        }
        faults.iter().try_for_each(|fault| network.cluster.apply(fault))?;
        // So the kills fall on every step of a payment.
        network.route(WINDOW, 1 + round * 7 % WINDOW)?;
        ensure!(!network.account.under_way.is_empty(), "no payment is under way");
        times.push(kill(network)?);
    }
    for replica in 0..5 {
        network.cluster.apply(&Op::Resume { replica })?;
        network.cluster.apply(&Op::Start { replica })?;
    }
    network.settle()?;
    times.sort();
    Ok(times)
}

/// The old router wakes with payments in its sockets: once with its peers still connected to it, and once after
/// they have moved on with its successor.
pub fn with_a_sleeper(network: &mut Network) -> Result<()> {
    for peers_move_on in [false, true] {
        network.route(WINDOW, WINDOW)?;
        let sleeper = network.router.take().expect("the router is on");
        sleeper.signal(Signal::STOP)?;
        (0..WINDOW).try_for_each(|_| network.pay().map(drop))?;
        network.start_router()?;
        network.await_listening()?;
        if peers_move_on {
            network.tell_peers(&Command::DropConnections)?;
            network.await_routing()?;
            network.route(WINDOW, 4 * WINDOW)?;
            // With its successor gone too, nothing but the guard keeps it from the peers.
            network.router = None;
        }
        sleeper.signal(Signal::CONT)?;
        network.run_until("the old router to stop", |network| network.heard[&sleeper.life()].is_gone)?;
        ensure!(network.heard[&sleeper.life()].is_fenced, "the old router stopped, but not for being fenced");
        if peers_move_on {
            network.start_router()?;
        }
        network.await_routing()?;
        network.route(WINDOW, WINDOW)?;
        network.settle()?;
    }
    Ok(())
}

pub fn expect_no_close(network: &Network) -> Result<()> {
    let channels = pollster::block_on(network.cluster.observer().list_all())?;
    let closing = channels.iter().filter(|channel| channel.sealed || channel.pruned).count();
    ensure!(closing == 0, "the cluster is closing {closing} channels");
    Ok(())
}
