//! HTLCs that are due as they arrive, and ones that fall due while the cluster cannot freeze.

use channel::Direction::{self, Offered, Received};
use channel::{ChannelName, Commitment, Htlc, Preimage};
use quorum::{Answer, Body, Condition, DiskStatus, Fact, Gaps, replicas};

use crate::world::World;

const CANNOT_FREEZE: &str = "cannot freeze";

/// Saves a state whose only HTLC is of 30,000 sat, and its preimage if it pays us.
fn add(world: &mut World, id: ChannelName, direction: Direction, tag: u8, blocks: u32) -> Commitment {
    let (preimage, cltv_expiry) = (Preimage([tag; 32]), world.height() + blocks);
    let htlc = Htlc { direction, amount_msat: 30_000_000, payment_hash: preimage.hash(), cltv_expiry };
    let commitment = world.update_with(id, 0, 0, |commitment| {
        commitment.to_counterparty_sat -= htlc.amount_sat();
        commitment.htlcs = [htlc].into();
    });
    if direction == Received {
        world.save_facts(id, vec![Fact::Preimage(preimage)]);
    }
    commitment
}

/// Replicas 3 and 4 are away, and replica 2 has rebooted.
fn lose_trust(world: &mut World) {
    (3..5).for_each(|replica| world.kill(replica));
    world.start(2, Condition::Unproven);
}

#[test]
fn short_htlcs_that_the_node_resolves_close_nothing_though_one_is_always_pending() {
    let mut world = World::new();
    let id = world.open();
    world.wait(10_000);
    for tag in 0..40 {
        add(&mut world, id, Received, tag, [1, 10, 18, 19][usize::from(tag % 4)]);
        world.wait(100);
        match tag {
            3 | 13 | 22 => drop(world.chain.mine()),
            30 => world.start(0, Condition::Witnessed),
            _ => {}
        }
        world.wait(1500);
    }
    assert!(!world.is_sealed_anywhere(id));
}

#[test]
fn a_short_htlc_that_stays_is_claimed_after_ten_seconds_or_two_blocks() {
    for blocks_come in [false, true] {
        let mut world = World::new();
        let id = world.open();
        let commitment = add(&mut world, id, Received, 1, 6);
        if blocks_come {
            world.mine(2);
        } else {
            world.wait(11_000);
        }
        world.mine(1);
        assert!(world.is_closed(id));
        world.assert_coins_add_up(commitment.to_holder_sat + 30_000);
    }
}

#[test]
fn htlcs_that_near_their_deadline_while_the_cluster_waits_for_trust_raise_an_alarm() {
    let mut world = World::new();
    let ids = world.open_many(3);
    add(&mut world, ids[0], Offered, 1, 10);
    add(&mut world, ids[1], Received, 2, 31);
    add(&mut world, ids[2], Offered, 3, 500);
    lose_trust(&mut world);
    world.leap(5);
    world.wait(10_000);
    assert!(!world.has_alarm(CANNOT_FREEZE));

    let alarm =
        |sum, blocks| format!("cannot freeze 2 channels with HTLCs near their deadline: {sum}, {blocks}");
    for (blocks, left) in [(2, "5 blocks left"), (8, "3 blocks overdue")] {
        world.leap(blocks);
        world.wait(4000);
        for status in (0..3).map(|replica| world.status(replica)) {
            assert_eq!(status.alarms, [alarm("60000 sat at risk", left)]);
            assert_eq!(status.claims_near_deadline, 2);
        }
    }

    (3..5).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.mine(4);
    assert!(world.is_closed(ids[0]) && world.is_closed(ids[1]));
    assert!(replicas().all(|replica| !world.status(replica).alarms.concat().contains(CANNOT_FREEZE)));
}

#[test]
fn three_trusted_replicas_raise_no_alarm_for_an_htlc_near_its_deadline() {
    let mut world = World::new();
    let id = world.open();
    add(&mut world, id, Offered, 1, 2);
    (3..5).for_each(|replica| world.kill(replica));
    world.wait(30_000);
    assert!(!world.has_alarm(""));
}

