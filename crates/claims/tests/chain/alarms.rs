//! An alarm goes to the node at once, so a fault that passes must raise none, and a real trouble must.

use std::time::Duration;

use bitcoin::Transaction;
use bitcoind::RpcError;
use channel::{ChannelName, tx};
use quorum::{Condition, Event, Spender, replicas};
use quorumwatch_claims::Reserve;
use simchain::Chain;

use crate::cheats::{in_turn, revoked};
use crate::world::{Disk, World};

const UNKNOWN: &str = "matches no known state";
const UNCHECKED: &str = "cannot be explained without three trusted replicas";
const NO_COINS: &str = "waiting for fee coins";

#[track_caller]
fn assert_no_alarm(world: &World) {
    let alarms: Vec<_> = world.events.iter().filter(|event| matches!(event, Event::Alarm { .. })).collect();
    assert!(alarms.is_empty(), "{alarms:?}");
}

fn spenders(world: &World) -> Vec<Spender> {
    let spender = |event: &Event| match event {
        Event::FundingSpent { by, .. } => Some(*by),
        _ => None,
    };
    world.events.iter().filter_map(spender).collect()
}

/// Gives the channel so many states with HTLCs, and has the last of them published once it is revoked.
fn cheat_after(world: &mut World, id: ChannelName, states: &[usize]) -> Transaction {
    states.iter().for_each(|htlcs| world.update(id, *htlcs, 500));
    let number = world.state(id).number();
    (0..3).for_each(|_| world.update(id, 0, 500));
    let cheat = world.publish(id, number).tx;
    world.mine(1);
    cheat
}

fn steal(world: &mut World, id: ChannelName) {
    let state = world.state(id);
    let mut terms = state.closing(world.signer().sweep_script());
    terms.to_counterparty_sat += std::mem::take(&mut terms.to_holder_sat);
    let mut theft = tx::closing_tx(state.params(), &terms);
    theft.input[0].witness.push(tx::funding_script(state.params()));
    world.give_to_miner([theft]);
    world.chain.mine();
}

#[test]
fn a_cheat_is_not_unknown_to_a_replica_whose_slow_disk_is_old_or_empty() {
    for flush_ms in (20..600).step_by(35) {
        for condition in [Condition::Unproven, Condition::Blank] {
            let mut world = World::new();
            let id = world.open();
            let old =
                if condition == Condition::Blank { Disk::default() } else { world.machine(0).disk.clone() };
            world.kill(0);
            cheat_after(&mut world, id, &[4]);
            world.machine(0).disk = old;
            world.machine(0).flush_time = Duration::from_millis(flush_ms);
            world.start(0, condition);
            world.wait(10_000);
            assert_eq!(world.status(0).claims_pending, 2);
            assert_no_alarm(&world);
            assert_eq!(spenders(&world), [Spender::Revoked]);
        }
    }
}

#[test]
fn a_cheat_is_not_unknown_while_a_long_history_is_being_fetched() {
    let mut world = World::new();
    let id = world.open();
    world.kill(0);
    // One answer holds 16,384 HTLCs.
    cheat_after(&mut world, id, &[[966, 0].repeat(52), vec![4]].concat());
    world.machine(0).flush_time = Duration::from_millis(700);
    world.start(0, Condition::Witnessed);
    world.wait(10_000);
    assert_eq!(world.status(0).claims_pending, 2);
    assert_no_alarm(&world);
    assert_eq!(spenders(&world), [Spender::Revoked]);
}

#[test]
fn a_majority_with_an_old_disk_calls_a_cheat_neither_unknown_nor_honest() {
    // To the three, the cheat is first a state that they never saw, and then their newest.
    for states in [&[4][..], &[]] {
        let mut world = World::new();
        let id = world.open();
        let old = world.machine(2).disk.clone();
        (3..5).for_each(|replica| world.kill(replica));
        let cheat = cheat_after(&mut world, id, states);
        (0..3).for_each(|replica| world.kill(replica));
        world.machine(2).disk = old;
        (2..5).for_each(|replica| world.start(replica, Condition::Unproven));
        world.wait(2000);
        (0..2).for_each(|replica| world.start(replica, Condition::Witnessed));
        world.mine(5);
        assert!(world.is_punished(&cheat));
        assert_no_alarm(&world);
        assert_eq!(spenders(&world), [Spender::Revoked]);
    }
}

