//! Bitcoin nodes that answer, and are wrong.

use std::time::Duration;

use bitcoind::Unfit;
use channel::ChannelName;
use quorum::{Condition, DiskStatus, replicas};
use simchain::{Chain, NodeSettings};
use writer::Operation;

use crate::cheats::{in_turn, revoked};
use crate::rival;
use crate::world::World;

/// A chain that shares the world's blocks so far, and then has so many of its own.
fn fork(world: &World, blocks: u32) -> Chain {
    let mut chain = world.chain.clone();
    (0..blocks).for_each(|_| drop(chain.mine()));
    chain
}

/// Its node shows blocks on top of the world's that nobody has mined.
fn invent_blocks(world: &mut World, replica: u8, blocks: u32) {
    world.machine(replica).node.own_chain = Some(fork(world, blocks));
    world.machine(replica).node.invents_above = Some(world.height());
}

fn unready(world: &World) -> Vec<u8> {
    replicas().filter(|replica| !world.status(*replica).reachable).collect()
}

fn with_htlcs(world: &mut World, expiry: u32) -> ChannelName {
    let id = world.open();
    world.update(id, 4, expiry);
    id
}

#[test]
fn a_node_that_fails_its_check_is_not_ready_until_it_passes() {
    let mut world = World::new();
    world.machine(1).node.unfit = Some(Unfit::NoIndex);
    world.wait(1500);
    assert_eq!(unready(&world), [1]);
    assert!(world.has_alarm("the Bitcoin node is unfit: it has no index"));
    world.machine(1).node.unfit = None;
    world.wait(1500);
    assert_eq!((unready(&world), world.status(1).alarms), (Vec::new(), Vec::new()));
}

#[test]
fn a_wrong_clock_on_every_machine_holds_up_no_penalty_and_no_close() {
    let mut world = World::new();
    let (cheated, expiring) = (revoked(&mut world, 2), with_htlcs(&mut world, 6));
    world.machines.iter_mut().for_each(|machine| machine.node.unfit = Some(Unfit::Stuck { hours: 9 }));
    world.wait(5000);
    let cheat = world.publish(cheated, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat));
    world.mine(7);
    assert!(world.is_closed(expiring));
}

#[test]
fn nodes_that_are_wildly_ahead_close_nothing_and_blame_nobody() {
    for (wild, restarts) in [(&[2][..], false), (&[2], true), (&[0, 3], false)] {
        let mut world = World::new();
        let id = with_htlcs(&mut world, 100);
        for replica in wild {
            invent_blocks(&mut world, *replica, 1000);
        }
        if restarts {
            world.restart_all();
        }
        world.wait(30_000);
        assert!(!world.is_sealed_anywhere(id));
        assert_eq!(unready(&world), wild);
        assert!(world.has_alarm("1000 blocks ahead") && !world.has_alarm("cannot freeze"));
        assert_eq!(world.status(wild[0]).height, None);
    }
}

#[test]
fn a_node_on_another_chain_of_the_same_name_is_outvoted_and_freezes_nothing() {
    for own_blocks in [1, 3, 10] {
        let mut world = World::new();
        let id = revoked(&mut world, 0);
        let mut other = fork(&world, 0);
        other.submit_to_miner(world.theirs(id, 1).tx).unwrap();
        (0..own_blocks).for_each(|_| drop(other.mine()));
        world.mine(3);
        world.machine(4).node.own_chain = Some(other);
        world.start(4, Condition::Witnessed);
        world.wait(6000);
        assert_eq!(unready(&world), [4], "{own_blocks}");
        assert!(world.has_alarm("follows another chain"));
        assert!(!world.is_sealed_anywhere(id));
    }
}

#[test]
fn stuck_nodes_are_not_ready_and_do_not_keep_the_last_good_one_from_closing() {
    let mut world = World::new();
    let id = with_htlcs(&mut world, 40);
    for replica in 1..5 {
        world.machine(replica).node.own_chain = Some(fork(&world, 0));
    }
    world.mine(10);
    assert_eq!(unready(&world), [1, 2, 3, 4]);
    assert!(world.has_alarm("blocks behind"));
    world.mine(34);
    assert!(world.is_closed(id));
}

#[test]
fn a_lone_node_whose_long_lead_carries_its_work_is_believed() {
    for lead in [150, 2500] {
        let mut world = World::new();
        let id = with_htlcs(&mut world, lead);
        world.mine(3);
        for replica in 1..5 {
            world.machine(replica).node.own_chain = Some(fork(&world, 0));
        }
        world.leap(lead);
        world.wait(8000);
        assert_eq!(unready(&world), [1, 2, 3, 4]);
        world.mine(1);
        assert!(world.is_closed(id));
    }
}