#[test]
fn twins_that_come_and_go_without_a_gap_close_a_channel_only_after_two_blocks() {
    let mut world = World::new();
    let id = world.open();
    world.wait(10_000);
    let twin = add(&mut world, id, Received, 1, 15).htlcs[0];
    let overlap = |world: &mut World| {
        for count in [2, 1] {
            world.update_with(id, 0, 0, |commitment| {
                commitment.to_counterparty_sat -= count * twin.amount_sat();
                commitment.htlcs = vec![twin; count as usize].into();
            });
            world.wait(1000);
        }
    };
    (0..8).for_each(|_| overlap(&mut world));
    world.mine(1);
    (0..8).for_each(|_| overlap(&mut world));
    assert!(!world.is_sealed_anywhere(id));

    // One of them may be an HTLC that we are owed, with the others for cover.
    world.mine(2);
    assert!(world.is_closed(id));
}

#[test]
fn no_grace_runs_into_the_blocks_that_a_claim_needs() {
    for (blocks, has_restarted) in [(2, false), (3, false), (5, false), (4, true)] {
        let mut world = World::new();
        let id = world.open();
        let htlc = world.htlc(Received, 1, 30_000, 20 + blocks);
        let commitment = world.carry(id, &[htlc]).unwrap();
        world.leap(20);
        world.wait(1000);
        if has_restarted {
            world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
        }
        world.save_preimages(id, [1]);
        if has_restarted {
            for replica in 0..4 {
                world.start(replica, Condition::Witnessed);
                world.machine(replica).reaches_chain = true;
                world.wait(1000);
            }
        } else if blocks > 2 {
            world.wait(500);
            assert!(!world.is_sealed_anywhere(id), "the node may be settling it");
            world.chain.mine();
        }
        world.wait(1000);
        world.chain.mine();
        assert!(world.is_closed(id), "with {blocks} blocks to live");
        world.assert_coins_add_up(commitment.to_holder_sat + 30_000);
    }
}

#[test]
fn blocks_that_a_lagging_node_catches_up_on_use_up_no_grace() {
    for (lag, blocks, restarts, two_are_down) in [
        (2, 15, false, false),
        (2, 15, true, false),
        (4, 15, false, true),
        (1, 5, false, false),
        (2, 5, false, false),
        (3, 4, false, false),
        (0, 5, true, false),
    ] {
        let mut world = World::new();
        let id = world.open();
        (3..5).filter(|_| two_are_down).for_each(|replica| world.kill(replica));
        world.wait(15_000);
        world.machine(2).node.own_chain = Some(world.chain.clone());
        world.mine(lag);
        add(&mut world, id, Received, 1, blocks);
        world.wait(500);
        if restarts {
            world.start(2, Condition::Witnessed);
            world.wait(2000);
        }
        world.machine(2).node.own_chain = None;
        world.wait(4000);
        assert!(!world.is_sealed_anywhere(id), "{lag} blocks behind, with {blocks} to live");
        world.mine(2);
        assert!(world.is_sealed_anywhere(id));
    }
}

#[test]
fn a_replica_that_cannot_rejoin_raises_no_alarm_for_an_htlc_that_the_others_saw_end() {
    let mut world = World::new();
    let id = world.open();
    add(&mut world, id, Offered, 1, 10);
    world.kill(0);
    (0..2).for_each(|_| drop(world.carry(id, &[]).unwrap()));
    world.drops = |message| matches!(message.body, Body::Answer(Answer::Changes(_) | Answer::Page(_)));
    world.start(0, Condition::Unproven);
    world.mine(20);
    world.wait(60_000);
    assert!(!world.is_sealed_anywhere(id) && !world.has_alarm(CANNOT_FREEZE));
}

#[test]
fn an_htlc_that_arrives_with_no_time_to_spare_keeps_its_grace() {
    for blocks in 1..8 {
        let mut world = World::new();
        let id = world.open();
        world.wait(10_000);
        add(&mut world, id, Received, 1, blocks);
        world.wait(1000);
        world.chain.mine();
        world.wait(1000);
        assert!(!world.is_sealed_anywhere(id), "with {blocks} blocks to live");
    }
}