#[test]
fn a_theft_is_announced_at_once_and_by_a_replica_that_was_behind() {
    let mut world = World::on(Chain::without_script_checks(), &[]);
    let id = world.open();
    (3..5).for_each(|replica| world.kill(replica));
    (0..4).for_each(|htlcs| world.update(id, htlcs, 500));
    steal(&mut world, id);
    world.wait(600);
    assert!(world.has_alarm(UNKNOWN));
    assert_eq!(spenders(&world), [Spender::Unknown]);

    world.machine(4).disk = Disk::default();
    [(3, Condition::Unproven), (4, Condition::Blank)]
        .into_iter()
        .for_each(|(at, disk)| world.start(at, disk));
    world.wait(2000);
    // It stays through every later look.
    for _ in 0..40 {
        assert!(replicas().all(|replica| world.status(replica).alarms.concat().contains(UNKNOWN)));
        world.chain.mine();
        world.wait(100);
    }
    assert!(!world.has_alarm(UNCHECKED));
}

#[test]
fn doubted_replicas_say_that_they_cannot_explain_a_theft_and_name_it_once_trusted() {
    let mut world = World::on(Chain::without_script_checks(), &[]);
    let id = world.open();
    replicas().for_each(|replica| world.kill(replica));
    steal(&mut world, id);
    (0..3).for_each(|replica| world.start(replica, Condition::Unproven));
    world.wait(4000);
    assert!(world.has_alarm(UNCHECKED));
    world.wait(120_000);
    assert!(!world.has_alarm(UNKNOWN) && spenders(&world).is_empty());

    (3..5).for_each(|replica| world.start(replica, Condition::Unproven));
    world.wait(2000);
    for status in replicas().map(|replica| world.status(replica)) {
        assert!(matches!(&status.alarms[..], [alarm] if alarm.contains(UNKNOWN)), "{status:?}");
    }
    assert_eq!(spenders(&world), [Spender::Unknown]);
}

/// Twenty closes that need coins are waiting when the replicas start. Replica 0 first looks at them
/// with no wallet, and before it has heard that they are another's to send.
fn start_with_closes_waiting(coins: usize) -> World {
    let mut world = World::with_wallet(&vec![Reserve::COIN_SAT; coins]);
    let ids = world.open_many(20);
    world.set_fees(50, 20);
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    world.close(&ids, 6);
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
    world.machine(0).is_scanning = true;
    world.connected.clear();
    world.restart_all();
    world.wait(400);
    world.heal();
    world.machine(0).is_scanning = false;
    world
}

#[test]
fn claims_that_waited_for_the_scan_ask_for_no_coins() {
    let mut world = start_with_closes_waiting(60);
    world.wait(20_000);
    assert!(!world.has_alarm(NO_COINS));
    assert_no_alarm(&world);
    assert!(world.chain.mine().txdata.len() > 40);
}

#[test]
fn an_empty_wallet_is_announced_as_soon_as_it_is_scanned() {
    let mut world = start_with_closes_waiting(0);
    assert_eq!(world.status(0).alarms, [""; 0]);
    world.wait(600);
    assert!(
        replicas().all(|replica| world.status(replica).alarms.concat().contains("20 claims are waiting"))
    );
}

#[test]
fn a_replica_whose_own_share_is_spent_asks_for_no_coins_while_others_have_some() {
    for absent in replicas() {
        let mut world = World::with_wallet(&[Reserve::COIN_SAT; 40]);
        let ids = world.open_many(36);
        world.set_fees(50, 10);
        // The others spend most of its share while it is away.
        world.kill(absent);
        world.wait(1000);
        world.close(&ids[..28], 6);
        world.wait(1000);
        world.start(absent, Condition::Witnessed);
        world.wait(500);
        world.close(&ids[28..], 6);
        world.wait(20_000);
        assert!(world.chain.mine().txdata.len() > 72);
        assert_no_alarm(&world);
    }
}

#[test]
fn coins_that_are_too_small_for_a_claim_are_announced() {
    let mut world = World::with_wallet(&[2_000; 5]);
    let id = world.open();
    world.set_fees(100, 1);
    world.close(&[id], 6);
    world.wait(1000);
    assert!(world.has_alarm(NO_COINS));
}

#[test]
fn a_shortage_that_no_plan_foresees_is_announced_once_every_replica_has_had_its_turn() {
    // Each share would pay, but a claim takes at most 100 coins.
    let mut world = World::with_wallet(&[1_000; 3000]);
    let id = world.open();
    world.set_fees(300, 1);
    world.close(&[id], 6);
    // Five turns of 1.5 s, and the longest wait for a retry.
    world.wait(13_000);
    assert!(world.has_alarm(NO_COINS));
}