#[test]
fn blocks_and_reorgs_that_reach_the_nodes_a_moment_apart_are_no_fault() {
    let mut world = World::new();
    for change in [|chain: &mut Chain| drop(chain.mine()), |chain: &mut Chain| drop(chain.reorg(1).unwrap())]
    {
        world.machine(0).node.own_chain = Some(fork(&world, 0));
        change(&mut world.chain);
        world.wait(2000);
        assert_eq!(unready(&world), [0; 0]);
        world.machine(0).node.own_chain = None;
        world.wait(2000);
    }
    assert!(!world.has_alarm(""));
}

fn deadline(world: &World, id: ChannelName) -> u32 {
    world.machines[0].disk.image.channels[&id].seal.as_ref().unwrap().intent.height()
}

#[test]
fn a_node_that_is_wildly_ahead_sets_no_deadline_then_or_later() {
    let mut world = World::new();
    let ids = world.open_many(3);
    invent_blocks(&mut world, 2, 1000);
    for (id, wait_ms) in [(ids[0], 300), (ids[1], 5000)] {
        world.wait(wait_ms);
        world.close(&[id], 6);
        world.wait(100);
        assert_eq!(deadline(&world, id), world.height() + 6);
    }
    world.machine(2).node.own_chain = None;
    world.mine(1);
    world.close(&ids[2..], 6);
    world.wait(100);
    assert_eq!((deadline(&world, ids[2]), unready(&world)), (world.height() + 6, Vec::new()));
}

#[test]
fn a_close_that_is_ordered_before_any_height_is_known_gets_all_of_its_blocks() {
    let mut world = World::new();
    let (id, height) = (world.open(), world.height());
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    world.restart_all();
    world.wait(500);
    world.close(&[id], 144);
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
    world.wait(3000);
    assert_eq!(deadline(&world, id), height + 144);
    world.mine(6);
    assert!(world.is_closed(id));
}

#[test]
fn while_every_node_is_behind_a_cooperative_close_waits_and_a_forced_one_goes_ahead() {
    let mut world = World::new();
    let (forced, agreed) = (world.open(), world.open());
    for replica in replicas() {
        world.machine(replica).node.own_chain = Some(fork(&world, 0));
        world.machine(replica).node.unfit = Some(Unfit::Behind { blocks: 1000 });
    }
    world.leap(1000);
    world.wait(500);
    let closing = Some(world.state(agreed).closing(world.signer().sweep_script()).into());
    let order = world.submit(Operation::Close { channel: agreed, within_blocks: 144, closing });
    world.close(&[forced], 6);
    world.wait(1000);
    assert!(world.is_sealed_anywhere(forced) && !world.is_sealed_anywhere(agreed));

    world.machines.iter_mut().for_each(|machine| machine.node = Default::default());
    world.result(order).unwrap();
    world.wait(100);
    assert_eq!(deadline(&world, agreed), world.height() + 144);
    world.wait(1000);
    assert_eq!(deadline(&world, forced), world.height() + 6);
}

#[test]
fn nodes_that_stopped_on_a_stale_block_do_not_outvote_the_chain_that_went_on() {
    let mut world = World::new();
    let id = with_htlcs(&mut world, 40);
    world.mine(1);
    for replica in 0..3 {
        world.machine(replica).node.own_chain = Some(fork(&world, 0));
    }
    world.chain.reorg(1).unwrap();
    world.mine(10);
    assert_eq!(unready(&world), [0, 1, 2]);
    world.mine(34);
    assert!(world.is_closed(id));
}

#[test]
fn stuck_nodes_hold_no_penaltys_bid_down() {
    let mut world = World::new();
    let id = revoked(&mut world, 0);
    for replica in 0..3 {
        world.machine(replica).node.own_chain = Some(fork(&world, 0));
    }
    world.set_fees(30, 1);
    world.mine(8);
    let cheat = world.publish(id, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat));
}

#[test]
fn one_stale_index_entry_hides_no_other_cheat_and_raises_an_alarm() {
    let mut world = World::new();
    let (honest, cheated) = (world.open(), revoked(&mut world, 0));
    let funding = world.funding(honest);
    replicas().for_each(|replica| world.kill(replica));
    world.publish(honest, 0);
    let cheat = world.publish(cheated, 1).tx;
    world.leap(10);
    world.machines.iter_mut().for_each(|machine| machine.node.stale_entry = Some(funding));
    world.restart_all();
    world.mine(4);
    assert!(world.is_punished(&cheat) && world.has_alarm("lacks a spend"));
}

#[test]
fn replicas_that_start_find_a_recent_cheat_before_any_routine_look_up() {
    let mut world = World::new();
    let id = revoked(&mut world, 0);
    replicas().for_each(|replica| world.kill(replica));
    let cheat = world.publish(id, 1).tx;
    world.leap(2);
    world.machines.iter_mut().for_each(|machine| machine.is_slow = true);
    world.restart_all();
    world.wait(1000);
    world.mine(1);
    assert!(world.is_punished(&cheat));
}