/// A zone is down, and two of the other three nodes catch up just after an HTLC has come.
fn is_closed_by_a_catch_up(lag: u32, blocks_to_live: u32) -> bool {
    let mut world = World::new();
    let id = world.open();
    (3..5).for_each(|replica| world.kill(replica));
    world.wait(15_000);
    for replica in 0..2 {
        world.machine(replica).node.own_chain = Some(world.chain.clone());
    }
    world.mine(lag);
    add(&mut world, id, Received, 1, blocks_to_live);
    world.wait(500);
    (0..2).for_each(|replica| world.machine(replica).node.own_chain = None);
    world.wait(4000);
    world.is_sealed_anywhere(id)
}

#[test]
fn a_catch_up_ends_the_grace_only_of_an_htlc_that_is_due_and_if_most_nodes_lagged_four_blocks() {
    for (lag, blocks_to_live) in [(3, 17), (5, 19)] {
        assert!(!is_closed_by_a_catch_up(lag, blocks_to_live), "{lag}, {blocks_to_live}");
    }
}

pub fn fill_disk(world: &mut World, index: u8) {
    let (replica, ..) = world.machine(index).running.as_mut().unwrap();
    replica.set_disk(DiskStatus { is_full: true, ..DiskStatus::default() }, &Gaps::default());
    world.wait(1000);
}

pub fn leave_only_the_last_node(world: &mut World) {
    (0..4).for_each(|index| world.machine(index).reaches_chain = false);
    world.wait(10_000);
}

#[test]
fn a_full_replica_with_the_only_bitcoin_node_closes_for_an_htlc_that_it_has_missed() {
    for (misses_opening, comes_in_outage) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new();
        let known = world.open();
        fill_disk(&mut world, 4);
        let id = if misses_opening { world.open() } else { known };
        if comes_in_outage {
            leave_only_the_last_node(&mut world);
        }
        let commitment = add(&mut world, id, Received, 1, 40);
        leave_only_the_last_node(&mut world);
        // Its own record changes, and still lacks the HTLC.
        world.revoke_previous(id);
        world.mine(39);
        assert!(world.is_closed(id));
        world.assert_coins_add_up(commitment.to_holder_sat + 30_000);
    }
}

#[test]
fn a_full_replica_with_the_only_bitcoin_node_stores_nothing_and_closes_for_no_htlc_that_has_ended() {
    let mut world = World::new();
    let id = world.open();
    fill_disk(&mut world, 4);
    add(&mut world, id, Offered, 1, 20);
    leave_only_the_last_node(&mut world);
    let stored = &world.machine(4).disk.image.channels[&id];
    assert_eq!(stored.states().flat_map(|state| state.live_htlcs()).count(), 0);
    for _ in 0..2 {
        world.update(id, 0, 0);
        world.revoke_previous(id);
    }
    world.mine(39);
    assert!(!world.is_sealed_anywhere(id));
}

#[test]
fn a_full_replica_with_the_only_bitcoin_node_publishes_a_close_that_it_stood_aside_from() {
    let mut world = World::new();
    let id = world.open();
    fill_disk(&mut world, 4);
    world.update(id, 0, 0);
    leave_only_the_last_node(&mut world);
    world.close(&[id], 6);
    world.wait(2000);
    world.mine(6);
    assert!(world.is_closed(id));
    world.assert_nothing_wrong_was_sent();
}

/// The replica whose turn comes first has no Bitcoin node, so the next one waits a turn before it freezes.
fn is_closed_after_an_update_during_that_turn(keeps_htlc: bool) -> bool {
    let mut world = World::new();
    let (id, expiry) = (world.open(), world.height() + 10);
    let overdue = [crate::budgets::htlc(Offered, 0, 500_000, expiry)];
    world.update_with(id, 0, 0, crate::budgets::holding(1_000_000, &overdue));
    world.machine(crate::cheats::in_turn(id)[0]).reaches_chain = false;
    world.mine(11);
    world.wait(15_000);
    world.chain.mine();
    let has_decided = |world: &World| world.machines.iter().any(|machine| machine.freezes > 0);
    while !has_decided(&world) {
        world.step();
    }
    world.update_with(id, 0, 0, crate::budgets::holding(1_000_000, &overdue[..keeps_htlc.into()]));
    world.wait(5_000);
    world.is_sealed_anywhere(id)
}

#[test]
fn a_freeze_is_dropped_if_its_htlc_is_gone_by_its_turn() {
    assert_eq!([true, false].map(is_closed_after_an_update_during_that_turn), [true, false]);
}
