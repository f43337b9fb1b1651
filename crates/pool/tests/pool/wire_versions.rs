//! The placer decides once that a cell changes its wire version, and that neither waits for a move nor bars one.

use quorumwatch_pool::Freshness;

use crate::world::{Ailment, REPAIR_AFTER, World, host, name};

const LONG: u64 = 10 * REPAIR_AFTER;

fn current(world: &World) -> usize {
    world.cells.values().flatten().filter(|replica| replica.freshness == Freshness::Current).count()
}

fn upgrading(hosts: usize) -> World {
    let mut world = World::new(hosts, 1);
    world.install_new_wire();
    world.is_upgrading = true;
    world
}

fn run_until_decided(world: &mut World) {
    let is_decided = (0..LONG).any(|_| {
        world.run(1);
        world.overview().cells.iter().any(|cell| cell.is_on_this_wire)
    });
    assert!(is_decided);
}

#[test]
fn a_new_wire_version_restarts_whole_cells_one_at_a_time() {
    let mut world = World::new(5, 3);
    world.install_new_wire();
    world.run(LONG);
    assert_eq!(current(&world), 0);
    world.is_upgrading = true;
    for _ in 0..LONG {
        world.run(1);
        assert_eq!(current(&world) % 5, 0);
        assert!(world.cells.keys().filter(|cell| world.ready(cell).len() < 5).count() <= 1);
    }
    assert!(current(&world) == 15 && world.overview().settled);
}

#[test]
fn no_replica_leaves_its_wire_version_while_one_would_not_start() {
    let mut world = World::new(5, 1);
    world.install_new_wire();
    world.broken.insert(host(3), Default::default());
    world.is_upgrading = true;
    world.run(LONG);
    assert_eq!(current(&world), 0);
}

#[test]
fn a_cell_that_has_begun_to_change_its_wire_version_finishes_without_the_command() {
    let mut world = World::new(5, 2);
    world.install_new_wire();
    world.is_upgrading = true;
    run_until_decided(&mut world);
    world.stop_upgrading();
    world.mute.insert(host(0));
    world.run(5);
    assert_eq!(current(&world), 4);
    world.mute.clear();
    world.run(LONG);
    assert_eq!(current(&world), 5);
}

#[test]
fn a_dead_host_does_not_keep_its_cell_on_the_old_wire_version() {
    let mut world = World::new(5, 1);
    world.install_new_wire();
    world.down.insert(host(0));
    world.is_upgrading = true;
    world.run(LONG);
    assert_eq!(current(&world), 4);
}

#[test]
fn a_check_from_before_the_order_decides_nothing_and_a_stopped_upgrade_never_happens() {
    let mut world = upgrading(5);
    world.slow_to_check.insert(host(3));
    world.run(LONG);
    assert_eq!(world.overview().cells[0].wire_awaits, [host(3)]);
    world.stop_upgrading();
    world.slow_to_check.clear();
    world.run(LONG);
    assert_eq!(current(&world), 0);
}

#[test]
fn a_pause_during_the_checks_keeps_the_wire_version() {
    let mut world = upgrading(5);
    world.run(1);
    world.etcd.orders.paused = true;
    world.run(LONG);
    assert_eq!(current(&world), 0);
}

#[test]
fn a_replica_that_serves_with_no_agent_bars_the_change() {
    let mut world = World::new(5, 1);
    world.install_new_wire();
    world.mute.insert(host(0));
    world.run(5);
    world.is_upgrading = true;
    world.run(LONG);
    assert_eq!((current(&world), &world.overview().cells[0].wire_awaits[..]), (0, &[host(0)][..]));
}

#[test]
fn two_replicas_that_answer_are_too_few() {
    let mut world = upgrading(5);
    (0..3).for_each(|slot| world.replica("cell0", slot).ailment = Some(Ailment::Failed));
    world.run(LONG);
    assert_eq!(current(&world), 0);
}

#[test]
fn two_crashes_do_not_change_a_cells_wire_version() {
    let mut world = World::new(5, 1);
    world.install_new_wire();
    (0..2).for_each(|slot| world.replica("cell0", slot).freshness = Freshness::Current);
    world.run(LONG);
    assert_eq!(current(&world), 2);
}

#[test]
fn a_failed_replica_bars_neither_the_change_nor_its_drain_nor_a_later_repair() {
    for fails_first in [true, false] {
        let mut world = upgrading(8);
        if !fails_first {
            run_until_decided(&mut world);
        }
        world.replica("cell0", 0).ailment = Some(Ailment::Failed);
        world.etcd.orders.draining.insert(host(0));
        world.run(LONG);
        world.down.insert(host(2));
        world.run(LONG);
        assert_eq!((current(&world), world.ready(&name("cell0")).len()), (5, 5));
    }
}

#[test]
fn a_replica_that_missed_the_change_follows_although_etcd_has_lost_the_map() {
    let mut world = upgrading(5);
    run_until_decided(&mut world);
    world.stop_upgrading();
    world.mute.insert(host(0));
    world.run(10);
    world.etcd.map = Default::default();
    world.mute.clear();
    world.run(LONG);
    assert_eq!(current(&world), 5);
}

#[test]
fn a_pool_has_not_settled_while_a_replaced_replica_runs() {
    let (mut world, cell) = (World::new(6, 1), name("cell0"));
    let old = world.etcd.reports[&host(0)].replicas[&cell].clone();
    world.etcd.orders.draining.insert(host(0));
    world.run(LONG);
    world.etcd.reports.get_mut(&host(0)).unwrap().replicas.insert(cell, old);
    assert!(world.overview().settled && world.overview().cells[0].replaced_on == [host(0)]);
    world.etcd.orders.draining.clear();
    assert!(!world.overview().settled);
}
