//! What is unknown passes for nothing, and work that cannot go on holds up no other.

use std::time::Duration;

use quorumwatch_pool::{Freshness, HostState, Wait, Work, placer::Placer, standbys};

use crate::world::{Ailment, REPAIR_AFTER, World, host, name};

const LONG: u64 = 10 * REPAIR_AFTER;

fn outdate(world: &mut World, freshness: Freshness) {
    world.cells.values_mut().flatten().for_each(|replica| replica.freshness = freshness);
}

fn current(world: &World) -> usize {
    world.cells.values().flatten().filter(|replica| replica.freshness == Freshness::Current).count()
}

#[test]
fn a_new_placer_calls_no_host_silent_that_it_has_yet_to_hear() {
    let mut world = World::new(5, 1);
    world.restart_placer();
    for _ in 0..10 {
        world.run(1);
        assert!(world.overview().settled);
    }
}

#[test]
fn a_pool_has_not_settled_between_the_first_election_and_the_first_map() {
    let mut world = World::new(5, 1);
    world.etcd.map = Default::default();
    assert!(world.overview().placer.is_some() && !world.overview().settled);
}

#[test]
fn a_new_cell_avoids_a_dead_host_before_its_repair_and_after_a_placers_restart() {
    let mut world = World::new(10, 1);
    let idle = (0..10).map(host).find(|host| world.load(host) == 0).unwrap();
    world.down.insert(idle.clone());
    for wait in [10, LONG] {
        world.run(wait);
        world.restart_placer();
        world.run(10);
        assert!(!standbys::first_hosts(&world.layout, Some(&world.overview())).unwrap().contains(&idle));
    }
    assert_eq!(world.etcd.map.hosts[&idle], HostState::Lost);
}

#[test]
fn a_drain_whose_successor_cannot_start_never_passes_for_done() {
    let mut world = World::new(6, 1);
    world.broken.entry(host(5)).or_default();
    for draining in [0, 1] {
        world.etcd.orders.draining = [host(draining)].into();
        for turn in 0..LONG {
            if turn == 20 {
                world.restart_placer();
            }
            world.run(1);
            assert!(!world.overview().settled);
        }
    }
    assert_eq!(world.overview().cells[0].waits, Some(Wait::Leftover));
}

#[test]
fn a_repair_that_does_not_begin_gives_way_to_another_slot_and_another_standby() {
    let mut world = World::new(8, 1);
    world.broken.entry(host(5)).or_default();
    world.down.extend([host(0), host(2)]);
    world.run(LONG);
    assert_eq!([0, 2].map(|index| world.load(&host(index))), [1, 0]);
    world.renew();
    world.run(LONG);
    assert_eq!(world.ready(&name("cell0")).len(), 5);
}

#[test]
fn two_replicas_that_cannot_start_are_drained() {
    let mut world = World::new(8, 1);
    for slot in [0, 2] {
        world.replica("cell0", slot).ailment = Some(Ailment::Failed);
        world.etcd.orders.draining.insert(host(slot));
    }
    world.run(LONG);
    assert_eq!(world.ready(&name("cell0")).len(), 5);
}

#[test]
fn a_restart_that_cannot_happen_yields_to_a_pause_and_to_a_drain() {
    let mut world = World::new(6, 1);
    world.broken.entry(host(0)).or_default();
    outdate(&mut world, Freshness::LacksSibling);
    world.run(10);
    world.etcd.orders.paused = true;
    world.run(1);
    assert_eq!(world.etcd.map.cells[&name("cell0")].work, None);
    world.etcd.orders.paused = false;
    world.run(10);
    world.etcd.orders.draining.insert(host(0));
    world.run(LONG);
    assert_eq!((world.load(&host(0)), current(&world)), (0, 5));
}

#[test]
fn an_upgrade_mends_a_full_cell_one_replica_at_a_time() {
    let mut world = World::new(5, 1);
    world.cells.values_mut().flatten().for_each(|replica| replica.ailment = Some(Ailment::Full));
    outdate(&mut world, Freshness::Outdated);
    world.is_upgrading = true;
    for _ in 0..LONG {
        world.run(1);
        assert!(world.cells.values().flatten().filter(|replica| replica.ready_at > world.now).count() <= 1);
    }
    assert_eq!(world.ready(&name("cell0")).len(), 5);
}

