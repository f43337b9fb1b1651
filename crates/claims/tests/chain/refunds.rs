//! When the node is told that it may fail an HTLC upstream.

use channel::{ChannelName, Direction::Offered, Htlc};
use quorum::{Event, FailedHtlc, OnChain, Operation, Reply};

use crate::world::World;

fn on_chain(world: &mut World, channel: ChannelName) -> OnChain {
    let Ok(Reply::OnChain(found)) = world.run(Operation::OnChain { channel }) else { panic!("no answer") };
    found
}

fn told(world: &World) -> Vec<FailedHtlc> {
    let failed = world.events.iter().filter_map(|event| match event {
        Event::HtlcFailed { htlc, .. } => Some(*htlc),
        _ => None,
    });
    std::collections::BTreeSet::from_iter(failed).into_iter().collect()
}

/// A channel with HTLCs both ways that expire in 20 blocks, and those that we offered.
fn forwarding(world: &mut World) -> (ChannelName, Vec<Htlc>) {
    let id = world.open();
    let step = world.next_step(id, 8, 20);
    world.save(id, step).unwrap();
    let offered =
        world.state(id).commitment().htlcs.iter().filter(|htlc| htlc.direction == Offered).copied().collect();
    (id, offered)
}

/// The block at the tip has settled them. They must be told five blocks later, and again after a restart.
fn assert_told_at_depth_six(world: &mut World, id: ChannelName, offered: &[Htlc], is_absent: bool) {
    let failed = |htlc: &Htlc| FailedHtlc {
        payment_hash: htlc.payment_hash,
        cltv_expiry: htlc.cltv_expiry,
        is_absent,
    };
    let mut failed = Vec::from_iter(offered.iter().map(failed));
    failed.sort();
    assert!(!failed.is_empty());
    world.mine(4);
    assert_eq!((told(world), on_chain(world, id).failed_htlcs), (vec![], vec![]));
    world.mine(1);
    assert_eq!(told(world), failed);

    world.events.clear();
    world.restart_all();
    world.writers[0].subscribe();
    world.wait(3000);
    let found = on_chain(world, id);
    assert!(found.is_close_final);
    assert_eq!((told(world), found.failed_htlcs), (failed.clone(), failed));
}

#[test]
fn an_htlc_that_the_close_lacks_fails_when_the_close_is_six_deep() {
    let mut world = World::new();
    let (id, offered) = forwarding(&mut world);
    world.publish(id, 0);
    world.mine(1);
    assert_told_at_depth_six(&mut world, id, &offered, true);
}

#[test]
fn an_htlc_fails_when_its_timeout_is_six_deep() {
    let mut world = World::new();
    let (id, offered) = forwarding(&mut world);
    world.publish(id, 1);
    world.mine(1);
    let last_expiry = offered.iter().map(|htlc| htlc.cltv_expiry).max().unwrap();
    // All fall due in one block, as if the replicas had been away.
    quorum::replicas().for_each(|replica| world.kill(replica));
    world.leap(last_expiry - world.height());
    world.restart_all();
    world.wait(3000);
    assert!(on_chain(&mut world, id).is_close_final);
    world.mine(1);
    assert_told_at_depth_six(&mut world, id, &offered, false);
}

#[test]
fn an_htlc_that_the_counterparty_claims_never_fails() {
    let mut world = World::new();
    let (id, _) = forwarding(&mut world);
    let published = world.publish(id, 1);
    world.mine(1);
    world.give_to_miner(published.second_stage(world.height(), true));
    world.mine(1);
    world.leap(40);
    world.mine(7);
    world.restart_all();
    world.wait(3000);
    let found = on_chain(&mut world, id);
    assert!(found.is_close_final && found.failed_htlcs.is_empty() && told(&world).is_empty());
}
