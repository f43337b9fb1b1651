//! Each call of a Bitcoin node fails in each way.

use std::time::Duration;

use channel::Direction::Received;
use quorum::{Fact, replicas};
use quorumwatch_claims::{CallFault, Failing, Reserve};
use simchain::Chain;

use crate::budgets::{holding, htlc, preimage};
use crate::cheats::revoked;
use crate::large_coins::world_at;
use crate::shortages::{owing, won};
use crate::world::World;

fn with_one_coin() -> World {
    let mut world = World::on(Chain::without_script_checks(), &[400_000]);
    world.set_fees(30, 1);
    world.mine(1);
    world
}

fn holder_of_the_coin() -> u8 {
    let mut world = with_one_coin();
    let id = world.open();
    world.close(&[id], 1);
    world.wait(1000);
    world.sent.iter().find(|sent| sent.package.len() == 2).unwrap().by
}

#[test]
fn a_replica_whose_node_fails_leaves_the_only_fee_coin_to_the_others() {
    let holder = holder_of_the_coin();
    let loses = |fault: &CallFault| {
        let mut world = with_one_coin();
        world.machine(holder).node.fault = Some(*fault);
        let (id, expiry) = (world.open(), world.height() + 3);
        world.update_with(id, 0, 0, holding(1_000_000, &[htlc(Received, 0, 900_000, expiry)]));
        world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
        world.close(&[id], 2);
        world.wait(10_000);
        // A raise has to read what the mempool holds.
        world.set_fees(60, 1);
        for _ in 0..2 {
            world.wait(10_000);
            world.mine(1);
        }
        let height = world.height();
        won(&mut world, id, 900_000, height) == 0
    };
    assert_eq!(Vec::from_iter(CallFault::all().into_iter().filter(loses)), []);
}

#[test]
fn with_blocks_to_spare_the_only_fee_coin_is_not_kept_by_a_node_that_makes_excuses() {
    let holder = holder_of_the_coin();
    let is_late = |fault: &CallFault| {
        let mut world = with_one_coin();
        world.machine(holder).node.fault = Some(*fault);
        let id = world.open();
        world.close(&[id], 2);
        for _ in 0..2 {
            world.wait(20_000);
            world.mine(1);
        }
        !world.is_closed(id)
    };
    let faults = CallFault::all().into_iter().filter(|fault| matches!(fault.1, Failing::IsRejected(_)));
    assert_eq!(Vec::from_iter(faults.filter(is_late)), []);
}

/// For a while each replica then says that it cannot send, and takes every claim and coin for its own.
#[test]
fn one_claim_that_every_node_rejects_holds_up_no_other() {
    for pause_ms in [0, 2_000, 12_000] {
        let mut world = world_at(30, &[Reserve::COIN_SAT; 25]);
        let (cheater, expiry) = (revoked(&mut world, 2), world.height() + 40);
        let (rejected, others) = (owing(&mut world, 1, 900_000, expiry), world.open_many(20));
        let funding = world.funding(rejected);
        world.machines.iter_mut().for_each(|machine| machine.node.rejects = Some(funding));
        world.close(&[rejected], 1);
        world.wait(3_000);
        assert!(world.has_alarm("scriptpubkey"));

        let cheat = world.publish(cheater, 1).tx;
        world.chain.mine();
        world.wait(pause_ms);
        world.close(&others, 1);
        world.wait(4_000);
        let before = world.fees_and_anchors().0;
        world.chain.mine();
        assert!(world.is_punished(&cheat) && others.iter().all(|id| world.is_closed(*id)), "{pause_ms} ms");
        assert!(world.fees_and_anchors().0 - before < 22 * 461 * 30 * 2, "nothing is paid twice");
    }
}

/// Whether a cheat is punished in three blocks, and whether every replica then has an alarm.
fn after_a_cheat(ail: impl Fn(&mut World)) -> (bool, bool) {
    let mut world = with_one_coin();
    let id = revoked(&mut world, 2);
    ail(&mut world);
    let cheat = world.publish(id, 1).tx;
    world.mine(4);
    (world.is_punished(&cheat), replicas().all(|replica| !world.status(replica).alarms.is_empty()))
}

#[test]
fn where_every_node_fails_a_cheat_is_punished_in_time_or_else_raises_an_alarm() {
    let needed = ["tip", "header", "mempool_spenders", "broadcast", "spenders", "unspent_outputs"];
    let is_wrong = |fault: &CallFault| {
        let (is_punished, has_alarm) = after_a_cheat(|world| {
            world.machines.iter_mut().for_each(|machine| machine.node.fault = Some(*fault))
        });
        !(is_punished || has_alarm && needed.contains(&fault.0))
    };
    assert_eq!(Vec::from_iter(CallFault::all().into_iter().filter(is_wrong)), []);
}

#[test]
fn a_penalty_whose_broadcasts_all_hang_raises_an_alarm_at_its_deadline() {
    let outcome = after_a_cheat(|world| {
        for replica in replicas() {
            world.chain.set_node(replica, simchain::NodeSettings { relay_ms: 600_000, ..Default::default() });
            world.machine(replica).broadcast_time = Duration::from_secs(600);
        }
    });
    assert_eq!(outcome, (false, true));
}

#[test]
fn broadcasts_that_keep_failing_are_named_before_any_deadline() {
    let mut world = with_one_coin();
    let id = world.open();
    let fault = CallFault("broadcast", Failing::MeetsBadGateway);
    world.machines.iter_mut().for_each(|machine| machine.node.fault = Some(fault));
    world.close(&[id], 144);
    world.wait(10_000);
    assert!(world.has_alarm("a claim cannot be sent: the Bitcoin node answered with HTTP status 502"));

    world.machines.iter_mut().for_each(|machine| machine.node.fault = None);
    world.wait(16_000);
    assert!(replicas().all(|replica| world.status(replica).alarms.is_empty()));
}

#[test]
fn a_wallet_is_not_called_short_while_its_top_up_may_be_in_a_skipped_block() {
    let mut world = with_one_coin();
    let expiry = world.height() + 500;
    owing(&mut world, 90, 100_000, expiry);
    world.wait(3_000);
    let is_called_short = |world: &World| {
        world.status(0).alarms.iter().any(|alarm| alarm.contains("the fee wallet cannot pay"))
    };
    assert!(is_called_short(&world));
    for machine in &mut world.machines {
        (machine.node.fault, machine.is_scanning) =
            (Some(CallFault("block_at", Failing::MeetsBadGateway)), true);
    }
    world.top_up(10_000);
    world.mine(1);
    world.wait(30_000);
    assert_eq!((world.status(0).height, world.status(0).fee_reserve_sat), (Some(world.height()), 400_000));
    assert!(!is_called_short(&world) && world.has_alarm("cannot scan"), "{:?}", world.status(0).alarms);

    world.machines.iter_mut().for_each(|machine| machine.is_scanning = false);
    world.wait(30_000);
    assert_eq!((world.status(0).fee_reserve_sat, is_called_short(&world)), (410_000, true));
}