#[test]
fn a_replica_that_slept_does_not_blame_its_node() {
    for steps in 0..12 {
        let mut world = World::new();
        (0..steps).for_each(|_| world.step());
        world.machine(0).is_paused = true;
        world.wait(5000);
        // A call that was under way has timed out.
        (world.machine(0).is_paused, world.machine(0).reaches_chain) = (false, false);
        world.step();
        world.machine(0).reaches_chain = true;
        world.wait(5000);
        assert_no_alarm(&world);
    }
}

#[test]
fn a_node_that_stays_away_is_announced_after_a_sleep_and_through_one() {
    let mut world = World::new();
    world.machine(0).reaches_chain = false;
    for awake_ms in [3500, 10] {
        world.machine(0).is_paused = true;
        world.wait(5000);
        world.machine(0).is_paused = false;
        world.wait(awake_ms);
        assert!(world.status(0).alarms.concat().contains("not watching the chain"));
    }
}

#[test]
fn an_outage_of_the_node_is_not_blamed_on_its_index() {
    let mut world = World::new();
    // Its start and its end each fall at every moment between two reports.
    for steps in 0..200 {
        world.machine(0).look_up_error = Some(|| RpcError::new(-28, "Shutting down").into());
        world.open();
        world.wait(15);
        world.machine(0).reaches_chain = false;
        world.wait(300 + 5 * steps);
        (world.machine(0).reaches_chain, world.machine(0).look_up_error) = (true, None);
        world.wait(300);
    }
    assert!(world.has_alarm("not watching the chain") && !world.has_alarm("cannot look up"));
}

#[test]
fn a_claim_that_confirmed_in_time_is_not_late_to_a_replica_that_reads_its_block_late() {
    let mut world = World::new();
    let id = world.open();
    world.update(id, 2, 20);
    world.fulfil(id);
    world.close(&[id], 6);
    world.wait(500);
    world.mine(1);
    world.wait(8000);
    let last = in_turn(id)[4];
    world.machine(last).is_paused = true;
    world.mine(40);
    world.machine(last).is_paused = false;
    world.wait(2000);
    assert!(!world.has_alarm("missed their deadline"));
}

#[test]
fn what_a_stale_replica_takes_for_an_honest_close_is_not_priced_out() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 110]);
    let id = world.open();
    world.update(id, 2, 500);
    world.fulfil(id);
    world.kill(0);
    world.set_fees(500, 100);
    cheat_after(&mut world, id, &[]);
    world.connected = vec![1, 2, 3, 4];
    world.start(0, Condition::Witnessed);
    world.wait(2000);
    world.heal();
    world.wait(2000);
    assert_no_alarm(&world);
}

/// The first close may hold only the small coin. The second may hold any, and some plans count that one for it.
#[test]
fn a_close_that_is_out_with_its_coin_raises_no_alarm_on_the_replicas_that_did_not_send_it() {
    for skipped_names in 0..8 {
        let mut world = World::with_wallet(&[600_000, 900_000, 900_000]);
        world.admit_any_forward();
        world.open_many(skipped_names);
        let (first, second) = (world.open(), world.open());
        let htlc = world.htlc(channel::Direction::Offered, 0, 200_000, 100);
        world.carry(second, &[htlc]).unwrap();
        world.set_fees(50, 1);
        world.wait(1000);
        for (id, within_blocks) in [(first, 6), (second, 1)] {
            world.close(&[id], within_blocks);
            world.wait(300);
        }
        assert!(!world.has_alarm("for fee coins"), "{skipped_names}");
        world.mine(1);
        assert!(world.is_closed(first) && world.is_closed(second));
    }
}

#[test]
fn a_restart_raises_no_alarm_for_a_small_claim_that_waits_for_lower_fees() {
    let mut world = World::new();
    let id = revoked(&mut world, 2);
    let cheat = world.publish(id, 1);
    world.chain.mine();
    let second_stage = cheat.second_stage(world.height(), false);
    assert!(!second_stage.is_empty());
    world.give_to_miner(second_stage);
    world.chain.mine();
    world.wait(1_000);
    world.set_fees(500, 1);
    world.mine(8);
    assert!(!world.is_punished(&cheat.tx));
    assert_no_alarm(&world);

    for replica in replicas() {
        world.machine(replica).node.delay = Duration::from_millis(40);
        world.start(replica, Condition::Witnessed);
        world.wait(10_000);
    }
    let is_late = |event: &Event| format!("{event:?}").contains("missed their deadline");
    let alarms = world.events.iter().filter(|event| is_late(event)).count();
    open_bug::expect_failure!("restart-raises-a-missed-deadline", alarms, right: 0, today: 1..=5);
}
