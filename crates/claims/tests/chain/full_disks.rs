//! Replica 4 has a full disk, and the only Bitcoin node that works.

use channel::Direction::{Offered, Received};
use quorum::{Condition, Event, Trust};

use crate::expiries::{fill_disk, leave_only_the_last_node};
use crate::world::{World, without_anchors};

#[test]
fn a_cheats_htlcs_are_punished_although_their_history_was_missed() {
    // The last has more history than one answer holds.
    for (misses_opening, earlier_updates) in [(false, 0), (true, 0), (false, 45)] {
        let mut world = World::new();
        let known = world.open();
        fill_disk(&mut world, 4);
        let id = if misses_opening { world.open() } else { known };
        for update in 0..earlier_updates {
            let payments = update * 400..(update + 1) * 400;
            let htlcs = Vec::from_iter(payments.map(|payment| world.htlc(Offered, payment, 5000, 500)));
            world.carry(id, &htlcs).unwrap();
        }
        for htlcs in [6, 0, 0, 0] {
            world.update(id, htlcs, 500);
        }
        leave_only_the_last_node(&mut world);
        let rows = world.machine(4).disk.history.len();
        let cheat = world.publish(id, u64::from(earlier_updates) + 1).tx;
        world.mine(4);
        assert!(world.is_punished(&cheat));
        world.assert_coins_add_up(without_anchors(&cheat));
        assert_eq!(world.machine(4).disk.history.len(), rows, "the reserve takes no history");
    }
}

#[test]
fn an_htlc_that_came_after_its_preimage_closes_only_once_the_node_says_that_it_is_owed() {
    for is_owed in [false, true] {
        let mut world = World::new();
        let [paid, id] = [world.open(), world.open()];
        world.carry(paid, &[world.htlc(Received, 0, 30_000, 500)]).unwrap();
        world.save_preimages(paid, [0]);
        fill_disk(&mut world, 4);
        world.carry(id, &[world.htlc(Received, 0, 1_000_000, 35)]).unwrap();
        leave_only_the_last_node(&mut world);
        world.mine(22);
        assert!(!world.is_sealed_anywhere(id));
        if is_owed {
            world.save_preimages(id, [0]);
        }
        world.mine(6);
        assert_eq!(world.is_closed(id), is_owed);
    }
}

#[test]
fn the_node_is_told_of_an_htlc_that_has_timed_out() {
    for is_full in [false, true] {
        let mut world = World::new();
        let id = world.open();
        if is_full {
            fill_disk(&mut world, 4);
        }
        world.carry(id, &[world.htlc(Offered, 0, 1_000_000, 20)]).unwrap();
        leave_only_the_last_node(&mut world);
        world.mine(45);
        assert!(world.is_closed(id));
        assert!(world.events.iter().any(|event| matches!(event, Event::HtlcFailed { .. })));
    }
}

#[test]
fn the_node_is_told_that_the_peer_has_closed_a_channel_whose_opening_was_missed() {
    for is_full in [false, true] {
        let mut world = World::new();
        if is_full {
            fill_disk(&mut world, 4);
        }
        let id = world.open();
        world.update(id, 0, 0);
        leave_only_the_last_node(&mut world);
        world.publish(id, 1);
        world.mine(8);
        assert!(world.events.iter().any(|event| matches!(event, Event::FundingSpent { .. })));
    }
}

#[test]
fn the_stored_record_hides_no_htlc_that_was_missed() {
    let mut world = World::new();
    let id = world.open();
    fill_disk(&mut world, 4);
    world.carry(id, &[world.htlc(Received, 0, 1_000_000, 30)]).unwrap();
    world.save_preimages(id, [0]);
    leave_only_the_last_node(&mut world);
    // Its own record reaches the watcher last. The peers have nothing new to list, so no look brings the view back.
    let stored = world.machine(4).disk.image.channels[&id].clone();
    world.machine(4).running.as_mut().unwrap().1.changed(stored);
    world.mine(16);
    assert!(world.is_closed(id));
}

/// A peer cheats, an HTLC falls due and a close is ordered, each after updates that replica 4 has missed.
fn stands_in_after(failure: fn(&mut World)) {
    let mut world = World::new();
    world.set_fees(20, 1);
    let [cheated, owed, ordered] = [world.open(), world.open(), world.open()];
    fill_disk(&mut world, 4);
    [3, 1, 2].into_iter().for_each(|htlcs| world.update(cheated, htlcs, 500));
    let commitment = world.carry(owed, &[world.htlc(Received, 0, 1_000_000, 22)]).unwrap();
    world.save_preimages(owed, [0]);
    world.update(ordered, 0, 0);
    failure(&mut world);
    world.wait(2000);
    world.close(&[ordered], 6);
    let cheat = world.publish(cheated, 1).tx;
    let mine = |world: &mut World, blocks| {
        for _ in 0..blocks {
            world.wait(2000);
            world.mine(1);
        }
    };
    mine(&mut world, 4);
    assert!(world.is_punished(&cheat));
    mine(&mut world, 2);
    assert!(world.is_closed(ordered));
    mine(&mut world, 4);
    assert!(world.is_closed(owed));
    (0..4).for_each(|replica| world.machine(replica).is_read_only = false);
    world.assert_coins_add_up(
        without_anchors(&cheat) + commitment.to_holder_sat + 1_000_000 + world.balances(&[ordered]),
    );
}

#[test]
fn a_full_replica_stands_in_for_peers_that_follow_the_chain_and_cannot_broadcast() {
    stands_in_after(|world| (0..4).for_each(|replica| world.machine(replica).is_read_only = true));
}

#[test]
fn a_full_replica_stands_in_although_it_cannot_rejoin() {
    stands_in_after(|world| {
        world.start(4, Condition::Unproven);
        fill_disk(world, 4);
        leave_only_the_last_node(world);
        assert_ne!(world.full_status(4).trust, Trust::Trusted);
    });
}
