//! Seeded runs of random faults and orders. `World` judges each decision, and this judges where the pool ends up.

use quorumwatch_pool::{Freshness, Host, Move, Pin, Place, Reason, Work};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{Ailment, REPAIR_AFTER, World, host};

#[test]
fn any_history_ends_repaired_drained_even_and_at_rest() {
    play_histories(disturb);
}

#[test]
fn so_does_one_in_which_placers_restart_and_successors_cannot_start() {
    play_histories(|world, random| {
        match random.random_range(0..4) {
            0 => world.restart_placer(),
            1 => _ = world.broken.entry(host(random.random_range(0..15))).or_default(),
            _ => {}
        }
        disturb(world, random);
    });
}

#[test]
fn so_does_one_with_replicas_that_hang_fill_up_or_cannot_start() {
    play_histories(|world, random| {
        let some = host(random.random_range(0..world.layout.hosts.len()));
        let cell = format!("cell{}", random.random_range(0..world.layout.cells.len()));
        let ailments = [Ailment::Full, Ailment::Failed, Ailment::Hung, Ailment::Stuck];
        match random.random_range(0..10) {
            0 => world.restart_placer(),
            1 => _ = world.broken.entry(some).or_default(),
            2 => _ = world.cramped.insert(some),
            3 => world.copy_takes = random.random_range(0..2 * REPAIR_AFTER),
            4 => {
                let held = world.cells.values_mut().flatten().filter(|replica| replica.place.host == some);
                held.for_each(|replica| replica.ailment = Some(Ailment::Hung));
                world.mute.insert(some);
            }
            5..8 => {
                world.replica(&cell, random.random_range(0..5)).ailment =
                    Some(ailments[random.random_range(0..4)])
            }
            _ => {}
        }
        disturb(world, random);
    });
}

fn play_histories(disturb: impl Fn(&mut World, &mut ChaCha8Rng)) {
    let seeds = std::env::var("QUORUMWATCH_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(random.random_range(5..=15), random.random_range(1..=8));
        for _ in 0..12 {
            disturb(&mut world, random);
            world.run([1, 2, 7, REPAIR_AFTER + 2][random.random_range(0..4)]);
        }
        calm_down(&mut world);
        judge_rest(&mut world);
    }
}

fn disturb(world: &mut World, random: &mut ChaCha8Rng) {
    let some = world.layout.hosts[random.random_range(0..world.layout.hosts.len())].clone();
    let cell = world.layout.cells[random.random_range(0..world.layout.cells.len())].name.clone();
    let zone =
        Vec::from_iter(world.layout.hosts.iter().filter(|at| at.zone == some.zone).map(|at| at.name.clone()));
    let slot = random.random_range(0..5);
    match random.random_range(0..15) {
        0..3 => _ = world.down.insert(some.name),
        3 => world.down.extend(zone),
        4 => world.down.retain(|host| !zone.contains(host)),
        5 => _ = world.mute.pop_first().is_some() || world.mute.insert(some.name),
        6 | 7 => world.add_host(),
        8 => _ = world.etcd.orders.draining.insert(some.name),
        9 => world.etcd.orders.pins = vec![Pin { cell, slot, host: some.name }],
        10 => world.etcd.orders.paused ^= true,
        11 => {
            world.has_control = false;
            world.run(random.random_range(5..2 * REPAIR_AFTER));
            world.has_control = true;
        }
        12 => {
            world.cells.values_mut().flatten().for_each(|replica| replica.freshness = Freshness::LacksSibling)
        }
        13 => world.renew(),
        _ => scramble_map(world, random),
    }
}

fn scramble_map(world: &mut World, random: &mut ChaCha8Rng) {
    for mapped in world.etcd.map.cells.values_mut() {
        let mut anywhere = || Place {
            host: host(random.random_range(0..20)),
            generation: [0, 1, 2, 900, u64::MAX][random.random_range(0..5)],
        };
        mapped.slots = std::array::from_fn(|_| anywhere());
        let (from, to, slot) = (anywhere().host, anywhere(), random.random_range(0..7));
        let reason =
            [Reason::Repair, Reason::Drain, Reason::Order, Reason::Spread][random.random_range(0..4)];
        let moving = Work::Move(Move { slot, from, to, reason });
        mapped.work = Some(if random.random_bool(0.8) { moving } else { Work::Restart { slot } });
        mapped.drops_old_stores = true;
    }
}

/// Brings back just enough hosts for every zone to be up and every cell to have a majority. The rest stay dead.
fn calm_down(world: &mut World) {
    (world.etcd.orders.paused, world.etcd.orders.pins) = (false, Vec::new());
    world.mute.clear();
    world.broken.clear();
    world.cramped.clear();
    world.copy_takes = 0;
    world.cells.values_mut().flatten().for_each(|replica| replica.ailment = None);
    world.run(5);
    let is_stuck = |world: &World| {
        let is_up =
            |zone| world.layout.hosts.iter().any(|at| at.zone == zone && !world.down.contains(&at.name));
        !world.layout.zones().into_iter().cloned().all(is_up)
            || world.cells.keys().any(|cell| world.ready(cell).len() < 3)
    };
    while is_stuck(world) && world.down.pop_first().is_some() {}
    world.run(3 * REPAIR_AFTER + 5);
    world.renew();
    world.run(6 * REPAIR_AFTER);
}

fn judge_rest(world: &mut World) {
    let is_open =
        |at: &&Host| !world.down.contains(&at.name) && !world.etcd.orders.draining.contains(&at.name);
    let all_ready = world.cells.keys().all(|cell| world.ready(cell).len() == 5);
    for zone in world.layout.zones() {
        let (open, closed): (Vec<_>, Vec<_>) =
            world.layout.hosts.iter().filter(|at| at.zone == *zone).partition(is_open);
        for (cell, replicas) in &world.cells {
            let holds = |at: &&Host| replicas.iter().any(|replica| replica.place.host == at.name);
            let may_leave = |at: &&Host| world.down.contains(&at.name) || world.ready(cell).len() == 5;
            let stranded = closed.iter().copied().filter(holds).find(may_leave);
            assert!(
                stranded.is_none() || open.iter().all(holds),
                "{cell} has room, and is left on {stranded:?}"
            );
        }
        let loads = Vec::from_iter(open.iter().map(|at| world.load(&at.name)));
        let spread = loads.iter().max().unwrap_or(&0) - loads.iter().min().unwrap_or(&0);
        assert!(spread <= 1 || !all_ready, "zone {zone} is left at {loads:?}");
    }
    let moves = world.moves.len();
    world.run(10);
    assert_eq!(world.moves[moves..], []);
}