#[test]
fn replicas_that_start_put_no_batch_of_other_look_ups_in_the_way_of_a_recent_cheat() {
    let mut world = World::new();
    world.open_many(200);
    let id = revoked(&mut world, 0);
    replicas().for_each(|replica| world.kill(replica));
    world.publish(id, 1);
    world.leap(1);
    for machine in &mut world.machines {
        (machine.node.delay, machine.node.outputs_looked_up) = (Duration::from_millis(50), 0.into());
    }
    world.restart_all();
    while world.machines[0].node.outputs_looked_up.get() == 0 {
        world.step();
    }
    assert!(world.machines[0].node.outputs_looked_up.get() < 64);
}

#[test]
fn replicas_that_start_answer_a_cheat_while_their_nodes_are_slow_to_give_blocks() {
    let mut world = World::new();
    world.open_many(200);
    let id = revoked(&mut world, 0);
    replicas().for_each(|replica| world.kill(replica));
    let cheat = world.publish(id, 1).tx;
    world.leap(1);
    world.machines.iter_mut().for_each(|machine| machine.node.block_delay = Duration::from_secs(25));
    world.restart_all();
    world.wait(5_000);
    world.mine(1);
    assert!(world.is_punished(&cheat));
}

#[test]
fn the_fee_coins_serve_on_after_a_block_that_could_not_be_read() {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(50, 1);
    for machine in &mut world.machines {
        (machine.node.refuses, machine.is_scanning) = (Some("block_at"), true);
    }
    world.mine(1);
    world.wait(1000);
    world.machines.iter_mut().for_each(|machine| machine.node.refuses = None);
    world.close(&[id], 6);
    world.wait(1000);
    world.mine(1);
    assert!(world.is_closed(id));
}

#[test]
fn the_only_coin_passes_from_a_replica_that_cannot_send() {
    let ailments: [fn(&mut World, u8); 3] = [
        |world, replica| world.machine(replica).is_read_only = true,
        |world, replica| {
            let disk = DiskStatus { is_hung: true, ..DiskStatus::default() };
            world.machine(replica).running.as_mut().unwrap().0.set_disk(disk, &Default::default());
        },
        |world, replica| raise_floor(world, replica),
    ];
    for (kind, replica) in (0..ailments.len()).flat_map(|kind| replicas().map(move |replica| (kind, replica)))
    {
        let mut world = World::on(Chain::without_script_checks(), &[700_000]);
        let id = world.open();
        ailments[kind](&mut world, replica);
        world.set_fees(10, 1);
        world.wait(3000);
        world.close(&[id], 6);
        world.wait(8000);
        world.mine(1);
        assert!(world.is_closed(id), "ailment {kind} on replica {replica}");
        assert!(world.fees_and_anchors().0 < 10_000, "ailment {kind} on replica {replica}");
    }
}

/// A burst at 400 sat/vB overflows that node's mempool, and has confirmed.
fn raise_floor(world: &mut World, replica: u8) {
    replicas().for_each(|each| world.chain.set_node(each, NodeSettings::default()));
    world.chain.set_node(replica, NodeSettings { mempool_vb: Some(20_000), ..NodeSettings::default() });
    for _ in 0..4 {
        let payment = rival::claim(world, &[], 4_000_000, 230);
        world.chain.broadcast(&[payment]).unwrap();
        world.step();
    }
    world.mine(3);
    assert!(world.chain.node(replica).mempool_info().floor.to_sat_per_vb_floor() > 100);
}

#[test]
fn one_nodes_high_floor_raises_no_bid() {
    let mut world = rival::world();
    let id = revoked(&mut world, 0);
    raise_floor(&mut world, in_turn(id)[0]);
    let cheat = world.publish(id, 1).tx;
    world.mine(1);
    world.wait(8000);
    world.mine(1);
    assert!(
        world.is_punished(&cheat) && world.fees_and_anchors().0 < 3_000,
        "{:?}",
        world.fees_and_anchors()
    );
}

#[test]
fn failing_over_to_a_node_that_lacks_the_last_blocks_keeps_the_fee_wallet() {
    for (lag, own_blocks) in [(1, 0), (5, 0), (1, 1)] {
        let mut world = World::new();
        world.mine(2);
        let (mut fallback, id) = (fork(&world, 0), world.open());
        world.close(&[id], 6);
        world.mine(lag);
        (0..own_blocks).for_each(|_| drop(fallback.mine()));
        for replica in replicas() {
            // A new scan would never end.
            world.machine(replica).is_scanning = true;
            world.machine(replica).node.own_chain = Some(fallback.clone());
        }
        world.wait(2000);
        replicas().for_each(|replica| world.machine(replica).node.own_chain = None);
        world.wait(3000);
        let answer = world.run(Operation::MayForward(Vec::new()));
        assert!(answer.is_ok(), "{lag} behind, with {own_blocks} of its own: {answer:?}");
    }
}
