//! One scene for each of the placer's rules.

use quorumwatch_pool::{Freshness, Pin, Place, Reason, Wait};

use crate::world::{KEEP_OLD_STORES, REPAIR_AFTER, World, host, name};

const LONG: u64 = 10 * REPAIR_AFTER;

fn waits(world: &World) -> Vec<Wait> {
    world.overview().cells.iter().filter_map(|cell| cell.waits).collect()
}

fn loads(world: &World) -> Vec<usize> {
    world.layout.hosts.iter().map(|host| world.load(&host.name)).collect()
}

#[test]
fn a_new_pool_is_even_and_gives_each_seed_to_eight_hosts() {
    let mut world = World::new(15, 12);
    world.run(LONG);
    assert_eq!((loads(&world), world.moves.len()), (vec![4; 15], 0));
    assert!(world.layout.cells.iter().all(|cell| cell.hosts.len() == 8));
    assert!(world.overview().settled);
}

#[test]
fn a_dead_host_is_made_good_after_the_wait_and_its_standbys_are_then_used() {
    let mut world = World::new(15, 12);
    world.down.insert(host(3));
    world.run(REPAIR_AFTER - 1);
    assert_eq!(world.moves, []);
    world.run(10);
    assert_eq!(
        (world.load(&host(3)), world.moves.iter().filter(|m| m.reason == Reason::Repair).count()),
        (0, 4)
    );
    let lacking =
        |world: &World| world.overview().cells.iter().filter(|cell| !cell.lacks_standby.is_empty()).count();
    assert_eq!(
        lacking(&world),
        world.layout.cells.iter().filter(|cell| cell.hosts.contains(&host(3))).count()
    );
    world.renew();
    world.run(LONG);
    assert_eq!(lacking(&world), 0);
}

#[test]
fn a_replica_whose_agent_is_dead_stays() {
    let mut world = World::new(10, 2);
    world.mute.insert(host(0));
    world.run(LONG);
    world.etcd.orders.draining.insert(host(0));
    world.run(LONG);
    assert_eq!((world.moves.len(), waits(&world)), (0, vec![Wait::HostSilent]));
}

#[test]
fn two_dead_slots_of_a_cell_are_repaired_in_turn_and_three_are_left_to_the_operator() {
    let mut world = World::new(10, 1);
    world.down.extend([0, 2, 4].map(host));
    world.run(LONG);
    assert_eq!((world.moves.len(), waits(&world)), (0, vec![Wait::TooFewReady]));
    world.down.remove(&host(4));
    world.run(20);
    assert_eq!((world.moves.len(), world.ready(&name("cell0")).len()), (2, 5));
}

#[test]
fn three_hosts_that_fall_silent_together_are_awaited_no_longer() {
    let mut world = World::new(15, 3);
    world.down.extend([0, 5, 10].map(host));
    world.run(REPAIR_AFTER - 1);
    assert_eq!(world.moves, []);
    world.run(5);
    world.renew();
    world.run(20);
    assert!(world.overview().settled);
}

#[test]
fn a_short_wait_is_kept_too() {
    let mut world = World::new(6, 1);
    world.layout.repair_after_s = 3.0;
    // With no repair, which the world would judge by the usual wait.
    world.down.insert(host(2));
    world.run(2);
    assert_eq!(waits(&world), []);
    world.run(1);
    assert_eq!(waits(&world), [Wait::NoRoom]);
}

#[test]
fn growing_from_five_hosts_to_fifteen_moves_at_most_a_tenth_more_than_it_must() {
    let mut world = World::new(5, 12);
    (0..10).for_each(|_| world.add_host());
    world.run(LONG);
    assert_eq!(loads(&world), [4; 15]);
    assert!((40..=44).contains(&world.moves.len()));
}

#[test]
fn a_host_takes_one_store_at_a_time_unless_for_a_repair() {
    let mut world = World::new(5, 6);
    world.add_host();
    world.run(2);
    assert_eq!(world.moves.len(), 1);
}

#[test]
fn a_drained_host_is_emptied_and_filled_again_only_when_that_is_cancelled() {
    let mut world = World::new(10, 6);
    world.etcd.orders.draining.insert(host(4));
    assert!(!world.overview().settled);
    world.run(LONG);
    assert_eq!(world.load(&host(4)), 0);
    world.etcd.orders.draining.clear();
    world.run(LONG);
    assert_eq!(loads(&world), [3; 10]);
}

#[test]
fn nothing_moves_while_a_zone_is_down_however_small() {
    for zone in [&[4][..], &[2, 3]] {
        let mut world = World::new(6, 2);
        world.mute.extend(zone.iter().copied().map(host));
        world.run(10);
        world.etcd.orders.draining.insert(host(0));
        world.down.insert(host(1));
        world.run(LONG);
        assert_eq!((world.moves.len(), waits(&world)), (0, vec![Wait::ZoneDown; 2]));
    }
}

#[test]
fn the_hosts_of_a_zone_that_returns_get_the_whole_wait() {
    let mut world = World::new(10, 2);
    world.down.extend([4, 9].map(host));
    world.run(LONG);
    world.down.remove(&host(9));
    world.run(REPAIR_AFTER - 2);
    assert_eq!(world.moves, []);
    world.run(10);
    assert_eq!(world.load(&host(4)), 0);
}

