//! The replicas' disks take no step, and still take closes.

use std::{fs, ops::Range};

use ::wire::{CLUSTER_FILE, Member};
use anyhow::Result;
use channel::Direction;
use quorumwatch_cln::protocol::message;

use crate::{channels::htlc, lightningd::Node, losses::PREIMAGE, wire::until};

fn start_on_small_disks(node: &mut Node) -> Result<()> {
    node.stop_replicas(5)?;
    for replica in 0..5 {
        let file = node.cluster.bundle(Member::Replica(replica)).join(CLUSTER_FILE);
        let budget = "[[replica]]\ndisk_budget_mib = 128\n";
        fs::write(&file, fs::read_to_string(&file)?.replace("[[replica]]\n", budget))?;
    }
    node.start_replicas(5)
}

fn fill(node: &Node, replicas: Range<u8>) -> Result<()> {
    // Each link counts against the budget.
    let ballast = node.home.join("ballast");
    fs::write(&ballast, vec![1; 5 << 20])?;
    for replica in replicas.clone() {
        let bundle = node.cluster.bundle(Member::Replica(replica));
        (0..17).try_for_each(|n| fs::hard_link(&ballast, bundle.join(format!("data/ballast{n}"))))?;
    }
    let status = |replica| node.cluster.observer().status_of(replica).wait();
    until("full disks", || {
        replicas.clone().all(|replica| status(replica).is_ok_and(|it| !it.disk.takes_updates()))
    })
}

/// The first channel has stored a commitment that the cluster lacks.
fn with_a_step_to_save(node: &mut Node) -> Result<[u64; 2]> {
    start_on_small_disks(node)?;
    let [busy, idle] = node.start_with()?;
    node.commit_unrevoked(busy, |row| row.add(htlc(Direction::Received, PREIMAGE)))?;
    fill(node, 0..5)?;
    Ok([busy, idle])
}

pub fn a_waiting_step_holds_no_close(node: &mut Node) -> Result<()> {
    let [busy, _] = with_a_step_to_save(node)?;
    node.channeld(busy).signer.send(message(40, &[&0u64.to_be_bytes()]));
    node.force_close(busy, "user")?;
    node.await_freeze(busy).map(drop)
}

pub fn nor_another_channels_after_a_restart(node: &mut Node) -> Result<()> {
    let [_, idle] = with_a_step_to_save(node)?;
    node.start()?;
    node.force_close(idle, "user")?;
    node.await_freeze(idle).map(drop)
}

pub fn nor_does_an_opening_that_a_crash_has_cut_short(node: &mut Node) -> Result<()> {
    start_on_small_disks(node)?;
    let [idle] = node.start_with()?;
    let (_, row, mut signer) = node.begin_opening(rand::random(), |_| {})?;
    row.validate(&mut signer)?;
    node.kill();
    fill(node, 0..5)?;
    // Only all five can rule the opening out without a flush.
    node.stop_replicas(1)?;
    node.start()?;
    node.force_close(idle, "user")?;
    node.await_freeze(idle).map(drop)
}

pub fn nor_do_two_full_disks_beside_an_absent_replica(node: &mut Node) -> Result<()> {
    start_on_small_disks(node)?;
    let [idle] = node.start_with()?;
    node.receive(idle, PREIMAGE)?;
    node.kill();
    fill(node, 3..5)?;
    node.stop_replicas(1)?;
    node.start()?;
    node.force_close(idle, "user")?;
    node.await_freeze(idle).map(drop)
}