#[test]
fn at_most_one_restart_follows_the_end_of_an_upgrade() {
    for seconds in 1..12 {
        let mut world = World::new(5, 1);
        outdate(&mut world, Freshness::Outdated);
        world.is_upgrading = true;
        world.run(seconds);
        world.is_upgrading = false;
        let before = current(&world);
        world.run(LONG);
        assert!(current(&world) <= before + 1);
    }
}

#[test]
fn a_restart_that_cannot_happen_holds_up_no_other() {
    for freshness in [Freshness::Outdated, Freshness::LacksSibling] {
        let mut world = World::new(5, 1);
        world.broken.entry(host(0)).or_default();
        outdate(&mut world, freshness);
        world.is_upgrading = true;
        world.run(LONG);
        assert_eq!(current(&world), 4);
    }
}

fn outdated_with_a_full_successor() -> World {
    let mut world = World::new(6, 1);
    world.etcd.orders.draining.insert(host(0));
    world.run(3);
    assert_eq!(world.load(&host(5)), 1);
    world.replica("cell0", 0).ailment = Some(Ailment::Full);
    world.run(LONG);
    assert!(world.overview().cells[0].moving.is_some());
    outdate(&mut world, Freshness::Outdated);
    world
}

#[test]
fn an_upgrade_interrupts_a_successors_copying_only_if_its_disk_is_full() {
    for is_full in [false, true] {
        let (mut world, mut placer, cell) =
            (outdated_with_a_full_successor(), Placer::default(), name("cell0"));
        world.replica("cell0", 0).ready_at = u64::MAX;
        world.run(1);
        let successor = world.etcd.reports.get_mut(&host(5)).unwrap().replicas.get_mut(&cell).unwrap();
        successor.says.as_mut().unwrap().is_full = is_full;
        world.etcd.upgrades = world.overview().next_upgrades();
        for now in 0..3 {
            world.etcd.reports.values_mut().for_each(|report| report.beat += 1);
            let map = placer.decide(Duration::from_secs(now), &world.layout, &world.etcd);
            assert!(now < 2 || (map.cells[&cell].work == Some(Work::Restart { slot: 0 })) == is_full);
        }
    }
}

#[test]
fn an_upgrade_mends_a_successor_that_is_never_ready() {
    let mut world = outdated_with_a_full_successor();
    world.is_upgrading = true;
    world.run(LONG);
    assert!(current(&world) == 5 && world.overview().settled);
}

#[test]
fn two_replicas_that_run_and_cannot_vote_are_drained() {
    for ailment in [Ailment::Hung, Ailment::Stuck] {
        let mut world = World::new(8, 1);
        for slot in [0, 2] {
            world.replica("cell0", slot).ailment = Some(ailment);
            world.etcd.orders.draining.insert(host(slot));
        }
        world.run(LONG);
        assert_eq!(world.ready(&name("cell0")).len(), 5);
    }
}

#[test]
fn a_store_that_is_never_rebuilt_makes_way_for_another_slots_repair() {
    let mut world = World::new(8, 1);
    world.copy_takes = 5;
    world.replica("cell0", 0).ailment = Some(Ailment::Stuck);
    world.down.insert(host(2));
    world.run(LONG);
    assert_eq!(world.ready(&name("cell0")).len(), 5);
}

#[test]
fn a_move_lasts_as_long_as_its_successor_copies() {
    let mut world = World::new(6, 1);
    world.copy_takes = LONG;
    world.etcd.orders.draining.insert(host(0));
    world.run(LONG + 10);
    assert_eq!((world.load(&host(0)), world.moves.len()), (0, 1));
}

#[test]
fn a_standby_with_no_room_gives_way_at_once() {
    let mut world = World::new(6, 1);
    world.cramped.insert(host(5));
    world.etcd.orders.draining.insert(host(0));
    world.run(5);
    assert!(world.overview().cells[0].waits.is_some() && world.load(&host(0)) == 1);
}

#[test]
fn spreading_leaves_a_host_that_has_just_fallen_silent_its_whole_wait() {
    for ahead in 1..8 {
        let mut world = World::new(5, 4);
        world.add_host();
        world.run(ahead);
        world.down.insert(host(0));
        let held = world.load(&host(0));
        world.run(REPAIR_AFTER - 2);
        assert_eq!(world.load(&host(0)), held);
    }
}