#[test]
fn with_no_room_a_repair_waits_for_a_host() {
    let mut world = World::new(10, 2);
    world.layout.hosts[9].max_replicas = 1.try_into().unwrap();
    world.down.insert(host(4));
    world.run(LONG);
    assert_eq!((world.moves.len(), waits(&world)), (0, vec![Wait::NoRoom]));
    (0..5).for_each(|_| world.add_host());
    world.run(10);
    assert_eq!(world.load(&host(14)), 1);
}

#[test]
fn the_wait_starts_again_when_the_control_plane_returns() {
    let mut world = World::new(10, 2);
    world.down.insert(host(0));
    world.run(REPAIR_AFTER - 5);
    world.has_control = false;
    world.run(LONG);
    world.has_control = true;
    world.run(REPAIR_AFTER - 1);
    assert_eq!(world.moves, []);
    world.run(10);
    assert_eq!(world.load(&host(0)), 0);
}

#[test]
fn old_stores_go_only_after_all_five_have_been_ready_without_a_break() {
    let mut world = World::new(5, 1);
    let drops = |world: &World| world.etcd.map.cells[&name("cell0")].drops_old_stores;
    world.run(KEEP_OLD_STORES - 10);
    world.replica("cell0", 2).ready_at = world.now + 2;
    world.run(KEEP_OLD_STORES);
    assert!(!drops(&world));
    world.run(3);
    assert!(drops(&world));
}

#[test]
fn a_paused_pool_repairs_nothing_until_it_goes_on() {
    let mut world = World::new(10, 2);
    world.etcd.orders.paused = true;
    world.down.insert(host(0));
    world.run(LONG);
    assert_eq!((world.moves.len(), waits(&world)), (0, vec![Wait::Paused]));
    world.etcd.orders.paused = false;
    world.run(10);
    assert!(world.overview().settled);
}

#[test]
fn a_replica_stays_where_the_operator_has_moved_it() {
    let mut world = World::new(10, 2);
    let pin = |cell| Pin { cell: name(cell), slot: 4, host: host(9) };
    world.etcd.orders.pins = vec![pin("cell0"), pin("cell1")];
    world.run(LONG);
    assert_eq!((world.load(&host(9)), world.moves.len()), (2, 1));
}

#[test]
fn no_drain_begins_beside_a_replica_that_is_down() {
    let mut world = World::new(10, 1);
    world.down.insert(host(2));
    world.run(REPAIR_AFTER / 2);
    world.etcd.orders.draining.insert(host(0));
    world.run(REPAIR_AFTER / 4);
    assert_eq!(world.moves, []);
    world.down.clear();
    world.run(LONG);
    assert_eq!(Vec::from_iter(world.moves.iter().map(|moving| moving.reason)), [Reason::Drain]);
}

#[test]
fn a_drain_that_cannot_go_on_gives_way_to_a_repair() {
    let mut world = World::new(10, 1);
    world.etcd.orders.draining.insert(host(0));
    world.run(1);
    world.down.insert(host(2));
    let reasons = |world: &World| Vec::from_iter(world.moves.iter().map(|moving| moving.reason));
    // Any later, and the drain would have ended for making no progress.
    world.run(REPAIR_AFTER);
    assert_eq!(reasons(&world), [Reason::Drain, Reason::Repair]);
    world.run(REPAIR_AFTER);
    assert_eq!(reasons(&world), [Reason::Drain, Reason::Repair, Reason::Drain]);
}

#[test]
fn a_new_sibling_restarts_replicas_by_itself_and_a_new_program_only_on_request() {
    let mut world = World::new(5, 2);
    for slot in 0..5 {
        world.replica("cell0", slot).freshness = Freshness::LacksSibling;
        world.replica("cell1", slot).freshness = Freshness::Outdated;
    }
    let left = |world: &World| {
        world.cells.values().flatten().filter(|at| at.freshness != Freshness::Current).count()
    };
    world.run(LONG);
    assert_eq!(left(&world), 5);
    world.is_upgrading = true;
    world.run(LONG);
    assert_eq!(left(&world), 0);
}

#[test]
fn an_old_or_empty_map_is_made_again_from_the_replicas_with_no_move() {
    let mut world = World::new(5, 6);
    let old = world.etcd.clone();
    (0..5).for_each(|_| world.add_host());
    world.run(LONG);
    let places = |world: &World| Vec::from_iter(world.etcd.map.cells.values().map(|cell| cell.slots.clone()));
    let (right, moves) = (places(&world), world.moves.len());
    for wrong in [old, Default::default()] {
        world.etcd = wrong;
        world.run(LONG);
        assert_eq!((places(&world), world.moves.len()), (right.clone(), moves));
    }
}

#[test]
fn a_zone_is_evened_out_through_a_third_host_where_the_seeds_allow_nothing_else() {
    let mut world = World::new(15, 3);
    world.replica("cell2", 4).place = Place { host: host(4), generation: 1 };
    for (cell, hosts) in world.layout.cells.iter_mut().zip([[4, 9], [9, 14], [4, 9]]) {
        cell.hosts.retain(|at| ![4, 9, 14].map(host).contains(at));
        cell.hosts.extend(hosts.map(host));
    }
    world.run(LONG);
    assert_eq!((loads(&world), world.moves.len()), (vec![1; 15], 2));
}

#[test]
fn one_renewal_is_enough_to_drain_both_of_a_cells_hosts_in_a_zone() {
    let mut world = World::new(10, 1);
    world.etcd.orders.draining.extend([2, 3].map(host));
    world.renew();
    world.run(LONG);
    assert!(world.overview().settled);
}
